"""A row of `load --merge` gives a field the expiry -1, which means never.

Right: the live field loses its expiry. --control: the row gives a later expiry, and the field gets that.
"""

import json
from pathlib import Path

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1) as c:
        client, path = Connection(c.nodes[0]), Path(c.folder, "caps.jsonl")
        client.surely([("HSET", "caps", "a", 1), ("HEXPIRE", "caps", 3600, "FIELDS", 1, "a")])
        wanted = 4_000_000_000_000 if control else -1
        path.write_text(json.dumps({"key": "caps", "fields": {"a": 5}, "field_expires_at_ms": {"a": wanted}}) + "\n")
        c.admin("load", str(path), "--merge", timeout=120)
        [expiries] = client.surely([("HPEXPIRETIME", "caps", "FIELDS", 1, "a")])
    return expiries != [wanted], f"the field's expiry is {expiries}"


rig.main(case)
