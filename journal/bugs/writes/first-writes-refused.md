# On a loaded machine, a node's first writes were sometimes refused

Date: 2027-01-07

Tests of embedded nodes now and then got `TryAgain` on a write just after joining. Developers saw it while their builds shared the machine.

## The search

| The guess | The experiment | The result |
|---|---|---|
| The coordinators' disks are slow | Each sync delayed by up to 0.3 or 0.9 s | 24 of 24 runs passed |
| Too little CPU | 4, 8 and 14 copies of two such tests on two cores | 0 of 44, 12 of 236 and 13 of 46 failed |

In every failure that was looked at, the logs had memory servers marked down or nodes evicted, at about the time of the first write. So nothing was wrong with joining: the write was rightly refused.

## The cause

The tests' memory servers run with `--no-prefault`, and still asked for huge pages. On this virtual machine the first touch of one takes 8 ms, against 4 µs for a small page. The first writes touch segments
and tables all over the region, a few bytes in each huge page. With the cores shared, those stalls grew past the time after which a server is given up.

Two groups of 11 copies of one test then ran side by side, each on two cores. With huge pages 15 of 359 runs failed, and without them 0 of 466.

## The fix

A region that is taken as it is used now declines huge pages. [Earlier work](../../design/lookups/memory-server.md) had kept them, since filling a region costs the same either way. That does not hold for sparse writes.

The experiment had turned huge pages off for whole processes, and the allocator asks for some of its own, which showed only when a first version of the test failed on its arena. So it was run again with the fix alone:
0 of 270 runs failed, beside 0 of 217 with no huge pages at all.

`regions::a_region_that_is_taken_as_it_is_used_asks_for_no_huge_pages` in `crates/cli/tests/operations` checks the advice. A machine that is short enough of CPU time can still fail those tests.

## The cost

With `--no-prefault`, a server loses the 14% of random reads that huge pages gave. The default is unchanged. The benchmark uses that flag only for a pool that takes over three quarters of the free memory.
