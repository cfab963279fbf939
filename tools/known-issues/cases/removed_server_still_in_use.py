"""Two coordinators, a node and one of two servers are cut off and run on. The rest replace them, and give that server up with --lose-data.

Right: no read misses an acknowledged write. --control: the server is removed without --lose-data, which is refused.
"""

import rig
from connection import Connection, Refused


def set_flag(process, name, value):
    process.argv[process.argv.index(name) + 1] = value


def case(control):
    with rig.Cluster(nodes=2, servers=2, shards=16, memory="128MiB").watch_links() as c:
        (survivor, *old), (near, far), (kept, given_up) = c.coordinators, c.nodes, c.servers
        keys = [f"key:{i}" for i in range(100)]
        Connection(near).surely(("SET", key, "old") for key in keys)
        rig.sleep(1)
        new = [c.process(f"new-{one.name}", one.port + 10, *one.argv[:-4]) for one in old]
        added = c.process("added", given_up.port + 1, *kept.argv[:-4])
        c.cut([survivor, *new, near, kept, added], [*old, far, given_up])
        c.list = ",".join(one.address for one in (survivor, *new))
        for one in new:
            set_flag(one, "--data", f"{c.folder}/{one.name}")
        for one in (survivor, near, *new):
            one.kill()
            set_flag(one, "--coordinators", c.list)
        for one in (*new, added, near):
            one.start()
        survivor.start("--vouch")
        rig.need(c.wait(lambda s: s.get("leading"), 20), "the new coordinators have no leader")
        rig.need(c.admin("add", added.address).returncode == 0, "a server could not be added")
        if c.admin("remove", given_up.address, *([] if control else ["--lose-data"])).returncode != 0:
            return False, "the removal was refused"
        rig.need(rig.wait(lambda: rig.serves(near), 30), "the new side does not serve")
        Connection(near).surely(("SET", key, "new") for key in keys)
        stale = sum(not isinstance(reply, Refused) and reply != b"new" for reply in Connection(far).many(("GET", key) for key in keys))
        return stale > 0, f"{stale} of {len(keys)} reads missed an acknowledged write"


rig.main(case)
