# Breaking the detached reader

Date: 2027-01-10

The [detached reader](../design/lookups/two-threads.md) runs only under a load that no test reached, so its threads had hardly met a fault on real programs.
No run below gave a wrong answer, lost a write or hung. These were test builds on a machine with a load of about 120, so their times say little.

## What was tried

A build with two switches forced it. One detached every reader, always or in random stretches of 60 to 700 ms. The other put one thread to sleep before a read, between taking its notes and looking at the bytes, or before a send.

| Readers | Runs | Result |
|---|---|---|
| Always detached | 21 fault scenarios | All right |
| Changing threads about twice a second | 20, and three of the heavy ones at a slower pace | All right. `full-pool` missed its least fill. |
| The reader's thread stalls for up to 350 ms | 5 | All right. The one with no other fault had no eviction and no refusal. |
| Either thread stalls for up to 600 or 900 ms, and they change | 11 | All right, with the evictions that such stalls must cause |
| Always detached | 63 tests of `operations`: the library, leaving, dropping, memory and expiry | All pass |
| Always, or changing | 650 seeds of the simulator, with freezes, expiring fields, large hashes, a ledger, scarce pools or slow parts | None failed |

The scenarios `detached-readers` and `rude-callers-detached` keep the first row. They passed 30 runs of 30, and 4 of 4.
They began as one. In one of its ten runs all three embedded nodes were evicted within 0.6 s of each other, just after the double failure, and a pipeline took 2.9 s. We suspect a stall of their one process, and did not trace it.
Rude callers' stalls are a third fault, so they stay out of the scenario that CI times.

## What was found

| Fault | How it showed | Fix |
|---|---|---|
| A node's two readers could write the same bypass word | By reading. The word is the node's name and a parcel's id, and both counted from zero. A steward that saw it twice in a row would miss a bypass, and could give an older answer. No run met that. | The second reader's ids begin at 2^62. |
| A node took its reader back as soon as it began to leave | Each stop warned that it held a last index and that servers must be brought back, since it had just closed its links. It then did its hand-over and its lookups on one thread. | It stays detached until it takes no more jobs, and does not judge its departure while links are made anew. |
| Each new memory server sent lookups back to the member | The log showed two changes of thread within 25 ms. The member has no copies then, and no filter of spilled keys. | A reader that has been ready stays so. |

## Misses that were compared

| Miss | Detached | One thread |
|---|---|---|
| `slow-server`: 27% of the auctions late, on cores shared with another cluster | 0.5%, 1.0% | 0.3%, 0.6% |
| `repair`: short of replicas for 5.1 s, where the limit is 2 | 2.3, 2.4 | 2.6, 2.2 |
| `rolling-restart`: 2 refusals | None in 8 runs | None in 8 |
| `heavy-server-restarts`: 144 refusals while threads changed all the time | None in 2 | None in 2 |
| `full-pool`: 191.1 MiB, where it needs 192 | 192.2, 193.6 | 191.5, 196.0 |

So `full-pool` was on its limit either way. A build of ten minutes later filled 195.6 and 197.3, and that of the morning 199.9 and 202.2.
Not compared: a recovery of 2.26 s in `heavy-paused-owner` while threads changed, a p99 of 11 to 12 ms in `server-down`, and 2.4% of the bids spoiled in `bids-through-pauses`.

The 10 ms tick hides a lost wake-up, and this machine's noise was larger. So those were sought only by reading, and none was found.
A reader that was once detached keeps its copy of the map, which the node's budget does not count.

## The judge after noise

The [judge](../design/placement/noisy-hosts.md) waits longer where other parts have lately been slow. Here two nodes and two servers were in turn 70 ms late for 450 ms, three times each, and then another part turned slow for good.
A cell has the seconds from then until it was taken for late or down, in one run. They include the time until the delay was measured.

| Part | 0.3 s after the clients began | Just after the noise |
|---|---|---|
| A server, 120 ms | | 1.5 |
| A server, 400 ms | 0.3 | 0.4 |
| A node, 120 ms | 0.5 | 1.2 |
| A node, 400 ms | | 1.0, of which the judge waited 0.3 |

A node was killed 6 s later in each run. It was evicted within 0.55 s, and its shards served again after 0.5 to 0.7 s, or 1.7 s once. No write ended as unknown.
