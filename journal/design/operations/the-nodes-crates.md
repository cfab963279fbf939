# The node is six crates

Date: 2027-01-10

## The problem

`node` had 39,000 lines in one crate, and only a comment said which way its imports point. They had come to point back in six places. The channel knew the pool's purposes and the callers' jobs,
and the context knew the steward's records, the steward's limit for a busy thread, the origin's waits and the node's troubles. Any edit rebuilt all of it.

## Options

| Option | Result |
|---|---|
| Keep one crate, and check its imports in CI | It needs another tool, and no build gets shorter. |
| A crate for each thread | The detached reader is a `Node` too, and its own logic was already the crate `reader`. |
| **A crate for each part** | Chosen. The compiler keeps the order, and `origin` builds beside `recovery` and `steward`. |

| Crate | Lines | Rests on |
|---|---|---|
| `channel` | 6,200 | |
| `context` | 2,900 | `channel` |
| `origin` | 3,600 | `context` |
| `recovery` | 2,000 | `context` |
| `steward` | 20,200 | `recovery` |
| `node` | 4,600 | all |

The driver's `Io` became two traits. The channel needs only `Sockets`, and so cannot end a job.

## What it costs

The whole node had been one unit of code generation, so the worry was lost inlining. Release builds before and after ran in turn, three times for 3 s, on a 32-vCPU AMD EPYC.
These are the cores used in the two runs of each for which the host withheld least, 0.5 to 13 s. The other two runs lost 326 and 32 s, and failed their rates.

| Run | One crate | Six |
|---|---|---|
| 40 bidders, 5M | 23.2, 23.7 | 23.5, 23.7 |
| 40 bidders, 6M | 24.7, 26.0 | 24.5, 25.1 |
| 10 bidders, 5M | 12.9, 13.5 | 12.5, 14.1 |

No cost shows, though one of under 5% would not.

A few helpers that the tests of several crates share are in `testing` modules, which are always compiled. A feature for them would have built the node twice, once for programs and once for tests.
The compiler no longer finds dead code among a crate's public items, so each module that no other crate uses is private.

The split added about 250 lines. `steward` is still half of the whole, and `Context` still has its public fields.
