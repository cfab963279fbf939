# Do disputed slots, a crowded pool and the last changes of 0.4.0 hold?

Date: 2027-01-09

A model that had written none of the changes ran dev builds as real processes, on 8 cores of a busy machine, and checked what clients got back.
It found one wrong answer: [in an upgrade, deleted keys came back](../design/tables/disputed-slots.md#wipes-in-one-table-do-not-vouch-for-the-other). The same tester fixed that.
[A second tester](#a-second-attack) read the fix and attacked it, and found another, which [has been fixed since](../design/tables/disputed-slots.md#strays-from-an-outgrown-table).

The scripts are in `tools/promise-check` of commit e10d5b7f. `final BIN_DIR` runs the whole check of the promises in about nine minutes, and prints a verdict for each.

## The recorder

Six nodes serve the recorded clients. Three have the Redis port, and three embed the library and run auctions of their own. Each process has a network namespace.
About twenty kinds of episode kill, pause, stop or cut off processes of every role, mostly several at once. Then all nodes are killed and the keys are read again. With a ledger, every process is killed and `restore` follows.

The checker shares no code with the project. Each value is written once and each counter moves one way, so it needs no search. The ledger's feed says which writes in doubt applied, and must agree with every reply.
Each run plants 8 to 11 errors in its own record, and all were found each time. No bug was put into the product to test it.

`final` also plays 13 scenarios of the fault runner with a new seed, three of them its own. All its parts were run on 6c4e3af1 but `owner`, though never in one go, and all passed.

| Build | Recorded runs | Episodes | Reads | Writes | Longest request | Errors found |
|---|---|---|---|---|---|---|
| 3007a6f1 without 29f4e757 | `returns`, `crowded`, `mixed` | 43 | 895,000 | 353,000 | 1,802 ms | None |
| 3007a6f1 | `table`, `owner`, `damage` | 39 | 726,000 | 292,000 | 1,802 ms | None |
| d9f93e17 | `owner`, `crowded` | 30 | 590,000 | 254,000 | 1,802 ms | None |

It leaves out wrong or frozen clocks, slow disks, dumps, malformed bytes, access control, long runs and the planner's choices.

## What was attacked

| Commits | How | What was seen |
|---|---|---|
| 103301ef, 370cb8a1, 89bb2b6d: a crowded pool | A load crowds a small pool. Spends with ids then fill it, while stewards and the leader die or pause. | No wrong answer, and no `OOM` for a spend. Nothing shows whether the leader came to doubt a verdict. |
| ad9c6c0f: a log that was read ahead | Stewards cannot hear one another for a moment. One dies, a server is paused, and another's busy segments are zeroed. | No loss in 12 episodes. The case of a segment with no footer yet was not forced. |
| 383e5ec9, d1c74054, a2e03ef8: disputed slots | A cleaned pool of 0.3.0 with 3,000 keys gets stray, emptied, wiped and flipped cells, in grown tables too. A steward dies during `accept-loss`. | That damage to one table gave no wrong answer, and only damaged keys were given up. One run of 16, with both damaged, showed the bug above. |
| 4d1fefa4: saved values | The same with 300 emptied cells. The command, the steward or the leader is killed, and a server is paused. | In 30 runs, a `load` of the files left no live key missing, and none without its expiry. |
| cc795fa6, c073f802: announced loads | 500,000 keys are loaded beside a slow scan, while the load and processes of each role die or pause. | All was right in nine runs. They did not count the sizes that tables skipped. |
| e231bda5, afea1b43: fields | 280,000 commands on hashes whose values imitate fields, against a dictionary | No difference. No hash was near 1 MiB. |
| 7a67567a: no barrier for a server that is down | A server returns to a small pool during or after its repair, with a node paused and at times the leader killed. | No wrong answer |
| dbe1315e, d9f93e17, and the changes to pacing | Only the recorded runs, with `restore` | No wrong answer |

Two things were seen and are left.

- With both tables damaged and only one showing it, `accept-loss` brought deleted keys back: in 2 of the 30 runs, and whenever we aimed at it. [The promises](../../docs/promises.md#what-is-not-promised) exclude that.
- In one of the 30, the cluster was not healthy 20 s after all nodes were restarted, though every key was right. The script did not keep the reason. e50232a0 later fixed a conversion that never ended, which may be it. It did not recur in 67 later runs.

## A second attack

Another model that had written none of the code ran 0ab429ca on 8 cores. Its scripts are in `tools/promise-check` of commit 31004196.

**Damage to one former table can bring deleted keys back.** A table that 0.3.0 has outgrown stays in its server's memory, with the cells of keys that were deleted later.
`one_table.py stale:2` copies 12 such cells into free cells of their buckets, in that server's present table alone.

| Copied from an outgrown table | Runs | Deleted keys that came back unasked | After `accept-loss`, with no load |
|---|---|---|---|
| 12 cells, and the pool was never cleaned | 6 | 1, 1, 1, 1, 4 and 0 | 12 in five runs, and 8 in one |
| 11 or 12 cells, and it was cleaned | 4 | None | None |
| One cell, or one run of 4 KiB | 7 | None | None |

The cause was read and not traced. `Trace::finding` takes a copy to come from the present tables, so it ignores deletes in earlier ones and finds the slot live.
That blames the good table, and the acceptance then takes every cell of the damaged one. The promises exclude only damage to both tables.

| Commits | How | What was seen |
|---|---|---|
| fa0cd17d, db4cebf1, 87c9ce51, e50232a0 | In 30 runs, one table of 3,000 or 14,000 keys had stretches wiped, emptied, shifted, rolled back or filled with noise, up to all of it. `disputes.py` ran 12 more times. | No wrong answer, and no live key was missing after the files were loaded. db4cebf1's half-written acceptance was not forced. |
| d9f93e17 | Six budgets begin with 150,000 ids each. Stewards are stopped in turn, and heirs, givers and servers die or pause. | In 9 runs with 907 moves, 2.1M repeats gave their first replies, and every balance was exact. Nothing shows how often a giver was asked. |
| e847053c | Single gets of counters that only grow, among batches, in the same runs | None of 145,000 was stale. The longest request through the node that stayed up took 1.5 s. |

With over 11,000 keys in dispute, `accept-loss --wait 20` timed out once or twice in three runs of three, and the acceptance took 35 to 65 s in all. Loading the files unread brings deleted keys back, as the manual warns.
Six more runs ended early for a bug in the script, and five copied noise where stale cells were meant. They are not counted in the tables.

The known bugs of 0.3.0 that lost data or gave wrong answers were each run three times.

| Bug | All three times |
|---|---|
| An overwritten slot, in a copy of the case with cells of 32 bytes | The value with both servers up, for either table, and `TRYAGAIN` with the other paused |
| A lone table of 0.2.0, in the unchanged case | `DATALOSS` |
| A drain that lets a last index go | 4 tests of the control plane and 10 of the simulator passed. The time limit cut that batch of the simulator's tests short. |
| A refund with its spend's id, and a null in a CSV file | Refused |
| Servers restarted in turn by `/ready` | All of 1,000 keys were read. |
| A write after `UNKNOWN` in a freeze | 3 tests passed within the stated assumption, and the one beyond it fails as expected. |

## Changed tests

| Change | Verdict |
|---|---|
| The simulator's `cleaning.rs` and `tables.rs` since d48635e5 | Stricter. Tests were only added, and one lost its `should_panic`. The new excuse for `DATALOSS` holds only in plans with an operator, which are all new. |
| The slot that looks emptied (4d1fefa4) | Stricter: 39 other keys must be spared, and the file must restore the one. |
| Refused counts in the check of cuts (8a6f971c) | Looser, and right. It excuses only counts and scans, and only where the check already lets shards stay in recovery. |
| The barrier that a retired block needs (7a67567a) | As strict. It is still demanded once the server is up, and the rule for reuse is unchanged. |
| The cleaner's share (ef467374) | As strict. It keeps its old bound and adds two. |
| `sabotage::chunks_since_move` | It failed after b0b21f97. The product was changed (e847053c, d9f93e17), and the test was not. |
