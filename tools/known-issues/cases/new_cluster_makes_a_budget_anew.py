"""A new cluster takes the place of one with a ledger, and a client tops a budget up before that ledger has joined.
Its coordinators know the ledger's prefix.

Right: the top-up is refused, and `restore` succeeds. --control: the top-up comes after the restore.
"""

import shutil

import ledgers
import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(memory="128MiB") as c:
        _, folder = ledgers.with_budget(c)
        for process in c.all:
            process.kill()
        for coordinator in c.coordinators:
            shutil.rmtree(f"{c.folder}/{coordinator.name}")
            coordinator.argv += ["--ledger-prefix", "budget:"]
        for process in c.servers + c.coordinators + c.nodes:
            process.start()
        rig.need(c.wait(lambda s: s.get("formed"), 60) and rig.wait(lambda: rig.serves(c.nodes[0]), 30), "the new cluster did not form")
        if control:
            rig.need(c.admin("restore", folder).returncode == 0, "the restore failed")
        reply = Connection(c.nodes[0])("INCRBY", "budget:1", 70)
        done = c.admin("restore", folder)
    return reply == 70 or done.returncode != 0, f"the top-up gave {reply!r}, and restore ended with {done.returncode}"


rig.main(case)
