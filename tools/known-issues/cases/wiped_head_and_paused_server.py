"""Damage in ONE replica, while the intact replica's server is only paused, and the steward is killed.

HARM=sector (default): the 512-byte sector with the last spend's batch is zeroed from the batch's head on.
HARM=word: one 8-byte word (the stamp) in the head of a DEL's batch is garbage.
Right outcome: TRYAGAIN until the paused server is back, and then the acknowledged state. --control: the server is not paused."""

import os

import pool
import rig

HARM = os.environ.get("HARM", "sector")


def case(control):
    with rig.Cluster(nodes=2, servers=2, coordinators=1, memory="256MiB", shards=1) as c:
        steward, other = pool.roles(c)
        pool.put(other, {b"budget": b"1000"})
        rig.need(pool.ask(other, "HS.SPEND", "budget", 100, "a1") == [1, 900], "a spend failed")
        region = pool.Region(c.servers[0])
        if HARM == "word":
            pool.put(other, {b"k": b"old"})
            pool.put(other, {b"k": None})
            key, right = b"k", None
        else:
            rig.need(pool.ask(other, "HS.SPEND", "budget", 900, "a2") == [1, 0], "a spend failed")
            key, right = b"budget", b"0"
        rig.need(pool.get(other, [key])[key] == right, "not read back")
        rig.sleep(0.3)
        batch = max(region.batches(), key=lambda b: b.number)
        at, new = (
            (batch.at + 24, os.urandom(8)) if HARM == "word" else (batch.at, bytes(512 - batch.at % 512 if batch.at % 512 < 440 else 512))
        )
        region.verb(2, at, len(new), new)
        if not control:
            c.servers[1].pause()
        pool.kill_steward(c, steward)
        rig.sleep(2)
        during = pool.get(other, [key], 0)[key]
        c.servers[1].resume()
        rig.sleep(3)
        after = pool.get(other, [key])[key]
        again = pool.ask(other, "HS.SPEND", "budget", 900, "a3") if HARM != "word" else None
        return (
            after != right or during not in (right, "TRYAGAIN"),
            f"{right!r} was acknowledged and read; in the pause GET gives {during!r}, afterwards {after!r}; a new spend of 900 gives {again}; healthy={c.status().get('healthy')}",
        )


rig.main(case)
