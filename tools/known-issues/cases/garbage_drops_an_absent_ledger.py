"""A ledger is away with 10 MB of changes, and about half the pool is garbage. A memory server is drained.

Right: the pool still keeps the ledger's changes. --control: no server is drained.
"""

import ledgers
import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(memory="256MiB") as c:
        ledger, _ = ledgers.with_budget(c)
        ledger.term()
        client = Connection(c.nodes[0])
        for _ in range(8):
            for first in range(0, 150, 5):
                client.surely(("SET", f"budget:{nth}", b"b" * 8000) for nth in range(first, first + 5))
                client.surely(("SET", f"other:{nth}", b"x" * 30000) for nth in range(4 * first, 4 * first + 20))
        rig.sleep(2)
        if not control:
            c.admin("drain", c.servers[0].address)
        status = c.status()
    return status["ledgers"] == 0, f"{status['ledgers']} ledgers are kept, and the pool is {status['space']}"


rig.main(case)
