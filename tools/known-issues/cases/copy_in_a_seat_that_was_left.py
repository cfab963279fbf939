"""The coordinators and a node are cut from two of three servers, and one coordinator stops. Copies of the folders are
started beside those two servers, one of them at the socket that was left. The stopped one moves, or later gets its socket back.

Right: the node that is cut off gives no value that has since been overwritten. --control: that copy gets a new socket too.
"""

import shutil
import subprocess

import redis

import rig
from connection import Connection

KEYS = [f"key{it}" for it in range(16)]
OLD_SIDE, NEW_SIDE = 4242, 4243  # the groups of the processes on either side of the cut


def cut(side, ports, table="cut"):
    rule = f"meta skgid {side} tcp dport {ports} drop"
    subprocess.run(["nft", f"table ip {table} {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)


def put_on(side, process):
    process.wrapper = ["setpriv", f"--regid={side}", "--keep-groups"]
    return process


def answer(node, *command):
    try:
        return node.redis().execute_command(*command)
    except redis.RedisError:
        return None


def take_over(control, moves):
    subprocess.run(["nft", "flush ruleset"], check=True)
    cluster = rig.Cluster(nodes=1, shards=4, memory="128MiB")
    for process in cluster.coordinators + cluster.nodes:
        put_on(OLD_SIDE, process)
    with cluster as c:

        def old_values():
            return sum(answer(c.nodes[0], "HS.MGET", 1_000_000, key) == [b"old"] for key in KEYS)

        link = Connection(c.nodes[0])
        for key in KEYS:  # The padding spreads the keys over several segments, and so over all servers.
            link.surely([("SET", key, "old"), *[("SET", f"pad:{key}:{nth}", "x" * 500_000) for nth in range(2)]])
        for _ in range(200):  # A value that is often read stays in the node.
            answer(c.nodes[0], "MGET", *KEYS)
            rig.sleep(0.01)
        cut(OLD_SIDE, f"{rig.SERVER + 1}-{rig.SERVER + 2}")
        cut(NEW_SIDE, rig.SERVER)
        rig.sleep(4)
        rig.need(rig.wait(old_values, 20), "the node serves nothing from one server")
        for original in c.coordinators:
            original.pause()
            shutil.copytree(f"{c.folder}/{original.name}", f"{c.folder}/copy-{original.name}")
            original.resume()

        left = c.coordinators[0]
        left.kill()
        cut(OLD_SIDE, left.port, "socket_left")
        if moves:
            moved = put_on(OLD_SIDE, c.process("moved", left.port + 20, *left.argv))
            c.list = c.list.replace(left.address, moved.address)
            moved.start("--coordinators", c.list)
            rig.need(rig.wait(lambda: c.admin("replace", 0, moved.address).returncode == 0, 60), "the move was refused")

        ports = [it.port if it is left and not control else it.port + 10 for it in c.coordinators]
        c.list = ",".join(f"127.0.0.1:{port}" for port in ports)
        copies = []
        for original, port in zip(c.coordinators, ports, strict=True):
            name = f"copy-{original.name}"
            copies.append(put_on(NEW_SIDE, c.process(name, port, *original.argv, "--data", f"{c.folder}/{name}", "--coordinators", c.list)))
            copies[-1].start()
        node = put_on(NEW_SIDE, c.process("new", rig.NODE + 1, *c.nodes[0].argv, "--coordinators", c.list))
        node.start("--redis", f"127.0.0.1:{node.redis_port}")
        if not rig.wait(lambda: all(answer(node, "SET", key, "new") for key in KEYS), 20 if control else 120):
            rig.need(control, "the copies took no write")
            return 0
        if not moves:
            copies[0].kill()
            cut(NEW_SIDE, left.port)
            subprocess.run(["nft", "delete table ip socket_left"], check=True)
            left.start()
        return rig.wait(old_values, 5) or 0


def case(control):
    moved, back = (take_over(control, moves) for moves in (True, False))
    return moved or back, f"the node that is cut off gave {moved} old values after a move, and {back} after a return"


rig.main(case)
