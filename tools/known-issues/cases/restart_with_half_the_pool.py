"""One of three coordinators and one of two servers are down, and reads are served. Then another coordinator restarts.

Right: reads are served again. --control: the restarted one is given --vouch.
"""

import rig
from connection import Connection


def case(control):
    with rig.Cluster(nodes=2, servers=2, shards=4, memory="128MiB") as c:
        down, restarted, _ = c.coordinators
        Connection(c.nodes[0]).surely([("SET", "key", "value")])
        down.kill()
        rig.sleep(1.5)
        c.servers[1].kill()
        rig.sleep(3)
        rig.need(rig.wait(lambda: rig.serves(c.nodes[0]), 30), "reads are not served before the restart")
        restarted.kill()
        restarted.start(*(["--vouch"] if control else []))
        rig.sleep(3)
        served = rig.wait(lambda: rig.serves(c.nodes[0]), 15)
        return not served, "reads are served" if served else "no read is served 18 s after the restart"


rig.main(case)
