# A wiped last batch in one replica passed for the end of the log

Date: 2027-01-07

Found by a tester of the fix to [the reading of logs](damaged-batch-ends-the-log.md), whose author had already named the case of a dead server.

## How it showed

The rest of a 512-byte sector was zeroed in one replica, from the head of the last spend's batch on. The other replica's server was paused for 2 s, and the steward was killed.
The budget then read 900 where 0 was left, and was spent again. One word of garbage in the head of a batch of deletes brought a key back in the same way. It showed in 6 of 6 runs.

Then it stopped showing, though nobody had fixed it. The replay of the batch before the wiped one gives its slot the next version, which is the very version that the wiped batch had swapped in.
Replay used to replace a slot of equal version, and since [slots got their checks](../tables/slots-had-no-check.md) it leaves one alone. So the tables hid the bug whenever they had the write.
An owner acknowledges a write before its swap lands, though, and the simulator still lost such writes.

## The cause

A recovery may not wait for a silent server, since that may be dead and shards must serve within 2 s. With one replica to go by, bytes that showed no sign of a batch were the log's end.
All those signs lay within the batch, where one run of zeros takes them together.

## The fix

The last 40 bytes of a segment are now a *footer* (`format/src/footer.rs`), which each append writes in the same frame as its batch. It says where that replica's batches end.
Bytes before that end which are no batch are damage, so the recovery waits for the other replica, and its shards answer `TRYAGAIN`. An undamaged replica still shows its end by itself, so a dead server holds nothing up.

A run that reaches the segment's end takes the footer too. So batches with no footer behind them also count as damage. One flipped bit in a footer is put right by trying.

Stale tables catch up through the same reader. A tester had suspected that they too could take a wiped run for the end, and they now wait in the same way.

## What was considered and dropped

- *An end mark right behind each batch.* An evicted node's late append would put it on the head of a batch that a recoverer had written there. A late footer only claims less.
- *Proving the end wrong by a slot that points past it.* That needs a walk of all tables in each recovery, and misses just the writes that were not swapped in.
- *Waiting whenever one replica is silent.* That gives up serving with one server.

## Tests

`zeros_over_the_last_batch_do_not_pass_for_the_end_of_the_log` in `tools/sim/tests/simulate/damaged_logs.rs` cuts the steward off between an append and its swaps, and zeroes a sector, a page or the rest of the segment.

`hotshard-sim --damage` now zeroes runs of bytes too, and no longer drops a plan's lasting cuts. A request may fail during those cuts only if a server was given up or both replicas were damaged.

## What it costs, and what it does not cover

- One more verb of 40 bytes for each replica of each append, in the same frame, and one more small read for each replica in a recovery. A segment holds 40 bytes less.
- A footer with several flipped bits, whose other replica is silent, makes a recovery wait.
- A replica that has lost its footer and every batch looks like a spare. So does the end of a *last* replica that has lost its footer, since a replica that only a recovery has written to has none.
  Writes in those bytes that no table has yet are then lost. The simulator found the first in seed 293, with both replicas wiped, and now leaves one trace in each replica.
- The logs that an upgrade finds have no footers.
