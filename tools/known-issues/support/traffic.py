"""Traffic with a record of its replies, and a few readings. Needs gcc."""

import os
import subprocess

HERE = os.path.dirname(os.path.abspath(__file__))
import itertools

from rig import need

KINDS = ("ok", "TRYAGAIN", "OOM", "UNKNOWN", "other")


class Traffic:
    """Runs traffic.c through these nodes. A `rate` of 0 is as fast as replies come. A `depth` of 64 or more is a bulk job."""

    def __init__(self, c, op, nodes, prefix, keys, size=0, connections=4, depth=32, rate=0, seconds=200):
        program, self.path = f"{c.folder}/traffic", f"{c.folder}/traffic-{len(c.children)}.txt"
        if not os.path.exists(program):
            subprocess.run(["gcc", "-O2", "-Wall", "-Werror", "-pthread", f"{HERE}/traffic.c", "-o", program], check=True)
        ports = ",".join(str(node.redis_port) for node in nodes)
        with open(self.path, "w") as out:
            self.child = c.spawn(program, op, ports, prefix, keys, size, connections, depth, rate, seconds, stdout=out)

    def stop(self):
        self.child.kill()
        self.child.wait()
        return self

    def wait(self):
        self.child.wait()
        return self

    def rows(self):
        with open(self.path) as lines:
            return [[float(word) for word in line.split()] for line in lines if line.endswith("\n")]

    def replies(self, start=0, end=float("inf")):
        """How many replies of each kind came in this time."""
        rows, zero = self.rows(), [0] * 6
        first, last = (next((row for row in reversed(rows) if row[0] <= at), zero) for at in (start, end))
        return {kind: int(b - a) for kind, a, b in zip(KINDS, first[1:], last[1:]) if b > a or kind == "ok"}

    def longest_stop(self, start, end):
        """The longest time in which no request succeeded."""
        need(self.rows()[-1][0] > end - 1, "the traffic ended early")
        rows = self.rows()
        times = [start, *(b[0] for a, b in itertools.pairwise(rows) if b[1] > a[1] and start < b[0] < end), end]
        return max(b - a for a, b in itertools.pairwise(times))


def fill(c, prefix, keys, size, until_oom=False):
    """Sets `keys` keys, or as many as are taken before the first OOM. Returns how many."""
    replies = Traffic(c, "fill", c.nodes, prefix, keys, size, depth=max(1, min(60, (1 << 20) // size)), seconds=100).wait().replies()
    need("OOM" in replies if until_oom else replies["ok"] == keys, f"the fill ended with {replies}")
    return replies["ok"]


def refused(node, commands):
    """Sends the commands at once, and returns how many ended with each error."""
    pipeline = node.redis().pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command)
    errors = [reply for reply in pipeline.execute(raise_on_error=False) if isinstance(reply, Exception)]
    names = [{"TryAgainError": "TRYAGAIN", "OutOfMemoryError": "OOM"}.get(type(error).__name__, str(error).split()[0]) for error in errors]
    return {name: names.count(name) for name in set(names)}


def show(c, label):
    """Prints and returns the status."""
    s = c.status()
    mib = lambda name: None if s.get(name) is None else s[name] >> 20
    print(
        f"{label}: space {s.get('space')}, used {mib('pool_used_bytes')} of {mib('pool_bytes')} MiB, live {mib('live_bytes')} MiB,"
        f" room after a loss {mib('room_after_loss_bytes')} MiB, recovering {s.get('shards_recovering')}, stale {s.get('shards_stale')},"
        f" under-replicated {s.get('under_replicated')}, evictions {s.get('evictions')}, {s.get('problems')}"
    )
    return s
