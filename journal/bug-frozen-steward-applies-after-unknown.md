# A frozen steward can apply a write after it has ended as `UNKNOWN` (open)

Date: 2027-01-07

## How it shows

It was found while [stale reads from frozen nodes](bug-frozen-node-stale-reads.md) were being fixed. A steward is stopped together with its clocks, and the coordinators are paused, so it is not evicted.
Writes to it are held up on a cut link, and end as `UNKNOWN` at their origin. The steward wakes, a read finds the old values, and the link heals. In three runs of three, every such write then applied:
10, 27 and 20 of them. With the steward's clocks running through the pause, none did.

## The cause

A write's limit is a moment on the steward's clock, and that clock has not reached it. The proof that a read waits for shows only that the steward has not been evicted.

## What was considered

None of these was built.

- The origin cannot wait for the steward's word, since it must end the request in 2 s.
- The steward could notice the freeze from the coordinators' clocks. But the usual proof comes from the pool, which has no clock, so a read can be answered first.
- The steward could hold the key's reads from the moment that it has a write, and log it only once the origin has said that it still waits. That looks sound. It adds a round trip to every write,
  and makes a key's reads wait for an origin that may be dead.

A longer freeze with working coordinators is safe, because the steward is evicted and fenced. A repeat with the same id is safe in either case.
