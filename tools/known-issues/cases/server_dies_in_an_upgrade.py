"""One of three memory servers dies while an earlier release is replaced, before the tables have their checks.

Right: keys that exist are served from the replicas that are left, and new ones are taken. --control: no server dies.
"""

import os

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    rig.need(os.environ.get("HOTSHARD_OLD_RELEASE"), "set HOTSHARD_OLD_RELEASE to the binary of an earlier release")
    c, keys = rig.Cluster(nodes=2, memory="128MiB"), [f"key:{i}" for i in range(500)]
    upgraded = [*c.nodes, *c.coordinators]
    for process in c.all:
        process.wrapper = ["sh", "-c", 'shift; exec "$HOTSHARD_OLD_RELEASE" "$@"', "sh"]
    try:
        for process in c.all:
            process.start()
        rig.need(rig.wait(lambda: all(map(rig.serves, c.nodes)), 30), "the earlier release does not serve")
        Connection(c.nodes[0]).surely(("SET", key, "v") for key in keys)
        for process in upgraded:
            process.kill()
            process.wrapper = []
        if not control:
            c.servers[0].kill()
        for process in reversed(upgraded):
            process.start()
        rig.need(c.wait(lambda s: s.get("nodes") == 2 and s["evictions"] >= 2, 30), "the new release did not start")
        rig.sleep(6)
        served = Connection(c.nodes[0]).many(("GET", key) for key in keys).count(b"v")
        rig.need(served == len(keys), "keys that exist are not served")
        refused = len(keys) - Connection(c.nodes[0]).many(("SETNX", f"new:{key}", "v") for key in keys).count(1)
    finally:
        c.__exit__()
    return refused > 0, f"{refused} of {len(keys)} new keys are not taken 6 s after the upgrade"


rig.main(case)
