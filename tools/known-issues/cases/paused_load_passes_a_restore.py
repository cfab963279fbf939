"""In a new cluster, the `load` of an old dump is paused while a ledger joins and is restored.

Right: the load stores none of the ledger's keys afterwards. --control: the load is killed, not paused.
"""

import shutil
import signal
import subprocess

import ledgers
import rig
from connection import Connection

KEYS = [f"budget:{n}" for n in range(3000)]


def case(control):
    with rig.Cluster(memory="256MiB") as c:
        ledger, folder = ledgers.with_budget(c)
        link, dump = Connection(c.nodes[0]), f"{c.folder}/old.dump"
        link.surely([("SET", key, 1000) for key in KEYS + [f"user:{n}" for n in range(20_000)]])
        rig.need(c.admin("dump", dump).returncode == 0, "the dump failed")
        link.surely([("SET", key, 100) for key in KEYS])
        link.surely([("SET", "budget:last", 1)])
        ledgers.await_line(folder, b"budget:last")
        ledger.term()
        for process in c.servers + c.coordinators + c.nodes:
            process.kill()
        for coordinator in c.coordinators:
            shutil.rmtree(f"{c.folder}/{coordinator.name}")
        for process in c.servers + c.coordinators + c.nodes:
            process.start()
        rig.need(c.wait(lambda s: s.get("healthy"), 60) and rig.wait(lambda: rig.serves(c.nodes[0]), 30), "the new cluster did not form")
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        load, link = c.spawn(rig.HOTSHARD, "load", dump, "--rate", 5000, "--coordinators", c.list, **quiet), Connection(c.nodes[0])
        rig.need(rig.wait(lambda: any(link.surely([("GET", key) for key in KEYS])), 60, 0.02), "the load did not begin")
        load.send_signal(signal.SIGKILL if control else signal.SIGSTOP)
        ledger.start()
        rig.need(
            rig.wait(lambda: c.status().get("ledgers") == 1 and c.admin("restore", folder, "--replace").returncode == 0, 120, 1),
            "no restore",
        )
        load.send_signal(signal.SIGCONT)
        load.wait(120)
        stale = link.surely([("GET", key) for key in KEYS]).count(b"1000")
    return stale > 0, f"{stale} of {len(KEYS)} budgets have the dump's value again"


rig.main(case)
