"""A slot is wiped in one table. Its steward's mend is delayed on the way, and the steward is paused. The heir mends the slot and
changes the key. Then the slot is wiped again, and the mend arrives. New connections to that server are late too, so nothing has closed the old one.

It runs twice: the delay meets the first swap at that slot, and then the swap that has the old slot in it.

Right: no read gives the old value. --control: the second damage is other than the first.
"""

import contextlib
import re
import socket
import struct
import threading

import pool
import rig
from connection import Connection

WIPED = bytes(pool.CELL)
SWAP = 3


class SlowPath:
    """The network in front of a server. From the first `awaited` bytes on, it delays their connection and all new ones."""

    def __init__(self, server: rig.Process) -> None:
        self.listener = socket.create_server(("127.0.0.1", server.port))
        server.port += 50
        server.argv[server.argv.index("--listen") + 1] = f"127.0.0.1:{server.port}"
        self.server = server
        self.awaited: re.Pattern | None = None
        self.met, self.delivers, self.connects = threading.Event(), threading.Event(), threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            try:
                near, _ = self.listener.accept()
            except OSError:
                return self.listener.close()
            if self.met.is_set():
                self.connects.wait()
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", self.server.port))
                for ends in (near, far), (far, near):
                    ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self.awaited and self.awaited.search(data) and not self.met.is_set():
                    self.met.set()
                    self.delivers.wait()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Link(pool.Region):
    def cells(self) -> list[bytes]:
        table = self.read(pool.TABLES, 1 << 16)
        return [table[at : at + pool.CELL] for at in range(0, len(table), pool.CELL)]

    def overwrite(self, offset: int, new: bytes) -> None:
        old = self.read(offset, len(new))
        rig.need(self.verb(SWAP, offset, len(new), old + new) == old, "the slot changed meanwhile")


def delay(control: bool, is_first_swap: bool) -> tuple[bool, str]:
    c = rig.Cluster(nodes=2, bare=3, servers=2, coordinators=1, shards=1, memory="128MiB")
    paths = [SlowPath(server) for server in c.servers]
    with c:
        steward, heir = pool.roles(c)
        regions, readers = [Link(server) for server in c.servers], [Connection(node) for node in c.nodes[2:]]
        Connection(heir).surely([("SET", "first", "")])
        rig.sleep(0.5)
        before = regions[0].cells()
        Connection(heir).surely([("SET", "budget", 1000)])
        rig.sleep(0.5)
        [(nth, old)] = [(nth, cell) for nth, cell in enumerate(regions[0].cells()) if cell != before[nth]]
        offset = pool.TABLES + nth * pool.CELL
        # Readers look for a key in one of the two tables.
        for path, region in zip(paths, regions):
            swap = re.escape(struct.pack("<BQI", SWAP, offset, pool.CELL))
            path.awaited = re.compile(swap + (WIPED if is_first_swap else b"." * pool.CELL + re.escape(old)), re.DOTALL)
            region.overwrite(offset, WIPED)
            readers[0]("GET", "budget")
            if path.met.wait(1):
                break
            region.overwrite(offset, old)
        else:
            raise rig.Setup("no reader met the damage")
        steward.pause()
        Connection(heir).surely([("SET", "budget", 600)])
        rig.need(rig.wait(lambda: region.read(offset, pool.CELL) not in (WIPED, old), 1, 0.01), "the heir wrote no slot")
        rig.sleep(0.1)
        region.overwrite(offset, b"\xff" * pool.CELL if control else WIPED)
        path.delivers.set()
        landed = rig.wait(lambda: region.read(offset, pool.CELL) == old, 0.3, 0.01)
        path.connects.set()
        values = []
        for _ in range(10):
            values += [it("GET", "budget") for it in readers]
            rig.sleep(0.2)
    for path in paths:
        path.listener.shutdown(socket.SHUT_RDWR)
    return b"1000" in values, f"the old slot came back: {bool(landed)}; {values.count(b'1000')} of {len(values)} reads gave the old value"


def case(control: bool) -> tuple[bool, str]:
    showed, reports = zip(*(delay(control, is_first_swap) for is_first_swap in (True, False)))
    return any(showed), ". Then ".join(reports)


rig.main(case)
