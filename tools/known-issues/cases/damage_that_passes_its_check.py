"""A key's slot is overwritten with bytes that pass the slot's check, while the server with the other table is paused.

Noise does that less than once in 256 times, so the case takes the bytes of an unused slot.
Right: a refusal, or the value. --control: one bit flips instead.
"""

import pool
import rig


def case(control):
    with rig.Cluster(nodes=1, servers=2, shards=1, memory="128MiB", coordinator_flags=["--policy", "pooled", "--expected-keys", 2000]) as c:
        (damaged, away), (node,) = c.servers, c.nodes
        pool.put(node, {b"budget": b"1000"})
        rig.sleep(1)
        node.kill()
        away.pause()
        region = pool.Region(damaged)
        table = region.read(pool.TABLES, 256 << 10)
        at = next((at for at in range(0, len(table), 16) if any(table[at : at + 4])), None)
        rig.need(at is not None, "the key has no slot")
        if control:
            region.flip(pool.TABLES + at)
        else:
            region.verb(2, pool.TABLES + at, 16, table[at + 16 : at + 32])
        node.start()
        rig.sleep(3)
        read = pool.get(node, [b"budget"], 8)[b"budget"]
    return read is None, f"b'1000' was confirmed, and {read} was read"


rig.main(case)
