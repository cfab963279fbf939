"""While the node's thread is held up, only `.wait()` on a batch ends in time.

The thread `hotshard-node` is kept from running for 3 s, by a signal whose handler sleeps. The callers' threads run on. They make a batch
of 10 ms with `.wait()`, with `.await` and in a pipeline, and a `get` and a `put` with `.wait()`.

Right: each batch ends by 10 ms (100 ms are allowed here), and the get and the put within 2 s. The control sends no signal.
"""

import caller
import rig


def case(control):
    with rig.Cluster(nodes=2, servers=2, memory="128MiB") as c:
        times = caller.Caller(c, "await", hold=int(not control)).read()
        showed = any(ms > (100 if name.startswith("batch") else 2050) for name, ms in times.items())
        return showed, ", ".join(f"{name} took {ms} ms" for name, ms in times.items())


rig.main(case)
