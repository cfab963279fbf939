"""Proxies give the links between coordinators a round trip of 80 ms (RTT_MS). The manual allows "well under 140 ms". Five times, the leader,
a node and a memory server are killed together, and the time is taken until every key can be written through another node.

Right: within 2 s each time. Control: the same proxies without delay.
"""

import asyncio
import multiprocessing
import os

import rig
from coordinators import flag, leader, refused, served_after
from rig import need, now, sleep


def relay(ports, delay):
    """Forwards each port + 50 to the port, `delay` seconds late in each direction."""

    async def pipe(reader, writer):
        late = asyncio.Queue()

        async def send():
            while True:
                due, data = await late.get()
                await asyncio.sleep(due - now())
                if not data:
                    return writer.close()
                writer.write(data)

        sender, data = asyncio.create_task(send()), True
        while data:
            try:
                data = await reader.read(1 << 16)
            except OSError:
                data = b""
            late.put_nowait((now() + delay, data))
        await sender

    async def accept(reader, writer):
        await asyncio.sleep(2 * delay)  # TCP's own handshake
        try:
            far = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] - 50)
        except OSError:
            return writer.close()
        await asyncio.gather(pipe(reader, far[1]), pipe(far[0], writer))

    async def serve():
        servers = [await asyncio.start_server(accept, "127.0.0.1", port + 50) for port in ports]
        await servers[0].serve_forever()

    asyncio.run(serve())


def case(control):
    ports = [rig.COORDINATOR + i for i in range(3)]
    delay = 0 if control else float(os.environ.get("RTT_MS", "80")) / 2000
    proxies = multiprocessing.get_context("fork").Process(target=relay, args=(ports, delay), daemon=True)
    proxies.start()
    times = []
    for _ in range(5):
        c = rig.Cluster()
        for process in c.coordinators:
            flag(process, "--coordinators", ",".join(f"127.0.0.1:{port + 50}" for port in ports))
        with c:
            need(not refused(c.nodes[0]), "cannot write")
            sleep(1)
            victims, began = [c.coordinators[leader(c)], c.nodes[1], c.servers[0]], now()
            for process in victims:
                process.signal(9)
            sleep(0.05)
            times.append(round(served_after(c.nodes[0], 20, began) or 20, 1))
    proxies.kill()
    return max(times) > 2, f"every key was served after {times} s"


rig.main(case)
