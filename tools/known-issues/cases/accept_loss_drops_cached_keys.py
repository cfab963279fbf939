"""Hot keys that still answer after a loss are made absent by `accept-loss`, if their shard is pooled.

The nodes have too little memory to own the index. 300 keys are read until stewards cache them, and the whole pool restarts.

Right: a key that had its value just before the command has it afterwards. In the control the nodes own their shards.
"""

import rig

KEYS = [f"budget:{i}" for i in range(300)]


def values(node):
    pipeline = node.redis().pipeline(transaction=False)
    for key in KEYS:
        pipeline.execute_command("HS.MGET", 20_000, key)
    return [reply[0] for reply in pipeline.execute()]


def read(c, seconds):
    end = rig.now() + seconds
    while rig.now() < end:
        for node in c.nodes:
            values(node)


def case(control):
    with rig.Cluster(node_memory="256MiB" if control else "4MiB", coordinator_flags=["--expected-keys", 3_000_000]) as c:
        c.nodes[0].redis().mset(dict.fromkeys(KEYS, 1000))
        read(c, 3)
        for server in c.servers:
            server.kill()
        for server in c.servers:
            server.start()
        read(c, 6)
        before = values(c.nodes[0])
        rig.need(b"1000" in before, "nothing was cached")
        rig.need(c.admin("accept-loss").returncode == 0, "the loss was not accepted")
        gone = sum(was == b"1000" and now is None for was, now in zip(before, values(c.nodes[0]), strict=True))
        return gone, f"{gone} of {before.count(b'1000')} keys that still had their value were made absent"


rig.main(case)
