"""Each of 300 connections pipelines 32 SETs of 500 KB.

Right: the node grows by under twice the 512 MiB of the port's buffers. --control: each waits for every reply.
"""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig
from connection import Connection, encode

CLIENTS, WRITES, VALUE = 300, 32, b"v" * 500_000


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster() as c:

        def peak_mib() -> int:
            return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{c.nodes[0].pid}/status").read_text())[1]) >> 10

        def write(key: int) -> None:
            with contextlib.suppress(OSError):
                client, command = Connection(c.nodes[0], 60), encode("SET", key, VALUE)
                for depth in [1] * WRITES if control else [WRITES]:
                    for _ in range(depth):
                        client.socket.sendall(command)
                    for _ in range(depth):
                        client.read()

        before = peak_mib()
        with ThreadPoolExecutor(CLIENTS) as pool:
            list(pool.map(write, range(CLIENTS)))
        grown = peak_mib() - before
    return grown > 1024, f"the node grew by {grown} MiB"


rig.main(case)
