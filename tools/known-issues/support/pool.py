"""Reads a memory server's region and flips single bits in it, with the verbs of docs/internals/formats.md.

Only this file knows the pool's format. If a fix changes that, change it here. A case that cannot find its target exits with 2.
"""

import hashlib
import hmac
import os
import socket
import struct
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import redis

import rig

MIB = 1 << 20
TABLES = 16384  # where tables begin, and the grid on which segments are placed from the top
CELL = 32  # a slot, which begins with its tag, and its check
BATCH_HEAD, RECORD_HEAD = struct.Struct("<QQQQII"), struct.Struct("<QQHHI")


@dataclass
class Record:
    at: int
    key: bytes
    value: bytes

    @property
    def value_at(self) -> int:
        return self.at + RECORD_HEAD.size + len(self.key)


@dataclass
class Batch:
    at: int
    segment_at: int
    number: int
    records: list[Record]
    trailer_at: int
    trailer: bytes


class Region:
    """A link to one of the case's own memory servers. A server closes a link that is silent for 2 s, so each use dials again."""

    def __init__(self, server: rig.Process, segment_bytes: int = 4 * MIB) -> None:
        self.server, self.segment_bytes = server, segment_bytes
        self.read(0, 8)

    def verb(self, code: int, offset: int, length: int, operands: bytes = b"") -> bytes:
        with socket.create_connection(("127.0.0.1", self.server.port), timeout=10) as link, link.makefile("rb") as incoming:

            def receive() -> bytes:
                return incoming.read(struct.unpack("<I", incoming.read(4))[0])

            def frame(body: bytes) -> bytes:
                return struct.pack("<I", len(body)) + body

            theirs = receive()
            self.size = struct.unpack_from("<Q", theirs, 28)[0]
            ours = theirs[:10] + bytes([0, 3]) + bytes(24) + os.urandom(32)  # no secret, the role of an admin command
            link.sendall(frame(ours) + frame(hmac.digest(b"", b"\0" + ours + theirs, hashlib.sha256)))
            rig.need(receive(), "the memory server refused the handshake")
            link.sendall(frame(struct.pack("<BQI", code, offset, length) + operands))
            reply = receive()
        rig.need(reply[:1] == b"\0", "the memory server refused a verb")
        return reply[1:]

    def read(self, offset: int, length: int) -> bytes:
        return b"".join(self.verb(1, at, min(4 * MIB, offset + length - at)) for at in range(offset, offset + length, 4 * MIB))

    def flip(self, offset: int, bit: int = 0) -> None:
        """Flips one bit, counted from the byte at `offset`."""
        offset += bit // 8
        old = self.read(offset, 1)
        rig.need(self.verb(3, offset, 1, old + bytes([old[0] ^ 1 << bit % 8])) == old, "the byte changed meanwhile")

    def segments(self) -> list[int]:
        """Where segments may lie, from the top down."""
        return list(range(TABLES, self.size - self.segment_bytes + 1, self.segment_bytes))[::-1]

    def batches(self, most_segments: int = 32) -> Iterator[Batch]:
        """The batches in the top segments. No checksum is checked, so use it on segments that were never reused."""
        for base in self.segments()[:most_segments]:
            if not any(self.read(base, BATCH_HEAD.size)):
                continue
            data, at = self.read(base, self.segment_bytes), 0
            while at + BATCH_HEAD.size <= len(data):
                _, number, _, _, start, length = BATCH_HEAD.unpack_from(data, at)
                if start < BATCH_HEAD.size or length == 0 or at + start + length > len(data):
                    break
                yield Batch(
                    base + at,
                    base,
                    number,
                    records(data, base, at + BATCH_HEAD.size, at + start),
                    base + at + start,
                    data[at + start : at + start + length],
                )
                at += padded(start + length)

    def find(self, key: bytes, value: bytes | None = None) -> tuple[Batch, Record] | None:
        """The key's newest record, or its newest with this value, if this server has it."""
        found = [
            (batch, record) for batch in self.batches() for record in batch.records if record.key == key and value in (None, record.value)
        ]
        return max(found, key=lambda it: it[0].number, default=None)


def padded(length: int) -> int:
    return length + -length % 8


def records(data: bytes, base: int, at: int, end: int) -> list[Record]:
    found = []
    while at + RECORD_HEAD.size <= end:
        _, _, key_length, flags, value_length = RECORD_HEAD.unpack_from(data, at)
        key_at = at + RECORD_HEAD.size
        value_at = key_at + key_length
        after = value_at + value_length
        found.append(Record(base + at, data[key_at:value_at], data[value_at:after]))
        if flags & 2:
            after += 4 + int.from_bytes(data[after : after + 4], "little")
        at = padded(after)
    return found


def steward(cluster: rig.Cluster) -> rig.Process:
    """The node with the most shards."""
    row = max(cluster.status()["node_list"], key=lambda row: row["shards_owned"] + row["shards_pooled"])
    return next(node for node in cluster.nodes if node.address == row["address"])


def roles(cluster: rig.Cluster) -> tuple[rig.Process, rig.Process]:
    """The steward, and another node."""
    first = steward(cluster)
    return first, next(node for node in cluster.nodes if node is not first)


def kill_steward(cluster: rig.Cluster, node: rig.Process) -> None:
    rig.need(steward(cluster) is node, "the shard has moved")
    node.kill()


def put(node: rig.Process, pairs: Mapping[bytes, bytes | None], step: int = 500) -> None:
    """Sets the keys, or deletes those with None, until each write is acknowledged."""
    client, keys = node.redis(), list(pairs)
    for at in range(0, len(keys), step):
        todo, end = keys[at : at + step], rig.now() + 20
        while todo:
            rig.need(rig.now() < end, "writes are refused")
            pipe = client.pipeline(transaction=False)
            for key in todo:
                pipe.delete(key) if pairs[key] is None else pipe.set(key, pairs[key])
            todo = [key for key, reply in zip(todo, pipe.execute(raise_on_error=False)) if isinstance(reply, Exception)]
            if todo:
                rig.sleep(0.05)


def get(node: rig.Process, keys: list[bytes], seconds: float = 6) -> dict[bytes, bytes | str | None]:
    """Each key's value, None if it is absent, or its error's code as a string. TRYAGAIN is tried again for `seconds`."""
    answers, todo, end = {}, keys, rig.now() + seconds
    while True:
        for at in range(0, len(todo), 5000):
            part = todo[at : at + 5000]
            try:
                replies = node.redis().execute_command("HS.MGET", 1_000_000, *part)
                answers |= {key: reply[0].decode() if isinstance(reply, list) else reply for key, reply in zip(part, replies)}
            except redis.ResponseError as error:
                answers |= dict.fromkeys(part, code(error))
            except redis.RedisError:
                answers |= dict.fromkeys(part, "NO NODE")
        todo = [key for key in todo if answers[key] == "TRYAGAIN"]
        if not todo or rig.now() > end:
            return answers
        rig.sleep(0.1)


def code(error: Exception) -> str:
    return "TRYAGAIN" if isinstance(error, redis.exceptions.TryAgainError) else str(error).split()[0]


def ask(node: rig.Process, *command: object) -> object:
    """The reply, or the error's code as a string."""
    try:
        return node.redis().execute_command(*command)
    except redis.ResponseError as error:
        return code(error)
    except redis.RedisError:
        return "NO NODE"


def wrong(answers: Mapping[bytes, object], right: Mapping[bytes, bytes | None]) -> dict[str, int]:
    """How many answers are wrong in each way."""

    def way(key: bytes, answer: object) -> str:
        return (
            answer
            if isinstance(answer, str)
            else "absent"
            if answer is None
            else "deleted key is back"
            if right[key] is None
            else "old value"
        )

    return dict(Counter(way(key, answer) for key, answer in answers.items() if answer != right[key]))
