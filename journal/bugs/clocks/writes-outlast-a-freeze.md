# A frozen node applied the commands that lay in its sockets

Date: 2027-01-09

Found by an independent test of frozen nodes.

## How it showed

A node was frozen with its clocks for 3 s. All 8 `SET`s that were sent to it meanwhile then applied, and undid a spend.

## The cause

The port looks for pauses on the boot clock, which had stood still. The node learns of a freeze from other hosts' clocks, but did not tell the port, and gave the missed time to the writes that it had already taken.

## The fix

A command can be in three places when the node wakes or finds the freeze.

| Where it is | What stops it |
|---|---|
| Not taken yet | The node publishes the freezes that it has found, and the port treats each as a pause. |
| Taken, and not sent | A freeze counts against every write that was made before it was published. That covers the library's writes too. |
| About to be sent, before the freeze is found | Only the steward's newer frames could give it a fresh stamp. If their clock has gained over 200 ms on this node's, writes to that steward wait for a new reading of a witness's clock. |

## The tests

`tools/known-issues/cases/write_after_a_freeze.py` had 8 of 8 writes apply, and has none. `a_freeze_counts_against_the_rest_of_a_pipeline_whose_start_was_read_before_it_was_found` covers the port. The third row has only a unit test of its detection, in `read_leases.rs`.

## The cost

A write that is made between the waking and the finding is refused, though it is new. Frames that were held up for over 200 ms look like a freeze, so writes to that steward then wait for a tick and a round trip to the pool. The cost in speed was not measured.
