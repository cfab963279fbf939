"""A pool with large tables is filled until OOM, and loses one server. The operator does what the manual says, and deletes keys, but more than a few.

Tables that cannot be replaced stay stale, so every delete's segment is kept. The deletes use the free space down to nothing, and then stop for good.
Right outcome: deletes and reads go on. --control kills nothing. W=N also overwrites N keys a second until 5 s after the kill.
SIZE, FILL (a number of keys, in place of a fill until OOM) and RESTART=1 (the server comes back empty at the end) are variants."""

import os

import rig
from rig import now, sleep
from traffic import Traffic, fill, refused, show

E = os.environ.get


def case(control):
    with rig.Cluster(
        servers=int(E("SERVERS", 3)), memory="256MiB", shards=128, coordinator_flags=["--expected-keys", E("EK", 10_000_000)]
    ) as c:
        node, size = c.nodes[0], int(E("SIZE", 100))
        fill(c, "k:", 550, 100)
        n = fill(c, "f:", int(E("FILL", 10**7)), size, until_oom=not E("FILL"))
        show(c, f"{n} keys")
        w = E("W") and Traffic(c, "SET", c.nodes, "f:", n * 9 // 10, size, depth=16, rate=int(E("W")))
        sleep(2)
        if not control:
            c.servers[0].kill()
        sleep(5)
        w and w.stop()
        show(c, "5 s after the kill")
        d, end = Traffic(c, "DEL", c.nodes, "f:", n, depth=32, rate=100000), now() + 30
        while now() < end:
            t = now()
            sleep(3)
            if d.replies(t)["ok"] < 2000:
                break
        d.stop()
        sleep(15)
        s = show(c, f"15 s after the deletes {d.replies()}")
        errors = refused(node, [("DEL", f"k:{i}") for i in range(500, 550)])
        puts = refused(node, [("SET", f"k:{i}", 1) for i in range(50)])
        answers = node.redis().execute_command("HS.MGET", 1_000_000, *(f"f:{i}" for i in range(5000)))
        figure = f"errors of 50 deletes {errors}, of 50 overwrites {puts}, {sum(isinstance(a, list) for a in answers)} of 5000 reads fail; {s['space']}, live {s['live_bytes'] >> 20} MiB, {s['shards_stale']} stale"
        if E("RESTART"):
            c.servers[0].start()
            sleep(10)
            show(c, "10 s after the server is back, empty")
            print(refused(node, [("DEL", f"k:{i}") for i in range(400, 450)]))
        return errors, figure


rig.main(case)
