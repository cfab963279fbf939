"""The memory servers are listed by host name, as in the packaged configuration. Every process is killed at once, and started again at
its old address. The operator follows "After data is lost": `hotshard accept-loss`, and then writes the keys again.

Right: accept-loss succeeds and the store takes writes. Control: the same with IP addresses.
"""

import rig
from coordinators import Hosts, flag, refused, served_after, took
from rig import need


def case(control):
    c = rig.Cluster(nodes=2)
    if not control:
        Hosts(c).point(**{f"memory{i}": "127.0.0.1" for i in range(3)})
        for process in c.coordinators:
            flag(process, "--memory-servers", ",".join(f"memory{i}:{p.port}" for i, p in enumerate(c.servers)))
    with c:
        need(not refused(c.nodes[0]), "cannot write")
        for process in c.all:
            process.kill()
        for process in c.all:
            process.start()
        need(c.wait(lambda s: s["leading"], 10), "no coordinator leads")
        done = c.admin("accept-loss", "--wait", 15, timeout=25)
        back = served_after(c.nodes[0], 10)
        status = c.status()
        print(*status["problems"], sep="\n")
        said = (done.stdout + done.stderr).strip().splitlines()[-1]
        return (
            back is None,
            f"writes served {took(back, 10)}; {status['memory_servers']} of 3 servers are in use; accept-loss --wait 15: {said}",
        )


rig.main(case)
