"""All coordinators lose power when one follower has stored a change and the leader has not. That follower comes back with an empty folder.

A kill drops no unsynced write, so the leader gets back a copy of its folder from before the change, which looks the same.
Right: reads are served again. --control: the follower keeps its folder.
"""

import shutil

import rig


def folder(coordinator):
    return coordinator.argv[coordinator.argv.index("--data") + 1]


def case(control):
    with rig.Cluster(nodes=2, shards=4, memory="128MiB") as c:
        leader = c.coordinators[c.status()["coordinator"]]
        behind, follower = [it for it in c.coordinators if it is not leader]
        behind.kill()
        rig.sleep(2)
        before = shutil.copytree(folder(leader), f"{c.folder}/before")
        rig.need(c.nodes[1].term(), "the node did not leave")
        for process in c.coordinators:
            process.kill()
        shutil.rmtree(folder(leader))
        shutil.move(before, folder(leader))
        if not control:
            shutil.rmtree(folder(follower))
        for process in c.coordinators:
            process.start()
        rig.sleep(3)  # The nodes' leases outlast the restart.
        served = rig.wait(lambda: rig.serves(c.nodes[0]), 20)
        return not served, "reads are served" if served else "no read is served 23 s after the restart"


rig.main(case)
