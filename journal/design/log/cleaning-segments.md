# Victims, streams and segment size

Date: 2027-01-05

**The problem.** A relocation costs nearly as much as a put, and `auction` needed about 0.9 for each update.
`ycsb-a` needed so many that it failed at every rate.

## Victims and streams, in a model

`cargo run --release -p hotshard-control --example victims` models the log alone. These are relocations
for each put in the long run, with the segments 65% full.

| Victims | Uniform | Zipf 0.99 | Zipf, relocated records apart |
|---|---|---|---|
| **Least live** | 0.74 | 1.56 | **0.69** |
| Oldest | 0.75 | 1.56 | 1.56 |
| Cost over gain and age | 0.74 | 1.56 | 0.61 |
| The same, with the root of the age | 0.74 | 1.56 | 0.57 |

With one stream, skew doubles the cost and the choice of victim hardly matters. With two, weighing by age
saves up to 17% more. It does so by sometimes taking old segments that are nearly all live, and we expect
such a round to need several times the usual pace. We kept least live for its even pace, and did not
build the others into the store.

## Streams, in the store

Two nodes on an 8-core VM, with live data at 60%: `auction` on 10M keys at 1.5M lookups/s, and `ycsb-a` on
6M keys at 250,000 updates/s. Each figure is relocations for each update, in the runs after a series' first.
Each pair was measured on one VM with one binary.

| Streams | `auction` | `ycsb-a` |
|---|---|---|
| One (8dbc25b), against two | not measured | 3.2 to 3.7, against 1.3 to 1.4 |
| New and relocated (e6c60b5), against three | 0.79, against 0.66 to 0.69 | 1.3 to 1.4, against 1.2 to 1.3 |

**Three were kept**: hot, new and relocated. We had guessed that streams would do little for `auction`,
whose puts are uniform. But its increments of hot budgets are dead at once, and took room among the
features for a whole turn of the pool. The price is up to three batches in a lap, and a commit that may
wait for more servers. The updates' p99 did not show it.

## Segment size

The same runs with two streams, and the least size lowered for the trial.

| Segment | `auction`, 6.5 GiB | `ycsb-a`, 1.6 GiB |
|---|---|---|
| 1 MiB | 0.71 to 0.72 | 0.83 to 0.96 |
| **4 MiB** | 0.77 to 0.78 | 1.31 to 1.37 |
| 16 MiB | 1.08 to 1.22 | not measured |

Smaller is better, because the reserve and the open segments are counted in segments. The gain fades as
the pool grows. A record lies in one segment, and a 1 MiB value with its reply needs 4 MiB. So 4 MiB stays
the least and the default.
