"""A new cluster is still writing the unused slots of a large index. One server's tables turn to zeros, the other server pauses, and the steward dies.

Right: no key reads as absent. The control leaves the tables alone.
"""

import pool
import rig


def case(control):
    flags = ["--policy", "pooled", "--expected-keys", 30_000_000]
    with rig.Cluster(nodes=2, servers=2, shards=1, memory="2GiB", coordinator_flags=flags) as c:
        steward, other = pool.roles(c)
        keys = {b"k%d" % i: b"v" for i in range(2000)}
        pool.put(other, keys)
        rig.sleep(0.5)
        c.servers[1].pause()
        region, piece = pool.Region(c.servers[0]), 4 * pool.MIB
        for at in [] if control else range(pool.TABLES, 200 * pool.MIB, piece):
            region.verb(2, at, piece, bytes(piece))
        steward.kill()
        rig.sleep(3)
        wrong = pool.wrong(pool.get(other, list(keys), 3), keys)
        return "absent" in wrong, f"of {len(keys)} keys: {wrong}"


rig.main(case)
