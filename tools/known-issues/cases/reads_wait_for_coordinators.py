"""With two memory servers and coordinators 30 ms from the nodes, pausing one server makes every lookup wait for the coordinators.

Right: a p99 under 10 ms, as 0.2.0 has here. The median is judged, so that a busy machine does not decide.
--control: no server is paused. SERVERS=3 changes the size of the pool.
"""

import asyncio
import contextlib
import logging
import os
import threading

import rig
from connection import Connection

logging.getLogger("asyncio").disabled = True


def far(coordinators, delay):
    """Addresses that lead to the coordinators, with this delay each way."""
    loop = asyncio.new_event_loop()

    async def carry(reader, writer):
        while data := await reader.read(1 << 16):
            loop.call_later(delay, writer.write, data)

    async def link(reader, writer, port):
        with contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
        writer.close()

    for one in coordinators:
        loop.run_until_complete(asyncio.start_server(lambda r, w, port=one.port: link(r, w, port), "127.0.0.1", one.port + 50))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return ",".join(f"127.0.0.1:{one.port + 50}" for one in coordinators)


def case(control):
    c, keys = rig.Cluster(servers=int(os.environ.get("SERVERS", "2")), memory="128MiB"), [f"key:{i}" for i in range(100)]
    addresses = far(c.coordinators, 0.015)
    for node in c.nodes:
        node.argv[node.argv.index(c.list)] = addresses
    with c:
        client, times = Connection(c.nodes[0]), []
        client.surely(("SET", key, "v") for key in keys)
        rig.need(c.wait(lambda s: all(n["shards_pooled"] == 0 for n in s["node_list"]), 20), "the shards are not all owned")
        rig.sleep(1)
        if not control:
            c.servers[0].pause()
        end = rig.now() + 5
        while (began := rig.now()) < end:
            rig.need(client("GET", keys[len(times) % 100]) == b"v", "a lookup failed")
            times.append((rig.now() - began) * 1000)
        times.sort()
        return times[
            len(times) // 2
        ] > 10, f"{len(times)} GETs: p50 {times[len(times) // 2]:.1f} ms, p99 {times[len(times) * 99 // 100]:.1f} ms"


rig.main(case)
