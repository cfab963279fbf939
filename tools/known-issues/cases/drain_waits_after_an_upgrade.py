"""One of five memory servers dies while an earlier release is replaced, and two others are then drained in turn.

Right: each drain ends or is refused. --control: no server dies.
"""

import rig
from connection import Connection
from upgrade import from_old_release, upgrade

PATIENCE = 30


def case(control: bool) -> tuple[bool, str]:
    with from_old_release(rig.Cluster(nodes=2, servers=5, memory="256MiB")) as c:
        Connection(c.nodes[0]).surely(("SET", f"key:{n}", n) for n in range(500))
        upgrade(c, dying=[] if control else c.servers[:1])
        rig.sleep(5)
        for server in c.servers[1:3]:
            done = c.admin("drain", server.address, timeout=PATIENCE)
            if done.returncode is None:
                return True, f"a drain had neither ended nor been refused after {PATIENCE} s"
    return False, f"the last drain said {(done.stdout or done.stderr).strip()!r}"


rig.main(case)
