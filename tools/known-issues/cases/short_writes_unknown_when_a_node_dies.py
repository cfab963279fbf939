"""When a steward dies, another node's writes that have a short deadline end as Unknown.

A bidder keeps 48 increments in flight in a pipeline, each with `within` of 10 ms, which the library makes 500 ms.
One of three stewards is killed, after a pause of 20 ms so that it surely has some of them. Nothing else fails.
About one cluster in two shows it, so up to six are tried.

Right: each write applies or gets TryAgain. In the control the node is killed too, but `within` is 2 s.
"""

import caller
import rig


def attempt(control):
    with rig.Cluster(nodes=3, servers=3) as c:
        program = caller.Caller(c, "short-writes", within=2000 if control else 10)
        program.read()
        rig.sleep(1)
        c.nodes[1].pause()
        rig.sleep(0.02)
        c.nodes[1].kill()
        end = program.read()
        rig.need(end["rejoins"] == 0, "the bidder itself was evicted")
        return end["unknown"] > 0, f"{end['unknown']} writes ended as Unknown, {end['try_again']} as TryAgain, and {end['ok']} applied"


def case(control):
    for _ in range(6):
        showed, figure = attempt(control)
        if showed:
            break
    return showed, figure


rig.main(case)
