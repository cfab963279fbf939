# A log's window was stuck at its least

Date: 2027-01-10

## How it showed

With [4 billion keys on 200 machines](../../measurements/the-whole-data.md#the-rates), 2% of the updates were refused at a tenth of the design's rate. A few stewards logged only 1 MB/s, and nearly every write waited for the log's window.
That is the least window of 16 KiB in each round trip. Their hosts' pings took 13 to 26 ms, because of the lookups' frames, and now and then only 3. The window is in no counter, so the link between that run and what follows is inferred.

## The cause

A full window is cut while its round trips stay over the target. If three cuts do not help, the delay is taken for distance and the cuts are undone.
But one quick round trip ends the count, and the cuts stand. The window cannot grow again, since it has no room under the target. It is now always full, so it is always being cut, and it escapes only if about four round trips in a row are slow.

**A wrong guess.** We thought that such a path alone would do it. In a model of 140 paths it never did, since a window with room to spare is not cut. A stall must fill it first.

## The options

The model is one sender of 2 or 4 MB/s, whose writes are refused after 500 ms. These are the shares that it refused.

| Rule | The run's pings, worst of 64 | A stall of 250 ms every 7 s: mean and worst of 140 | The window zeroed every 20 s, the same |
|---|---|---|---|
| As it was | 0.7% | 0.33%, 3.7% | 0.61%, 6.1% |
| While writes wait, a cut only halves | 0.7% | 0.23%, 3.2% | 0.59%, 6.0% |
| A quick round trip lowers the base by only an eighth | 0.7% | 0.25%, 8.7% | 0.42%, 2.9% |
| A quick round trip gives back half of the uncut window | 0.1% | 0.11%, 1.3% | 0.56%, 5.6% |
| **While writes wait, a window under twice its least skips the count** | None | 0.06%, 1.3% | 0.09%, 1.4% |

Ending the count only at a second quick round trip let a queue grow to 60 ms in an existing test. A floor of 128 KiB refused nothing with the run's pings, but [floors have failed on narrow links](../../design/overload/windows-and-noise.md).

The last rule adds no new state. Where 16 KiB really makes a queue, the cuts change nothing and the count runs out too, only three cuts later.
In its test one round trip in twenty is quick, and the window is zeroed every 5 s. A write waited for 111 to 241 s, and now waits for 0.35 to 0.9 s.

**The simulator's networks do not enter the trap, so they show only what it costs.** Eight seeds each of `cloud`, `crowded` and `narrow` came out the same.
On `full` links, two sets of 8 and 24 seeds stored as much as before. Their updates' p99 went from 638 to 587 ms, and from 243 to 268. When the rule also held while no write waited, those were 738 and 302.

## What is left

Only the model shows the gain, and the rule has not run on real machines or at that size. Credit and the windows for reads have the same count, and were not changed.
