"""One of three coordinators is down, the pool loses power, and another coordinator's host reboots before the servers are back.

An empty runtime directory stands for the reboot.
Right: the two elect a leader. --control: the restarted one is given --vouch.
"""

import tempfile

import rig


def case(control):
    with rig.Cluster(nodes=2, shards=16, memory="128MiB") as c:
        restarted, _, down = c.coordinators
        for one in (down, restarted, *c.servers):
            one.kill()
        for server in c.servers:
            server.start()
        restarted.env["RUNTIME_DIRECTORY"] = tempfile.mkdtemp(dir=c.folder)
        restarted.start(*(["--vouch"] if control else []))
        rig.sleep(3)  # The survivor may still claim to lead.
        leads = c.wait(lambda s: s.get("leading"), 12)
        return not leads, "one leads" if leads else "no leader within 15 s"


rig.main(case)
