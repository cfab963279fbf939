"""A steward is frozen with its clocks past the deadlines of 40 writes.

The memory servers are of release 0.2.0. The coordinators are paused, and their clocks run on.

Right: a write that ended as UNKNOWN does not apply after a read found the old value. The control has servers of this build.
"""

import os

import rig
from clocks import Clocks
from connection import Connection


def case(control):
    rig.need(os.environ.get("HOTSHARD_OLD_RELEASE"), "set HOTSHARD_OLD_RELEASE to the binary of 0.2.0")
    c = rig.Cluster(nodes=2, memory="128MiB").watch_links()
    origin, steward, keys = *c.nodes, [f"key:{i}" for i in range(40)]
    clocks = Clocks(c, steward, freezes=True)
    for server in [] if control else c.servers:
        server.wrapper = ["sh", "-c", 'shift; exec "$HOTSHARD_OLD_RELEASE" "$@"', "sh"]
    with c:
        clocks.check()
        Connection(origin).surely(("SET", key, "old") for key in keys)
        writers, reader = [Connection(origin) for _ in keys], Connection(steward)
        c.cut([origin], [steward])
        clocks.freeze()
        for writer, key in zip(writers, keys):
            writer.send([("SET", key, "new")])
        for coordinator in c.coordinators:
            coordinator.pause()
        unknown = [key for writer, key in zip(writers, keys) if str(writer.read()).startswith("UNKNOWN")]
        rig.need(unknown, "no write ended as UNKNOWN")
        rig.sleep(1.2)  # TCP is about to send the writes again.
        clocks.thaw()
        old = [key for key, value in zip(unknown, reader.many(("GET", key) for key in unknown)) if value == b"old"]
        c.heal()
        rig.sleep(0.3)
        for coordinator in c.coordinators:
            coordinator.resume()
        rig.need(old or control, "no key was read as old")  # A steward that knows of its freeze answers no read yet.
        rig.sleep(3)
        late = reader.surely(("GET", key) for key in old).count(b"new")
        return late, f"{late} of {len(old)} writes took effect after they had ended as UNKNOWN and a read had found the old value"


rig.main(case)
