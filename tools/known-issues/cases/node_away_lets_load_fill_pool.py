"""A slow load of new keys has made the pool Crowded, and goes on getting OOM. One of three nodes is stopped with SIGTERM, and started 4 s later.
The load is let in meanwhile, and afterwards the pool is Full: same-size overwrites get OOM. --control: no node stops.
NODES, AWAY, MEMORY and SEGMENT change the shape."""

import os

import rig
from rig import need, now, sleep
from traffic import Traffic, fill, show

E = os.environ.get


def case(control):
    with rig.Cluster(
        memory=E("MEMORY", "512MiB"), nodes=int(E("NODES", 3)), coordinator_flags=["--segment-size", E("SEGMENT", "16MiB")]
    ) as c:
        fill(c, "k:", 1000, 100)
        load = Traffic(c, "SET", c.nodes[:1], "f:", 10**9, 100000, connections=1, depth=8, rate=600)
        need(rig.wait(lambda: "OOM" in load.replies(), 40), "the load got no OOM")
        sleep(1)
        need(show(c, "loaded")["space"] == "Crowded", "the pool is not Crowded")
        overwrites = Traffic(c, "SET", c.nodes[:1], "k:", 1000, 100, connections=3, depth=4, rate=8000)
        away = [] if control else c.nodes[1 : 1 + int(E("AWAY", 1))]
        need(all(node.term() for node in away), "a node did not stop")
        sleep(4)
        [node.start() for node in away]
        sleep(2)
        load.stop()
        began = now()
        sleep(20)
        replies, space = overwrites.replies(began), show(c, "at the end")["space"]
        return (
            "OOM" in replies,
            f"overwrites in the 20 s after the load ended: {replies}, stopped for up to {overwrites.longest_stop(began, now()):.1f} s; the pool is {space}",
        )


rig.main(case)
