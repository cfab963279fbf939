"""If the `wake` callbacks of two pipelines panic, other callers of the same Store wait for ever.

Each `wake` sends on a channel whose receiver is gone, and unwraps the result. Sixteen other threads each wait for one get or put.
The stewards are paused for 0.2 s, only so that all these requests are surely in flight together. The threads get 10 s.

Right: every request ends within 2 s, whether or not the node stops. In the control only one `wake` panics.
"""

import caller
import rig


def case(control):
    with rig.Cluster(nodes=2, servers=2, memory="128MiB") as c:
        program = caller.Caller(c, "panics", wakes=1 if control else 2)
        program.read()
        for node in c.nodes:
            node.pause()
        program.go().read()
        for node in c.nodes:
            node.resume()
        end = program.go().read()
        rig.need(end["wakes"], "no wake was called")
        return end["hung"] > 0, f"{end['hung']} of 16 callers still waited after 10 s"


rig.main(case)
