"""Three memory servers, 10% full. An operator starts `hotshard drain` on one, and presses Ctrl-C. Then another one dies.

Two servers are up and have room, so the manual says that puts go on. The case allows 10 s for that. The control
leaves the command running: the drain is then called off when the other server dies, and puts go on.
"""

import signal

import rig
from rig import need, now, sleep
from traffic import fill, refused, show


def case(control):
    with rig.Cluster(memory="512MiB") as c:
        fill(c, "k:", 1_000_000, 10)
        drain = c.spawn(
            rig.HOTSHARD,
            "drain",
            c.servers[0].address,
            "--coordinators",
            c.list,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )  # a background job inherits "ignore"
        need(rig.wait(lambda: any(row["draining"] for row in c.status()["server_list"]), 10, 0.01), "the drain did not begin")
        need(drain.poll() is None, "the drain ended too soon")
        if not control:
            drain.send_signal(signal.SIGINT)
            drain.wait(10)
        c.servers[1].kill()
        killed = now()
        sleep(2)
        puts = lambda: refused(c.nodes[0], [("SET", f"k:{i}", "new") for i in range(50)])
        rig.wait(lambda: not puts(), 18)
        waited, errors = now() - killed, puts()
        status = show(c, "at the end")
        print("servers:", [(row["address"], row["up"], row["draining"]) for row in status["server_list"]])
        need(sum(row["up"] for row in status["server_list"]) >= 2, "the drain ended before the other server died")
        return errors or waited > 10, f"errors of 50 puts, {waited:.0f} s after the server died: {errors}"


rig.main(case)
