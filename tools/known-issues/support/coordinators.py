"""Finds, names and hinders coordinators, and times the stalls that follow."""

import os
import subprocess

import redis

from rig import need, now, wait

KEYS = [f"key:{i}" for i in range(400)]  # enough to touch all 64 shards


def flag(process, name, value=None):
    """Reads a flag of a process, after setting it if `value` is given."""
    at = process.argv.index(name) + 1
    if value is not None:
        process.argv[at] = str(value)
    return process.argv[at]


def leader(c):
    """The id of the leader."""
    return need(c.wait(lambda s: s.get("leading"), 10), "no coordinator leads")["coordinator"]


def each(node, command, *rest, keys=KEYS):
    """The reply or the error for one command on every key, sent in one pipeline."""
    pipeline = node.redis(timeout=6).pipeline(transaction=False)
    for key in keys:
        pipeline.execute_command(command, key, *rest)
    try:
        return pipeline.execute(raise_on_error=False)
    except redis.RedisError as error:
        return [error] * len(keys)


def refused(node, value="v"):
    """Writes every key, and returns how many writes failed."""
    return sum(isinstance(reply, Exception) for reply in each(node, "SET", value))


def served_after(node, seconds, since=None):
    """The seconds until a write of every key succeeds, or None."""
    since = since or now()
    return now() - since if wait(lambda: not refused(node), seconds, 0.02) else None


class Hosts:
    """The hosts file of this run's own mount namespace."""

    def __init__(self, c):
        need(os.environ.get("RIG_INSIDE"), "not in a mount namespace of its own")
        self.path, self.names = f"{c.folder}/hosts", {"localhost": "127.0.0.1"}
        open(self.path, "w").close()
        self.point()
        subprocess.run(["mount", "--bind", self.path, "/etc/hosts"], check=True)

    def point(self, **names):
        self.names.update(names)
        with open(self.path, "r+") as file:  # lines of one length, so a reader never sees the file cut short
            file.write("".join(f"{ip:16}{name}\n" for name, ip in self.names.items()))


def on_host(process, ip, port):
    process.address = flag(process, "--listen", f"{ip}:{port}")
