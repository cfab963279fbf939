"""While a node is down, batches that wait for it keep the port's room, and no large value of a healthy shard is served.

150 connections of a node without shards each send one MGET of 60 values of 20 KB, just after a steward is killed. From 0.3 s later,
another client reads one key of 20 KB and one of 1 byte in healthy shards, with HS.MGET and 100 ms.

Right: both are served. In the control the MGETs name only keys of healthy shards.
"""

import rig

KEYS, SMALL, LARGE = ([f"{prefix}:{i}" for i in range(count)] for prefix, count in (("k", 60), ("s", 12), ("l", 12)))


def served(client, keys, micros):
    return [key for key, value in zip(keys, client.execute_command("HS.MGET", micros, *keys), strict=True) if isinstance(value, bytes)]


def case(control):
    with rig.Cluster(bare=1) as c:
        me = c.nodes[3].redis()
        me.mset(dict.fromkeys(KEYS + LARGE, b"v" * 20_000) | dict.fromkeys(SMALL, b"v"))
        clients = [c.nodes[3].redis(single_connection_client=True) for _ in range(150)]
        for client in clients:
            client.mget(KEYS)
        c.nodes[0].pause()
        rig.sleep(0.01)
        healthy = served(me, SMALL + LARGE + KEYS, 150_000)
        c.nodes[0].resume()
        rig.sleep(0.5)
        small, large = (rig.need([key for key in some if key in healthy], "no healthy key")[0] for some in (SMALL, LARGE))
        c.nodes[0].kill()
        began, got = rig.now(), []
        for client in clients:
            client.connection.send_command("MGET", *(key for key in KEYS if key in healthy or not control))
        rig.sleep(max(0, began + 0.3 - rig.now()))
        while rig.now() - began < 0.5:
            got += served(me, [small], 100_000) + served(me, [large], 100_000)
            rig.sleep(0.01)
        smalls, larges = rig.need(got.count(small), "no small value was served either"), got.count(large)
        return larges < smalls / 4, f"{larges} reads of 20 KB were served, and {smalls} of 1 byte"


rig.main(case)
