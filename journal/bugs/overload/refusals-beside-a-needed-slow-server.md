# Refusals beside a slow server that is needed

Date: 2027-01-10

Found by a sweep of the simulator.

## How it shows

Five of 5,625 seeds with `--slow` ended a request in a `TRYAGAIN` that nothing excused. No answer was wrong.

| Seed | The slow server | Why the pool needed it |
|---|---|---|
| 902888 | 100 ms late, under floods of requests | It was one of two. |
| 400113 | Up to 523 ms late | Another rack had been lost. |
| 403239 | 263 ms late | Links to another server were cut. |
| 410448, 411117 | Over 500 ms late | A rack had been lost. |

## The cause

It was not traced, and no fix was tried. In the first, puts are refused after about 0.3 s, which looks like the shedding of an overload.
The promise for a late server holds only if the cluster can do without it, but another says that an overloaded server costs only time. So we did not widen the simulator's excuse.

## The test

`a_late_server_that_is_needed_causes_no_refusal` is expected to fail. It has the first seed's plan, which fails with 16 of 24 other seeds for the dice.

## With credit

A write takes over 400 ms there, and the old rules refused one that had waited 250. With [credit](../../design/overload/credit.md), one seed in twelve still failed, since a line that had not emptied for 0.5 s passed for an overload.
Once only a wait of 0.5 s did, 96 seeds passed, and the test is no longer expected to fail. A longer flood can still outrun credit, which doubles once in the time of a write.

The test later failed again in one seed of twelve, and was marked so. It passes since [a sender that does not fill its window is never cut](../../design/overload/windows-and-noise.md). The other four seeds were not run again.

It failed once more, in seed 26 of 96, and passes since [the changes for a late steward](../../design/overload/patience.md).
