# Fewer wakes, and a cycle that counts its replies

Date: 2027-01-10

## The problem

With 40 bidders the store passed less than 0.5.0, and the aim is half as much again. [The profile](../../measurements/where-full-shape-goes.md) is flat, and a lookup's user code costs twice as much there as with 10 bidders.
Each wake finds caches that two or three other bidders have used, so we counted wakes and frames.

**A bidder now takes about a tenth less CPU time at a given period. The rate that passes at full shape did not rise, and is still under that of 0.5.0.**

## The method

Commits 49b6244d and 5fc98d5c have each change behind a switch, and `trial/knobs.py`.

- In *halves*, half of 40 bidders have a change, and the halves swap every 0.4 s. That gives CPU time to about 1%. These were dev builds at 2M on 16 cores of a busy Xeon, with a fixed period of 2.2 or 2.5 ms.
- In *draws*, 60 runs of 1 s at 5M and 6M each drew all settings at random, and the effects were fitted. They were release builds on 32 vCPUs of an EPYC whose host withheld 423 s, so the mean p99 was 32 ms. An effect on a p99 is uncertain by about 6%.

## Each change by itself

| Change | Bidders' CPU, halves | Auctions' p99, draws | Kept |
|---|---|---|---|
| A caller that drives takes no turn while its node rests | -5.6%, -1.8% | | Yes |
| That, and the generator wakes with its node (`Pipeline::rest`) | -5.1% | -16% | Yes |
| The generator wakes every 1 ms, not 0.5 | -8.9% | | No, it only changes the benchmark |
| The node's own thread stands by for three periods, not 2 ms | -2.0%, and -3.8% for 20 ms | +5% | Yes |
| Time slices of 2 to 3 ms, not 1 | -2.8% | -12% | 2 ms |
| A cycle gathers by the number of members too | | -10% | Yes |
| The generator starts 256 requests in a turn, not 64 | | -8% | Yes |
| Servers are found by id and link in a hash table | Not timed | | Yes |
| No extra looks while swaps are awaited | -1.1%, -2.5% | -13% | Not yet: it has not run in the simulator |
| Four looks while a round waits, not eight | -0.9%, 0.0% | | No |
| Three looks in a period, not two | | +11% | No |
| Acknowledgements may wait 20 ms, not 10 | -0.8% | 0% | No |
| Servers rest half as long | | -3% | No |
| The node's own load counts half | | -2% | No |
| A fixed period of 1.4 ms, or of 1.9, where the rule chose over 3 | | -4%, -15% | No |
| Bidders share groups of five cores, not two | | -10% | No. It is `--group-cores 5`. |
| That with four, and eight cores for the servers | | +4% | No |

By the third row, a wake and its turns cost about 22 µs.

## Frames between nodes

Since replies leave at once, each cycle ends with a frame to nearly every member. But its length went by the number of servers, and was 5 ms where origins waited 10.
These are thousands of frames a second between 40 nodes at 3M, on the Xeon. Latencies there were too noisy to compare.

| Gathering | Patience | Replies | Frames |
|---|---|---|---|
| By the servers, 4.8 ms | 10 | At once | 178 |
| The same | 10 | After 10 ms of quiet | 139 |
| 7.5 | 11 | At once | 150 |
| 10 | 10 | At once | 175 |
| **10** | **15** | **At once** | **122** |
| 12 | 18 | At once | 105 |

Holding replies adds a third wait to an update, so the cycle was lengthened instead. A steward's patience must outlast its cycle, or its own writes take frames of their own.

## Wrong guesses

- **Ten nodes steward.** There were 27, even where the benchmark gives ten of them more memory, since the planner wants every index owned. With ample memory there were half as many frames between nodes, and the p99 at 3M on the Xeon was 11 ms against 27. Pooling all shards did not cut the frames.
- **Links had gone over to BBR, or stewards kept asking the coordinators for proofs.** No link had, and nodes sent the coordinators only 1,200 frames a second.
- **Less CPU time would shorten the period.** Rounds are still about a third further apart than those of 0.5.0 at the same rate, with a quarter of the machine idle.
