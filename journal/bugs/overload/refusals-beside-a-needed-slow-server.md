# Refusals beside a slow server that is needed (open)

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

The cause has changed, and about one seed in twelve still shows it, so the test runs 96. A write takes over 400 ms there, and [credit](../../design/overload/credit.md) doubles once in that time.
A flood so outruns it for over 0.5 s, and its line is taken for an overload.
