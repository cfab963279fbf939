# One backlog, and bulk writes that yield only when it helps

Date: 2027-01-08

## Deep pipelines collapsed

On an idle cluster, pipelines of 100 `SET`s ran at a quarter to a half of the rate of pipelines of 60. We guessed that each burst's first 63 writes counted as live. It was the first three.
A write's patience is 250 µs for each in flight, and it travelled in whole milliseconds, where zero means live. So the pipeline yielded to itself.

Rounding up mends that case. But any trickle of writes or any probe had the same effect, and a steward no longer sees most auctions. So the rule changed too.

- Each node says in its frames whether its callers look up 8 keys or more in 0.1 s. Only then do stewards [leave time unused](bulk-yields.md).
- Live writes only need to go first. Beside them alone, a bulk write waits while 256 KiB are queued or the log is crowded.

A rate in proportion to the live writes was not built, since a trickle would still throttle a load. Four connections wrote to two stewards, all on three crowded cores, twice in turn:

| Thousands of `SET`s a second | 946de205 | After, with the steward's new write path too |
|---|---|---|
| Depth 60 | 79, 59 | 91, 109 |
| Depth 100 | 38, 33 | 114, 130 |
| Depth 100 beside up to 100 live writes a second | 30, 33 | 121, 118 |
| Depth 100 beside 10 gets a second | 31, 37 | 117, 103 |
| Depth 100 beside up to 200 batches of 8 keys a second | 30, 39 | 55, 63 |

On an idle machine with ten stewards, eeca0283 and the next commit took depth 100 from 172 and 139 thousand to 266 and 255, while depth 60 stayed at 156 to 173.
The latency of live writes beside a load with no lookups was not measured.

## The origin's queues

Requests of started jobs waited in five places: the rest of a sliced batch, those to retry soon, those to sweep, those due, and those out of reach. They now wait in one backlog.
It has a line for each kind of pause and each steward, and the lines share a round's slice equally, so a dead steward's requests hold up no others.

The narrow window for puts after a shortage of space went too. It spared the stewards' threads for lookups, which now seldom pass them, and it would have held a paced node to 128 writes in flight.

We had planned to replace admission, shedding and the stalled jobs' bounds as well, by a window for each steward and one budget of memory. On paper that lost three things, so it was not built:

- A batch spans stewards. Their windows would refuse it in part, after its other keys had been paid for. [Shedding](shedding.md) refuses it whole, and now guards the reader too.
- A shortage of space must hold back puts but not deletes, whatever their steward.
- The values of a stalled batch are bounded by whom it waits for, which takes the search that was to go.

The price of filing lookups by steward, and not by shard, is that any move has a dead steward's line tried once more, in slices.
