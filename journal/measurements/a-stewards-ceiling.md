# What stops a steward on separate machines

Date: 2027-01-10

## The question

[On 75 machines](second-run-with-credit.md) a steward seemed to stop near 47,000 records a second with its thread idle, and a load took six times as long as Valkey's. What does a write wait for there?
One machine does not show it: with emulated round trips of 6 ms, and 40 at p99, one steward took 72,000 updates a second and refused none.
So the trace is taken on 20 bidders and 12 servers, with so few stewards that each gets more than that ceiling.
That cluster showed what holds up a load, but refused under 1% of the updates. So the cure is then compared with the old build at the full shape of 40 and 32.

## The answer

**There is no common ceiling.** Most stewards took all that came, up to 85,000 writes a second, and combined them into fewer records. A few were caught in one of three traps, and all origins had writes refused for those.

1. **A cut window stayed cut.** A noisy spell cut the log's window. Writes then waited for the log, which cut all credit. Once a line had refused a write it no longer asked for more, and so it never emptied.
2. **A turn took a fixed number of writes.** That was 128 to 1,024 from the inbox, and 256 from key queues. A crowded host made only 70 to 130 turns a second, and a write that had waited 150 ms went to a key queue.
3. **One late steward slowed all the others.** Its old writes lengthened its cutoff's lag to 500 ms, and its read leases lapsed. A batch with one of its keys was then referred whole, to every steward.

[The changes](../design/overload/patience.md) took the refusals at 8M from about a quarter to 8%. What is left are stewards whose thread is full, on hosts that lose about 1.5 of their 4 cores.
**The build that was kept has not run on these machines.** It is less patient than the third one here.

## Set-up

Bidders and servers had 4 cores each, and traffic went through tunnels on those cores. The full shape had 40M keys, 16,384 shards and a pool that was never cleaned. `--node-memory 200MB` left it 13 or 14 stewards at first.
Each figure is from one run, and the hosts differed from run to run. The builds kept the spread of every wait, window and round trip for each 2 s.

## The old build at 8M

Times are medians in ms. Each of these stewards was offered about 70,000 writes a second.

| Cores that its host took | An append's round trip | The log's window | Wait for the log | An origin's credit | Writes taken a second |
|---|---|---|---|---|---|
| 0.1 | 19 | 6.1 MB | 0 | 196 KiB | 73,797 |
| 0.3 | 28 | 6.4 MB | 0 | 220 KiB | 79,322 |
| 0.1 | 37 | 0.6 MB, and at times 16 KiB | 41 | 52 KiB, and at times none | 22,672 |
| 1.3 | 56 | 1.0 MB | 189 | 51 KiB | 49,784 |

The third had a quiet host and two half-idle threads. Readers referred 0.2M to 1.2M lookups a second at 8M, and up to 4.1M at 14M.

## Three builds

| Build | Ping | Load of 40M keys | Updates failed at 8M | Why |
|---|---|---|---|---|
| Old | 9.5 / 57 | 56 s | 20 to 55% in each 2 s | Nearly all by lines, for the few stewards above |
| Targets of 80 to 250 ms while writes wait, and patient reads | 8.7 / 120, from a few hosts | 46 s, of the 22 loaders whose logs we have | About a third | Appends took 200 ms, writes waited 500 ms for the thread, and origins had thousands a second sent back. Shards were also moving. |
| Targets of 60 to 100 ms, and the cures for the second and third trap | 11.9 / 97 | 44 s | 7.8%, and 916 `UNKNOWN` | 30% shed with their bidder's lookups, and the rest mostly for two or three crowded stewards |

The third build completed 7.3M lookups a second at 8M. At 4M it failed 0.3% of the updates, nine in ten of them shed on three bidders whose hosts took 1.7 to 2.3 cores. No answer was wrong in the runs whose results were merged.

## What each limit allows at 30 ms a round trip

| Limit | Allows | Now |
|---|---|---|
| The log's least window, 16 KiB | 1,400 writes of 400 bytes a second | Kept. A patient window seldom falls to it. |
| A lane's least credit, 1 KiB | 30 a second from each origin, at four round trips | The same |
| Credit's bound, what was completed in 500 ms | Any rate while a write takes under 500 ms | Kept. It bound only where a write took that long. |
| 256 key queues and 128 to 1,024 writes in a turn | 33,000 to 130,000 a second at 130 turns | Grows with the turn |
| One proof under way at a time | Any rate, since a proof covers all that waits. It adds half a round trip. | Kept |
| A loader's 8,192 puts under way | 68,000 a second each, at four round trips | The caller's choice |

Cycles overlap, and puts read nothing first, so neither was a limit.

## What stands in the way

- **A load goes at the pace of its slowest steward,** whose keys fill every loader's window. With the third build all 13 took 81,000 to 90,000 puts a second, and the slowest one's thread was full. The others' used two thirds of a core.
  So the rate should follow the number of stewards, to about 3M with 40. That is an estimate: the logs of the run with 120M keys were lost.
- **A crowded steward still draws the lookups of its own keys.** One with a round trip of 77 ms to its peers had leases that lapsed, and got 212,000 referred lookups a second beside 47,000 writes. Only moving its shards helps it.
- **A third of all lookups asked owners,** which are the busiest nodes. The reader compares the longest wait of 32 servers, and some server is always late there.
