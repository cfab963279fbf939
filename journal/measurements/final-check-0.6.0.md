# The final check of 0.6.0

Date: 2027-01-10

This is the check of `e3b1c49c`, the last change to the product. It used development builds, which are optimised. The checks shared 32 virtual CPUs with one another, each on cores of its own.
**No answer was wrong and nothing was lost. One promise of time, which 0.5.0 kept, is [now missed](#late-stewards).** [The timings](figures-0.6.0.md) are of the same commit.

| Check | Result |
|---|---|
| 20,000 new simulator seeds: 8,000 plain, and 1,000 for each of twelve sets of flags | None failed. |
| [The independent record](promise-check-0.6.0.md), repeated | Every promise was kept. [See below](#the-record). |
| The 64 scenarios of CI | In the first run all passed, though one had a p99 of 10.9 ms against 10, and 6.1 without the host's pauses. [In the second, one failed.](#an-unknown-in-ci) |
| `soak`, on 8 cores | It passed, with 22.9M operations, flat memory and no `UNKNOWN`. |
| The 19 other scenarios that CI leaves out, on 12 cores | Every history was right, and 15 passed. [See below](#the-scenarios). |
| The 241 scripts of old bugs, on 4 cores each, or 12 for the eleven about limits | 231 held, two showed a bug, and eight could not set their case up. [See below](#the-scripts-of-old-bugs). |
| The six cases of known issues that a race decides | Five showed. `overloaded_processors_evict` did not, in one run. |

The seeds began at 5,000,000. The sets of flags were these, in this order:

```text
--detach --large-hashes --campaigns    --freeze --campaigns               --damage --large-hashes
--damage-tables                        --slow --detach                    --ledger --campaigns --large-hashes
--scarce                               --racks                            --noise
--scarce --ledger --detach             --freeze --detach --large-hashes   --damage --damage-tables --campaigns
```

None of these has `--links`. Runs with full or narrow links [still fail at times](where-real-networks-stand.md#the-simulator).

## The record

It has 24 runs with 293 episodes of faults and 21 restores, through the library and the Redis port, on loopback and under the cloud network. It holds 23.7M answers and 2.4M lines of the feed.
The checker caught all 57 faults that were planted in a record. Its search gave up on one key.

It reported one gap in a feed. That run's pool was full, with 221,000 `OOM`, and its ledger was killed. The leader logged that it dropped the ledger for room, which [the promise](../../docs/promises.md#the-ledger) allows.

## The scenarios

| Scenario | What it missed | Known issue |
|---|---|---|
| `crowded-slow-server` | 3.4% of the keys were late, against 1%. | Yes |
| `heavy-repair` | The p99 was 18.5 ms against 10. | Yes |
| `forty-nodes-cuts` | It served 423,000 requests a second against 500,000. It needs 24 cores, and we had given it 12 and started two more clusters on them. On 24 it served 1.04M, and passed. | No bug |
| `late-stewards` | Puts stopped for 6.6 s, against 2. | It is now. |

### An UNKNOWN in CI

In the second run of CI, with nothing else running, one write of `overload-and-double-failure` ended as `UNKNOWN`. Its limit is none. The history was right.
We then ran it 16 times on each of two builds, side by side. `5bc1cf57` failed three times, with 1, 3 and 5 such writes, and `e3b1c49c` never.
So it is probably the bug that [refusing old writes](../design/overload/old-writes.md) made rarer and did not cure. We did not trace that write. The scenario is unchanged, so it can fail CI, perhaps in one run of twenty.

### Late stewards

In this scenario two of four stewards are 90 and 120 ms late, and the first is then paused. The pool is so small that its free room lasts under a second.

| Build | Runs | Until every shard took writes again |
|---|---|---|
| 0.5.0 | 4 | 0.8 to 1.9 s |
| `5bc1cf57` | 4 | 2.4, 2.6, 7.0 and 7.6 s |
| `e3b1c49c` | 5 | 2.2 to 7.1 s |

So something in 0.6.0 did it, before the last day's changes. The scenario is not in CI, and we have no record of a run since the cleaner lost its rounds.
In the one run whose logs we read, the leader withdrew 32 victims that could not be emptied, 1.6 s after it evicted the paused steward. It evicted the other late one 2.8 s later for holding up a barrier, and puts then went on.
Only two of six other late runs had that eviction, so it is not the whole cause. We did not trace it further, since a fix would have voided this check. No request took over 2 s, and none got a wrong answer.

## The scripts of old bugs

| Scripts | Outcome |
|---|---|
| Transactions that charge over 10,000 fields | The bug showed. It is a known issue. |
| Nodes that stay after SIGTERM once the rest of the cluster was killed | That is [intended now](../bugs/tables/cut-off-node-stops-with-a-last-index.md#no-more-guessing-2027-01-10), since a firewall looks the same. The changelog says so. |
| Two about systemd units | They need an image that this machine lacks. |
| Five about converting old data | They start this release on old data, which it refuses. With the bridge in its place four held. In the fifth a nearly full pool refused writes for 2.1 s, as [the manual](../../docs/upgrading.md#the-steps) warns. |
| One about the first dump after an upgrade | With the bridge's steps added, it held. |

Earlier that day 210 of them ran on `5bc1cf57`, on a machine with a load of over 100. Two more then showed a bug: one failover of five took 5.6 s with distant coordinators, and an overload gave one `UNKNOWN`.
The script of a rack's loss held here, but had [failed on crowded cores](where-writes-stand.md).

## Two tests with no margin

`no_put_lacks_room_while_a_steward_is_paused_for_a_third_of_the_time` and `a_double_failure_in_an_overload_gives_no_unknown` replay exactly, and pass. But unrelated changes of timing have made each fail, since the store misses the first with about 3 of 23 other seeds, and the second with 1 of 32.
That is why [a change of pacing that costs puts on full links](breaking-the-request-path.md) stayed: with it undone, both fail.
