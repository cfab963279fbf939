# 566 damaged records that nobody had damaged

Date: 2027-01-07

In the [first run on many machines](../../measurements/scale.md), one node with a long backlog of reads logged 566 damaged records. The guess was a read of reused memory, and `8745aed`
stopped counting a read whose segment has left the map. Nobody had shown that a steward's read can outlive its segment. Now that damage is mended, reported and answered
with `DATALOSS`, it mattered whether the guess was right.

## Tracing it

We made the simulator fail on any read by a key queue that failed its checksum after its segment had left the map.

| Runs | Failed |
|---|---|
| 400 seeds each of any theme, `Overload` and `LateVerbs` | 0 |
| 400 in which the steward's link to one server stalls for 190 ms, while the pool turns over | 0 |
| 200 with the links to two servers stalled, so that reads cannot be hedged | 0 |
| The same 200, with the shard moved away 5 ms into each stall | 3 |

So the guess was short of one step. A key queue that waits for a read also holds up the cleaning of that record, and its segment stays. But a move does not wait for reads.
The new steward cleans the segment, the barrier waits only for writes, and the old steward's read runs on memory that has been used again.

That build had all of this. `6addc2b`, which let only writes hold up a barrier, was 21 minutes older, and its planner made 45 to 120 moves a second.
The run's logs are gone, so this is a cause that fits and repeats, and not a proof of that run.

## Why it does no harm now

An extent is used again only after every member has confirmed a map without it and has no earlier write under way, and every evicted node is fenced and has lost its connections.
`Context::replica_offset` asks whether the node's own map still has that generation of the segment on that server.

- A read that comes back while that holds saw the segment. The readers of records and of logs judge no other.
- A write that leaves while it holds is waited for by the barrier. `Context::mend` sends no other, and only bytes that have passed their checksum at that very address.

`a_mend_goes_only_to_memory_that_the_segment_still_has` in `node/src/mend.rs` and the tests in `node/src/damage.rs` check both. The simulator fails any run that mends a
record when no fault has damaged one.
