# Checking the promises about money, on both routes and through both interfaces

Date: 2027-01-08

A tester who had written none of the code recorded what clients sent and got back while processes failed. All runs used dev builds, on 8 cores of a busy machine.

The check found one bug: [pipelined writes were missing from the ledger's feed](../bugs/redis/merged-writes-miss-the-feed.md). It found no wrong balance, stale read or lost value.

## A recorder and a checker that share no code with the project

The cluster had four memory servers, three coordinators, a ledger and six nodes. Three nodes had the Redis port, and three were programs that embed the library, which also ran a load of auctions. One of each kind held no shards.

Fifteen kinds of episode killed, paused, stopped or cut off processes of every role, mostly several at once, and one emptied a coordinator's folder. Each run ended by killing all nodes, and then all nodes and servers, followed by `restore`.
After each of those, every recorded key was read and 2,000 ids were repeated.

Each change leaves a value that occurs only once, so the checker knows each key's order without a search.

With the fix, four runs passed: the table route, the owner route, mixed routes with `--policy rank`, and mixed routes with all shards pooled. They had 68 episodes and 2.14M recorded requests, of which 543,000 went through the library.

| Promise | What was checked |
|---|---|
| Each key is linearizable, and a paused or cut-off node serves nothing stale. | 1.49M reads and 1.00M writes. Stalled nodes kept getting new requests. |
| An acknowledged write survives a node, a server and a coordinator. | Each counter is the exact sum of its applied writes. |
| An id gives its first reply through any node. | 277,522 repeats, up to 54 s later. 1,699 writes in doubt were settled by a repeat. |
| After `TRYAGAIN` a write never applies. | 3,719 such writes were left unrepeated. |
| `UNKNOWN` is final. | Of 531 left unrepeated, 109 applied before the reply and 422 never did. |
| A write whose node died is final. | 432 writes, with 2 s counted from the broken connection |
| No budget is overdrawn, no cap is passed, and `HS.HSPEND` takes all or nothing. | Every reply, of which 204,254 declined |
| A field goes at its time, and not before. | 712,316 fields were read, with 2 ms of tolerance. |
| A scan has every lasting key. | 130 scans, each across nodes and faults |
| The feed has each change once, in order, and no other. | 882,613 lines, with no gap |
| `restore` brings back balances and ids. | Four power cuts, each after the load had stopped |
| Every request ends within 2 s. | The longest took 1,802 ms, on nodes that no fault had touched. |

## The fault runner, with new scenarios

These ran once each on `2c6bcbc7`, before the fix, and passed with their limits on time.

| Scenario | Operations | Longest request | Also |
|---|---|---|---|
| Nine overlapping faults, table route | 1.60M | 1,806 ms | |
| The same, owner route | 1.64M | 1,803 ms | |
| Rude callers while shards move | 2.03M | 903 ms | |
| A ledger while racks fail, and a power cut under load | 0.76M | 1,801 ms | The cut lost 55 ms. |
| One promised failure at a time | 1.56M | 1,804 ms | Recovery took at most 738 ms, with no `UNKNOWN` for other nodes' clients. |

## Whether the checks can fail

Each run of the recorder plants 12 errors in its own record, and the checker found all of them each time. Bugs were also put into the product:

| Bug | Check | Result |
|---|---|---|
| None | `rude-callers` | It passed. |
| A new waker does not replace the first. | `rude-callers` | It failed: tasks and pipelines were never woken. |
| `arm` does not arm. | `rude-callers` | It failed: pipelines were never woken. |
| The rule `Recall` is off. | `rude-callers` | It failed with 11,644 wrong keys. |
| `OnlySettled` is off. | `rude-callers`, and rude callers while shards move | **Both passed.** |
| `OnlySettled` is off. | Nine overlapping faults, table route | It failed with 4 wrong keys. |
| `OnceOnly` and `Recall` are off in the Redis nodes. | The recorder | It failed with double charges and stale reads. |

## Two wrong guesses in the checker

The first run also reported two things that no page promised. The ledger's page now states both, and the checker was changed.

- 167 `hexpire` lines had a `time_ms` up to 14 ms before the field's time. A line has the time at which its page began, and no read missed a field early. The checker now uses the time of the key's next page.
- Some fields had no `hexpire`. Their writes had stalled until their times had passed, so they were never stored. The checker now demands that line only if the write ended before the field's time.

## What it did not check

It left out the limits of a few milliseconds, overload, a full pool, damaged bytes, wrong or frozen clocks, slow disks, upgrades, access control and the design's full scale.
