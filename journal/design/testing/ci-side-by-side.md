# Where CI's time went

Date: 2027-01-09

## The problem

CI should end within 25 minutes. On a cold machine it took 1,501 s, of which the timed scenarios had 294. On a warm one it took about 950 s.
So building took roughly 500 s, and the tests roughly 660.

We timed the parts on a 32-vCPU Xeon that others were using too. **The whole was not timed before and after**, so each gain below is worked out from the parts.

## The build

Three commands shared one folder, and so waited for one another's lock. These times are with incremental builds and no debug information.

| Command | Wall time, s | CPU time, s |
|---|---|---|
| `cargo build` | 190 | 1,960 |
| `cargo test --no-run` | 204 | 2,570 |
| `cargo clippy` | 48 | 315 |

Each kept only 7 to 13 of the 32 cores busy, since one chain of crates decides its length: `format`, `map`, `control`, `coordinator`, `bench` and the command.
The second reuses little of the first. The tests' dependencies turn on features of `serde`, and the simulator's switches change `format`, so every crate of the project is built again.

| Option | Verdict |
|---|---|
| Run the scenarios on the tests' build | Not done. That has the simulator's switches in it, and the scenarios should judge the product. |
| Build only the three programs that the scenarios need | Not done. Nothing else would show that the simulator builds without its switches. |
| Optimise the old releases less | Not done. Their clusters keep real time too. |
| **Give the programs and clippy a folder of their own** | Chosen. The chain falls from 442 s to 238, at the price of building the shared dependencies twice. |
| **Leave out debug information, and let the old releases yield** | Chosen, and not timed. A panic still names its line. |

The old releases fill the cores that the chains leave, so we expect about 100 s of those 200.

## The tests

`cargo test` ran 46 programs one after another on 16 cores. It got the other 16 once the upgrades had ended, and we had taken that for early. It was about 500 s in.

| Program | On 8 cores, s | Cores busy | Why |
|---|---|---|---|
| The upgrades | 510, from 166 for a third of them | 1.9 | Two clusters at a time |
| `operations` | 300 to 365, from 73 for a fifth | 2.2 | The same |
| `processes` | 97 | 1.4 | Timers |
| `bench` | 86 | 1.1 | One at a time |
| `bursts` | 86 | 0.7 | One at a time, and one test takes 80 s |
| `cluster`, `random`, `search` | 57, 24, 15 | 4.0, 1.3, 1.9 | One long test in each |
| The 37 others, and the examples in the documentation | 56 | | |

`scenarios` and `simulate` were not timed. We took them for 240 s on 8 cores and 100 s on 32.

| Option | Verdict |
|---|---|
| `cargo nextest` | Not done. Each test gets a process, so the locks by which clusters take turns would do nothing. |
| Run the simulator at idle priority beside the clusters | Not done. It would still share their caches and cores' twins, and make them fail by chance. |
| Skip the scenarios in `cargo test`, which the timed part runs again | Not done. Only these keep the coordinators' folders on a disk. |
| **Make each slow program a job, which the next free cores take** | Chosen. No cluster shares cores with another job. The programs that only compute run together at the end. |

That should take about 470 s in place of 660. The job `tests` runs whatever is no job of its own, so a new program cannot be forgotten, and a renamed one fails.
On a toy workspace with the same names, each test ran once, on 16 cores and on 2, and a failure in each kind of job failed the whole.

The timed scenarios are as they were. They keep all four blocks busy until their last 20 s or so, and a better order would gain less than that.
