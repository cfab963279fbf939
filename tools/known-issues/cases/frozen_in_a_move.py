"""A steward is frozen with its clocks while it hands shards over, and wakes on the far side of a partition with two of five memory servers.

The heirs take writes once it is evicted, with no fence raised. So its fence reads still pass, and it answers from its old index.
Its links to the coordinators go through a proxy with 50 ms of delay, which only makes the moment easy to hit.
Right outcome: each GET gives the new value or an error.
--control: the same move, pause and partition, but the node's clocks run on.
"""

import asyncio
import collections
import contextlib
import logging
import re
import subprocess
import threading

import rig
from clocks import Clocks
from connection import Connection

DELAY = 0.05
logging.getLogger("asyncio").disabled = True


class Proxy:
    """Delays what the coordinators send to one node, and notes when each piece came."""

    def __init__(self, coordinators):
        self.is_cut, self.pieces, self.loop = False, [], asyncio.new_event_loop()
        self.list = ",".join(f"127.0.0.1:{one.port + 50}" for one in coordinators)
        self.servers = [
            self.loop.run_until_complete(
                asyncio.start_server(lambda r, w, port=one.port: self.link(r, w, port), "127.0.0.1", one.port + 50)
            )
            for one in coordinators
        ]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def link(self, reader, writer, port):
        with contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(self.carry(reader, far_writer, 0), self.carry(far_reader, writer, DELAY))
        writer.close()

    async def carry(self, reader, writer, delay):
        while data := await reader.read(1 << 16):
            self.pieces += [(rig.now(), len(data))] if delay else []
            self.loop.call_later(delay, lambda data=data: self.is_cut or writer.write(data))


def read(connection):
    try:
        return connection.read()
    except OSError:
        return "closed"


def witnesses(c, node, reader):
    """The two servers that the node sends most to while it answers for absent keys."""

    def sent():
        lines = subprocess.run(["ss", "-tnipHO"], capture_output=True, text=True, check=True).stdout.splitlines()
        own = [line for line in lines if f"pid={node.pid}," in line]
        return {s: sum(int(re.search(r"bytes_sent:(\d+)", line)[1]) for line in own if s.address in line) for s in c.servers}

    before = sent()
    for i in range(600):
        reader("GET", f"absent:{i}")
    after = sent()
    return sorted(c.servers, key=lambda s: before[s] - after[s])[:2]


def case(control):
    c = rig.Cluster(nodes=3, servers=5, memory="128MiB").watch_links()
    victim, keys, proxy = c.nodes[2], [f"key:{i}" for i in range(300)], Proxy(c.coordinators)
    victim.argv[victim.argv.index(c.list)] = proxy.list
    clocks = Clocks(c, victim, freezes=True)
    stop, go = (victim.pause, victim.resume) if control else (clocks.freeze, clocks.thaw)
    with c:
        clocks.check()
        rig.sleep(1)
        readers, writers = [Connection(victim) for _ in keys], [Connection(c.nodes[0]) for _ in keys]
        readers[0].surely(("GET", key) for key in keys)
        side = [victim, *witnesses(c, victim, readers[0])]
        proxy.pieces.clear()
        c.spawn(rig.HOTSHARD, "drain", victim.address, "--coordinators", c.list, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        # The first long piece is the change of the map that moves its shards.
        rig.need(rig.wait(lambda: any(size > 400 for _, size in proxy.pieces), 3, 0.001), f"no shard moved: {proxy.pieces}")
        proxy.is_cut = True
        stop()
        c.cut(side, [p for p in c.all if p not in side])
        rig.sleep(2)
        for writer, key in zip(writers, keys):
            writer.send([("SET", key, "new")])
        written = [(key, reader) for key, reader, writer in zip(keys, readers, writers) if writer.read() == "OK"]
        rig.need(written, "no write was acknowledged")
        for key, reader in written:
            reader.send([("GET", key)])
        go()
        replies = [read(reader) for _, reader in written]
        stale = [key for (key, _), reply in zip(written, replies) if reply is None]
        there = Connection(c.nodes[0]).many(("GET", key) for key in stale[:3])
        print(collections.Counter(str(reply)[:8] for reply in replies), "through another node:", list(zip(stale, there)))
        return len(stale), f"{len(stale)} of {len(written)} GETs said that the key is absent, though sent after its SET was acknowledged"


rig.main(case)
