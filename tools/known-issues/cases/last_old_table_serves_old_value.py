"""A budget is spent 2,000 times under an earlier release. One bit of its slot flips in one table, so that it leads to an older record.
The other table's server restarts during the upgrade.

Right: a refusal, or the last value. --control: no bit flips.
"""

import random

import pool
import rig
from connection import Connection
from upgrade import from_old_release

OFFSET_BIT, KEY_AT = 41, 24


def used_slots(server):
    data = pool.Region(server).read(pool.TABLES, 256 << 10)
    return {pool.TABLES + at: int.from_bytes(data[at : at + 16], "little") for at in range(0, len(data), 16) if any(data[at : at + 4])}


def bits_that_lead_to_older_records(servers, slot, last):
    offset = (slot >> OFFSET_BIT & (1 << 21) - 1) * 8
    segments = (region.read(at, 4 * pool.MIB) for region in map(pool.Region, servers) for at in region.segments()[:4])
    segment = next((it for it in segments if it.startswith(b"budget" + last, offset + KEY_AT)), b"")
    return [bit for bit in range(19) if segment.startswith(b"budget", (offset ^ 8 << bit) + KEY_AT)]


def case(control):
    flags = ["--policy", "pooled", "--expected-keys", 2000]
    with from_old_release(rig.Cluster(nodes=2, shards=1, memory="128MiB", coordinator_flags=flags)) as c:
        client = Connection(c.nodes[0])
        client.surely([("SET", "budget", 9000)])
        rig.sleep(0.5)
        flipped, lost = [server for server in c.servers if used_slots(server)]
        (at,) = used_slots(flipped)
        for nth in range(2040):
            client("SET", "other", "x" * random.randrange(60))
            last = b"%d" % client("DECRBY", "budget", 1)
            if nth >= 2000:
                rig.sleep(0.3)
                if bits := bits_that_lead_to_older_records(c.servers, used_slots(flipped)[at], last):
                    break
        rig.need(bits, "no single bit leads to an older record")
        for nth in range(20):  # A recovery would replay the last spend if it were still in the log's tail.
            client("SET", f"later:{nth}", 1)
            rig.sleep(0.1)
        for process in [*c.nodes, *c.coordinators]:
            process.kill()
        if not control:
            pool.Region(flipped).flip(at, OFFSET_BIT + bits[-1])
        lost.kill()
        for process in [lost, *c.coordinators, *c.nodes]:
            process.start()
        rig.sleep(3)
        read = pool.get(c.nodes[0], [b"budget"], 4)[b"budget"]
    return isinstance(read, bytes) and read != last, f"{last} was confirmed, and {read} was read"


rig.main(case)
