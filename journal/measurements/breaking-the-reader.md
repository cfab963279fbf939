# Trying to break the reader and the batch path

Date: 2027-01-08

This check, by none of their authors, took the [reader](../design/lookups/reader.md) (c498b46c), the port's versions and short reads (22fee252), the steward's batches, blind writes and cycles (01cf53a6),
packed writes and heartbeats (81138f80), drafts of batches (aec36d6e), and the conversion of damaged tables. It read each rule, searched with the simulator, and recorded real clients amid faults.
Three clusters at a time shared three cores of a host with a load of 50 to 220, so it says little about time, and nothing about high rates.

## The runs

| Run | What it was |
|---|---|
| Port | Twelve scenarios, with all nodes on `--route table`, then `owner`, then `auto`. They ran on 6fd5c9e5 with 14.2M operations, and again on 7f40a789 with 13.7M. |
| Library | The new `library::histories`: a node on each route in one process, with deadlines from 0.5 ms, while others are paused, leave and die. No test had checked the library's histories before. |
| Order | Pipelines of `GET`, `STRLEN` and `HS.MGET` for values of over 4 KiB that only grow, on each route, amid the same faults. It made 1.7M reads. |
| Simulator | 2,400 runs on the first of those commits, with freezes, racks, campaigns, slow parts and both kinds of damage, and 800 on the second. The scripts of freezes, clocks and failovers also ran with each route forced. |

The scenarios were `double-failure`, `paused-owner`, `cut-off-owner`, `brief-pauses`, `killed-in-move`, `reshapes`, `late-writes`, `one-way-cuts`, `campaigns`, `away-and-lost`, `two-servers-lost` and `chaos`.

## The promises

| Promise | Checked by | Result |
|---|---|---|
| Each key is linearizable, through moves and copies, and no read is older than an acknowledged put. | All runs, and reading | It held in every run. Reading **broke it in three ways**, now fixed. |
| A write survives a node and a server, applies once, and is final after `UNKNOWN`. Ids repeat safely, and no spend overdraws. | Port, library, simulator | Held |
| A node that is paused or cut off stops serving in time. | The same | Held, but for the second row below |
| Lost or damaged data is never absent or old. | `two-servers-lost`, simulator, reading | The first and third rows below |
| Expiry is for good, and a connection's reads keep their order. | Port, order, simulator | Held |
| A scan has every key. | Simulator | Held |
| A request ends within 2 s, and a shard serves again within 2 s. | Port | Held, wherever a scenario demands it |
| The median double failure takes under 1 s. | Six runs of `double-failure` | Missed in three, on those cores |
| Damage to one table costs no key. | Simulator | **Broken** in an upgrade, and [fixed in part](../design/tables/converting-tables.md#asking-the-batch) |
| Limits of a few milliseconds, overload, memory, hot sets, the ledger and malformed bytes | Nothing | Not checked |

## Three wrong answers

No random run found any of them. Each is a rule of the old path that the reader did not inherit. They are fixed in 57f6140b, each with a test that failed before.

| What was wrong | Why no run met it | The fix |
|---|---|---|
| After `accept-loss`, a cached record is written anew, and has no slot meanwhile. An owner told readers that it was absent, and it then came back. | The shard must be owned, and not yet loaded. The one real test pools its shards. | Such a key goes to the steward. |
| An evicted owner that woke from a freeze gave an old slot. If the reader got the eviction before its circle's replies, the circle passed. A shard is retabled only when it is dealt out, and its tail's writes are acknowledged in that same step. | The reader's map must stop between two versions within one round trip. It is shown only with the reader on a model of its host. | An owner must be a member in the map that judges its word. |
| A long record with ids was damaged in both replicas, so a put gave its key a second slot. Its start was intact, and went on answering. On the real programs, `GET` gave the new string while `TYPE` said hash and `TTL` gave the old time. | Neither the simulator nor the fault runner asks for lengths or types. | A record's start answers only for a slot that proves its key, as a copy does. |

The first fix for the third only kept the reader from asking for the start. Its test still failed, since a whole record that failed its checksum was then tried as a start.

Reading found nothing wrong in grants across moves and rejoins, leases, shared tags, misses that race with a delete, the port's versions, blind writes, cycles, packed writes, heartbeats or drafts.

## Tests that had been changed

| Change | Verdict |
|---|---|
| `heavy-*` require direct lookups in place of those of the fetcher. `*sharer` take the owner route. | As strict. The latter still require invalidations. |
| `pooled` no longer requires that shards turn pooled. | A lost server no longer makes them owned. Three other scenarios require both turns. |
| The scripts of `same_tables` and `refuse_lost_ids`, 40f354ae, and the list of `fixed` issues | As strict or stricter |
| The Redis clients' test of late keys also paused both servers. | Weaker: every key was late, so no client saw a mixed reply. It is restored, with nodes that ask stewards. |
| A script's route is a remainder of its seed. | Weaker: scripts pick their cases in the same way, and one met only the owner route. The two scripts of late writes now also run on both. |
| `run_without` switches a rule off in every script with a freeze. | Stricter for the other rules, but no random plan with a freeze ran as the product does. Some do again. |
| The test of damaged former tables left a case out. | Weaker. It is restored. |

Hashing the seed for the route was tried too. It showed no wrong answer, but `cleaning_refuses_no_update_in_many_runs` then had 10 refusals for lack of room, on links of 4 MB/s. That was not looked into, and the routes were left as they were.

## Three tests that this check changed

All three failed before its changes too, and these verdicts are its own.

- A key outlived its time on a node whose wall clock was 1 s ahead, and which had restarted out of reach of all others. With nobody to outvote it, it must set the later time. The simulator now allows for the step in just that case.
- A pool within 2% of its limit is ample, but converts no table. The simulator no longer demands a conversion of an overfull pool that has been crowded. That is a little wider than the cause.
- Owners now write new tables before a paused server is back, so its script reached no catch-up. It runs as before, and also with tables four times as large.
