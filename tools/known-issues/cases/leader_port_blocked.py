"""A firewall drops every packet to the leading coordinator's port. The connections that it opens itself still work. Nothing else fails,
and a client keeps writing values of 10 kB.

Right: another coordinator leads, and writes go on within 2 s (3 s is allowed here). Control: a follower's port is blocked.
"""

import rig
from coordinators import gauge, leader, longest_stall


def case(control):
    with rig.Cluster() as c:
        lead = leader(c)
        blocked = c.coordinators[(lead + control) % 3]
        c.nft(f"table inet block {{ chain in {{ type filter hook input priority 0; tcp dport {blocked.port} drop; }}; }}")
        stall = longest_stall(c.nodes[0], 12, "x" * 10000, 0.2)
        leaders = [p for p in c.coordinators if gauge(p, "hotshard_coordinator_leading")]
        return stall > 3, f"writes stalled for {stall:.1f} s of 12; blocked: {blocked}; leading: {leaders}"


rig.main(case)
