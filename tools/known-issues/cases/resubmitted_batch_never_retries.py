"""A batch that got TryAgain for a silent owner gets it for ever when it is submitted again.

One of three stewards is killed. 150 ms later a bidder submits 200 keys with a deadline of 10 ms, and a third get TryAgain.
Once a new batch of the same keys is wholly answered, the bidder submits the old batch again, 20 times, with 2 s each.

Right: every key gets its value. In the control the first deadline is 100 ms, so the keys get the same TryAgain for being late.
"""

import caller
import rig


def case(control):
    with rig.Cluster(nodes=3, servers=3, memory="128MiB") as c:
        program = caller.Caller(c, "resubmit", within=100 if control else 10)
        program.read()
        c.nodes[1].kill()
        first = rig.need(program.go().read()["try_again"], "no key was unavailable at first")
        last = program.go().read()["try_again"]
        return last > 0, f"{last} of the {first} keys that got TryAgain still had it after 20 more tries in a healthy cluster"


rig.main(case)
