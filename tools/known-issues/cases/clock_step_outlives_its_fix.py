"""Two memory servers. While one is paused, wall clocks are a day ahead for 3 s, and an expired key is read. Then all is set right, and
every node is restarted. From then on a key that is set to expire at a time one hour away is gone at once, and one with PX 500 stays.
--control: the server is not paused. WHO=node: only the nodes' clocks step."""

import os
import time

import redis

import rig
from clocks import Clocks


def case(control):
    c = rig.Cluster(nodes=2, servers=2, memory="128MiB")
    clocks = [Clocks(c, p) for p in c.nodes + ([] if os.environ.get("WHO") == "node" else c.coordinators)]
    with c:
        r = c.nodes[0].redis()
        r.set("cap", 1, ex=600)
        if not control:
            c.servers[1].pause()
        rig.sleep(2)
        [one.step(86400) for one in clocks]
        began = rig.now()
        while rig.now() < began + 3:
            try:
                r.get("cap")
            except redis.ResponseError:
                pass
            rig.sleep(0.01)
        [one.step(-86400) for one in clocks]
        rig.sleep(1)
        c.servers[1].resume()
        rig.need(c.wait(lambda s: s["healthy"], 20), "the cluster did not heal")
        for node in c.nodes:
            node.term()
            node.start()
            rig.need(rig.wait(lambda node=node: rig.serves(node), 10), "a node did not come back")
        rig.sleep(3)
        r = c.nodes[0].redis()
        rig.need(r.set("budget", 5, exat=int(time.time()) + 3600) and r.set("short", 1, px=500), "cannot write")
        budget = r.get("budget")
        rig.sleep(3)
        short = r.get("short")
        return (
            budget is None or short,
            f"key with EXAT in an hour: {budget}; key with PX 500 after 3 s: {short}; problems {c.status()['problems']}",
        )


rig.main(case)
