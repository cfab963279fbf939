# Evener passes did not shorten the updates' tail

Date: 2027-01-10

## The problem

[Cleaning fails `ycsb-a` at 1M](../../measurements/what-requests-cost.md#what-holds-ycsb-a), where the updates' p99 must be within 10 ms. We guessed that a pass's pace was uneven, since a page counts for two records and takes the thread far longer.

**That guess was wrong, and no change to the pace was kept.** A walk already has about all the time that its deadline allows.

## What a pass does

The room of that pool lasts about 1 s, so a pass that walks has 250 ms. A steward walks about once a second: 2,700 pages in 90 ms, which we take to fill its thread.
A walk is never given more than half of its pass, so no weight could add more than a third to that.

## What was tried

Commit 54532574 has the switches and `trials.sh`. Runs are of 3 s at quarter scale with 4M keys, on 32 AMD EPYC vCPUs that waited under 0.5 s for the host in each group. No update failed, and no answer was wrong.
Each cluster ran twice in a row, and the second run mostly had more to clean.

| `ycsb-a` at 1M | Updates' p99 in ms |
|---|---|
| Unchanged | 36, 88. 28, 116 |
| A page counts eight times | 121, 70. 55, 79 |
| And no rest after a pass that took all its time | 71, 130. 76, 111 |
| The same, with sixteen times | 54, 88 |
| Eight times, no such rest, and [one busy figure](#one-busy-figure) | 114, 145 |
| Sixteen times, and all else on this page | 90, 99 |
| Unchanged, with `--node-memory 60MB`, so that nothing is walked | 12.5, 10.7 |
| That, with each pass spread to its deadline, which is half as long again | 10.2, 12.9 |

| Updates' p99 in ms | Unchanged | Passes spread to their deadline |
|---|---|---|
| `auction` at 4M and 5M | 9.3, 8.9 | 8.5, 8.6 |
| `auction` at 4M through the Redis port | 86, 31 | 30, 64. 73, 47 |
| `rewrite` at 2M and 4M | 6.0, 10.1 | 7.2, 10.2 |

Spreading to the deadline also uses up the slack of a pass. `the_first_seeds_with_scarce_room_pass` failed in a build with it, the weight and the shorter rest, and we did not look into why.
The Redis port walks nothing. Its updates' median is 9 to 18 ms, against 5 through the library at the same rate of cleaning, so bursts are probably not what holds it.

## One busy figure

A caller that drives its node sleeps between steps, and that counted as work in the figure that paces background work. Such a node read 77% busy at any rate, which by the rule leaves bulk writes their least rate beside lookups, and repair nothing to borrow.
Reports already left the sleep out, and now all use that figure. It was on in the last run of each row on the right above, and changed nothing that shows. Its gain for a load beside auctions was not measured.

## What is left

**Walks must be rarer, or be made ahead of need.** Short memory costs most of the tail. A steward has lists for about a thirteenth of its records there, by its budget, and one victim with no list has it count its whole index anew.
A walk that only renews the lists of the next victims could run all the time at a tenth of the pace, with no deadline.

More time than the deadline is not enough. Commit 65de53da has these switches, on top of the weight and the shorter rest. No update failed, and the vCPUs waited up to 1.3 s in a group.

| A walking pass gets | Updates' p99 in ms, with a weight of 8 | With 16 |
|---|---|---|
| Its deadline, with no weight and the usual rest | 81, 123 | |
| Twice as long | 179, 91 | 72, 54 |
| Four times | 96, 32 | 43, 78 |
| Eight times | | 83, 31 |

So walks may not be the whole tail. With short memory, the records of pooled shards also move by way of key queues, and shards are still changing their placement. We did not tell these apart.
