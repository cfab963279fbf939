"""Of three coordinators, one is down. Another is killed and started again with its intact folder, so two of three run.

Right: the store serves again with no operator. Control: the third coordinator is up.
"""

import rig
from coordinators import phases, refused, served_after, took
from rig import need, sleep


def case(control):
    with rig.Cluster(nodes=1) as c:
        need(not refused(c.nodes[0]), "cannot write")
        if not control:
            c.coordinators[2].kill()
        sleep(1)
        c.coordinators[1].kill()
        c.coordinators[1].start()
        sleep(1)
        back = served_after(c.nodes[0], 15)
        return back is None, f"served {took(back, 15)}; phases: {phases(c)}"


rig.main(case)
