"""One bit flips in one replica of a steward's last record, of SIZE bytes (8000). Later the other server and the steward are killed together.
Only that one key is in doubt. Right outcome: the 300 other keys are served. --control: the record has 2000 bytes.
RESTART=1: the server comes back empty. PART=reply: the bit is in a logged reply (SET .. GET) of that size, and in no record."""

import os

import pool
import rig

E = os.environ.get


def case(control):
    size = 2000 if control else int(E("SIZE", 8000))
    with rig.Cluster(nodes=2, servers=2, coordinators=1, memory="256MiB", shards=1) as c:
        steward, other = pool.roles(c)
        keys = {b"k%d" % i: b"v" for i in range(300)}
        pool.put(other, keys)
        pool.put(other, {b"large": b"x" * size})
        if E("PART") == "reply":
            pool.ask(other, "SET", "large", "small", "GET")
        rig.sleep(1)
        region = pool.Region(c.servers[0])
        batch = max(region.batches(), key=lambda b: b.number)
        region.flip(batch.trailer_at + size // 2 if E("PART") == "reply" else batch.records[0].value_at + 100)
        pool.kill_steward(c, steward)
        c.servers[1].kill()
        if E("RESTART"):
            c.servers[1].start()
        wrong = pool.wrong(pool.get(other, list(keys), 10), keys)
        return wrong, f"of 300 undamaged keys: {wrong}; {c.status().get('problems')}"


rig.main(case)
