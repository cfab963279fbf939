"""One slot of one table turns to zeros, and the server with that shard's other table dies and stays down. Three servers are left.

Right: only keys of that bucket fail. Instead no cleaning round can end, so all puts stop. The control leaves the slot alone.
"""

import pool
import rig


def used_slots(server):
    data = pool.Region(server).read(pool.TABLES, pool.MIB)
    return {data[at : at + 16]: pool.TABLES + at for at in range(0, len(data), 16) if any(data[at : at + 4])}


def case(control):
    flags = ["--policy", "pooled", "--expected-keys", 20000]
    with rig.Cluster(nodes=2, servers=4, coordinators=1, memory="128MiB", shards=4, coordinator_flags=flags) as c:
        node = c.nodes[0]
        pool.put(node, {b"user:%04d" % i: b"v" * 100 for i in range(4000)})
        rig.sleep(1)
        tables = {server: used_slots(server) for server in c.servers}
        damaged = next(server for server in c.servers if tables[server])
        slot, at = next(iter(tables[damaged].items()))
        if not control:
            pool.Region(damaged).verb(2, at, 16, bytes(16))
        next(server for server in c.servers if server is not damaged and slot in tables[server]).kill()
        rig.sleep(6)
        big = {k: b"x" * 60000 for k in (b"big:%d" % i for i in range(100)) if pool.ask(node, "SET", k, "x") is True}
        try:
            for _ in range(60):
                pool.put(node, big, step=20)
        except rig.Setup:
            return True, f"puts were refused for 20 s: {c.status()['problems']}"
        return False, "all puts went through"


rig.main(case)
