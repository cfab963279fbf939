"""One of two servers is paused for 4 s, twice, under a steady stream of writes to twelve keys.

Right: none that is sent 0.5 s or more into a pause ends as UNKNOWN. --control: no write is under way when it begins.
"""

import asyncio
import uuid

import rig
from connection import encode


async def write(node, nth):
    reader, writer = await asyncio.open_connection("127.0.0.1", node.redis_port)
    writer.write(encode("HS.INCRBY", f"key{nth % 12}", 1, uuid.uuid4().hex))
    reply = await reader.readline()
    writer.close()
    return reply.startswith(b"-UNKNOWN")


async def pause_under_load(c, control):
    early, late, began = [], [], rig.now()
    while (passed := rig.now() - began) < 4.5:
        if passed > 0.5:
            c.servers[1].pause()
        if passed > 1.05 or not control:
            nth = len(early) + len(late)
            (late if passed > 1.05 else early).append(asyncio.create_task(write(c.nodes[nth // 12 % 3], nth)))
        await asyncio.sleep(0.003)
    await asyncio.gather(*early)
    unknown = sum(await asyncio.gather(*late))
    c.servers[1].resume()
    return unknown


def case(control):
    with rig.Cluster(nodes=3, servers=2, memory="256MiB", server_flags=["--delay-us", 3000]) as c:
        unknown = asyncio.run(pause_under_load(c, control))
        if not unknown:
            rig.need(c.wait(lambda s: s["healthy"] and s["nodes"] == 3, 60), "the cluster did not recover")
            unknown = asyncio.run(pause_under_load(c, control))
        return unknown, f"{unknown} later writes ended as UNKNOWN"


rig.main(case)
