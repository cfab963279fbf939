"""Stores 900,000 keys that expire in an hour and 100,000 that expire in 10 s, and restarts one of three nodes with SIGTERM.

Nobody reads the keys. DBSIZE is watched until 30 s after the last has expired.

Right outcome: under 5% of the expired keys are still counted by then.
--control: no restart.
"""

import rig
from connection import Connection, load

LASTING, BRIEF, TTL, GRACE = 900_000, 100_000, 10, 30


def case(control):
    with rig.Cluster() as c:
        client = Connection(c.nodes[0])
        load(c, ((f"lasting:{i}", "v", 3600) for i in range(LASTING)))
        load(c, ((f"brief:{i}", "v", TTL) for i in range(BRIEF)))
        expired = rig.now() + TTL
        if not control:
            rig.need(c.nodes[2].term(), "the node did not stop")
            c.nodes[2].start()
        rig.sleep(max(0, expired - rig.now()))
        left = lambda: client.surely([("DBSIZE",)])[0] - LASTING
        rig.wait(lambda: left() <= 0, GRACE, 1)
        stay = left()
        return stay > BRIEF / 20, f"{stay} of {BRIEF} expired keys were still stored {rig.now() - expired:.0f} s after they expired"


rig.main(case)
