"""While one node is paused, HS.MGET answers TRYAGAIN for keys of healthy shards.

One of three stewards is paused. At once, clients of a node without shards send, each with a deadline of 200 ms:
  - large: one HS.MGET of 60 values of 20 KB, on a connection that has not read large values before;
  - long: one HS.MGET of 10,000 small values;
  - the same keys in small batches on other connections, which shows which keys are in healthy shards.

Right: every key that a small batch got in time is also answered in the large and the long batch.
--control pauses nothing.
"""

import rig
from wire import Client, encode

DEADLINE = 200_000
SETS = {"large": ([f"large:{i}" for i in range(60)], 20_000, 1), "long": ([f"long:{i}" for i in range(10_000)], 10, 100)}


def case(control):
    lost = {}
    for name, (keys, size, part) in SETS.items():
        with rig.Cluster(bare=1) as c:
            Client(c.nodes[0]).store({key: b"v" * size for key in keys})
            parts = [keys[at : at + part] for at in range(0, len(keys), part)]
            whole, singles = Client(c.nodes[3]), [Client(c.nodes[3]) for _ in parts]
            rig.need(whole.must("MGET", *(f"absent:{i}" for i in range(1000))), "no reply")
            commands = [encode("HS.MGET", DEADLINE, *some) for some in (keys, *parts)]
            if not control:
                c.nodes[0].pause()
            for client, command in zip((whole, *singles), commands):
                client.socket.sendall(command)
                rig.sleep(0.0005)
            together, apart = whole.read(), [value for client in singles for value in client.read()]
            healthy = [i for i, value in enumerate(apart) if isinstance(value, bytes)]
            rig.need(healthy and (control or len(healthy) < len(keys)), "the pause stalled no shard, or all")
            lost[name] = sum(not isinstance(together[i], bytes) for i in healthy), len(healthy)
    return any(n for n, _ in lost.values()), "healthy keys not answered: " + ", ".join(
        f"{n} of {of} in the {name} batch" for name, (n, of) in lost.items()
    )


rig.main(case)
