# Room for a failure, and a budget for background work

Date: 2027-01-10

## The problem

A node and one of six servers were killed under 165,000 puts a second, in a pool that was 60% live. In four runs, 1,200 to 20,000 updates failed in the next 2 s, and the pool was `Tight` again and again.
Repair then [waited for cleaning](repair-needs-room.md) to make its room. And `survives_rack_loss` counted only bytes, though a fuller pool makes every put cost more.

## What is kept free

| Part | Size | At most |
|---|---|---|
| For puts | A second of them, and what the queue of victims holds | An eighth of the pool for each |
| For a failover | The reserve once more, and a second of puts | Half of the spare room, and an eighth of the pool |
| For repair | The largest rack's share if the data fits without it, or else the largest server's | A third of the spare room |

The largest of the three counts, and the last two are given up while a repair is under way. With a failure's whole share free, victims are no denser after it than before. So a load that the cluster bore before is one that it can bear after.

| Trial | Result |
|---|---|
| That share, within half of the spare room, on top of rounds | No gain: 29,000 and 59,000 updates failed. The pool was as full as before, and a round frees nothing until the heirs are done. |
| The same with [the queue](../log/victim-queue.md), also where the loss could not be repaired | A model of three servers at 60% live moved 0.90 records for a put, where its test allows 0.75. |
| Only where it could, within half | A simulated pool on slow links moved 19,500 records, where its test allows 17,000. |
| **Within a third** | Both tests pass. |

That small pool is a hard case. Of its 507 segments the reserve has 43 and the data over 300, which does not fit on five servers with room to clean.

## Timed in turn

These are release builds of 59f90b22 and 6560bd5a on a quiet EPYC, with uniform puts. The second has the queue, this room and the budget, and also later work on credit, so no row shows one change by itself. No answer was wrong.

| Set-up | Figure | Before | After |
|---|---|---|---|
| 6 nodes and 6 servers, 3M keys, 60% live, one of each killed | Updates failed | 1,115; 75; 2,891 | 0; 0; 0 |
| | Seconds without room | 0.7, 0.7, 0.8 | 0, 0, 0 |
| | Relocations for a put before the kill | 1.25, 1.07, 0.84 | 1.92, 2.27, 2.50 |
| 6 nodes and 12 servers, 6M keys, likewise | Repair, MB/s from the kill | 67, 67, 64 | 101, 96, 103 |
| | Auctions' p99 in the repair, ms | 5.6, 5.6, 5.5 | 10.1, 16.5, 13.6 |
| | Relocations for a put, in the whole run | 1.01, 0.95, 0.88 | 1.30, 1.36, 1.33 |
| 3 nodes and 6 servers, 54% live, no fault | Relocations for a put | 0.37, 0.36, 0.40 | 0.46, 0.47, 0.51 |
| | Updates' p99, ms | 12.0, 11.5, 11.6 | 11.6, 12.0, 11.8 |

So the kill fails nothing, but **the small pool pays with twice the relocations**. Repair is half again as fast, where the aim was four times, and auctions are later while it lasts.
A trial with a paused steward gave no result on either commit, and the highest rate that passes was not measured.

## The claim on racks

`survives_rack_loss` now also asks whether the nodes that are left could take the present puts. It goes by the cost of greedy cleaning under uniform puts at the fill that the loss would leave,
with 2 µs for a put, 1.3 µs for a relocation and 60% of each thread. Those costs were measured on one machine, and it knows nothing of the servers' cores or the links.
We did not use the threads' measured load, since that is mostly lookups and would make the claim flicker.

**A rack's loss under heavy load still fails requests.** In two runs of a debug build on saturated cores, 0.4% and 4.5% of the puts failed after the first 2 s, and 10% and 24% of the auctions. Holding cleaning back during repair is the next thing to try.

## One budget

The copier and the cleaner each had a rule for the thread's spare time: one by its load in the last millisecond, and one that rose and fell every 20 ms. They are now two classes of one hierarchical token bucket, with the first rule.
Each has an assured rate, so neither can starve the other of the thread.

Repair's assured rate stays at 32 MiB a second for each copier. Forty of them then repair a server of the full size in about six minutes, and it was room that they lacked.

**The other pacers are not merged.** The window of relocations, expiry's allowance, and the paces of bulk writes, loads, rebuilds and catching up still go by rules of their own.
The copier's ceiling also still takes a round trip's excess over the shortest for a queue, so jitter slows it. The next step is one window under the links' congestion control for all of them.
