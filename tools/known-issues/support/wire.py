"""A plain RESP2 client and a timed bystander."""

import socket
import ssl

import rig


class Error(str):
    """An error reply."""


def encode(*words: object) -> bytes:
    parts = [w if isinstance(w, bytes) else str(w).encode() for w in words]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)


class Client:
    """One connection. It never resends. A closed connection raises `OSError`."""

    def __init__(self, node: rig.Process, timeout: float = 30, tls: ssl.SSLContext | None = None) -> None:
        self.socket = socket.create_connection(("127.0.0.1", node.redis_port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname="localhost")
        self.file = self.socket.makefile("rb")

    def send(self, *words: object) -> None:
        self.socket.sendall(encode(*words))

    def read(self) -> object:
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the node closed the connection")
        kind, rest = line[:1], line[1:-2]
        if kind in b"+-":
            return (Error if kind == b"-" else str)(rest.decode())
        if kind == b":":
            return int(rest)
        if int(rest) < 0:
            return None
        return self.file.read(int(rest) + 2)[:-2] if kind == b"$" else [self.read() for _ in range(int(rest))]

    def call(self, *words: object) -> object:
        self.send(*words)
        return self.read()

    def pipeline(self, commands: list) -> list:
        self.socket.sendall(b"".join(encode(*words) for words in commands))
        return [self.read() for _ in commands]

    def must(self, *words: object) -> object:
        """For set-up, with commands that are harmless to repeat: tries for 10 s."""
        end = rig.now() + 10
        while isinstance(reply := self.call(*words), Error):
            rig.need(rig.now() < end, f"{words[0]} failed: {reply}")
            rig.sleep(0.1)
        return reply

    def store(self, pairs: dict) -> None:
        items = list(pairs.items())
        for at in range(0, len(items), 200):
            self.must("MSET", *(word for pair in items[at : at + 200] for word in pair))

    def close(self) -> None:
        self.file.close()
        self.socket.close()
