"""Two bits flip in ONE slot of ONE table, and the server with that shard's other table dies and stays down. Three servers are left.
docs/internals/space.md promises TRYAGAIN "for that bucket". Instead no cleaning round can end, so ALL puts to ALL shards stop in a pool
that is 5% live, repair never ends, and `accept-loss --give-up-down-servers` says "Nothing is lost."

The control leaves the bits alone.
"""

import os

import pool
import rig

POLICY = os.environ.get("POLICY", "pooled")  # with "planner" the nodes are restarted too, so that the index is not in memory


def case(control):
    with rig.Cluster(
        nodes=2, servers=4, coordinators=1, memory="128MiB", shards=4, coordinator_flags=["--policy", POLICY, "--expected-keys", 20000]
    ) as c:
        node = c.nodes[0]
        keys = {b"user:%04d" % i: b"v%04d" % i * 20 for i in range(4000)}
        pool.put(node, keys)
        rig.sleep(1)
        tables = {s: pool.Region(s).slots(pool.MIB) for s in c.servers}
        damaged = next(s for s in c.servers if tables[s])
        at, slot = next(iter(tables[damaged].items()))
        dies = next(s for s in c.servers if s is not damaged and slot in tables[s].values())
        old, new = (it.to_bytes(16, "little") for it in (slot, slot ^ 3 << 50))
        if not control:
            rig.need(pool.Region(damaged).verb(3, at, 16, old + new) == old, "no flip")
        dies.kill()
        for each in c.nodes if POLICY != "pooled" else []:
            each.kill()
            each.start()
        rig.sleep(6)
        reads = pool.wrong(pool.get(node, list(keys), 2), keys)
        big = {k: b"x" * 60000 for k in (b"big:%d" % i for i in range(100)) if pool.ask(node, "SET", k, "x") is True}
        try:
            for nth in range(60):  # 6 MB of live data, overwritten
                pool.put(node, big, step=20)
        except rig.Setup:
            status = c.status()
            said = c.admin("accept-loss", "--wait", 5, "--give-up-down-servers", timeout=20).stdout.strip()
            puts = [pool.ask(node, "SET", k, "b") for k in list(keys)[:8]]
            return (
                True,
                f"puts refused for 20 s after {nth} passes: {puts}; reads wrong {reads}; cleaned {status['segments_cleaned']}; {status['problems']}; accept-loss: {said}",
            )
        return False, f"all puts went through; reads wrong {reads}; {c.status()['problems']}"


rig.main(case)
