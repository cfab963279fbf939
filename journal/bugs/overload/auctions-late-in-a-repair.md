# Auctions just miss 10 ms during a repair

Date: 2027-01-09

**This bug is open.** The scenario `repair` shows it at times, and marks its two limits on the auctions' p99 as known issues.

## How it shows

CI found it. While segments are copied, the p99 of auctions is 7 to 10 ms on eight cores, against a limit of 10. It was [late in 3 of 12 runs](../../design/testing/cores-that-wake-late.md) on a crowded machine, and in six of six on six cores.
Every answer is right. [The margins](../../measurements/margins-of-the-scenarios.md) have the counts, and the changes to constants that did not help.

## Where the time goes

We recorded every switch of the scheduler in one run of a dev build, and drew the first seven auctions of over 8 ms that met under 1 ms of the host's pauses.

- In five, a pipeline of 1,024 requests was under way. It keeps a node's thread and its port's thread busy for 20 to 35 ms, and copying adds to the former.
- In all seven, a node's thread waited for a core for a third to a half of the time. In three, two nodes took turns on one core for nearly the whole auction while other cores had time to spare. A core that the runner keeps awake pulls no waiting thread.
- The coordinators' threads took about a core, since each twin is begun and adopted by an entry.

An auction needs three turns of its node, and one of each owner that it asks. No single wait stood out, and none was a timer's.

## What is left to try

A node could answer lookups in the middle of a long turn, and the leader could put more twins in an entry.
