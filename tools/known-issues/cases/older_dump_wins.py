"""A folder has an older dump in three parts and a newer one in two.

Right: `load` refuses the folder, or the newer values stand. --control: both dumps have two parts.
"""

from pathlib import Path

import rig
from connection import Connection

KEYS = [f"budget:{number}" for number in range(50)]


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1) as c:
        client, folder = Connection(c.nodes[0]), Path(c.folder, "dumps")
        folder.mkdir()
        for value, parts in [(1000, 2 if control else 3), (400, 2)]:
            client.surely([("SET", key, value) for key in KEYS])
            for part in range(1, parts + 1):
                c.admin("dump", str(folder / f"{part}-of-{parts}.dump"), "--part", f"{part}/{parts}", timeout=120)
        c.admin("load", str(folder), timeout=120)
        older = client.surely([("GET", key) for key in KEYS]).count(b"1000")
    return older > 0, f"{older} of {len(KEYS)} budgets have the older dump's value"


rig.main(case)
