"""Three memory servers hold a little less than `status` says that two could, and take 10,000 overwrites a second.

One server is killed. `status` gave no warning, so docs/promises.md says that puts go on.
In the next 20 s none may get OOM, and they must not stop for over 2 s. If `status` does warn, the case first
deletes keys until it does not, as the warning advises. The control kills nothing.
"""

import rig
from rig import need, now, sleep
from traffic import Traffic, churn, fill, refused, show


def case(control):
    with rig.Cluster(memory="256MiB") as c:
        keys = 148_000
        fill(c, "k:", keys, 1000)
        for _ in range(12):
            churn(c, "k:", keys, 1000, 300_000)
            sleep(1)
            room = show(c, "before")["room_after_loss_bytes"]
            if room is not None and room >= 0:
                break
            keys -= 8000
            need(not refused(c.nodes[0], [("DEL", f"k:{keys + i}") for i in range(8000)]), "deletes failed")
        else:
            raise rig.Setup("status still warns of too little room")
        writes = Traffic(c, "SET", c.nodes, "k:", keys, 1000, connections=3, depth=8, rate=10_000)
        sleep(1)
        if not control:
            c.servers[0].kill()
        killed = now()
        sleep(20)
        stop, replies = writes.longest_stop(killed, now()), writes.replies(killed)
        show(c, "at the end")
        return (
            stop > 2 or "OOM" in replies,
            f"with {room >> 20} MiB of room after a loss, puts stopped for up to {stop:.1f} s, and their replies were {replies}",
        )


rig.main(case)
