"""A pool of 0.3.0 is loaded with small keys until it takes no more, and is then upgraded.

Right: overwrites go on once the new nodes serve. --control: the pool has room to spare.
"""

import os
import subprocess
from pathlib import Path

import rig
from connection import Connection
from upgrade import from_old_release, upgrade

OLD_RELEASE = Path(__file__).resolve().parents[3] / "packaging/old-release"
OVERWRITTEN = 1_000_000


def load(c: rig.Cluster, keys: int) -> None:
    """It ends with an error once the pool is full."""
    rows = c.spawn("sh", "-c", f"echo key,value; exec seq -f k:%.0f,1000000 0 {keys}", stdout=subprocess.PIPE)
    flags = ["--format", "csv", "--parallel", 1, "--coordinators", c.list]
    c.spawn(os.environ["HOTSHARD_OLD_RELEASE"], "load", "/dev/stdin", *flags, stdin=rows.stdout).wait()


def case(control: bool) -> tuple[bool, str]:
    os.environ["HOTSHARD_OLD_RELEASE"] = subprocess.check_output([OLD_RELEASE, "0.3.0"], text=True).strip()
    with from_old_release(rig.Cluster(memory="384MiB", shards=1024)) as c:
        load(c, OVERWRITTEN * (1 if control else 6))
        upgrade(c)
        rig.need(c.wait(lambda s: not s["shards_recovering"], 60), "the old nodes were not recovered")
        rig.need(rig.wait(lambda: all(map(rig.serves, c.nodes)), 60), "a node does not serve")
        link, replies, end = Connection(c.nodes[0], timeout=60), [], rig.now() + 15
        while rig.now() < end:
            replies += link.many(("SET", f"k:{n * 7919 % OVERWRITTEN}", 1000000) for n in range(len(replies), len(replies) + 200))
    refused = sum(reply.startswith("TRYAGAIN") for reply in replies)
    return refused > 0, f"{refused} of {len(replies)} overwrites got TRYAGAIN after the upgrade"


rig.main(case)
