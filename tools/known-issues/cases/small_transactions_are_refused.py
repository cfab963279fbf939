"""Transactions look at a long hash and return little, or have 3,400 charges of three fields.

Right: they run, being far within 10,000 commands and 1.25 MiB. --control: the hash is short, and there are 3,300 charges.
"""

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1) as c:
        client, value = Connection(c.nodes[0]), "x" * (700 if control else 700_000)
        client.surely([("HSET", "user", "model", value, "age", 30), ("HSET", "campaign", "a", 9999, "b", 9999, "c", 9999)])
        transactions = [
            2 * [("HTTL", "user", "FIELDS", 1, "model")],
            2 * [("HSCAN", "user", 0, "MATCH", "age")],
            [("HS.HSPEND", "campaign", n, "a", 1, "b", 1, "c", 1) for n in range(3300 if control else 3400)],
        ]
        refused = [it[0][0] for it in transactions if str(client.many([("MULTI",), *it, ("EXEC",)])[-1]).startswith("ERR")]
    return bool(refused), f"refused: {refused}"


rig.main(case)
