# Do reading ahead, the sliced write path and the deferred inventory hold?

2027-01-08. The check was made independently of the changes: by reading, in the simulator, and on the real programs. It found two holes, which are fixed.
The machine was far too busy to judge any limit on time.

## Hole 1: a reader from before the fence remembered too much

Since 355ef5e7, the likely recoverer reads a silent steward's log before the eviction. The recovery then took over those readers, and dropped only their footers.
But a reader also notes whether the map calls its segment footed. The steward may go on to foot a segment and fill it. If one replica is then blank and the other is away, the recovery took the segment for unused and did not wait.
The tail would lack replies, so an origin could apply a write twice.

Now a recovery makes fresh readers, and hands them only the bytes. Clearing the one flag would have done too, but would leave the same trap for the next field.
This was found by reading, and a unit test shows it. The simulator did not reach it in 600 runs of three scripts, probably because it blanks all open segments of a server, and any footed one makes the recovery wait.

The rule is now named `EndAfterFence`. Without it, old footers count too, which the simulator does catch.

| Script | Runs that fail without the rule | Why |
|---|---|---|
| One shard, whose steward is muted or whose peer is deaf | 0 of 260 | Only a node that has had a shard reads ahead. |
| Three shards, with writes held up until the log is read | 0 of 80 | Probably the steward sends them back as overdue. |
| Three shards, a deaf recoverer, and a third node's writes | 2 of 60 | This is the test. |

The test that came with 355ef5e7 had one shard too, so it cannot have read ahead. It now runs each of its seeds with one shard and with three.

## Hole 2: one flipped bit could cost a key of a former table

Since 63cc24a9, a slot opposite an illegible cell is lost if its batch names another position. Batches count if their segment is younger than the tables.
But tables are born when a rebuild begins. What is logged until its end names positions of the old table, so a true slot passed for a stray one.

A script grew a former table under load, and flipped single bits on one server. With 2,500 keys, 1 of 24 seeds answered `DATALOSS`, and that seed passes with the fix. Of 13 other shapes, one failed so, also in 1 of 24.
Two more, with rebuilds slowed to 60 kB/s or less, failed for `TRYAGAIN`, which was not pursued.
The loss was too rare for a test, so a unit test stands in.

A position now counts only if it lies in the key's buckets. One of the old table still does by chance, which is about once in as many times as the table has buckets. The earlier releases did not record when a rebuild ended, so no rule can be exact.

## What held

| Change | What was tried | Why it holds |
|---|---|---|
| 2ba0d73b, the stop at the home bucket | Another key with the tag in an overflow bucket | A reader refers a record with another key. A record enters the cache only after a search of all three buckets. |
| daf6e5c0, held commits and mixed streams | Notes that follow their record, or a segment that is sealed under a held batch | Streams are mixed anew only while no batch is open. A held batch is like one that waits for an earlier one. |
| c221194d, no upkeep between slices | A round that begins or ends unnoticed | A shard is reported clean only for the round in which it was reviewed. |
| 61bebb97 and a331d307, the deferred inventory | A victim that is freed with a live record | Whatever reads or drops a zone takes the notes in first, in their order. |
| dcc6591a, d2e04802, a2a94132, 5b05fe43 | The runs below | They change where and when, and no condition for freeing. |
| b1bf6d20, an heir asks its giver | A late offer, a chunk that no record names yet, chunks numbered afresh, a loss during the move | An offer serves once, for one epoch and one last chunk. A missing chunk drops the giver. |
| a3e53d15, late restores | A restore that is taken for late after a second loss | Each loss and each acceptance forgets the earlier restores. |
| 8def2f05, f5ecf0d0 | Frames that come twice or early, and an eviction that is put off for good | Sessions number their frames, and the delay has a bound. |
| 704d3be8, cursors for read leases | A lease for an ask that is not met | Asks are in order of both clocks, so the cursor gives what the search gave. |

Two patches made rare cases common, and were not kept. One left each shard only a few tags, and the other made a slice one write long.

| Simulator | Runs | Failed |
|---|---|---|
| Random plans with 200 tags, of which 1,200 with short slices | 1,350 | 0 |
| The same with 20 tags, and with 3 | 150 and 79 | 1 and 10, all for `TRYAGAIN`. The one that was shrunk needs no fault: it has 30 keys to a tag, and their buckets hold 24. |
| Twenty moves of keys with many ids, amid random faults. Half also delete keys and forget ids after 3 s. | 300 | 0 |
| The script for `EndAfterFence`, of which 300 with short slices and small segments | 800 | 0 |

| Real programs | Work | Wrong |
|---|---|---|
| `HS.INCRBY` on three counters, while stewards leave. In 66 of 78 departures the giver, an heir or a server fails or leaves too. | 33.7M ids and 1.0M repeats | 0: each repeat got its first reply, and each sum came once. |
| Pipelines of 1,500 puts in a pool that is always cleaned, with stewards that are muted before they die. One run has 1 MiB for each node, and one has 4,000 tags. | 8.6M operations, 1,927 segments cleaned | 0 |
| The library on each route, with `auction-ids`, `rewrite` and `ycsb-a`, 4,000 tags, and a node and a server killed | 6 runs of 8 s | 0 |

A third run with those pipelines failed, because the cluster never became whole. The fault runner had not restarted a node that was first paused and then killed. It does now.

## Tests that changed since fb7ca534

| Test | Verdict |
|---|---|
| `late-writes`, and the simulator's cut of the oldest member | Relays would have hidden their cuts, so both now cut a node from all its peers. They are as strict. |
| Cuts of one link, lone pauses, room during cleaning, `ids_refused_after_move`, moves beside a paused reader (8daa696b) | Stricter |
| `one_cut_link_evicts`, which is gone | The scenario `one-cut-link` and a simulated test ask for more. |
| `campaigns` | Three requests in 19 are now floats and times of expiry, and all are checked. |
| The order of a pipeline's reads, and the start of a new cluster | They follow the new behaviour, and check as much. |

The benchmark's generator (104922f1, 98d9563c) draws keys ahead, but reads each key's floor only as its request starts. It still compares every byte of every value.
Latency still runs from the intended start, and a request that is never sent counts as a miss.

## Later changes

These came while the check ran. None showed a hole.

| Change | What was tried | Why it holds |
|---|---|---|
| cfe0e5e6 and f1c1ecfa, a key's pipelined reads and writes as one list | A list that is refused whole, as for a lost key or a full pool | Its commands then run one by one. |
| 59b61a15 and 374af453, searches in hashes and plain decimals | Names that also occur in values and marks, and long decimals | The answers were Valkey's. |
| 51ba461a and 8c0593d8, refusals for overload | `TRYAGAIN` for a write that applies | Only writes that are unsent or unlogged are refused. |
| 29a53560 and 9bc099ff, sums by segment and surveys in parts | A void account that hides a record, or a part that is lost | Accounts turn void only as all shards are counted anew. Surveys only choose victims. |
| d0a9995a and 0b8cc3da, a shared map and rarer passes over the members | A gap behind an older map, or a lease that is called expired early | The map is dropped once the history no longer leads on from it. A late pass only tells of an expiry later. |
| 8b63c9a5, refused reads of buckets | A refusal that passes for a loss | It is always a refusal for now. |
| The tests of the slowest links, and of `ChunksSinceMove` (336d2b69) | Whether they are as strict | The first is stricter. The second must still fail without its rule and pass with it. |

| Run | Commits | Work | Wrong |
|---|---|---|---|
| Random pipelines on one to five keys, and scans, compared with Valkey 9.1 | e72c7871, e1e5c7f6 | 442,000 commands | 0 |
| The deep pipelines under faults and cleaning | e72c7871, e1e5c7f6, 62f0447b | 15.4M operations, 3,215 segments cleaned | 0 |
| The counters, through 24 departures | 62f0447b | 10.2M ids | 0 |
| Random plans with `--damage --ledger --campaigns` | e72c7871 | 600 seeds | 0 |
| Plain random plans, and `--scarce` | e1e5c7f6 | 600 and 200 seeds | 0 |
