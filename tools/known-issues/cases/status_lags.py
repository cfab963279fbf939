"""`status` says healthy for about a second after two of three memory servers have crashed.

It counts only calls that began after the processes were dead, so a slow `status` cannot add to the figure.
Right outcome: no call that begins over 0.5 s after the crash says healthy. This allows 0.7 s.
--control kills one server.
"""

import commands
import rig


def lag(count):
    with rig.Cluster(memory="128MiB") as c:
        commands.fill(c, 2000)
        rig.sleep(1.5)
        for server in c.servers[:count]:
            server.signal(9)
        for server in c.servers[:count]:
            server.child.wait()
        dead, last = rig.now(), 0
        while (began := rig.now() - dead) < 5 and c.status().get("healthy"):
            last = began
            rig.sleep(0.01)
        return round(last, 2)


def case(control):
    lags = [lag(1 if control else 2) for _ in range(3)]
    return sorted(lags)[1] > 0.7, f"status still said healthy {lags} s after the crash"


rig.main(case)
