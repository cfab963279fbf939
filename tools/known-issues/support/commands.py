"""Runs the operator's commands."""

import collections
import os
import subprocess

import redis

import rig


def write_csv(path, count, size=10, prefix="budget:"):
    """Writes `count` rows with values of `size` bytes, and returns the keys."""
    keys = [f"{prefix}{n}" for n in range(count)]
    with open(path, "w") as file:
        file.write("key,value\n")
        file.writelines(f"{key},{'7' * size}\n" for key in keys)
    return keys


def fill(c, count, size=10, prefix="budget:", flags=()):
    """Loads `count` keys, waits until the cluster is healthy, and returns the keys."""
    path = f"{c.folder}/fill.csv"
    keys = write_csv(path, count, size, prefix)
    done = c.admin("load", path, "--parallel", 1, *flags, timeout=120)
    os.remove(path)
    rig.need(done.returncode == 0, f"the load failed: {done.stderr}")
    rig.need(c.wait(lambda s: s["healthy"] and s["nodes"] == len(c.nodes), 30), "not healthy after the load")
    return keys


def start(c, *argv, **options):
    """Starts an admin command in the background."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, **options}
    return c.spawn(rig.HOTSHARD, *argv, "--coordinators", c.list, **options)


def answers(node, keys):
    """Counts the answers to one GET of each key: "value", "absent", or the first word of an error."""
    pipe = node.redis(timeout=30).pipeline(transaction=False)
    for key in keys:
        pipe.get(key)

    def kind(reply):
        if isinstance(reply, redis.exceptions.TryAgainError):
            return "TRYAGAIN"
        if isinstance(reply, Exception):
            return str(reply).split()[0]
        return "absent" if reply is None else "value"

    return collections.Counter(map(kind, pipe.execute(raise_on_error=False)))


def said(done):
    """An admin command's exit code and last line."""
    lines = (done.stdout.strip() or done.stderr.strip() or "(nothing)").splitlines()
    return f"exit {done.returncode}, {lines[-1][:200]!r}"


def finish(child, seconds):
    """Waits for a command from `start`. Its `returncode` is None if it had to be ended."""
    try:
        out, err = child.communicate(timeout=seconds)
        return subprocess.CompletedProcess(child.args, child.returncode, out or "", err or "")
    except subprocess.TimeoutExpired:
        child.kill()
        out, err = child.communicate()
        return subprocess.CompletedProcess(child.args, None, out or "", err or "")
