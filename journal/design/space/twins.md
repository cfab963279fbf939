# Repair copies whole segments

Date: 2027-01-08

## The problem

A lost server was repaired by cleaning: each steward walked its index, and logged every live record of a short segment again. On separate machines that moved 190 MB/s,
so a server of 250 GB would take 22 minutes, in which a second loss destroys data. The work fell on the stewards, who are the busiest, and 11% of the updates failed in
[one run](../../measurements/four-billion-keys.md). The aim was five times that rate, or the links' limit.

## The roofline

A relocated byte is read once and written twice, and each record also costs a step of its key queue and two swaps. A copied byte is read once, checked and written once.
Eleven servers with 10 Gbit/s could take in 13 GB/s. With sides, the sources are the six servers of the other side, which send 7.5 GB/s. So 250 GB need 33 s of idle links.
We measured 1.5 to 2.1 s of the nodes' CPU for each GB, in a build with debug assertions, so 1 GB/s costs each of 40 nodes about 5% of a thread.

Room is the other limit. A copy takes its dead records along, and a pool that is cleaned lazily has little free. If victims are 40% live, each free block costs a third of a block
of relocations, where the old repair moved all that was live in it. So a pool at its low mark gains only what that ratio gives, two to three times, by arithmetic.

## The design

A checksum is bound to a segment's id, birth and offset, and not to a server. So the same bytes are good anywhere, and only the segment's row changes. [Space](../../../docs/internals/space.md#repair) has the steps.

| Question | Chosen | What lost, and why |
|---|---|---|
| What keeps a zombie copier from reused memory? | The twin is in the map, and is retired like any extent. | A lease for each copy would be a second mechanism, and would need a clock. |
| What is copied? | Checked batches, through the log's reader | A raw copy needs no parsing. But adopting it drops a replica that is draining or only away, which may be the one good one. |
| What about damage in every replica within reach? | The segment is marked as flawed, and is cleaned. | The copier cannot know whether a damaged record is live. Cleaning already reports, waits for and accepts such losses. |
| Where does a segment end? | Where a footer says. Without one it is flawed. | Zeros over the last batches look like an end. The price is that segments of 0.1.0 and 0.2.0 are repaired the old way. |
| Who sets the pace? | Each copier, by its own busy time and by the queueing at its two servers | The leader hears of queues 100 ms late. |

Only the chosen column was built. The leader searches the map only when its list has run out, and at most once in a microsecond for each segment. One step begins all the twins of a tick.

## What we measured

**Four nodes and four servers on three cores** of a machine whose load was 70 to 90. They held 2M keys of `auction`, and a server was killed. The rate is its allocated bytes
over the time from the end of the 3 s wait. The old side is the binary of 0.3.0, and the new one a build with `opt-level` 2 and debug assertions. Latencies meant nothing there.

| Pool and traffic | 0.3.0, MB/s | One piece queued for each copier | Four for each server (4a4aceb7) |
|---|---|---|---|
| Servers of 1.5 GiB, 20,000 lookups/s | 87, 89, 70 | 195, 204, 194 | 468, 419, 373 |
| Servers of 1 GiB, which three barely suffice for, `auction` at 40,000 | 98, 117, 123 | 63, 74 | 215, 175 |

The last column also has the reader, which cut the nodes' other CPU time in the first row from 0.6 to 0.1 cores, and its three runs there were not in turn with the old ones. So the gain
of the deeper queue (3215f16f) is not known by itself, and neither is that of cleaning mostly dead segments (4a4aceb7). The tables were whole again 0.6 to 1 s after the kill in every run.

**At full shape**, on an idle machine of 32 cores, 8175d826 ran in turn with the first two commits (9ba40bc5 and 7c339ae3):
`bench auction --nodes 40 --memory-servers 12 --keys 20M --rate 2.8M --duration 20 --kill-at 2`. We took that rate from an older release's figures, and it was an overload for both.

| From 2 s after the kill | Before | After |
|---|---|---|
| Repaired when the run ended | 28%, 27%, 30% | 29%, 27%, 28% |
| Auctions missed | 68%, 62%, 55% | 73%, 52%, 49% |
| Updates that failed, millions | 3.3, 3.0, 2.5 | 2.4, 2.0, 2.2 |
| Those that were `UNKNOWN` | 1,175, 53, 0 | 2, 0, 0 |
| Seconds that the virtual CPUs waited for their host | 14.6, 2.0, 0.5 | 3.0, 0.6, 0.5 |

So it gained nothing there. 29 cores were busy, and the pool ended 94 to 95% used, which is below the level that twins must leave. We infer that they got next to no room, but did not trace it.

## Wrong guesses

- **That one piece in the queue for each copier is enough.** It is with 40 copiers. With five, each crept along at 39 MB/s.
- **That copying is never slower.** In the tight pool it first was. Rounds emptied 259 dense segments to make room for 154 twins, where the old repair compacted just those 154.
- **That no victim needs choosing any more.** A lost segment whose keys were all deleted frees nothing, and only the old repair had ever taken it.

The cleaner's pace follows the fall of the headroom, and [repair had set it racing before](../log/cleaning-pace.md#repair-set-the-cleaner-racing). So the pace leaves out what twins take (7c339ae3).
That commit also drops the aim of three minutes, since a small repair that is paced otherwise says nothing of a large one. We measured neither by itself.

## What it changed in the tests

The simulator's check of cuts looked every 100 ms for data that only a server which was given up and one other held. A server can now come up, and have all of that copied, within 30 ms.
The check then took a permitted change for a late one, so it now also looks while twins exist, with the same limit on time. `those_cuts_always_settle_in_time`, of which
[7 seeds in 300 failed](../../bugs/placement/tangled-cuts-settle-late.md), then passed all 300, and is no longer expected to fail. We did not fix its cause, and may only have hidden it.

## Auctions during a repair

The scenario `repair` had a p99 of 9.5 to 11.4 ms against its 10. We drew what each core ran in the 10 ms before each late auction. In about half, a node's thread spent 5 to 7 ms in the first touch of a huge page, as its heap grew.
In most others a node's turn was long, and a copier worked on eight twins in each.

| Change | p99 in the scenario's two windows, ms | Longest time short of a replica |
|---|---|---|
| None | 9.5, 10.1; 10.4, 10.5; 10.6, 11.4; 9.7, 9.8 | 0.5 to 0.75 s |
| A fifth of the rate, not kept | 7.9, 8.1 | 1.5 s |
| A thread keeps 16 MiB of free heap touched, and a copier works on two twins at once. | 6.5, 8.3; 8.0, 6.5; 7.1, 8.0; 7.8, 10.0; 6.2, 7.1 | 0.5 to 0.75 s, and once 1.75 s |

The last two were not timed apart. The 10.0 was 8.4 without the host's pauses.

In a pool that is 60% live, the cost is the cleaning that makes room. We killed one of eight nodes and one of six servers on eight cores at 400,000 lookups a second, in a build with debug assertions.

| The least pace of that cleaning | Auctions' p99 in the repair, ms | Repair ended after |
|---|---|---|
| At least twice the gentle one | 68 | 6.0 s |
| The same, and twins leave a second's puts of room | 36 | 6.0 s |
| The gentle one | 22 | 9.6 s |
| The gentle one, and twins leave that room | 18 | 6.8 s |
| The gentle one while requests come densely (chosen, on a faster version) | 22, 15 | 6.2, 7.2 s |

No run had an `UNKNOWN`, or a failed request from 2 s after the kill. **The limit on latency is still missed.** Twins take the headroom while a round runs, and the round then hurries, at up to 500,000 relocations a second.
Leaving more room helped, but we did not keep it. Under steady puts the free space may never rise that far, and repair would then starve.

In a roomy pool the limit holds. `heavy-repair` overloads eight cores before its fault, so we ran it there at 360,000 requests a second. Three runs had a p99 of 4.7 to 5.7 ms in the repair,
and no refused write. Two had 0.02% and 0.05% of keys late, where it allows none.

## Not settled

- No run shows the latency through a repair at 80% of the passing rate, or the coordinators' load at the full size. `cargo run --release -p hotshard-control --example full_size` prints the second.
- While cleaning cannot keep up with puts, those take all room that it frees, and repair starves. Keeping one server's worth free would cure that. At 60% live it would cost about 40% more relocations, by arithmetic.
- New servers are still filled, and sides split, by cleaning. Twins could do both.
