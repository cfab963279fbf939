"""One of three coordinators is down, the pool loses power, and another coordinator restarts before the servers are back.

Right: the two elect a leader, so that `accept-loss` ends. --control: the restarted one is given --vouch.
"""

import rig


def case(control):
    with rig.Cluster(nodes=2, shards=16, memory="128MiB") as c:
        restarted, _, down = c.coordinators
        down.kill()
        rig.sleep(1)
        for one in (*c.servers, restarted):
            one.kill()
        for server in c.servers:
            server.start()
        restarted.start(*(["--vouch"] if control else []))
        if not c.wait(lambda s: s.get("leading"), 15):
            return True, "no leader within 15 s"
        done = c.admin("accept-loss", "--wait", 30)
        return done.returncode != 0, f"accept-loss exited with {done.returncode}"


rig.main(case)
