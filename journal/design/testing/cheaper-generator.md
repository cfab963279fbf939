# A cheaper generator, short of its target

Date: 2027-01-08

## The problem

Generators share the machine with the store. At full shape and 9M lookups a second, each 0.1 µs that they spend on a lookup takes 0.9 of the 32 cores.
They spent 0.55 to 0.8 µs, with the library's work on their threads. The target was 0.3 µs, with the same requests and the same checks.

## What was changed

| Change | What it gained by itself |
|---|---|
| A pipeline's give-up times lie in a heap, not a B-tree. Hot keys are chosen as the bits of a word, with no branch. | Not timed. The figures below start from here. |
| Zipf ranks are drawn 1,024 at a time, while their tables are in the cache. | Drawing an auction fell from 9% of the thread to 5%. |
| A batch's values load while the batch before is checked. | The pass over finished requests fell from 11% to between 6 and 8%, but `memcmp` rose from 5% to between 7 and 9%. |
| The heap's old entries are cleared only in bulk. | Popping them had taken 2 to 4%, and clearing takes 1%. |
| All values have one capacity, so that they come from few pages. | Not timed alone. `malloc` had taken 5%. |
| An update waits for the next auction's wake, for up to a twentieth of its own limit. No wake is made with nothing due. | Not timed alone. See the second row below. |

Auctions and updates are now two Poisson streams, which together are the same as the one before. An update's wait counts as its latency, for Valkey as for hotshard.

## The result

One generator ran `auction` on 500,000 keys, and shared three Zen 5 vCPUs with its store and with compilers. Builds had no link-time optimization.
Runs were made in turn, and most missed their limits on latency, so the caches were colder than in a real run. Times are ns for a lookup.

| Lookups/s and cadence | Before | After |
|---|---|---|
| 220,000, 500 µs | 583, 602 | 527, 524 |
| 75,000, 100 µs | 2,232, 2,135 | 2,032, 1,910 |
| 220,000, 500 µs, and after has packed writes and boxed batches too | 670, 605, 505 | 557, 481, 497 |
| The same, and after has the reader too (301d3e96) | 573, 532 | 452, 454 |

**The target is missed by 0.15 µs on the test host.** We had estimated 245 ns from instructions saved, but the time is in wakes and cache misses.
A wake costs about 10 µs, which is 90 ns for each lookup at a cadence of 500 µs, and most of the cost at 100 µs. Comparing values that another core wrote takes about 50 ns.
Those two are the floor. Most of the rest is the first touch of memory after a sleep, with no function over an eighth.
Not tried: using a batch's give-up copy again, which could save 3 to 4%, and waking in step with the node's rounds.

## Plain calls

`--caller threads` and `tokio` now call `get_many`, as the manual shows first, and no longer hand in a batch that is used again. A new batch makes room for all its keys at once,
and for the values to come when it first has to grow. The node leaves all of a turn's results before it wakes any caller.

The report used to lose nearly all the time of caller threads: 0.003 cores, where there are 0.32. Hundreds took turns, and each one's time was rounded down to 10 ms.

In one run each at 220,000 a second, a bidder's process took 0.79 cores with a pipeline, 0.85 with tokio and 1.01 with threads. With the reader, at 301d3e96, it took 0.53 and 0.63 with a pipeline,
0.93 with tokio and 0.94 with threads. So for the same CPU time in the bidder, plain calls now do about 60% of a pipeline's work, where three quarters were wanted. That includes the generator's
hand-off to its callers, which a pipeline does not have. Their highest rates were not measured.
