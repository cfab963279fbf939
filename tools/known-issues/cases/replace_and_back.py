"""Coordinator 0 is moved from address A to B with `hotshard replace`, and later back to A. After each move every list is updated, and the
others restart one at a time to take it, as the manual says.

Right: each restarted coordinator serves again. Control: the second move is to a third address.
"""

import subprocess

import rig
from coordinators import flag, listing, ready, served_after, spare
from rig import need


def case(control):
    with rig.Cluster(nodes=1) as c:
        first, others = c.coordinators[0], c.coordinators[1:]
        present = first
        for move, port in enumerate([rig.COORDINATOR + 10, rig.COORDINATOR + 20 if control else first.port], 1):
            present.kill()
            present = spare(c, 0, port)
            flag(present, "--data", f"{c.folder}/empty{move}")
            c.list = flag(present, "--coordinators", listing([present, *others]))
            present.start()
            need(c.admin("replace", 0, present.address).returncode == 0 and ready([present]), "replace failed")
            for process in others + c.nodes:
                need(process.term(), "a process did not stop")
                flag(process, "--coordinators", c.list)
                process.start()
                if process in others and not ready([process], 10):
                    own = subprocess.run(
                        [rig.HOTSHARD, "status", "--coordinators", process.address], check=False, capture_output=True, text=True
                    )
                    print(own.stdout)
                    return (
                        True,
                        f"after move {move}, {process} does not serve within 10 s of its restart, though its list is right and the others run",
                    )
            need(served_after(c.nodes[0], 10) is not None, "the node does not serve")
        return False, "every coordinator served again after both moves"


rig.main(case)
