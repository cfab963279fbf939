"""A node's main thread is held up, while its Redis port, which is a pipeline of the library, runs on.

Right: HS.MGET with a deadline of 10 ms ends by then. The median is judged, and may be 10 ms over. --control: nothing is held up.
"""

import contextlib
import ctypes
import os
import select
import statistics
from pathlib import Path

import rig
from connection import Connection

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
ANY_THREAD = 0x40000000


@contextlib.contextmanager
def stopped(thread):
    """Only a thread that has stopped can be let go, and a process with one that is still traced cannot be waited for."""
    ptrace = ctypes.CDLL(None).ptrace
    rig.need(ptrace(SEIZE, thread, 0, 0) == ptrace(INTERRUPT, thread, 0, 0) == 0, "the thread was not stopped")
    os.waitpid(thread, ANY_THREAD)
    try:
        yield
    finally:
        ptrace(DETACH, thread, 0, 0)


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1, bare=1, memory="128MiB") as c:
        client, times = Connection(c.nodes[1]), []
        client.surely([("SET", "key", "v")])
        threads = Path(f"/proc/{c.nodes[1].pid}/task").iterdir()
        thread = next(int(it.name) for it in threads if (it / "comm").read_text().strip() == "hotshard-node")
        for _ in range(9):
            with contextlib.nullcontext() if control else stopped(thread):
                rig.sleep(0.01)
                began = rig.now()
                client.send([("HS.MGET", 10_000, "key")])
                # The thread may hold a lock that the port needs. Such a trial counts as late.
                select.select([client.socket], [], [], 2)
                times.append((rig.now() - began) * 1000)
            client.read()
            rig.sleep(0.2)
    return statistics.median(times) > 20, f"a batch with 10 ms took {statistics.median(times):.0f} ms"


rig.main(case)
