"""A firewall lets the host of a dump reach only one of three stewards.

Right: the dump fails, and every steward stays. The control has no firewall.
"""

import rig


def case(control):
    with rig.Cluster(memory="256MiB").watch_links() as c:
        dump = rig.Process(c.folder, "dump", rig.NODE + 50, ["dump", f"{c.folder}/all.dump", "--parallel", 4, "--coordinators", c.list])
        c.all.append(dump)
        if not control:
            c.cut([dump], c.nodes[1:])
        dump.start()
        evicted = c.wait(lambda status: status["evictions"] > 0, 8)
        stewards = {it["incarnation"] for it in rig.need(c.status(), "no status")["node_list"]} & {1, 2, 3}
        return evicted and len(stewards) < 3, f"{3 - len(stewards)} of 3 healthy stewards were evicted"


rig.main(case)
