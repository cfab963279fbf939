# What a server that is only away keeps

Date: 2027-01-05

## The problem

A memory server that was marked down lost its tables at once, so that trimming and recovery could go on
with the other copy. If that copy's server died before the rebuild, the shard was lost for good, although
every record survived. Overload can get a server marked down, so one real crash could lose confirmed data.
The simulator excused this as a double failure, and `two-copies` had had its kill taken out.

With the kill put back, 6d427be gave 145,217 `DATALOSS` replies in `two-copies`. It gave 29,637 in a first
form of `away-and-lost`, with four servers under write load. Neither run had a wrong answer.

## Options

Only the last was built. The others fail a requirement, by the arithmetic given.

| Option | Against it |
|---|---|
| Hold a shard's writes until it has two tables again | A sixth of the shards stall for the whole rebuild: about 10 s at 4 billion keys. |
| Keep the table, and hold the trim mark until it is replaced | A log has at most 64 MiB unfinished, about 2 s of a node's writes at peak. Then all its writes stall, and a recovery has that much to copy. |
| Keep the table, and what it misses in the steward's memory | A partition or an overload evicts nodes too, and an evicted node forgets. One crash could still lose data. |
| Rebuild a lost index from the records | Cleaning drops deletes, so keys would come back. A sealed segment does not say which of its last batches were committed. |
| **Keep the table, log what it misses, and keep that log** | One more entry for each write to such a shard, and new segments are not cleaned meanwhile. |

## The choice

[Stale tables](../../../docs/internals/recovery.md#stale-tables), in 4c50afa. These points made it small:

- A missed change is logged only after its own commit, with its final address. So the entry is true even
  if its batch never commits, is written twice, or comes from an evicted node. A reader needs no history.
- Slots have versions, so entries can be applied in any order, by the code that replays a recovered tail.
- Catching up is in place. A new table would need a second server, free space and the index in memory,
  and just after such a failure any of them may be missing.
- A shard's last current table turns stale too if it has a stale one. A dead server that is never
  restarted looks like one that is away, and a recovery must not wait for it when the other is back.
- The cleaner waits for the current tables only. A missed change needs room in the log, and a round may be
  what makes that room.

When the kept log fills the pool, writes wait. Dropping the stale table then would keep them going, but
would bring the loss back without anyone choosing it. An operator can, with `hotshard remove`.

The rebuild's pace is unchanged. It no longer guards against a server that is away, and against a second
real loss it is the smaller part: segments take minutes to repair, and tables seconds.

## Measured

On the 32-vCPU EPYC VM, one run each.

| What | Before | After |
|---|---|---|
| `two-copies`, `away-and-lost` | `DATALOSS` | Pass, as does `away-and-lost-pooled` |
| Pool verbs in 50 simulated runs of the `calm` theme, at 5ad2913 and 4c50afa | 298,623 | 298,680 |
| Requests served in a second just after one of four servers is marked down | 76,892 | 71,495 |
| `TRYAGAIN` in that second | 0 | 0 |
| Auction p99 in that second | 12.2 ms | 14.2 ms |
| Time with a stale table, for 64 shards sized for 20M keys | | 1.0 s |

The last four rows compare 6d427be with a build that has other changes too, so they show only that writes
go on. In `away-and-lost`, every shard served again about 0.5 s after the paused server was resumed, of
which 0.3 s is the wait before it counts as up.

The simulator's `away` theme pauses or cuts off one server, kills another, and adds node failures and moves.
Its first 12,000 seeds from 100,000 pass, with 19,019 servers lost, 24,875 catch-ups and no `DATALOSS`. Each
of the five new rules, switched off, fails within 50 runs. Neither a long catch-up nor one in a large cluster
has been measured.
