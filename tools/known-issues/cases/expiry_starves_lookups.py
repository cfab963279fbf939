"""No fault and no move. 700 values of 1 MB expire in the same second, on memory servers with links of 100 MiB/s.

Meanwhile a client reads small keys, one at a time. Nobody reads the large values.

Right outcome: no lookup fails or takes over 250 ms.
--control: the values expire an hour later.
"""

import random
import time

import rig
from connection import Connection, Refused


def case(control):
    with rig.Cluster(nodes=2, memory="1GiB", server_flags=["--bandwidth", "100MiB"]) as c:
        client, small, value = Connection(c.nodes[0]), [f"small:{i}" for i in range(20_000)], b"x" * 1_000_000
        client.surely(("SET", key, "v") for key in small)
        due = int(time.time()) + 20
        for first in range(0, 700, 8):
            client.surely(("SET", f"large:{i}", value, "EXAT", due + 3600 * control) for i in range(first, first + 8))
        rig.need(time.time() < due - 2, "storing the values took too long")
        rig.sleep(due - 1 - time.time())
        end, times, failed = rig.now() + 9, [], 0
        while (began := rig.now()) < end:
            failed += isinstance(client("GET", random.choice(small)), Refused)
            times.append(rig.now() - began)
            rig.sleep(0.002)
        return failed or max(
            times
        ) > 0.25, f"the slowest GET of a small key took {max(times) * 1000:.0f} ms, and {failed} of {len(times)} failed"


rig.main(case)
