"""A node with a secret and no --listen starts before the coordinators' name resolves. Another joins after it.

Right: the first joins once the name resolves, and the second reaches it. --control: the name resolves from the start.
"""

import os
import subprocess
from pathlib import Path

import redis

import rig


def case(control: bool) -> tuple[bool, str]:
    os.environ.update(HOTSHARD_SECRET="a secret that is long enough", HOTSHARD_REDIS_PASSWORD="a password that is long enough")
    c = rig.Cluster(nodes=1, bare=1, memory="256MiB")
    steward, bidder = c.nodes
    steward.argv = ["node", "--no-redis", "--coordinators", c.list.replace("127.0.0.1", "pool-host")]
    hosts, line = Path(c.folder, "hosts"), "127.0.0.1 pool-host\n"
    hosts.write_text(line if control else "")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)

    def stores() -> bool:
        try:
            return bidder.redis(password=os.environ["HOTSHARD_REDIS_PASSWORD"]).set("key", "value")
        except redis.RedisError:
            return False

    try:
        for process in [*c.servers, *c.coordinators, steward]:
            process.start()
        rig.need(control or rig.wait(lambda: "waiting for one" in steward.log(), 20), "the name resolved too soon")
        hosts.write_text(line)
        has_joined = c.wait(lambda s: s.get("nodes") == 1, 30)
        bidder.start()
        is_reached = has_joined and rig.wait(stores, 30)
    finally:
        c.__exit__()
    return not is_reached, f"the steward {'joined' if has_joined else 'did not join'}, and was {'' if is_reached else 'not '}reached"


rig.main(case)
