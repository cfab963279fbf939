"""Two of three servers are paused, and reads go on from the third. Then each coordinator restarts in turn.

Right: reads are still served. --control: none restarts.
"""

import rig
from connection import Connection


def case(control):
    with rig.Cluster(nodes=1, shards=4, memory="128MiB") as c:
        link, keys = Connection(c.nodes[0]), [f"key{it}" for it in range(16)]
        for key in keys:  # The padding spreads the keys over several segments, and so over all servers.
            link.surely([("SET", key, "value"), *[("SET", f"pad:{key}:{nth}", "x" * 500_000) for nth in range(2)]])
        rig.need(all(it["segments"] + it["tables"] for it in c.status()["server_list"]), "a server is empty, and would not count")

        def is_served():
            link.send([("GET", key) for key in keys])
            return b"value" in [link.read() for _ in keys]

        def all_serve(status):
            return all((it["health"] or {}).get("phase") == "serving" for it in status["coordinators"])

        for server in c.servers[1:]:
            server.pause()
        rig.sleep(4)
        rig.need(rig.wait(is_served, 20), "nothing is served before the restarts")
        for coordinator in [] if control else c.coordinators:
            coordinator.kill()
            coordinator.start()
            rig.sleep(1)
            rig.need(c.wait(all_serve, 30), "a coordinator did not come back")
        rig.sleep(1)
        served = rig.wait(is_served, 15)
        return not served, "reads are served" if served else "no read is served 16 s after the restarts"


rig.main(case)
