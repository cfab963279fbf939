"""While one node is down, batches that wait for its shards keep the keys of healthy shards from being answered.

A bidder makes 1,000 background batches a second, each of 400 keys with a deadline of 2 s. It also makes auctions of 60 keys with
a deadline of 10 ms. One of three stewards is killed. An auction is blank if not one of its 60 keys is answered.

Right: each auction still has the keys of the two healthy stewards. The bug shows if all are blank for over 100 ms.
In the control the node is killed too, but the background batches have a deadline of 10 ms.
"""

import caller
import rig


def case(control):
    with rig.Cluster(nodes=3, servers=3, memory="128MiB") as c:
        program = caller.Caller(c, "stalled-batches", size=400, gap_us=1000, within=10 if control else 2000)
        rig.need(program.read()["longest_blank_ms"] <= 100, "auctions were blank before the fault")
        program.go()
        rig.sleep(0.2)
        c.nodes[1].kill()
        end = program.read()
        rig.need(end["rejoins"] == 0, "the bidder itself was evicted")
        return end[
            "longest_blank_ms"
        ] > 100, f"{end['blank']} of {end['auctions']} auctions were blank, for {end['longest_blank_ms']} ms in a row"


rig.main(case)
