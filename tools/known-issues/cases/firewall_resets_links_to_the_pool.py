"""Two of three memory servers are lost. A firewall resets the only steward's connections to the third, and it is told to stop.

Right: it stays, since the cluster runs on. --control: the firewall drops packets.
"""

import signal
import subprocess

import rig
from connection import Connection

CUT_OFF = 4243  # the group of the steward's process
FIREWALL = f"table ip cut {{ chain out {{ type filter hook output priority 0; meta skgid {CUT_OFF} tcp dport {rig.SERVER + 2} %s; }}; }}"


def case(control: bool) -> tuple[bool, str]:
    c = rig.Cluster(nodes=1, bare=1, memory="256MiB")
    steward, bidder = c.nodes
    steward.wrapper = ["setpriv", "--regid", str(CUT_OFF), "--clear-groups"]
    with c:
        keys = [f"user:{n}" for n in range(1000)]
        Connection(bidder).surely(("SET", key, "x" * 10_000) for key in keys)
        for server in c.servers[:2]:
            server.kill()
        rig.need(c.wait(lambda s: s["memory_servers"] == 1, 30), "the loss was not seen")
        subprocess.run(["nft", FIREWALL % ("drop" if control else "reject with tcp reset")], check=True)
        steward.signal(signal.SIGTERM)
        has_stopped = rig.wait(lambda: not steward.alive(), 10)
    return bool(has_stopped), f"the steward {'stopped' if has_stopped else 'stayed'} with its last indexes"


rig.main(case)
