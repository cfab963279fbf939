"""All hosts use jumbo frames, but the switch port of one node's host drops packets over 1,500 bytes. Clients of the two other nodes
write and read values of 4 kB at a low rate.

Right: within 2 s the other nodes serve every key, and go on doing so. Control: the same node is cut off altogether.
"""

import rig
from mtu import Load, jumbo_cluster, observe, spoil


def case(control):
    with jumbo_cluster(memory="256MiB") as c:
        load = Load(c.nodes[:2], 4000)
        rig.sleep(2)
        spoil(c, [c.nodes[2]], c.all, "" if control else "meta length > 1500")
        return observe(c, load, 20)


rig.main(case)
