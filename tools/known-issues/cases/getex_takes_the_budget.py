"""GETEX of tiny values in a stalled shard takes the port's whole budget, so keys of healthy shards are refused or late.

One of three stewards is paused. 300 clients of a node without shards each pipeline 10 GETEXs of 1-byte values.
Other clients then read values of 1 MB with HS.MGET and a deadline of 150 ms, and send GETEX for 1-byte values.
They do the same through a second node without shards, which shows which keys are in healthy shards.

Right: what the second node answers within 150 ms, the first answers too.
--control has the 300 clients send EXPIRE in place of GETEX. The steward is still paused.
"""

import select

import rig
from wire import Client, encode

LARGE, SMALL = [f"large:{i}" for i in range(8)], [f"small:{i}" for i in range(8)]
PROBES = [("HS.MGET", 150_000, key) for key in LARGE] + [("GETEX", key, "EX", 600) for key in SMALL]


def case(control):
    with rig.Cluster(bare=2) as c:
        store = Client(c.nodes[1])
        store.store({f"session:{i}": 1 for i in range(3000)} | {key: 1 for key in SMALL})
        for key in LARGE:
            store.must("SET", key, b"v" * 1_000_000)
        crowd = [Client(c.nodes[3]) for _ in range(300)]
        probes = [(Client(node), words) for node in c.nodes[3:] for words in PROBES]
        for client, words in probes:  # the first use of memory is slow
            client.must(*words)
        rig.need(all(client.call("PING") == "PONG" for client in crowd), "a connection was refused")
        c.nodes[0].pause()
        for at, client in enumerate(crowd):
            keys = [f"session:{at * 10 + i}" for i in range(10)]
            client.socket.sendall(b"".join(encode("EXPIRE", key, 600) if control else encode("GETEX", key, "EX", 600) for key in keys))
        rig.sleep(0.08)
        for client, words in probes:
            client.send(*words)
        rig.sleep(0.17)
        in_time = select.select([client.socket for client, _ in probes], [], [], 0)[0]
        replies = [client.read() if client.socket in in_time else None for client, _ in probes]
        good = [isinstance(reply[0] if isinstance(reply, list) else reply, bytes) for reply in replies]
        busy, quiet = good[: len(PROBES)], good[len(PROBES) :]
        rig.need(any(quiet) and not all(quiet), "the pause stalled no shard, or all")
        lost = [words[0] for words, here, there in zip(PROBES, busy, quiet) if there and not here]
        return lost, (
            f"of {sum(quiet)} requests for healthy shards, {lost.count('HS.MGET')} HS.MGETs got TRYAGAIN "
            f"and {lost.count('GETEX')} GETEXs were not answered in 150 ms"
        )


rig.main(case)
