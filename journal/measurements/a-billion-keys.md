# A billion keys on 73 machines

Date: 2027-01-08

**The question.** Do 40 bidders complete 25M lookups and 3M updates a second over a billion keys, through shifts and the loss of a node and a memory server together,
with every answer right and a p99 no worse than Valkey Cluster's at its own best rate? One machine has neither the cores nor the memory to say.

**They do not.** Each figure below is from one run. Times are in ms unless marked, and pairs are p50 and p99.

- **No answer was wrong.** After each of two double failures, all billion keys were read back and were right.
- **Offered 25M with the cleaner at work, they completed 22.9M lookups and 2.55M updates a second.** The highest rate with next to no failures was 8M, with a p99 of 134.
- **Valkey did better with these keys.** It completed 24.8M and 2.98M. It failed no request up to 20M, where its p99 was 1,909, against 242 at 14M. At 25M its processes used 69 cores, and hotshard's 53.
- **[Puts stop for 10 to 20 s at a time](#what-is-still-wrong)** from 14M on, when a cleaning round outlasts the free room. Two causes [were fixed later](../design/log/cleaning-late-stewards.md), and these runs were not repeated.
- The first runs showed five faults, which [were fixed](#what-was-fixed) before the last ones.

## Machines and method

The virtual machines have AMD EPYC cores: 4 for each bidder, 5 for each memory server, and 4 for three coordinators together. Nothing was pinned. Traffic goes through
user-space tunnels on the same cores, with an MTU of 60,000. **The hosts were crowded.** They took 0.2 to 0.7 cores from the mean machine, and 1 to 3 from the worst, which kept changing.

| Network, before the runs | Least | Median | Most |
|---|---|---|---|
| Round trip, all to all at 1,000 messages a second: p50 | 1.3 | 1.6 | 5.6 |
| The same, p99 | 10 | 12 | 68 |
| MB/s from each server to three bidders, all at once | 222 | 388 | 556 |

**We used both `tiny-values` and 32 memory servers in place of 12.** A billion keys of the usual size need a pool of 1.6 TB. Even tiny ones need 7 GB/s at 25M, since a bucket has 256 bytes.

```sh
hotshard memory-server --memory 14200MiB --delay-us 10 --listen 0.0.0.0:7200
hotshard coordinator --id 0 --coordinators $C --memory-servers $M --nodes 40 --shards 16384 \
    --segment-size 16MiB --expected-keys 1000000000 --data map
hotshard bench generator tiny-values --keys 1G --node-memory 1875MB --rates 8M,14M,20M,25M,20M --duration 40 \
    --wake-cleaner --kill-at 15 --kill-for 60 --read-back --index $I --count 40 --seed $SEED \
    --coordinators $C --listen 0.0.0.0:7300 --advertise $HOST:7300 --out result-$I.json
hotshard bench merge result-*.json --lost 1
```

Live data is 60% of that pool. The nodes' memory is 20% of what a billion keys of the usual size would take, and nearly twice these keys' own size.
The benchmark checks every value, audits the budgets, and checks a sample of order to within 8 ms. No history was recorded for the independent checker.

Valkey 9.1 ran on the servers' machines, with each replica on the next machine, Reno, `TCP_NODELAY` and huge pages. With 32 primaries it had `--gather-us 5000`, and with 64 it had 8000.
We tried no I/O threads, and killed none of its processes. Its generator queues a request that hotshard would refuse after 250 ms, and a failed request counts as 2,007. So compare the failures and the p99 together.

## A billion keys

Series are numbered in the order in which they ran. *Before* is `f378fb21`. *After* is `ed13693b` with the five commits from `03d3007a` to `6f6b540a`, so it lacks the rule for routes of `3008ac2c`.
The runs with a kill count only the 39 survivors.

| Series | Offered | Lookups completed | Updates a second | p50, p99 | Auctions failed | Updates failed | Unknown |
|---|---|---|---|---|---|---|---|
| 4. Before, 30 s, pool 64 to 73% allocated | 4M | 100% | 0.48M | 18, 75 | 0 | 0 | 0 |
| | 8M | 99.7% | 0.96M | 28, 261 | 57,808 | 56,940 | 0 |
| | 14M | 97.7% | 1.64M | 32, 2,007 | 0.48M | 1.2M | 0 |
| | 20M | 95.3% | 2.28M | 58, 2,007 | 1.2M | 3.3M | 0 |
| | 25M | 88.4% | 2.59M | 178, 2,007 | 4.1M | 11.6M | 0 |
| | 20M, with the kill, 75 s | 84.4% | 1.93M | 132, 2,007 | 13.9M | 30.5M | 96,467 |
| 11. **After**, 40 s, cleaner at work | 8M | 100% | 0.96M | 22, 134 | 97 | 0 | 0 |
| | 14M | 97.1% | 1.02M | 30, 2,007 | 0.81M | 26.7M | 0 |
| | 20M | 95.5% | 1.72M | 43, 2,007 | 1.8M | 27.2M | 983 |
| | 25M | 91.8% | 2.55M | 97, 2,007 | 4.1M | 18.2M | 3,415 |
| | 20M, with the kill, 75 s | 92.2% | 1.75M | 50, 2,007 | 5.8M | 44.5M | 0 |
| 9. Valkey, 64 primaries, 30 s | 4M | 100% | 0.48M | 24, 164 | 0 | 0 | 0 |
| | 8M | 100% | 0.96M | 23, 379 | 0 | 0 | 0 |
| | 14M | 100% | 1.68M | 36, 242 | 0 | 0 | 0 |
| | 20M | 97.3%, the rest late | 2.40M | 50, 1,909 | 0 | 0 | 0 |
| | 25M | 99.2% | 2.98M | 105, 1,753 | 0.29M | 0.70M | 0 |

At 8M in series 11, the worst p99 after a shift was 180. Series 4 was first started with a larger pool, and stopped before it had formed.

| | Before | After | Valkey |
|---|---|---|---|
| Writing the first tables | 241 s | 94 s | |
| Loading | 754 s | 397 s | 244 s |
| After the kill, the p50 stayed over 100 for | 34 s | 9 s | |
| Live nodes evicted | 2 | 0 | |
| Repaired 60 s after the kill, as the report has it | 60% | 84% | |
| Shards moved by the end of the traffic | 19,653 | 26,097 | |

In series 4 the repair was nearly done after 26 s, but a late server was then set aside too. In series 11 it went at 196 MB/s, so 250 GB would take 21 minutes. For 24 s of that it made no progress, while a cleaning round went on.

## Values of the usual size

These are runs of `auction` with 60M keys. hotshard's pool was 60% live, its cleaner was at work, and its nodes had 20% of the data's size. A report was merged on the coordinators' machine meanwhile.

| Series | Offered | Lookups completed | Updates a second | p50, p99 | Auctions failed | Updates failed |
|---|---|---|---|---|---|---|
| 12. After, 15 s | 4M | 100% | 0.48M | 19, 72 | 0 | 0 |
| | 8M | 100% | 0.75M | 28, 97 | 0 | 3.2M |
| | 8M again | 100% | 0.81M | 22, 185 | 7,256 | 2.2M |
| | 14M | 99.8% | 0.78M | 25, 277 | 28,901 | 13.5M |
| | 20M | 89.7% | 0.50M | 86, 2,007 | 1.6M | 28.7M |
| 10. Valkey, 32 primaries, 10 s | 4M | 100% | 0.48M | 27, 387 | 0 | 0 |
| | 8M | 75.2% | 0.89M | 2,007, 5,243 | 0.30M | 0.73M |
| | 14M | 51.3% | 0.89M | 2,007, 5,374 | 3.4M | 8.1M |
| | 20M | 26.5% | 0.68M | 2,007, 7,111 | 7.3M | 17.6M |
| 13. Valkey, 64 primaries, 15 s | 4M | 100% | 0.48M | 23, 82 | 0 | 0 |
| | 8M | 100% | 0.96M | 27, 116 | 0 | 0 |
| | 14M | 99.3% | 1.53M | 109, 3,277 | 0.96M | 2.3M |
| | 20M | 71.2% | 1.70M | 1,597, 3,834 | 4.3M | 10.4M |

Here hotshard's auctions are the quicker, and it answers more of them in overload. But it took no more than 0.8M updates a second, and its pool was often `Tight`.
A late server was set aside from early in the first run at 8M until the end of that at 14M.

## Short trials

These are runs of `tiny-values` for 10 s with 40M keys, in a pool with room. A cell has the share of lookups completed, p50 and p99, and the updates that failed.
*Two threads* is `--caller arm`. Series 5 to 8 are `f378fb21` with trial switches, and had so little node memory that most nodes were stewards. Series 1 and 2 are `545bc8a9` before its rebase, with 10 or 11 stewards.

| Series | 8M | 14M | 20M | 25M |
|---|---|---|---|---|
| 1. Defaults | 100%; 17, 144; 0 | 99.5%; 18, 268; 0.07M | 98.5%; 22, 2,007; 1.0M | 94.6%; 36, 2,007; 3.1M |
| 2. Two threads | 99.9%; 22, 124; 0 | 99.6%; 21, 244; 0.07M | 96.7%; 30, 2,007; 1.2M | 96.0%; 33, 2,007; 2.7M |
| 3. Valkey, 32 primaries | 100%; 18, 58; 0 | 100%; 40, 457; 0 | 100%; 157, 490; 0 | |
| 8. Two threads, and no fix to the store | | 97.3%; 20, 2,007; 0.4M | 93.9%; 28, 2,007; 1.2M | 86.4%; 42, 2,007; 4.1M |
| 5. With the fixes to rounds and reserves, and patient proofs | | 100%; 23, 74; 0 | 98.6%; 26, 2,007; 0.3M | 98.3%; 32, 2,007; 13.4M |
| 7. The same, and larger rounds | | 99.7%; 23, 342; 0.07M | 98.8%; 27, 2,007; 0.3M | 96.9%; 35, 2,007; 2.1M |
| 6. As 5, with 160M keys, and the library's choice of threads | | | 97.4%; 32, 2,007; 0.5M | 96.6%; 36, 2,007; 1.0M |

Series 1 had 16, 54 at 2M, and series 3 had 15, 45 at 4M. The pool of series 5 was small, and filled at 25M. Series 6 gave up driving at 0.885 of a core. It ended with a double kill at 20M,
in which it completed 98.8%, had no `UNKNOWN`, and repaired 1.8 GB in 15 s.

## What was fixed

| What we saw | Cause | Change | Gain |
|---|---|---|---|
| Nodes that were half busy refused requests. | Round trips that queued for 10 ms counted as [saturation](../design/overload/saturation.md), which cuts a round to 512 keys and 64 writes. Here the network alone does that. | The node's own polls must also be 5 ms late (`03d3007a`). | Series 8 against 5 and 7. Their loads took 25 s against 13. The hosts took more from series 8, so this overstates it. |
| Overloaded bidders left their second core idle. | A thread that never slept got 0.9 of a core, and waited for the rest, so it never reached the bound of 0.985. By reading, one that did give up began again after 100 ms. | Some of that wait counts, and a thread that gave up stays off for 10 s (`fcd9f44d`). | At 25M the mean bidder used 1.08 cores, against 0.89. It was not timed alone. |
| After the kill, two heirs in turn served 70,000 to 300,000 lookups a second and next to no writes, until each was evicted for holding up a barrier. | By reading: buckets for lookups in a shard that is not loaded could queue on a link without limit. Writes behind them are overdue, so readers lose their leases and refer every key. | Such a read is turned away on a full link (`8b63c9a5`). | 34 s became 9, with no eviction. The other fixes share in that. |
| Heirs loaded about 25 MB of index a second, and first tables went as slowly. | Only 8 pages, or 4 runs, were in flight. | They may fill half of the link's window (`8b63c9a5`). | 241 s became 94. |
| Ten stewards were 80% busy and refused writes, while 30 reserves were not called. | The reserves had to be under half as busy, but they now make their own lookups. | While writes are refused, 85% as busy is enough (`e7c266d9`). | Only the planner's model shows it. No later series had so few stewards. |

With ten nodes on three cores of one machine, the first change made no difference that we could tell. Offered 2M, they completed 54% and 42% without it, and 38% and 40% with it.
None of the changes was timed by itself at full shape.

The benchmark had two faults (`6f6b540a`). It took a few segments that were cleaned in a roomy pool for a cleaner at work, which is why series 4 and 6 never wrapped.
And 2,048 puts under way are too few when each takes 40 ms, so generators on separate machines keep 8,192.

The new timing also left the simulator's script for `ChunksSinceMove` without a catch for over ten minutes. Its heirs seldom have more chunks than they ask for at once. A sharper one caught 3 of 12 seeds (`336d2b69`).

Two trials were dropped. Their code is in [a-billion-keys-trials.patch](a-billion-keys-trials.patch), which applies to `f378fb21` and has the other trial switches too.
The switches are bits of the environment variable `T`: 4 for the first trial, and 32 and 2 for the second.

- *Patient proofs* waited for twice the pool's round trip, in place of 2 ms, before asking the coordinators. Their machine passes 24,000 to 47,000 packets a second from 8M on. With the change it still passed 21,000 to 35,000.
- *Larger rounds* took 4,096 keys, even while the steward was behind. That saved a quarter to nearly half of the pool's frames, and completed no more.

## What is still wrong

- **A cleaning round frees nothing until its last steward is done.** With a billion keys a round had 400 to 740 victims and took 50 to 65 s. Relocations began at a million a second, and mostly ended with a tail of
  30,000 or so. Four rounds in a row ended in `Tight`, and nearly every update failed meanwhile. In three of them a server was down or set aside. The cleaner aims to begin a second of writes ahead, or 1% of the pool.
  We suspect that the tail is heirs, who must walk the shards that they were given, but did not trace it. Smaller rounds, or victims that are freed one by one, were not tried.
  [`room_never_runs_out_in_a_round_with_one_slow_steward`](../../crates/control/tests/cluster/cleaning.rs) showed it in the coordinators' model, until [the fix](../design/log/cleaning-late-stewards.md). Nine stewards are done in 0.9 s, which empties 29 of the 32 victims, and the tenth takes 10 s.
  Puts have no room for 3.5 s, in which they would have filled 23 segments. With no slow steward, room never runs out.
- **Late parts are given up too readily for hosts like these.** A node that was about 5 ms behind its peers lost all its 500 shards, and later got as many back. A server was set aside in most series, in some of them several times a minute.
  Each time, about a thousand of the billion keys' tables went stale, and repair began.
- **Stewards have no time to spare at 25M.** Their threads were about 80% busy without their socket calls, and those of reserves 65 to 75%. At lower rates most failed auctions were on the bidders whose hosts took the most.
- **Tiny values cost seven times Valkey's bytes:** 290 from the servers for each lookup, against 40. With the usual size it is 500 to 540 against 350.

## Cores and bandwidth

[The sizing page](../../docs/sizing.md#cores-and-network) has a rule that is fitted to these means. A bidder's process includes its generator, which took 0.46 µs for each lookup at 25M when it had a thread to itself.
The tunnels and the kernel's workers took about 1.1 more cores on a bidder, and 1.3 on a server. Bytes are for each lookup answered, with its share of updates and cleaning.

| Series, offered | A bidder's cores | A server's | All coordinators' | Bytes out of servers | Into servers | Into bidders | Out of bidders |
|---|---|---|---|---|---|---|---|
| 11, 8M | 0.61 | 0.19 | 1.2 | 292 | 72 | 309 | 89 |
| 11, 14M | 0.76 | 0.21 | 1.3 | 291 | 63 | 302 | 74 |
| 11, 20M | 0.92 | 0.25 | 1.3 | 292 | 54 | 301 | 63 |
| 11, 25M | 1.08 | 0.28 | 1.1 | 287 | 64 | 298 | 75 |
| 12, 4M | 0.44 | 0.15 | 0.9 | 538 | 153 | 582 | 197 |
| 12, 8M | 0.60 | 0.19 | 1.0 | 497 | 148 | 534 | 184 |
| 12, 14M | 0.68 | 0.21 | 1.1 | 503 | 85 | 524 | 107 |
| 12, 20M | 0.95 | 0.25 | 1.0 | 495 | 59 | 511 | 75 |
