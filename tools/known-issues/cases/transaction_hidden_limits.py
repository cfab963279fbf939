"""A MULTI within the documented limits is refused by limits that docs/commands.md does not have.

Each transaction is on one key, has under 10,000 commands, and carries and returns far less than 1.25 MiB:
  - 1,000 HINCRBYs on a hash of 1,000 fields (about 20 KB);
  - 2,000 HSETs that build a new hash (about 40 KB in the end);
  - 5,000 HS.INCRBYs with ids.

Right: each EXEC gives a list of replies.
--control sends the same commands in transactions of 100.
"""

import rig
from wire import Client, Error

FIELDS = [f"campaign:{i:08}" for i in range(2000)]
CASES = {
    "1,000 HINCRBY": [("HINCRBY", "counts", field, 1) for field in FIELDS[:1000]],
    "2,000 HSET": [("HSET", "profile", field, 1) for field in FIELDS],
    "5,000 HS.INCRBY": [("HS.INCRBY", "shown", 1, f"id{i}") for i in range(5000)],
}


def case(control):
    with rig.Cluster() as c:
        client, refused = Client(c.nodes[0]), []
        client.must("HSET", "counts", *(word for field in FIELDS[:1000] for word in (field, 0)))
        for name, commands in CASES.items():
            size = 100 if control else len(commands)
            for at in range(0, len(commands), size):
                for _ in range(10):
                    reply = client.pipeline([("MULTI",), *commands[at : at + size], ("EXEC",)])[-1]
                    if not (isinstance(reply, Error) and reply.startswith("TRYAGAIN")):
                        break
                    rig.sleep(0.2)
                if isinstance(reply, Error):
                    print(f"{name}: {reply}")
                    refused.append(name)
                    break
        return refused, f"{len(refused)} of {len(CASES)} transactions within the limits were refused"


rig.main(case)
