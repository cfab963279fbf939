"""A node is paused for 0.7 s, while a client sends 20 GETs every 10 ms and reads all replies.

Right: the connection stays open. --control: the pause is 0.3 s.
"""

import contextlib
import threading

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1, bare=1, memory="128MiB") as c:
        client = Connection(c.nodes[1])

        def read() -> None:
            with contextlib.suppress(OSError):
                while True:
                    client.read()

        def send(seconds: float) -> None:
            with contextlib.suppress(OSError):
                rig.wait(lambda: client.send([("GET", "k")] * 20), seconds, 0.01)

        reader = threading.Thread(target=read, daemon=True)
        reader.start()
        send(0.5)
        c.nodes[1].pause()
        send(0.3 if control else 0.7)
        c.nodes[1].resume()
        send(3)
        return not reader.is_alive(), f"the connection is {'open' if reader.is_alive() else 'closed'}"


rig.main(case)
