"""A firewall cuts a steward off and refuses its connections, two of three memory servers restart, and it is told to stop.

Right: it stays, since it may hold last indexes. --control: the firewall drops packets.
"""

import signal
import subprocess

import rig
from connection import Connection

CUT_OFF = 4243  # the group of the steward's process
FIREWALL = f"table ip cut {{ chain out {{ type filter hook output priority 0; meta skgid {CUT_OFF} tcp flags syn %s; meta skgid {CUT_OFF} drop; }}; }}"


def case(control: bool) -> tuple[bool, str]:
    c = rig.Cluster(nodes=1, bare=1, memory="256MiB")
    steward, bidder = c.nodes
    steward.wrapper = ["setpriv", "--regid", str(CUT_OFF), "--clear-groups"]
    with c:
        keys = [f"user:{n}" for n in range(1000)]
        Connection(bidder).surely(("SET", key, "x" * 10_000) for key in keys)
        subprocess.run(["nft", FIREWALL % ("drop" if control else "reject with tcp reset")], check=True)
        rig.need(c.wait(lambda s: s["evictions"] >= 1, 30), "the steward was not evicted")
        # By now the steward has given its links up, so it cannot see these end.
        rig.sleep(6)
        for server in c.servers[:2]:
            server.kill()
            server.start()
        steward.signal(signal.SIGTERM)
        has_stopped = rig.wait(lambda: not steward.alive(), 20)
    return bool(has_stopped), f"the steward {'stopped' if has_stopped else 'stayed'} with its last indexes"


rig.main(case)
