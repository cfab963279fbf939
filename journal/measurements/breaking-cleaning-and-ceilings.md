# Breaking cleaning and ceilings

Date: 2027-01-10

Someone who did not write them tried to break [cleaning round a slow steward](../design/space/cleaning-round-a-slow-steward.md) and [the planner's ceilings](../design/placement/load-and-ceilings.md). Real processes were dev builds, on four cores of a crowded host.

## Is a live record left in a freed victim?

None was. Three writers sent strings, deletes, counters, and changes of hashes and sets that are long enough for patches. Among those went overwrites of 8 KB, which kept the cleaner at work.
There were four nodes, four servers and 64 shards, whose tables grew from empty to about 400,000 keys. At the end each key, field and member was read, and held against the answers that its writes had got. Only lengths were read of the 8 KB values.

| A node's memory | Faults in 30 to 40 s | Wrong or unreadable, of 520,000 to 590,000 |
|---|---|---|
| 4 MiB, with up to 48 shards pooled | 5 kills, 6 restarts in order, 3 pauses | 0 |
| 2 MiB | 4 kills, 5 restarts in order, 2 servers emptied | 0 |
| 8 MiB | 5 restarts in order, 8 pauses | 0 |
| 12 MiB | 2 restarts in order, 5 servers emptied, 3 of them beside a slow steward | 0 |
| 256 MiB | 4 servers emptied, each beside a slow steward | 0 |

The slow steward was stopped for 150 ms in each 170, and half of those spells ended with a node's kill. Nothing counts the twins of parked victims, so these runs may have had none. No write had an id of the client's own.

Reading found no gap either. A pass either finds every victim's lists whole or clears the inventory, and a victim loses no list while it is one.
A twin could be adopted by a victim before, since a segment that has one can be queued. Adoption looks the segment up again, and each command ends by dropping the twins of those that are gone.

## Full pools

A pool was filled until it refused growth, and then lost one of its four servers. Then two thirds of the keys were deleted. Each case ran once, and every key that was left read right.

| Case | After the loss | Longest wait of a pipeline | Deletes | Puts again after |
|---|---|---|---|---|
| No other fault | `Full` after 3.6 s | 1.2 s | 0.5 s | At once |
| 2 MiB a node, and one restarts again and again | Briefly `Tight`, and else `Crowded` | 1.0 s | 1.1 s | At once |
| 2 MiB a node, and one is slow | The same | 1.2 s | 3.4 s | 0.1 s |

So the time to the verdict is known only for a tiny index. It needs an exact survey, which may walk every index.

## An outage called reserves after its end

In the coordinators' model, with 10 stewards among 40 nodes whose threads were a tenth busy, the pool served little for a while. Every steward took what it then carried for its ceiling.
Afterwards a ceiling rises to the load, so each counted as full for half a minute, and reserves were called twice although nothing was refused any more.

| The pool serves | Stewards and moves at the outage's end | Later | Later, with the fix |
|---|---|---|---|
| 1% for 1.6 s | 10, 0 | 17, 749 | |
| 1% for 2.5 s | 10, 0 | 17, 747 | 10, 0 |
| 70% for 2.5 s | 10, 0 | 17, 743 | |
| 1% for 6 s, or with the fix for 10 s | 13, 126 | 17, 897 | 13, 126 |

Ceilings now call reserves only in a turn that has lasting refusals. Busy threads call them as before. We did not forget a ceiling once the load passes it, since a true one is learned too low in an overload, and shards would then bounce.

Sixteen real nodes did not show this. Six busy loops on their cores moved nothing in 10 s. Nor did pauses of both servers for 3.5 and 6 s, probably because the planner learns nothing from idle threads.
A steward whose peers' packets were dropped beyond 60 kB a second was evicted as cut off. **So no real node has yet been seen to get a ceiling.**

## The simulator's narrow links

- In seed 2000 the narrow node is given three shards as its share in the first second. It is found late at 2.6 s, and they are taken away. Each step is right by what was known, so it still fails.
- In seed 1078 three puts had no answer within their 1.6 s, while others took up to 1.3 s. That was on b1f02f31. The seed passes now, which may be chance, and the cause was not found.

## Changed tests

No assertion of the coordinators' model was removed. The one unit test that was deleted went with its function.
The simulator's least count now leaves out rate limits, as it does all other keys that expire. Those are still read and checked one by one.
