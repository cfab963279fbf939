"""A steward is frozen with its clocks past the deadlines of 40 writes, and is not evicted, since the coordinators are paused too.

The writes end as UNKNOWN at another node. The steward wakes and is read, and only then does the link that holds the writes heal.
The manual says that a write that ends as UNKNOWN is final, and any read that begins after that reply tells whether it applied.
Right outcome: a key that is read as old after its UNKNOWN stays old.
--control: the same pause, but the steward's clocks run on.
"""

import rig
from clocks import Clocks
from connection import Connection


def case(control):
    c = rig.Cluster(nodes=2).watch_links()
    origin, steward, keys = *c.nodes, [f"key:{i}" for i in range(40)]
    clocks = Clocks(c, steward, freezes=True)
    stop, go = (steward.pause, steward.resume) if control else (clocks.freeze, clocks.thaw)
    with c:
        clocks.check()
        Connection(origin).surely(("SET", key, "old") for key in keys)
        writers, reader = [Connection(origin) for _ in keys], Connection(steward)
        c.cut([origin], [steward])
        stop()
        for writer, key in zip(writers, keys):
            writer.send([("SET", key, "new")])
        for coordinator in c.coordinators:
            coordinator.pause()
        unknown = [key for writer, key in zip(writers, keys) if str(writer.read()).startswith("UNKNOWN")]
        rig.need(unknown, "no write ended as UNKNOWN")
        go()
        for coordinator in c.coordinators:
            coordinator.resume()
        old = [key for key, value in zip(unknown, reader.surely(("GET", key) for key in unknown)) if value == b"old"]
        c.heal()
        rig.need(old, "no key was read as old")
        rig.sleep(3)
        late = reader.surely(("GET", key) for key in old).count(b"new")
        return late, f"{late} of {len(old)} writes took effect after they had ended as UNKNOWN and a read had found the old value"


rig.main(case)
