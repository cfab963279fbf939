# Telling a fault from a noisy host

Date: 2027-01-10

**The problem.** On [75 separate machines](../../measurements/first-run-with-credit.md) with no fault, 36,440 of 65,536 shards moved in 14 minutes, and a server was set aside three times.
A ping took 7 ms there and 68 at p99, and the [judge](one-judge.md) emptied nodes that took 15 to 24 ms. No client could have told the difference, since every auction met a worse delay somewhere else.

## A model first

That run logged no reason for any step, and the machines were gone. So the control crate's model got [hosts with tenants](../../../crates/control/tests/cluster/model/tenants.rs), whose delay is log-normal and wanders over 0.2 s, 5 s and 5 minutes.
At an *unrest* of 1 they have about the delays of that run. A later run's status on 31 machines looked alike: most hosts took 2 to 6 ms, one server 7 to 28 for minutes, and one node 26 to 40 for some seconds.
The judge now logs each step with its evidence, and `HOTSHARD_LOG=hotshard_control::judge=trace` gives every reading.

These are five minutes of 20 nodes and 16 servers, with stewards 55% busy. A cell has the share of the shards that moved and, after a plus, the servers that were set aside. One node's shards are 5%. Each is one seed.

| Rules | Policy | Unrest 0.7 | 1 | 1.3 | 1.6 | 2 |
|---|---|---|---|---|---|---|
| As they were | Planner | 15% | 34% | | | |
| | Static | | 5% | 23% + 1 | | |
| The median part's swing is allowed for, and fatal delays must stand out from past ones | Static | | 5% | 11% | 17% + 3 | 58% + 3 |
| The swing of the worse parts, and one measure of harm that learns from every spell | Static | | 0% | 5% | 5% | 52% + 1 |
| And the balancer saves at least a round trip | Planner | 0% | 0% | 5% | | |

**So the balancer moved more than the judge did,** which the report of that run had not suspected. At an unrest of 2, all but the first two steps answered delays that had reached 150 ms to over a second, and those do fail requests.
The steps at 1.3 and 1.6 came early, before the cluster had a past. With stewards 70% busy, 28% moved, of which 15% filled three reserve nodes that were called.

## The choices

| Question | Chosen | Why not the others |
|---|---|---|
| What would clients be spared? | The delay beyond what the √n-th worst of n parts has had for 2% of the last 20 s | An auction needs most parts, so it meets the worst of them. The median part's swing was 3 to 9 ms, and allowed for too little. The very worst would let two faults excuse each other. |
| How is that kept? | A level that rises by a factor of e in 0.4 s, and falls by one in 20 s | A peak would be set by one stall, and then hide a real fault for half a minute. |
| How does harm grow with delay? | x + x²/2, where x is the delay over 40 ms | It had stopped growing at 40 ms, so the past could not tell 80 ms from 400, and delays that fail requests had to ignore the past altogether. |
| What does the judge learn from? | Every spell in which a part was far behind and then recovered | It had learned only from spells that were beyond the noise. Those are the rare ones, so the bar stayed under 1 s. |
| Does a fault that was dealt with count? | Only as far as it had come by then | Else a server that was 400 ms late for an hour would excuse the next one. |
| When does a delay of 80 ms wait? | When two other parts have lately done half as much harm and recovered | After only one, the second of two faults in a row would wait. |
| How long at most? | 30 s of harm, which is 4 s at 120 ms and half a second at 400 | A part must cost no more than its death. |
| When is a busy node left alone? | While its queue adds less than a round trip to the pool, up to three quarters busy | The limit was a quarter, which suits loopback. With round trips of 7 ms the balancer used its whole ration, 3% of the shards a minute, to save a fraction of a millisecond. |

Counting a move's frozen writes against its gain was the other way to calm the balancer. On paper it does that only because the gain is reckoned for a queue that serves one request at a time, which understates it about a hundredfold.

## What it costs

In a quiet cluster nothing waits longer than before, and the simulator's scripts for slow parts pass unchanged. Among noisy hosts a steady delay of under three times what the others often take is borne for good.

## Runs

These had debug builds on four or eight cores of a machine with a load of over 100. The rules have not yet run on separate machines.

| Case | Three runs |
|---|---|
| Late servers in turn | No server set aside, no move, and under 0.05% of the puts failed. 0.2, 3.1 and 0.5% of the auctions did, where the aim is under 1%. The cores were at most 16% idle. |
| Crowded hosts | One run had no move and no server set aside, but 502 updates failed. Two were void, with the cores under 10% idle. The old rules had not moved anything either in one run that day. |
| One narrow link | 128 moves each, which is that node's share. Nobody else was evicted, and 542,000 to 550,000 puts a second were stored. |
| The throttled node | It was emptied and warned of, and under 0.05% of the writes took over 50 ms. |

The simulator ran 60 seeds each of `--links cloud`, `full` and `narrow`, with no eviction, stale table or bounce. In narrow seeds 5 and 40 writes ended as `UNKNOWN`, which seed 5 also did under the old rules.
