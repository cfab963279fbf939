"""A file has a remark in place of a live budget.

Right: `load` leaves the counter alone, as it does for a short word. --control: the remark is short.
"""

from pathlib import Path

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1) as c:
        client, path = Connection(c.nodes[0]), Path(c.folder, "budgets.csv")
        client.surely([("SET", "budget", 900)])
        path.write_text(f"key,value\nbudget,{'TBD' if control else 'to be agreed with the advertiser before the sale'}\n")
        c.admin("load", str(path), timeout=120)
        [value] = client.surely([("GET", "budget")])
    return value != b"900", f"the budget is {value}"


rig.main(case)
