"""A pool with room, under steady overwrites. Nodes are restarted gracefully, one at a time. A shard that moves during a cleaning round is
surveyed twice, so the leader thinks the pool is Crowded and new keys get OOM. --control: no restarts."""

import collections
import os
import threading

import redis

import rig
from flood import Flood, fill

KEYS, SIZE = int(os.environ.get("KEYS", "500_000")), 2000


def case(control):
    with rig.Cluster(nodes=3, servers=5, memory="640MiB") as c:
        fill(c, KEYS, SIZE)
        Flood(
            c, c.nodes[:1], mode="set", keys=KEYS, size=SIZE, seconds=70, connections=4, depth=10, rate=int(os.environ.get("RATE", "10000"))
        )
        replies, seen, stop = collections.Counter(), [], threading.Event()

        def new_keys():
            r = c.nodes[0].redis()
            while not stop.wait(0.01):
                try:
                    r.set("new", 1)
                    r.delete("new")
                    replies["ok"] += 1
                except redis.ResponseError as error:
                    replies[type(error).__name__] += 1

        def watch():
            while not stop.wait(0.03):
                if s := c.status():
                    seen.append((s["space"], (s["live_bytes"] or 0) >> 20))

        threads = [threading.Thread(target=f, daemon=True) for f in (new_keys, watch)]
        [t.start() for t in threads]
        rig.sleep(18)
        s = c.status()
        print(
            "before:",
            dict(replies),
            s["space"],
            "live MiB",
            (s["live_bytes"] or 0) >> 20,
            "of",
            s["pool_bytes"] >> 21,
            "rounds",
            s["rounds"],
            s["warnings"],
        )
        rig.need(not replies["OutOfMemoryError"], "the pool was crowded to begin with")
        end, turn = rig.now() + 35, 0
        while rig.now() < end:
            if not control:
                node, turn = c.nodes[1 + turn % 2], turn + 1
                rig.need(node.term(), "a node did not stop")
                node.start()
                rig.need(c.wait(lambda s: s["healthy"] and s["nodes"] == 3 or s["space"] != "Ample", 20), "not healthy")
            rig.sleep(2)
        rig.sleep(3)
        stop.set()
        [t.join() for t in threads]
        print("pool is full, in the logs:", sum(p.log().count("the pool is full") for p in c.coordinators))
        print([x for i, x in enumerate(seen) if i == 0 or x != seen[i - 1]][-40:])
        return (
            replies["OutOfMemoryError"],
            f"{turn} restarts: {dict(replies)}; live MiB was reported from {min(l for _, l in seen if l)} to {max(l for _, l in seen)}; { {s for s, _ in seen} }",
        )


rig.main(case)
