"""With no fault, a dump of large values gets healthy memory servers marked down, and live writes are refused.

Values are 1 MB, each server's link carries 25 MB/s, and the dump has --parallel 16. Each stream bounds only its own
reads, so together they queue more on a server than it sends in the 200 ms after which nodes report it.
Right outcome: the dump is slower, and every server stays up.
--control runs the dump with --parallel 1.
"""

import redis

import commands
import rig


def case(control):
    with rig.Cluster(memory="512MiB", shards=1024, server_flags=["--bandwidth", "25MB"]) as c:
        commands.fill(c, 200, 1_000_000, flags=["--rate", 20])
        dump = commands.start(c, "dump", f"{c.folder}/all.dump", "--parallel", 1 if control else 16)
        client, down, puts, refused, end = c.nodes[0].redis(), set(), 0, 0, rig.now() + 90
        while dump.poll() is None and rig.now() < end:
            down |= {it["address"] for it in c.status().get("server_list", []) if not it["up"]}
            puts += 1
            try:
                client.set(f"live:{puts}", 1)
            except redis.ResponseError:
                refused += 1
            rig.sleep(0.05)
        print("dump:", commands.said(commands.finish(dump, 1)))
        rig.need(all(process.alive() for process in c.all), "a process died")
        return down, f"{len(down)} of 3 healthy memory servers were marked down, and {refused} of {puts} live puts failed"


rig.main(case)
