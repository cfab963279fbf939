# Tests that can fail, and a tier that is quick

Date: 2027-01-08

All figures are from a 32-vCPU EPYC VM with a load average of 35 to 150 from other builds. Clusters ran in the dev profile on four of its cores.

## The problem

A review of 0.3.0 found three things.

- CI ran 25 of the 57 fault scenarios, all with `--ignore-timing`. So no promise about time was guarded.
- Ten of the twelve cases of known issues were listed as races, and such a case passed whatever it did, even if its cluster never formed.
- The simulator's tests took 5 minutes to build and 18 to run on two cores, and there was nothing shorter to run before a small change.

The limits had been ignored for a reason. CI's host is at times busy, and earlier checks had put several late runs down to that, without measuring it.

## Telling a busy host from a slow store

| Option | Verdict |
|---|---|
| Run a late scenario again, or widen its limits in CI | Not built. Both hide a store that is late in one run of three. |
| The kernel's steal time | Not built. It comes in ticks of 10 ms with no times, and the tightest limit has under 1 ms to spare. |
| Pressure, or the time that the cluster's threads wait in the run queue | Not built. Both count the store's own load, which the promises do not excuse. |
| A real-time thread on each core, which sees how late it wakes | Not built. It needs root, does not see other programs, and takes the kernel's work for the store for a pause. |
| **An ordinary thread on each core, less its own time in the run queue** | Chosen. What is left is time in which the core did not run. Of the time in the queue, other programs' share in the cores' work is added back. |

A measure alone does not say which miss it excuses. To void every run with a pause would void them all: each of the 47 had one, of 1.4 to 50 ms at the longest.
So a late run is judged again from the same record, on a clock that stands still in the pauses. [Testing](../../../docs/internals/testing.md#a-busy-host) has the rules.
A pause at another moment excuses nothing, and nor does one that is shorter than the miss.

The first run of all 47 short scenarios took 846 s, with no wrong answer. Other programs did up to 53% of the work on those cores.

| Scenario | As run | Without the pauses | Verdict |
|---|---|---|---|
| 45 of them | Within their limits | | Passed |
| `server-down` | A p99 of 10.19 ms, against 10 | 9.92 ms | Excused |
| `silent-owner` | 6% of keys late, against 1% | 6% | `LATE` |

`silent-owner` was late in two more runs, with 1.5% and 2%. Its own load keeps four cores 75% busy, and in the first run 1.7% of keys were late before any fault.
We took the four cores for the whole cause. But in the second run below it passed on the same four, with no key late outside its faults, at a moment when the machine was quiet.
So busy neighbours had also made the cores slower, which the watch does not see. The limits ask for eight cores, and CI gives each scenario as many, with only three other scenarios beside it.

The first watch napped for 1 ms and noted pauses from 1 ms. But `node-down` answers at 9.2 to 9.7 ms against 10, and one stall at the wrong moment is the p99 of its window.
The watch now naps for 0.5 ms and notes pauses from 0.25 ms. It then excused a run of `node-down` with 10.33 ms, which was 9.76 without the pauses.

### The second run, and a frozen machine

All 47 ran again on the new pool format. 44 passed, and `node-down` was excused, with 10.58 ms that were 9.15 without the pauses. Two did not pass.

`overload-and-double-failure` was `LATE`, with 6 `UNKNOWN`s. Other programs did 61% of the work on its four cores, in pauses of at most 54 ms. That looks like the known issue of too few cores.
We could have excused a request that lost 100 ms in sum. On a mildly busy host that is every request of 1.8 s, and so every `UNKNOWN`, so the rule stayed as it was.

`sharer` **failed**: nine keys were not linearizable. In the three examples that it printed, a key had expired 0.3 to 0.5 s early, just after a pause of 169 ms. The logs explained it.
By their wall clock, a node was evicted 24 s after it was killed, where the runner's clock had half a second. The whole machine had been frozen, with its monotonic clock, and the wall clock was then stepped.
So those keys' time really had passed, and the checker was wrong to assume that the two clocks agree.

The runner now measures the step, and adds it to the slack of expiry, as the simulator does. With no step the check is as it was. With one, a key without an expiry still may not vanish, and an expired one may not come back.
The saved history passes with a step of 23.6 s.

### What it does not see

- A host that makes the cores slower without stopping them, and a slow disk. CI keeps the coordinators' folders in memory for the timed runs. The scenarios in `cargo test` still use the disk.
- When other programs ran. Their share is one number for the whole run, so on a shared machine the store's own queueing is partly excused. In CI nothing else uses those cores.
- Which core mattered. A pause of any core stops the clock, so the second judgement gives the store the benefit of the doubt.

## The known issues

A case that cannot be set up now fails CI, and is not tried again. That paid at once. The new format made tables larger, and `unreadable_table_stops_puts` searched only the first 40% of one for its key.
It would have passed CI without running. Two cases that judge a median, and so need no race, are now listed as always showing.

## Where the simulator's time went

The 160 tests took 961 CPU-seconds, and four searches of fixed seeds had 370 of them. A cold build took 315 CPU-seconds, spread over the dependencies, the node and the coordinators' logic.
There was no one cause in either.

| Change | Gain |
|---|---|
| A node is boxed. Each turn had copied it out and back. | That was half of `memmove`, which had 9% of the profile. |
| The origin's audit walks its ring of jobs once, and not five times. | It had 15% of the profile. The two changes together took four tests from 46.2 to 41.7 CPU-seconds, in one run each. They were not timed apart. |
| Fixed sets of seeds use up to eight threads, and not two. | No CPU time. The longest tests no longer end alone on two cores. |
| No incremental build | 41.7 to 38.5 CPU-seconds. Not taken, since each edit would then compile whole crates again. CI builds that way already. |

We had expected one hot spot. After those changes no function has 5%, and only fewer seeds or fewer audits would gain much. Both would make the tests weaker, so neither was done.
The build is often paid twice, because `-p hotshard-sim` chooses other features than `--workspace`. The manual now says so.

## The quick tier

`cargo test` runs one program after another, and most tests in real time only wait for timers. `cargo nextest` runs them all from one queue, and takes its choice of tests from a file.
A second set of `#[ignore]` marks would have taken tests out of the README's command, and a script of filters would have left the cores idle.

The tier lists what it leaves out, so a new unit test or script is in it unasked. It had 684 tests and took 107 s on four cores. Over half of that is the simulator.
The proofs that each safety rule is needed are left out: they check the tests, and seldom a change.
