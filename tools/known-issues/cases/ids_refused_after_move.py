"""Gives one counter 24 million ids, and then restarts both stewards in turn with SIGTERM.

Meanwhile a client of a third node, which has no shards, sends one HS.INCRBY with a new id at a time.
Ids are kept for an hour, so that a slow machine forgets none. Sending them takes about a minute.

Right outcome: no error, and no wait of over half a second.
--control: the same load and restarts, but the load is plain INCRBY, so that few ids are remembered.
"""

import itertools
import multiprocessing
import threading

import rig
from connection import Connection, Refused, encode

IDS, SENDERS, BATCH = 24_000_000, 3, 4000


def fill(node, sender, with_ids):
    link, applied = Connection(node).socket, 0
    words = lambda i: ("HS.INCRBY", "counter", 1, f"{sender}-{i}-@@@@@@") if with_ids else ("INCRBY", "counter", 1)
    batch = b"".join(encode(*words(i)) for i in range(BATCH))
    for number in itertools.count():
        link.sendall(batch.replace(b"@@@@@@", b"%06d" % number))
        replies = b""
        while replies.count(b"\n") < BATCH:
            replies += rig.need(link.recv(1 << 20), "the node closed the connection")
        applied += (b"\n" + replies).count(b"\n:")
        if applied >= IDS // SENDERS:
            return rig.need(applied > 0.9 * (number + 1) * BATCH, "too many increments were refused")


def count(node, stop, errors, gaps):
    client, answered = Connection(node), rig.now()
    for number in range(100_000):
        reply = client("HS.INCRBY", "counter", 1, f"late-{number}")
        if isinstance(reply, Refused):
            errors.append(reply.split()[0])
        else:
            gaps.append(rig.now() - answered)
            answered = rig.now()
        if stop.wait(0.005):
            break


def case(control):
    with rig.Cluster(nodes=2, bare=1, memory="1536MiB", node_memory="2GiB", node_flags=["--remember-ids", 3600]) as c:
        began = rig.now()
        senders = [
            multiprocessing.get_context("fork").Process(target=fill, args=(c.nodes[i], i, not control), daemon=True) for i in range(SENDERS)
        ]
        [sender.start() for sender in senders]
        [sender.join() for sender in senders]
        rig.need(not any(sender.exitcode for sender in senders), "a sender failed")
        total = int(Connection(c.nodes[2]).surely([("GET", "counter")])[0])
        print(f"{total} increments in {rig.now() - began:.0f} s")
        rig.need(total >= IDS, "too few increments applied")
        stop, errors, gaps = threading.Event(), [], []
        client = threading.Thread(target=count, args=(c.nodes[2], stop, errors, gaps), daemon=True)
        client.start()
        rig.sleep(2)
        rig.need(not errors, "there were errors before the restarts")
        for node in c.nodes[:2]:
            rig.need(node.term(120), f"{node} did not stop")
            node.start()
            rig.need(c.wait(lambda s: s.get("healthy") and s["nodes"] == 3, 120), f"{node} did not come back")
            rig.sleep(6)
        rig.need(client.is_alive(), "the client failed")
        stop.set()
        client.join()
        figure = f"{len(errors)} errors {sorted(set(errors))} in the rolling restart; the counter took no write for {max(gaps):.2f} s"
        return errors or max(gaps) > 0.5, figure


rig.main(case)
