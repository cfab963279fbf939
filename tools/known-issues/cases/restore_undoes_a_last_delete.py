"""A budget is deleted while its ledger is down, and the pool and the nodes lose power at once.

Right: the budget stays deleted, or `restore` refuses. --control: the ledger runs, and has the delete before the cut.
"""

import ledgers
import rig
from connection import Connection


def attempt(control: bool) -> tuple[bool, str]:
    with rig.Cluster(memory="128MiB") as c:
        ledger, folder = ledgers.with_budget(c)
        if not control:
            ledger.kill()
        Connection(c.nodes[0]).surely([("DEL", "budget:1")])
        if control:
            ledgers.await_line(folder, b"delete")
        for process in c.servers + c.nodes:
            process.kill()
        for process in c.servers + c.nodes + ([] if control else [ledger]):
            process.start()
        rig.need(rig.wait(lambda: c.admin("accept-loss").returncode == 0, 90), "the loss was not accepted")
        done = c.admin("restore", folder)
        rig.need(rig.wait(lambda: rig.serves(c.nodes[0]), 30), "the node does not serve")
        value = Connection(c.nodes[0])("GET", "budget:1")
    return value == b"1000", f"the budget is {value!r}, and restore ended with {done.returncode}"


def case(control: bool) -> tuple[bool, str]:
    """On a slow host the cut can come over a second after the delete, and `restore` then rightly refuses."""
    for _ in range(3):
        showed, figure = attempt(control)
        if showed or control:
            break
    return showed, figure


rig.main(case)
