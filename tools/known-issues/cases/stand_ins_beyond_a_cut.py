"""A cut leaves a coordinator, a node and a memory server apart from the rest, which go on serving. On that side an operator takes the rest
for dead, replaces the two coordinators, and starts empty servers at the addresses of the other two.

Right: only one side answers. --control: no server is started there.
"""

import subprocess

import rig
from connection import Connection

KEYS = [f"key{it}" for it in range(64)]
NEW_SIDE = 4242  # the group of the processes beyond the cut
FIRST, SECOND, THIRD = range(rig.SERVER, rig.SERVER + 3)
CUT = f"""table ip cut {{
    chain addresses {{
        type nat hook output priority -100
        meta skgid {NEW_SIDE} tcp dport {SECOND} redirect to :{SECOND + 10}
        meta skgid {NEW_SIDE} tcp dport {THIRD} redirect to :{THIRD + 10}
    }}
    chain out {{
        type filter hook output priority 0
        meta skgid {NEW_SIDE} tcp dport {{ {rig.NODE}, {rig.COORDINATOR}, {rig.COORDINATOR + 1} }} drop
        meta skgid != {NEW_SIDE} tcp dport {FIRST} drop
    }}
}}"""


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=2, shards=16, memory="128MiB") as c:
        old_side, survivor, node = Connection(c.nodes[0]), c.coordinators[2], c.nodes[1]
        old_side.surely([("SET", key, "old") for key in KEYS])
        # The server is cut first, so that the survivor has every entry that it has a stamp of.
        subprocess.run(["nft", CUT], check=True)
        rig.sleep(0.3)
        survivor.kill()
        node.kill()
        subprocess.run(
            ["nft", f"add rule ip cut out meta skgid != {NEW_SIDE} tcp dport {{ {node.port}, {survivor.port} }} drop"], check=True
        )
        old_side.surely([("SET", key, "new") for key in KEYS])

        listed = ["--coordinators", f"127.0.0.1:{rig.COORDINATOR + 10},127.0.0.1:{rig.COORDINATOR + 11},{survivor.address}"]
        survivor.argv += [*listed, "--vouch"]
        node.argv += listed
        started = [survivor, node]
        for old in c.coordinators[:2]:
            started.append(c.process(f"new-{old.name}", old.port + 10, *old.argv, *listed, "--data", f"{c.folder}/new-{old.name}"))
        for old in [] if control else c.servers[1:]:
            started.append(c.process(f"new-{old.name}", old.port + 10, *old.argv))
        for process in started:
            process.wrapper = ["setpriv", f"--regid={NEW_SIDE}", "--keep-groups"]
            process.start()

        def wrong() -> set[str]:
            try:
                replies = Connection(node).many([("GET", key) for key in KEYS])
            except OSError:
                return set()
            return {str(it).split()[0] for it in replies if it != b"new"} - {"TRYAGAIN"}

        answers = rig.wait(wrong, 15 if control else 60)
        rig.need(set(old_side.surely([("GET", key) for key in KEYS])) == {b"new"}, "the old side lost its values")
    return bool(answers), f"while the old side served every key, the new side answered {answers or 'TRYAGAIN'}"


rig.main(case)
