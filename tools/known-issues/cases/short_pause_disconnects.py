"""A node is paused for 0.7 s, while a client sends 20 GETs every 10 ms and reads all replies.

Right: the connection stays open. --control: the pause is 0.3 s.
"""

import contextlib
import threading

import rig
from connection import Connection

# A pause of over this many seconds may close the connection.
LONGEST = 1.15
TRIES = 8


def pause_under_load(node: rig.Process, seconds: float) -> tuple[bool, float]:
    """Whether the connection was closed, and for how long the node did not answer."""
    client, probe = Connection(node), Connection(node)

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
    began = rig.now()
    probe.many([("PING",)])
    node.pause()
    send(seconds)
    node.resume()
    probe.many([("PING",)])
    lasted = rig.now() - began
    send(3)
    return not reader.is_alive(), lasted


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1, bare=1, memory="128MiB") as c:
        for _ in range(TRIES):
            is_closed, lasted = pause_under_load(c.nodes[1], 0.3 if control else 0.7)
            outcome = f"after a pause of {lasted:.2f} s the connection is {'closed' if is_closed else 'open'}"
            # A busy machine can stretch the pause into a long one.
            if lasted <= LONGEST:
                return is_closed, outcome
            print(f"too long to judge: {outcome}")
    raise rig.Setup(f"each of {TRIES} pauses lasted over {LONGEST} s")


rig.main(case)
