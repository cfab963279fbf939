# A steward frozen during a move answers stale reads (open)

Date: 2027-01-07

Found by a tester of the fix for frozen nodes.

## How it showed

A steward was frozen with its clocks after it proposed a move and before it saw the result. It woke cut off together with two of five memory servers, the two that hold one of its open segments. About 100 of 300 GETs said "absent" for keys whose SET was acknowledged, in 4 of 4 runs and in neither control.

## The cause

The heir's barrier, `handed_over <= settled`, passes as soon as the old steward is evicted, before any fence is raised. So the old steward's reads of its fences still count as proof. The simulator missed it because no random seed draws `Freeze`, and the scripts that freeze use only the static and pooled policies, which move nothing.

## The fix

None yet. There are two candidates: accept only the coordinators' proof while any shard is `Proposed`, or make an heir that got no `Released` wait for the fence. Random seeds should also draw `Freeze`.

The same tester left these leads. In one history, with two of three nodes frozen and cut off, 8 keys were served past their expiry. `check_exclusive` skips a node for the rest of a run once it was frozen. The sabotage tests `pair_lease_cap` and `lease_in_order` went with the copies' leases, though both rules still guard direct reads. `sharer.toml` allows writes 100 ms, where 5 ms was measured.

## The test

`tools/known-issues/cases/frozen_in_a_move.py` is expected to fail.

## The cost

None yet.
