"""All coordinators restart while two of three servers are paused. Then one dies and the others restart again, and the servers resume.

Right: the two elect a leader and serve. --control: the servers resume before that.
"""

import rig


def case(control):
    with rig.Cluster(nodes=1, shards=4, memory="128MiB") as c:
        for coordinator in c.coordinators:
            coordinator.kill()
        for server in c.servers[1:]:
            server.pause()
        for coordinator in c.coordinators:
            coordinator.start()
        rig.need(c.wait(lambda s: s["leading"] and "read and mark" in str(s["problems"]), 30), "no takeover is pending")
        if control:
            for server in c.servers[1:]:
                server.resume()
            rig.sleep(3)
        for coordinator in c.coordinators:
            coordinator.kill()
        for coordinator in c.coordinators[:2]:
            coordinator.start()
        for server in c.servers[1:]:
            server.resume()
        served = rig.wait(lambda: rig.serves(c.nodes[0]), 12)
        return not served, "reads are served" if served else "no read is served within 12 s"


rig.main(case)
