"""Four memory servers of 512 MiB and two shards, whose tables take just over half of a server each. One server is drained.

Three servers have the bytes for four such tables, but can place only three. The manual says that a drain ends or is
refused. Either passes, within 30 s. The control's tables are a little under half of a server.
"""

import rig
from rig import now
from traffic import fill, show


def case(control):
    expected = 23_000_000 if control else 26_000_000
    with rig.Cluster(servers=4, memory="512MiB", node_memory="1GiB", shards=2, coordinator_flags=["--expected-keys", expected]) as c:
        fill(c, "k:", 500, 100)
        show(c, "before")
        began = now()
        drain = c.admin("drain", c.servers[0].address, timeout=30)
        took, after = now() - began, show(c, "at the end")
        if drain.returncode is None:
            return True, f"the drain has not ended after {took:.0f} s, with {after['under_replicated']} segments or tables left"
        return False, f"the drain ended after {took:.1f} s: {(drain.stdout + drain.stderr).strip()}"


rig.main(case)
