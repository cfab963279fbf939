"""A Redis connection that sends commands in batches, and never resends."""

import os
import socket
from collections.abc import Callable, Iterable

import rig


class Refused(str):
    """An error reply, such as TRYAGAIN."""


def encode(*words: object) -> bytes:
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


class Connection:
    """A bare RESP2 connection. It returns errors as `Refused`, and never resends."""

    def __init__(self, node: rig.Process | tuple[str, int], timeout: float = 20) -> None:
        self.socket = socket.create_connection(node if isinstance(node, tuple) else ("127.0.0.1", node.redis_port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def send(self, commands: Iterable[tuple]) -> None:
        self.socket.sendall(b"".join(encode(*command) for command in commands))

    def read(self) -> object:
        line = self.file.readline()
        if not line:
            raise ConnectionError("the node closed the connection")
        kind, rest = line[:1], line[1:-2]
        if kind == b"$":
            return None if rest == b"-1" else self.file.read(int(rest) + 2)[:-2]
        if kind == b"*":
            return [self.read() for _ in range(int(rest))]
        return int(rest) if kind == b":" else Refused(rest.decode()) if kind == b"-" else rest.decode()

    def __call__(self, *words: object) -> object:
        return self.many([words])[0]

    def many(self, commands: Iterable[tuple]) -> list:
        commands = list(commands)
        self.send(commands)
        return [self.read() for _ in commands]

    def surely(self, commands: Iterable[tuple], seconds: float = 20) -> list:
        """Runs commands that are safe to repeat until each is answered."""
        commands, end = list(commands), rig.now() + seconds
        replies = [Refused("not sent")] * len(commands)
        while left := [i for i, reply in enumerate(replies) if isinstance(reply, Refused)]:
            rig.need(rig.now() < end, f"{commands[left[0]][:2]} keeps failing: {replies[left[0]]}")
            for at in range(0, len(left), 2000):
                for i, reply in zip(left[at : at + 2000], self.many(commands[i] for i in left[at : at + 2000])):
                    replies[i] = reply
            if any(isinstance(replies[i], Refused) for i in left):
                rig.sleep(0.05)
        return replies

    def fill(self, command: Callable[[int], tuple], step: int, seconds: float = 120) -> int:
        """Sends numbered commands, `step` at a time, until one gets OOM or the time is up. Says how many were sent."""
        count, end, replies = 0, rig.now() + seconds, []
        while rig.now() < end and not any(str(reply).startswith("OOM") for reply in replies):
            replies = self.many(map(command, range(count, count + step)))
            count += step
        return count


def load(cluster: rig.Cluster, rows: Iterable[tuple]) -> None:
    """Stores rows of a key, a value and a TTL in seconds (or "") with `hotshard load`."""
    path = f"{cluster.folder}/rows.csv"
    with open(path, "w") as file:
        file.write("key,value,ttl_seconds\n")
        file.writelines(f"{key},{value},{ttl}\n" for key, value, ttl in rows)
    done = cluster.admin("load", path, "--parallel", 1, timeout=120)
    os.remove(path)
    rig.need(done.returncode == 0, f"the load failed: {done.stderr}")
