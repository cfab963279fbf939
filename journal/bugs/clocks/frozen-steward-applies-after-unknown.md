# A frozen steward applied a write after it had ended as `UNKNOWN`

Date: 2027-01-07

## How it showed

It was found while [stale reads from frozen nodes](frozen-node-stale-reads.md) were being fixed. A steward is stopped together with its clocks, and the coordinators are paused, so it is not evicted.
Writes to it are held up on a cut link, and end as `UNKNOWN` at their origin. The steward wakes, a read finds the old values, and the link heals. In three runs of three, every such write then applied:
10, 27 and 20 of them. With the steward's clocks running through the pause, none did.

## The cause

A write's limit is a moment on the steward's clock, and that clock had not reached it. The proof that a read waits for showed only that the steward had not been evicted.

## The fix

The steward now learns how much time it has missed before it acts on anything (`channel/missed_time.rs`).

- A memory server keeps its boot clock in one word of its region, which needs no change to its link. A grant carries the coordinator's. Each proof reads those clocks, and each server's is also read every 70 ms.
- When one of them has run further than the node's, the node adds the difference to the clock that it shows its peers and judges limits by. The old rules then hold again: a late write is refused, and a logged one stops the reads of its key.
- Writes wait for a proof too. Without that, a write from the steward's own client could be answered from the old value, and a late one be logged just after it, before any clock was back.
- A pair lease may have been given or used before the freeze was noticed. So a direct read is sent behind a read of the server's clock, and for 1.8 s after a freeze the node neither uses nor vouches for one.
- A node that has missed 50 ms asks for its lease anew.

## What lost

| Option | Why not |
|---|---|
| The origin waits for the steward's word | It must end the request in 2 s. |
| The steward holds a key's reads and logs a write only once its origin says that it still waits | This needs no clock at all. But reads would wait for a dead origin, and for each commit. A voucher names no keys, so direct reads would need a new protocol as well. Not built. |
| The origin cancels the write in the pool | An origin that is dead or cut off cannot. |
| Go by the clocks in peers' frames | The steward's own clients bring none, and each node's correction would look like a freeze to the others. |
| Move the node's whole clock on | Its own writes would then end as `UNKNOWN` before their limits at other stewards. |
| Go by the coordinators' wall clocks | Each step of those would count as a freeze. |

## The tests

In the simulator: `a_write_that_ends_while_its_steward_is_frozen_is_final`, `no_late_write_follows_one_that_came_after_it_ended`, `sabotage::missed_time` and `sabotage::proof_for_writes`.
The last one first caught nothing. It needs writes that change nothing, on keys that need no read, while the pool is slow to answer.

Two older scripts now freeze their memory servers too, since those clocks would otherwise hide the rules that they test.
`sabotage::direct_read_check` took 1,351 runs to fail with the new timing. Its tables now grow faster, and 5 runs of 40 fail.

## The cost

Each write waits for one more round trip to the pool, or to the coordinators while no open segment has two prompt servers. One proof serves all that is waiting. The host was too loaded to measure it.

## What is left

An `UNKNOWN` is still not final if the steward and both servers that prove it are frozen together while the origin runs on. Only the protocol with no clock would cover that.
[Servers of an older release](old-servers-hide-a-freeze.md) and [restarted coordinators](restarted-coordinators-hide-a-freeze.md) also hid a freeze, and have been fixed since.
