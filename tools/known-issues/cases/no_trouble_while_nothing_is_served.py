"""`status().trouble` is None, and /health says 200, while the node can serve no key at all.

A bidder without shards runs beside two stewards, and both stewards are killed. From 3 s later, the bidder reads 200 keys ten times,
with 500 ms each, and asks for its status after each batch that has no answer at all.

Right: `trouble` is set whenever no key is served. The control kills nobody.
"""

import http.client

import caller
import rig


def case(control):
    with rig.Cluster(nodes=2, servers=3, memory="128MiB") as c:
        program = caller.Caller(c, "trouble")
        program.read()
        for node in [] if control else c.nodes:
            node.kill()
        rig.sleep(3)
        end = program.go().read()
        health = http.client.HTTPConnection("127.0.0.1", end["port"], timeout=5)
        health.request("GET", "/health")
        code = health.getresponse().status
        return end[
            "untroubled"
        ] > 0, f"{end['blank']} of 10 batches had no answer, trouble was None after {end['untroubled']} of those, and /health said {code}"


rig.main(case)
