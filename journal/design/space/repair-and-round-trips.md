# Why repair slows down when threads wake late

Date: 2027-01-09

## The problem

On a busy host the scenario `repair` was short of a replica for 2.5 to 3.25 s, against its limit of 2. Its auctions' p99 was 11 ms, against 10.
We traced both. **The copier's changes below are not in the product**, and the aim of a p99 under 5 ms is missed.
c69be4cf has the wider window. A build with it [nearly doubled the longest write over slow links](../../measurements/breaking-the-ceiling-and-the-planner.md).

All runs are of dev builds on eight cores of a busy host. None was on a quiet one.

## Where the time goes

We drew each thread's state during the slowest auctions from `perf`'s scheduler events, and logged a node's rounds.

- **The period.** Late wake-ups counted as strain. In a run that lost 28 s to the host, the period stayed at 4 to 5 ms, and most rounds had under 60 keys. An auction needs at least two rounds. b38afb68 has since bounded the period.
- **The copier's window.** Each of two twins has one read of 64 KiB under way. A round carried at most about 100 KB on average, whether it took 1 ms or 3. So the rate falls as rounds lengthen.
- **Copying is cheap.** A piece took about 0.12 ms of a node's poll.
- **Slow auctions.** Four of the seven that we drew overlapped the sweeps of three or four nodes. In three, two nodes took turns on one core, for up to 1 ms each. Spinners of idle priority kept the cores awake in that run, and may have caused that.

## More twins at once

These are the MB/s of three simulated nodes together, over two seeds. The simulator charged nothing for the work.

| Change | Prompt | Nodes wake up to 8 ms late | Round trips of 4 ms |
|---|---|---|---|
| None | 732 | 121 | 68 |
| Four twins | 1,150 | 242 | 118 |
| Eight twins, which [once made turns long](twins.md#auctions-during-a-repair) | 1,102 | 390 | 157 |
| A twin for each 0.5 ms of the mean round trip | 732 | 147 | 148 |
| A twin reads three pieces ahead | 806 | 154 | 72 |
| Over two twins only while the copier is under 128 MB/s | 849 | 208 | 143 |
| The same, and it may make up for 4 ms | 1,043 | 253 | 158 |
| **That, and reading ahead** | 1,033 | 365 | 158 |

The last row then ran in `repair`, in turn with no change and with the period bounded at about 1 ms. The host withheld 0.8 to 3.8 s from each run of the first series, and 0.8 to 9.6 s in the second, which also logged its rounds.

| Series | Change | Runs | Median time short of a replica, s | Longest | Median of the worse p99, ms |
|---|---|---|---|---|---|
| 1 | None | 6 | 1.36 | 1.69 | 19.8 |
| | The last row | 6 | 1.19 | 2.46 | 14.1 |
| | That, and lookups leave and end before a turn's copying | 6 | 1.11 | 1.48 | 11.0 |
| 2 | None | 12 | 1.37 | 4.76 | 16.3 |
| | The last row | 12 | 1.29 | 2.35 | 16.2 |

The p99s follow the host more than the change. The run of 2.46 s was late even without the host's pauses, and we did not trace it.

## What is left

- Time the changes on a quiet machine. The one for lookups looks the most promising for the p99.
- `heavy-repair` was not run.
