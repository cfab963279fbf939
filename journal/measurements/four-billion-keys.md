# Four billion keys on 81 machines

Date: 2027-01-06

Nothing with the full key count had been run. We loaded 4 billion keys into 65,536 shards on 40 nodes, offered traffic, killed a node and a
memory server together, and read the keys back. Times are in ms unless marked, and pairs are p50 and p99.

- **No answer was wrong.** After repair, 3.69 billion keys were read back and all were right. The machines' time ran out before the rest.
- The load took 34 minutes. The cluster then completed every request at 4M and 6M lookups/s, through shifts of the hot set.
- **Repair misses its target.** It took 116 s here, and 12% of the auctions failed meanwhile. For a server of 250 GB our estimates run from 5.2 to 22 minutes.
- **The planner misses its target too.** It moved up to 17% of the shards in a minute of the load.
- When traffic began, 16 memory servers were marked down and 7 live nodes evicted. We do not know why.

The code is `2108ecd` with the change of `cbdf5f9`. It lacks the planner's ration for bulk loads (`7f4ee0b`), the periods of `82e8802`,
and the repair that gives way (`00dca40`). None of those has run at this size.

## Machines and method

The workload is `tiny-values`, which is `auction` with keys of 16 bytes and values of 24. A bidder has 4 virtual cores (AMD EPYC) and 16 GiB, and is not pinned.
There are 28 memory servers of 32.5 GB and 12 of 24 GB, each on its own machine. Three coordinators share another. Traffic goes through
user-space tunnels on the same cores, and speeds differ between machines by up to twice.

| Network, before each sitting | Round trip: p50 | p99 | MB/s from a server: least, median |
|---|---|---|---|
| First, 53 machines | 2.1 | 21 | 84, 294 |
| Second, 53 machines | 1.9 | 6.9 | 175, 370 |
| The same, grown to 81 | 2.3 | 62 | The measurement failed. |

```sh
hotshard memory-server --memory 31000MiB --delay-us 10 --listen 0.0.0.0:7200
hotshard coordinator --id 0 --coordinators $C --memory-servers $M --nodes 40 --shards 65536 \
    --expected-keys 4000000000 --data map
hotshard bench generator tiny-values --keys 4G --node-memory 3500MB --rates 2M,4M,6M,3M --duration 20 \
    --kill-at 8 --kill-for 130 --read-back --index $I --count 40 --seed $SEED --coordinators $C \
    --listen 0.0.0.0:7300 --advertise $HOST:7300 --out result-$I.json
hotshard bench merge result-*.json --lost 1
```

## Loading

The first rehearsal, with 400M keys and 36 memory servers on 12 machines, was given up after two minutes. Shorter loads followed, all with `--policy static`.
The *window* is the puts that each generator keeps under way.

| Sitting | Set-up | Window | Keys a second | Evictions |
|---|---|---|---|---|
| First | The rehearsal, with the planner | 8,192 | 2.3M, and as many refused | 4 |
| | Defaults | 2,048 | 0.3 to 1.0M | 32 in 30 s |
| | `--gather-us 5000` | 8,192 | 2.5M | 0 |
| | The same, not pinned | 4,096 | 2.7M | 0 |
| | 13 stewards | 2,048 | 0.5 to 0.9M | 1 |
| Second | Defaults, not pinned | 2,048 | 0.3M at first, then 2.2M | 0 |
| | Bulk writes paced | 2,048 | 2.5M | 0 |
| | The same | 6,144 | 2.8M, and 1.9M refused | 0 |

A loader keeps its window full, so every reply began a round, and writes alone were never paced. `cbdf5f9` paces a node that has 1,024 jobs under way.
With 4 nodes and 3 servers on one busy machine, that slowed a load from 509,000 and 559,000 keys a second to 361,000 and 398,000. So it applies only above 24 links.
A larger window gains little, and starves the slower generators.

## The two full runs

| | The rehearsal | The whole |
|---|---|---|
| Keys, memory servers | 400M, 36 on 12 machines | 4 billion, 40 |
| Load: fastest, median and slowest generator | 123, 147, 173 s | 1,519, 1,823, 2,052 s |
| Pool allocated after it | 100 of 128 GB | 998 of 1,198 GB, in 98,268 segments |
| Tables, one replica | 9 GB | 86.7 GB |
| A node's budget, and its process at the peak | 0.35 GB, 0.62 to 0.73 GB | 3.5 GB, 4.58 to 4.61 GB |
| The largest coordinator process | 0.21 GB | 0.22 GB |
| 2M lookups/s | 31, 69 | 58, 2,007; 9% failed |
| 4M | 41, 243; 1,013 auctions and 1,425 updates failed | 47, 113; none failed |
| 6M | 41, 208; 0.3% of the auctions and 24,825 updates failed | 53, 140; none failed |
| The worst p99 after a shift, at 6M | 2,007 | 126 |
| The first 2 s after the kill, at 3M | p99 1,229; no update failed | p99 791; no update failed |
| Repair | 2.9 GB in 13.6 s | 27.3 GB and 232M records in 116 s |
| Auctions that failed in that run | 63,157 | 2.4M |
| Updates that failed, and those that ended unknown | 224,625 and 41 | 5.4M and 2,871 |
| Read back, with no wrong answer | All, in 33 s | 36 of the 39 shares, at 13M keys a second |

A node's process includes the generator, whose ledger takes 0.7 GB at the full size. Its budget is touched at the start. No run meets the benchmark's limits
on latency, and the cleaner was idle except in repair. At 6M, copies answered half of the hot features after a shift, and the busiest node had 1.4 times the mean's load.

A record of 64 bytes took 103 in its segment, of which the survey counted 90 as live. The rest of those is the batch's trailer, which the sizing page had left out.
A table that repair rebuilds grows by half if it is over 69% full, as first tables are, so the index went from 86.7 to 90.0 GB.

### Moves

The target is under 5% of the shards in a minute, which is 3,276.

| Stage | Moves | The most in a minute |
|---|---|---|
| The first rehearsal's load, 105 s | 28,254, of which 12,172 came with evictions | |
| The second rehearsal's load | 19,048 | |
| The whole load, for its first 30 minutes | 48,599 | 7,234 |
| Its last 4 minutes, as generators finished | 14,218 | 10,914 |
| 4M and 6M lookups/s, 62 s | 2,567 | |
| The run with the kill, 138 s | 25,747 | |

The load's moves gained nothing that we could see. Nodes ended it with 33 to 2,314 shards each.

## Repair

A steward repaired at a fixed least pace of 62,000 records a second. By arithmetic, 250 GB are 625M records, and 13 stewards need 13 minutes for them.
In a pool of that size, cheap victims could also take all 4,096 places of a round. `7e716de` paces a repair by its size, and keeps half of the places for it.
The two runs above are too small a loss for each steward to change its pace.

We then tried the pace of a full-size loss on 40 + 12 machines, with 120M keys of 375 bytes and the cleaner at work. A trial switch cut the three minutes to 6 s.

| | Stewards | Records moved a second | 250 GB would take |
|---|---|---|---|
| 4 billion tiny keys, a pool with room | 39 | 2.0M, and 2.8M at the peak | 5.2 minutes, by the records |
| 120M usual keys, a pool that has wrapped | 25 to 28 | 0.95M, about half of it ordinary cleaning | 22 minutes, from 8.5 GB of live data in about 46 s |

The second repair had 4% left when we stopped it, and its traffic ended 37 s after the kill.

**So the pace was not the limit on these machines.** A steward moves at most about 75,000 records a second there. Each round also waits for its slowest
steward, while the others idle for a third to a half of it. The faster pace only crowded out the callers: 7% of the auctions and 18% of the updates failed.
A steward that is behind starts fewer of its own callers' jobs, which is the likely cause of the failures in all three runs.

`00dca40` therefore has repair give way. We compared paces on one crowded machine, with 4 nodes, 12 servers and 20M keys, one run each:

| Pace | Auctions failed at 1.5M lookups/s | MiB/s repaired | At 400,000 | MiB/s |
|---|---|---|---|---|
| Fixed | 50,053 | 65 | 3,197 | 54 |
| That of a full-size loss | 552,811 | 70 | | |
| The same, giving way to callers that wait | 55,985 | 65 | 0 | 61 |
| Half of that pace, giving way likewise | 47,737 | 65 | | |
| Giving way also when over 60% busy (kept) | | | 15,684 | 55 |

The second rule came from the third row, where 65% of the auctions were late against 31% at the fixed pace. The last row lost 36,000 updates in the 2 s after the kill,
before repair began. The host was too noisy to rank the last three rows, and no pace raised the rate there.

What would meet the target is to copy a sealed segment whole to a new server. That costs no time for each record and no walk, and nodes without shards could do it.
It was not built.

## What went wrong

- **The start of traffic.** In the first second of the first run's warm-up, after 4 s of quiet, 16 servers were marked down and 7 nodes were evicted as cut from the leader.
  All were back within seconds, and the failures at 2M followed from that. The first sitting's loads began in a like way. We suspect a burst of small frames before
  rounds are paced, but did not trace it.
- A memory server was marked down for 1.4 s during the whole load.
- The leader changed twice as the cluster formed in both full runs, and once in the first rehearsal.
- Our first local try had 4 servers, too few to take the loss of one. Puts stopped, as `status` had warned. All 40M keys were still read back.
