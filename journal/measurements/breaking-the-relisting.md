# Breaking the relisting, and a stall of updates

Date: 2027-01-10

All runs were on a crowded Xeon VM.

## The relisting held

A [relisting](../design/space/lists-beside-the-passes.md) that missed a live record would have its segment freed. Reading found no such path. These were looked at: slots that move or are patched behind the walk, new tables, shards that leave and return, lists that are dropped while they fill, and damage that the walk itself meets.

Few runs reach a relisting by themselves, so a dev build was given counters and two switches. One dropped lists at random and slowed the walk to 0.3 to 10 ms a page. The other, used in the simulator, compared the lists and counts with every slot in memory, at each pass and at the end of each relisting.

| Run | Result |
|---|---|
| Nine runs of about a minute on real programs, with four stewards of 3 to 32 MiB, five of them with neither switch. Clients kept an exact model of 330,000 or more keys, patched hashes and counters with ids, and read all back. Nodes and servers were killed and paused, nodes stopped, and leaders killed. There were 15 drains of servers and 945 flipped bits. | 24M commands, 9,000 segments cleaned, over 2,800 relistings, none wrong or lost |
| Two runs of `hotshard-faults` with lists dropped, a ledger, cuts and over 500 moves each | 4.2M operations, and the histories passed |
| 996 random seeds with a load that keeps the cleaner busy, damaged tables or logs, large hashes and ledgers | Over 49,000 relistings. Nothing was lost, and no list lacked a record. |
| A walk that skips one page of one shard, to test the rigs | Found in 15 s on real programs, and by 8 of 12 seeds |

Two of the nine runs and 136 of the seeds came after the last change to the cleaner.

36 seeds failed for lack of progress, all with links that stay cut. That theme assumes a pool with much slack, and this load had taken it away. Of the first 35, twenty were tried with the former walks and failed too, and ten were tried with four times the pool and passed.
The last had the larger pool, which still turned `Tight`, and it passed without the switches.

The cost of a slow relisting shows only as refusals. With 5 ms a page, a batch of writes waited up to 10 s after faults. With neither switch, the longest wait was 5.4 s.

## Updates that stopped with no fault

One `hotshard demo` refused 102,429 updates over three seconds, with lookups unhurt, no eviction and no `UNKNOWN`. The first guess was the cleaner. The same benchmark, with 10 nodes and 120,000 updates a second, gave this:

| Fault | Refused | What else showed |
|---|---|---|
| None, three times | 0 | |
| All coordinators' syncs held for 0.7, 1, 1.2 and 2 s | 0 | |
| The same for 3 s | 25,825 | Nothing: lookups went on, and the pool stayed `Ample`. |
| The same for 4.2 s | 77,000 | The same |
| A memory server stopped for 0.7 and 1.2 s | 3,837 and 22,784 | Lookups had a p99 of 350 ms, and the pool turned `Tight`. |

So the likely cause is the one disk that all three coordinators shared with several builds. Stewards then fill their open segments and get no more. That is not proven, since the run's logs were gone and nothing recorded a slow sync. `status` names a disk only if it is later than the others.

A coordinator now logs a sync of a second or more, and the promises state the limit. The stewards' stock was left as it is, since more open segments would take room from the cleaner.
