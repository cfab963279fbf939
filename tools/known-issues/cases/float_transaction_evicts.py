"""With no fault, one transaction of INCRBYFLOAT gets healthy nodes evicted in turn.

A client of a node without shards sends MULTI, 200 INCRBYFLOATs of one key, and EXEC (1 MB, within the documented limits).
The amount is a valid number of 4,900 digits, about 2e-4918, that lies very near the middle of two 80-bit floats, so
it is slow to round. The steward works on the list for seconds without a break, and its lease is 0.5 s.

Right: `evictions` in `status` does not grow. The commands may be refused with ERR or TRYAGAIN.
--pipeline leaves out MULTI and EXEC. --control adds 0.5, written with as many digits.
"""

import decimal
import sys

import rig
from wire import Client, Error

decimal.getcontext().prec = 4900
SLOW = str((2**64 + 1) / decimal.Decimal(2**16400))


def case(control):
    commands = [("INCRBYFLOAT", "sum", "0.5" + "0" * 4900 if control else SLOW)] * 200
    if "--pipeline" not in sys.argv:
        commands = [("MULTI",), *commands, ("EXEC",)]
    with rig.Cluster(bare=1) as c:
        client = Client(c.nodes[3])
        client.must("SET", "sum", 0)
        before, start = c.status()["evictions"], rig.now()
        reply = client.pipeline(commands)[-1]
        print(f"the last reply came after {rig.now() - start:.2f} s: {reply[:70] if isinstance(reply, Error) else 'no error'}")
        served = rig.wait(lambda: not isinstance(client.call("SET", "sum", 0), Error), 40)
        print(f"the key {'took a' if served else 'took no'} write after {rig.now() - start:.1f} s")
        rig.sleep(3)
        evictions = rig.need(c.status(), "no status")["evictions"] - before
        return evictions, f"{evictions} evictions among 3 stewards, with no fault"


rig.main(case)
