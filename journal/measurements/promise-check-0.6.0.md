# The promises of 0.6.0, checked against a record of requests

Date: 2027-01-10

An independent check: its author wrote none of the store, and its checker shares no code with it. **No answer was wrong, and nothing was lost.**
It found one false failure of `sync`, which is fixed, and a few misses of time on crowded cores.

## Method

Each run starts separate processes, loads them with 12,000 to 25,000 operations a second, and strikes them with seeded faults for 45 or 60 s. It then loses two servers, all of them, or every process, and restores the ledger's keys while clients go on writing.
Every request is recorded with its reply and its times. A search then looks for one order of each key's requests that fits the replies, the clocks and the ledger's feed.

- Clients use the Redis port, or a program that embeds the library and calls it by `wait`, by `await` and through a `Pipeline`.
- Runs are on loopback, or on the network of `bench --network cloud` with its pauses.
- Links are encrypted and the ledger's prefix is guarded. Routes, policy and the 1,024 shards are the defaults, except in the runs that vary them. The one that damages memory has no secret. Nodes and servers are small, so that the pool is cleaned.
- The load has hot keys that change every 3 s, hashes and sets that are stored as patches, 1,500 to 9,000 keys that expire at one moment, and rate limits. Budgets get hundreds of ids and are then left to the cleaner before those are repeated.
- Faults are kills, pauses, cuts, resets, slow links and disks, drains, floods, lost racks, old and empty coordinator folders, frozen and stepped clocks, full pools and damaged memory.

The builds were dev builds, and three or four clusters shared 12 cores of a machine whose load was near 120.

| Commit | Runs | Episodes of faults | Answers |
|---|---|---|---|
| 5bc1cf57 | 28, of which 9 on the cloud network | 378 | 26.7M |
| 0ffba283 | 22, of which 6 on the cloud network | 255 | 18.7M |
| f7df5fee, with the index of large sets, the ledger's bundles and the relisting | 8, of which 3 on the cloud network and one with nodes of 2 MiB | 108 | 7.2M |

The 22 runs on 0ffba283 alone had 1.8M writes with ids, 309,000 repeats, 1,936 `UNKNOWN`s, 189,000 patches, 27,000 lookups that dropped expired data without waiting for its delete, 4,389 cleaned segments, 2.1M lines of the feed and 20 restores.

## The promises

| Promise | Result |
|---|---|
| Each key is linearizable through moves, crashes and copies, and no read is older than an acknowledged write | Kept |
| A write survives a node, a server and a coordinator together, or a rack | Kept |
| A node that is paused, cut off or frozen gives nothing stale | Kept |
| A server that is only away costs no data, even if another dies | Kept |
| Coordinators may all restart, and one may have an old or empty folder | Kept |
| A write applies at most once, and never after `TRYAGAIN` or `OOM` | Kept |
| `UNKNOWN` is final, and so is a dead node's write after 2 s | Kept |
| A repeated id gets its first reply, and another kind of command an error | Kept, for ids up to 52 s old |
| A spend never overdraws | Kept |
| Keys and fields expire within 10 ms of their time, and never come back | Kept |
| A rate limit gives no more than its burst and its rate, and forgets no token | Kept, while clocks are right |
| A connection's commands on one key keep their order, and `EXEC` is atomic | Kept |
| Lost or damaged data is never absent or old, and `DATALOSS` has a cause | Kept. One run's cause was [a ledger that joined late](#what-was-found). |
| A scan or a dump has every key that existed throughout | Kept |
| The feed has each change once, in order, and no other. Faults cause no gap. | Kept |
| A change is in the ledger within 1 s, also at a kill of every process | Kept |
| After `restore`, a spend is in the balance and its repeat gets the first reply, or neither | Kept |
| No write builds on a lost or guarded key, and `restore` undoes none | Kept |
| Every request ends within 2 s | Kept, with 0.1 s allowed for the client |
| Every shard serves again within 2 s | Kept. The longest stall was 1.73 s, on the cloud network. |
| Clients of untouched nodes get no `UNKNOWN` | Kept |
| A batch ends by its deadline, with 0.1 s allowed | **Missed** by 16 batches of 20 ms in two runs. The two that were looked at took 122 and 141 ms, in two clusters within the same 0.4 s, which points at the host. |
| A restart gives other nodes' clients no error | **Missed** once on the cloud network, [as below](#what-was-found). |
| A node stays within 512 MiB | Kept |

## What was found

- **A backup failed a cut-over.** Valkey lists a client of `valkey-cli --rdb` as a replica with port 0. Since e51013af, `sync --follow` remembered it, could not ask it at the end, and failed. cce0a1b8 leaves such clients out, with a test.
- **The end of a pipeline was refused during a drain.** On the cloud network, one pipeline on four keys needed 15 dependent round trips while a memory server was stopped. Its last 12 commands got `TRYAGAIN` after 0.72 s. By the port's rules a write can wait for 0.9 s, and the difference was not traced.
- A new ledger that joined just after its cluster had formed began with a gap. After a loss 73 s later, its keys answered `DATALOSS` to 1,010 writes with ids. The promises allow that, and the rest of its feed was right. Runs now begin anew if a ledger joins late.
- In a trial with far too few cores, a pipeline of thousands of commands also got `TRYAGAIN` during a restart. Such pipelines are since checked only for their answers.
- A rate limit showed one token too few just after its steward's clock had been 5 s ahead. That follows from going by the steward's clock, so such keys are not judged in runs with wrong clocks.
- In the busiest run, 19 `expire` lines came just over 1 s after their time. Nothing promises a limit there.

## The model of the feed was wrong

It rejected the feed of hashes that had an expiry both for the key and for a field. The store's `hexpire` line has the key's `expires_at_ms`, and the model expected none.
The ledger's page says that a key's expiry time is in that member, so the store is right. The model now demands that time.

It also became stricter where it had stepped round old bugs: `httl` must name just the fields that changed, `HGETDEL` and a time in the past must give `hdel`, and each pipelined write must have its own line.
Two later reports were the model's too: an `HSETEX` with a past time, and one line that expires a hash's last two fields.

## Does the checker catch anything?

It caught all 57 wrong answers that were planted in a good record. The store was also run for 30 s with each of 16 safety rules switched off, and 11 showed.

| Rules | What was reported |
|---|---|
| `Recall`, `OnlySettled`, `WriteThrough`, `MoveIfUnchanged` | Keys with no valid order: 669, 1, 5 and 6 |
| `OnlyFinalTime`, `EarliestField` | Expiries that were early, late or undone |
| `LoadChunks`, `DeleteKeepsIds` | Ids with two replies |
| `BaseIsLive`, `HeirOwesVictims` | Keys that could not be read |
| `OnceOnly` | A feed that fits no order |
| `TwoReplicas`, `ChunkBeforeDrop`, `OnlyCountedNotes`, `ReapBeforeForgetting` | **Nothing** in one run each. Only the simulator vouches for these. |
| `FeedInOrder` | Not judged, since that run's ledger joined late. Its gap was at first taken for a catch. |

## Two changed tests

| Test | Verdict |
|---|---|
| `a_primary_that_was_replaced_without_its_knowledge_is_no_success` | Stricter. A dead replica now fails the run, and one that joins late is watched. The change to `sync` is right but for the backups above. A replica that is cut off and promoted in the last 2 s still passes, since the primary lists it as current. |
| `what_the_other_end_has_no_room_for_is_undelivered_until_it_reads` | As strict. The upper bound grew by just the 20 bytes of each record. It passed 300 of 300 runs, and failed 20 of 20 with the socket's bytes left out, with them doubled, and with the backlog doubled. |

## Not checked

- That a write is on two servers at the moment of its reply. Only its survival was checked.
- Limits under 100 ms, heavy overload, placement, 30 minutes of faults, and more than 60,000 keys or five nodes.
- Ids between 52 and 60 s old, floats, TLS, users, `load`, upgrades, changes of the secret and replaced coordinators.
- A real power cut. Killing every process leaves unsynced files whole.
- Two hosts frozen together, and the other [known issues](../../docs/known-issues.md).
- The library's named methods, such as `spend_once`. The recorder passes the same writes to `write`.
- The search gave up on one budget in one run. It also skips the keys of a pipeline of thousands of commands that was cut short.
