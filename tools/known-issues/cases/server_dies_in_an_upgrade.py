"""One of three memory servers dies while an earlier release is replaced, before the tables have their checks.

Right: every key is served from the replicas that are left, and new ones are taken. --control: no server dies.
"""

import rig
from connection import Connection
from upgrade import from_old_release, upgrade


def case(control: bool) -> tuple[bool, str]:
    keys = [f"key:{i}" for i in range(500)]
    with from_old_release(rig.Cluster(nodes=2, memory="128MiB")) as c:
        Connection(c.nodes[0]).surely(("SET", key, "v") for key in keys)
        upgrade(c, dying=[] if control else c.servers[:1])
        rig.sleep(6)
        refused = len(keys) - Connection(c.nodes[0]).many(("GET", key) for key in keys).count(b"v")
        untaken = len(keys) - Connection(c.nodes[0]).many(("SETNX", f"new:{key}", "v") for key in keys).count(1)
    return refused + untaken > 0, f"6 s after the upgrade, {refused} of {len(keys)} keys are not served and {untaken} new ones not taken"


rig.main(case)
