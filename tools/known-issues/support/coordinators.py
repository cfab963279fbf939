"""Finds, names and hinders coordinators, and times the stalls that follow."""

import os
import subprocess
import urllib.error
import urllib.request

import redis

from rig import need, now, sleep, wait

KEYS = [f"key:{i}" for i in range(400)]  # enough to touch all 64 shards


def flag(process, name, value=None):
    """Reads a flag of a process, after setting it if `value` is given."""
    at = process.argv.index(name) + 1
    if value is not None:
        process.argv[at] = str(value)
    return process.argv[at]


def healths(status):
    return [it["health"] or {} for it in status.get("coordinators", [])]


def phases(c):
    return [it.get("phase", "down") for it in healths(c.status())]


def leader(c):
    """The id of the leader."""
    return need(c.wait(lambda s: s.get("leading"), 10), "no coordinator leads")["coordinator"]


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


def longest_stall(node, seconds, value="v", step=0.02):
    """Writes every key over and over, and returns the longest time between two rounds without an error."""
    last, longest, end = now(), 0.0, now() + seconds
    while now() < end:
        failed = refused(node, value)
        longest = max(longest, now() - last)
        last = last if failed else now()
        sleep(step)
    return longest


def took(seconds, limit):
    return f"not within {limit} s" if seconds is None else f"after {seconds:.1f} s"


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


def hanging_disks(c):
    """Call before entering. Returns `hang(coordinator)`, after which that one's fsync and fdatasync never return."""
    source = r"""
        #include <stdlib.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        static void hang(void) { while (access(getenv("HANG"), F_OK) == 0) usleep(20000); }
        int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
        int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
    """
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{c.folder}/hang.so"], input=source, text=True, check=True)
    for process in c.coordinators:
        process.env = {"LD_PRELOAD": f"{c.folder}/hang.so", "HANG": f"{c.folder}/{process.name}.hangs"}
    return lambda process: open(process.env["HANG"], "w").close()
