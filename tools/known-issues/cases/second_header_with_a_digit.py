"""Two tables are in one CSV file, and the second has a column whose name has a digit.

Right: `load` refuses the file. --control: the name has only letters.
"""

from pathlib import Path

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1) as c:
        client, path = Connection(c.nodes[0]), Path(c.folder, "budgets.csv")
        client.surely([("SET", "budget:1", 900)])
        path.write_text(f"key,value\nbudget:1,1000\nkey,{'clicks' if control else 'clicks_7d'}\nbudget:1,3\n")
        said = c.admin("load", str(path), timeout=120).stderr
        [value] = client.surely([("GET", "budget:1")])
    return value != b"900" or "header" not in said, f"the budget is {value}, and load said {said!r}"


rig.main(case)
