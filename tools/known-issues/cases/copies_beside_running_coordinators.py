"""All coordinators and a node are cut from the pool. The coordinators are started again beside it, from copies of their folders.

Right: the node that is cut off gives no value that has since been overwritten. --control: the originals are stopped first.
"""

import shutil
import subprocess

import redis

import rig
from connection import Connection

KEYS = [f"key{it}" for it in range(16)]
OLD_SIDE = 4242  # the group of the processes that are cut off
CUT = f"table ip cut {{ chain out {{ type filter hook output priority 0; meta skgid {OLD_SIDE} tcp dport %s drop; }}; }}"


def answer(node, *command):
    try:
        return node.redis().execute_command(*command)
    except redis.RedisError:
        return None


def case(control):
    cluster = rig.Cluster(nodes=1, shards=4, memory="128MiB")
    for process in cluster.coordinators + cluster.nodes:
        process.wrapper = ["setpriv", f"--regid={OLD_SIDE}", "--keep-groups"]
    with cluster as c:
        Connection(c.nodes[0]).surely([("SET", key, "old") for key in KEYS])
        for _ in range(200):  # A value that is often read stays in the node.
            answer(c.nodes[0], "MGET", *KEYS)
            rig.sleep(0.01)
        subprocess.run(["nft", CUT % f"{rig.SERVER}-{rig.SERVER + 2}"], check=True)
        rig.sleep(2)
        c.list = ",".join(f"127.0.0.1:{it.port + 10}" for it in c.coordinators)
        for original in c.coordinators:
            original.kill() if control else original.pause()
        for original in c.coordinators:
            folder = shutil.copytree(f"{c.folder}/{original.name}", f"{c.folder}/copy-{original.name}")
            original.resume()
            c.process(f"copy-{original.name}", original.port + 10, *original.argv, "--data", folder, "--coordinators", c.list).start()
        node = c.process("new", rig.NODE + 1, *c.nodes[0].argv, "--coordinators", c.list)
        node.start("--redis", f"127.0.0.1:{node.redis_port}")
        rig.need(rig.wait(lambda: all(answer(node, "SET", key, "new") for key in KEYS), 120), "the copies took no write")
        old = rig.wait(lambda: (answer(c.nodes[0], "HS.MGET", 1_000_000, *KEYS) or []).count(b"old"), 3)
        return old, f"after the writes, the node that is cut off gave {old or 0} old values"


rig.main(case)
