"""Slots in one replica of a table turn to zeros.

Right: every key is still read, from the other replica, or its read fails. The control leaves the slots alone.
"""

import pool
import rig


def case(control):
    flags = ["--policy", "pooled", "--expected-keys", 20000]
    with rig.Cluster(nodes=2, servers=2, coordinators=1, memory="128MiB", shards=4, coordinator_flags=flags) as c:
        keys = {b"user:%04d" % i: b"v%04d" % i for i in range(4000)}
        pool.put(c.nodes[0], keys)
        rig.sleep(2)
        region = pool.Region(c.servers[0])
        for at, slot in {} if control else region.slots(pool.MIB).items():
            region.verb(3, at, 16, slot.to_bytes(16, "little") + bytes(16))
        absent = sum(c.nodes[0].redis().mget(list(keys)[i : i + 100]).count(None) for i in range(0, len(keys), 100))
        return absent > 0, f"{absent} of {len(keys)} keys were read as absent"


rig.main(case)
