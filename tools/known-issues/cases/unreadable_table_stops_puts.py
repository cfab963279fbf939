"""One of a shard's two tables turns to zeros while the other's server is paused. The other shard's keys are then overwritten
until the pool has wrapped.

Right: those puts go on. --control: no zeros.
"""

import pool
import rig

TABLE_BYTES = 2600 * 256  # for 10,000 keys
VALUE = b"x" * 300_000


def case(control):
    flags = ["--policy", "pooled", "--expected-keys", 20_000]
    with rig.Cluster(nodes=1, servers=4, shards=2, memory="128MiB", coordinator_flags=flags) as c:
        (node,) = c.nodes
        pool.put(node, {b"first": b"1"})
        rig.sleep(1)
        tables = {server: pool.Region(server).read(pool.TABLES, TABLE_BYTES) for server in c.servers}
        holders = [server for server, table in tables.items() if any(any(table[at : at + 4]) for at in range(0, TABLE_BYTES, pool.CELL))]
        rig.need(len(holders) == 2, "the tables are not where they were expected")
        pool.put(node, {b"large:%d" % nth: VALUE for nth in range(80)}, 4)
        node.kill()
        holders[1].pause()
        if not control:
            pool.Region(holders[0]).verb(2, pool.TABLES, TABLE_BYTES, bytes(TABLE_BYTES))
        node.start()
        rig.sleep(4)
        answers = pool.get(node, [b"large:%d" % nth for nth in range(80)], 3)
        keys = [key for key, answer in answers.items() if answer == VALUE][:20]
        rig.need(len(keys) == 20, "the other shard is not served")
        for nth in range(1500):
            if not rig.wait(lambda key=keys[nth % 20]: pool.ask(node, "SET", key, VALUE) is True, 15):
                return True, f"after {nth} overwrites, none is taken for 15 s"
    return False, "all overwrites are taken"


rig.main(case)
