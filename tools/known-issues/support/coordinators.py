"""What the cases about coordinators share."""

import urllib.error
import urllib.request

import redis

from rig import now, wait

KEYS = [f"key:{i}" for i in range(400)]  # enough to touch every shard


def flag(process, name, value=None):
    """Reads a flag of a process, after setting it if `value` is given."""
    at = process.argv.index(name) + 1
    if value is not None:
        process.argv[at] = str(value)
    return process.argv[at]


def spare(c, id, port, coordinators=None):
    """A coordinator with this id and an empty folder, not yet started."""
    process = c.process(f"c{id}-{port}", port, *c.coordinators[id].argv[:-4])
    flag(process, "--data", f"{c.folder}/c{id}-{port}")
    flag(process, "--coordinators", coordinators)
    return process


def healths(status):
    return [it["health"] or {} for it in status.get("coordinators", [])]


def phases(c):
    return [it.get("phase", "down") for it in healths(c.status())]


def http(process, path):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{process.metrics}{path}", timeout=3) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return None, str(error)


def gauge(process, name):
    rows = [line.split() for line in http(process, "/metrics")[1].splitlines()]
    return next((float(row[1]) for row in rows if row and row[0] == name), None)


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


def took(seconds, limit):
    return f"not within {limit} s" if seconds is None else f"after {seconds:.1f} s"
