# A damaged batch was taken for the end of the log

Date: 2027-01-07

## Who found it, and how it showed

A tester of damage in the pool flipped one bit in the head of a batch, in one replica, and killed the steward.
A budget of 1,000 that had been spent by 100 and then by 900 had 900 left again, and a further spend of 900 was granted, in 6 of 6 runs.

## The cause

A segment has no length. Its log ended at the first bytes that failed a batch's checksum, and a recovery read one replica. So damage and old bytes
looked the same, and the intact replica was never asked. The batch before the damaged one then got the next version, and replaced the table's newer slot.

The same mistake [freed a live segment](damaged-batch-frees-a-segment.md) and [cut a catch-up short](damaged-batch-ends-a-catch-up.md).
Three parts of the node parsed logs, each in its own way.

## The fix

`node/src/log_reader/` is now the only reader of logs. It reads one replica while every head, trailer and record passes. Where a check fails, which it also does
behind the last batch, it asks the other replica, takes what is good from either, and mends the bad one.

That is not enough when the other server is dead, and a recovery has to work then. One replica by itself must be able to tell damage from the end.
So a head now has a *stamp*, which is the batch's number xor the hash of its address. It took the place of half of the two marks, which became distances,
so a head still has 40 bytes. A batch was written at an address if any of these holds:

- The stamp is there, with up to 8 bits wrong.
- A good record follows where the head would end.
- A stamp follows within 4 KiB, or within 256 KiB unless two replicas both show nothing. A replica takes batches in order, with no gap.

| One replica | The other | Verdict |
|---|---|---|
| A good batch | Anything | The batch counts. |
| A damaged batch | No sign of one | The end. It never reached both, so it was never committed. |
| A damaged batch | Damaged or gone | A hole |
| A damaged batch | Silent | A hole, but the recovery waits for that server if the hole matters. |
| No sign of one | No sign, gone or silent | The end |

Before it calls a hole, the reader tries each bit of the head and of a trailer of up to 4 KiB, which undoes a single flip.

`recovery/survivors.rs` says whether a hole matters. It does if it may hold the first unfinished batch that is missing, and then the tail is lost and the node's shards
answer `DATALOSS`. A hole cannot hold that batch if its stamp gives another number, or if a batch behind it in the segment was finished before the last good one was closed.
A finished batch that is missing costs only its replies, so the writes that wait for those end as `UNKNOWN` and are not repeated.

## The tests

`tools/sim/tests/simulate/damaged_logs.rs` flips, mangles or wipes each part of the first, the last or any batch, in one replica or both, with the other server up or away.
Its first eleven tests all failed with the old reader. `hotshard-sim --damage` adds such faults to any seed.

## What was tried and dropped

- **An end mark behind each batch** would show the end itself, whatever the damage. But an evicted node's late append would put its mark on the head of a batch that a
  recoverer had written there, and an empty segment would have none. It was not built.
- **Searching the whole segment** past each end would read up to 96 times 16 MiB in a recovery. The search goes that far only once a hole is known.
- **Reading both replicas throughout** doubles the longest step of a recovery. The price of not doing so is that damage in the replica that is not read stays there.
- **The first version called the tail lost whenever a batch past the trim mark was missing.** The marks in an idle log are those of its last batch, so the trim mark can be
  dozens of batches behind. With one server killed, a flipped bit in such a batch left 300 keys at `TRYAGAIN`, in 6 of 8 runs of the tester's case for stale tables.
  That led to telling finished batches apart, and to undoing single flips.
- **A sign of a batch is no proof of damage**, if it was read later than the bytes that failed, because the writer may still be appending. The reader reads those bytes again.

## What it cost

- The pool's format: heads of formats 1 and 2 are still read, and older releases cannot read the new ones.
- Each segment takes one more round trip, for 4 KiB of its other replica. A server that stops just then holds a recovery up for 200 ms. With one server silent,
  256 KiB are read past each end.
- A recovery hashes every record that it reads, and not only those that it copies.
- If more than one bit of a needed batch is damaged and the other server is silent, the node's shards answer `TRYAGAIN` until that server is back, restarted or removed.

## What it cannot see

The last batch of a segment is taken for the end if every replica that answers has lost its stamp and its first record, as when a whole page is zeroed in the only replica left.
Heads of formats 1 and 2 have no stamp, so in the logs that an upgrade finds, only a record is such a sign. Both need a second fault besides the damage.
