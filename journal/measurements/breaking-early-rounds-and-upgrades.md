# Do early ends of rounds, the held reader and cleaning in an upgrade hold?

2027-01-09. A tester who had written none of the changes ran real processes on 8 cores, and checked the clients' records. No run had a wrong answer or a lost write.
An upgrade with one server away still stops far more than that server's shards.

## Rounds that end early

A dev build of 039aa588 overwrote a pool that was nearly half live. Stewards were made late, paused, stopped and killed, with servers and the leader. At the end all nodes were killed, and the keys were read.

| Stewards late by | Policy | Operations | Segments cleaned | `TRYAGAIN` | `recovery_ms` |
|---|---|---|---|---|---|
| 30 to 60 ms | static | 1.57M | 621 | 0 | 777 |
| 30 to 60 ms | rank | 1.77M | 634 | 0 | 859 |
| 90 to 120 ms, with more writes | static | 1.15M | 1,017 | 3,725 | 2,007 |
| 90 to 120 ms, with more writes | rank | 1.14M | 1,058 | 7,367 | 2,731 |

The first two ended only 12 rounds early, so the harder two were added, which ended 50. Those are over 2 s, under overlapping faults, and the cause was not traced. One run of the last row on fda8e21f took 2,569 ms, with 10,924 refusals.

## The reader that is held back

Auctions ran on links of 60 MB/s while two of six servers were paused or late, and through a repair, a recovery and an overload. The reader did not stay held. These are single runs.

| | fda8e21f | 039aa588 |
|---|---|---|
| Late share with two servers paused | 0.5% | 0 |
| With two servers 40 ms late | 0.24% | 0.17% |
| In a repair | 27% | 24% |
| In a recovery | 0.95% | 1.8% |
| From 200 ms after an overload | 2.1% | 1.8% |
| Longest request | 1,204 ms | 523 ms |

Another scenario aimed at the changes that had [only been read](reading-the-late-changes.md). It grew and rebuilt tables on narrow links with 10 ms of jitter, while processes of each role died.
It passed on ffb67d3b with 1.37M operations, and its longest request took 1,260 ms. It damaged no bytes, so it does not test ad9c6c0f or a2e03ef8.

## An upgrade with one of six servers paused

Each run had 600 keys of 100 KB in 24 shards, and overwrote those that were served. All keys were right at the end, and again after all nodes were killed. The build was 99491fe5.

| From | Old nodes | The server | Keys refused | Segments cleaned in the overwrites | Other keys' puts |
|---|---|---|---|---|---|
| 0.3.0 | Killed | Returns | 217 | 0 | Waited for space |
| 0.2.0 | Killed | Returns | 530 | 79 | Waited for space after a node's restart |
| 0.2.0 | Stopped | Returns | 600 | None were made. | |
| 0.2.0 | Stopped | Is removed, with `accept-loss` | 600 | None were made. | |

Only 8 shards had a table on that server. From 0.2.0, 18 to 24 shards stayed in recovery too. A first try timed out because the script sent values too long for inline commands.

## Changed tests

| Test | Verdict |
|---|---|
| A slow steward in a round (367fd2cc) | Stricter: no shortage is allowed, and the steward also stays slow for 120 s. |
| `server_dies_in_an_upgrade` (039aa588) | Weaker, since it added an operator. 84898391 restored the case. |
| A slot that looks emptied in a cleaned pool (d1c74054) | Weaker: the live key is now deleted, which the README lists. It has one key, so it cannot show that others are spared. |

103301ef, 370cb8a1, 383e5ec9 and d1c74054 were read, and no fault was found. No run here aimed at a crowded pool or a disputed slot.

## The promise check

[The check of the promises about money](promise-check-money.md) was repeated, with the hardest cleaning scenario and the reader's added. All 11 runs passed.
Its four recorded runs had 2.15M requests and 68 episodes. On nodes that no fault had touched, the longest request took 1,800 ms.
The programs were of 99491fe5, which lacks d1c74054, and the bidders' library was of 0fbf8dbd.
