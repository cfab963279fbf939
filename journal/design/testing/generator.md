# A generator that sleeps, and the benchmark at full shape

Date: 2027-01-06

## The problem

A generator spun whenever its next request was near. At quarter scale and 1M lookups/s, ten of them
kept 7.9 cores busy for 0.5 cores of work. That hid whether the store's CPU time follows its load, and
with 40 bidders on 32 cores the spinning would compete with the store.

## What was chosen

After a turn with work, a generator sleeps until a twentieth of the auctions' limit has passed: 100 µs,
or 500 µs at full shape. After a turn without work it sleeps until the next request or answer. The
cadence is the same for every target, and latency still counts from the intended start.

The figures are from a 32-vCPU Zen 3, with `auction` at quarter scale, 4M keys and one run of 3 s for
each cell. Both sides have the store of 02224e8. A cell has the p50 and p99 in ms, then the cores used.

| Lookups/s | Spinning, 02224e8 | Sleeping, 59b32a6 |
|---|---|---|
| One node a bidder, 1M | 0.62 / 1.9, 20.9 | 0.68 / 1.1, 16.0 |
| 3M | 1.03 / 12, 22.7 | 1.11 / 2.2, 16.9 |
| 4M | 1.33 / 3.1, 23.2 | 1.56 / 3.8, 17.4 |
| 5M | 1.74 / 7.6, 23.3 | 4.5 / 197, 17.8 |
| 8M | completes 70% | completes 70% |
| Two nodes a bidder, 4M | 0.88 / 1.6, 23.5 | 0.77 / 1.4, 23.5 |
| 6M | 1.33 / 2.6, 23.6 | 1.75 / 3.9, 23.6 |
| 11M | completes 79% | completes 84% |

So sleeping frees five to six cores and leaves the saturation where it was. Close to saturation it gave a
worse latency, and the cause was not traced. A generator that drives its node saves nothing, because
that node spins.

The guess was that a wake would cost about 5 µs. On these virtual machines it costs about 20 µs, so at 1M
the generators still take 2.8 cores. At 5M they take 0.9 µs a lookup. By a profile, a quarter of that is the
wakes, a quarter the library's work on the caller's thread, and a quarter reading values that another core wrote.
The rest is drawing keys and reading the ledger. Asking for each ledger word as its key is drawn came
later and was not timed alone. A longer cadence would save wakes, but it adds its own length to the
median latency.

A generator sees an acknowledgement up to one cadence late, so a read that is stale by less than that can
pass its check. `--cadence-us 0` wakes it for every answer.

## Plain calls

With `--caller threads`, one thread makes all the calls that fell due together and waits for each in turn.
A thread for each request would have timed the scheduler: at the target's rate a bidder has hundreds of
requests under way. That variant was not built. The cost of the choice is that an auction can be seen to
end only after those that started with it, which errs against the store.

## Valkey at full shape

The same machine, with 40 generators, 20M keys and runs of 4 s. Bold passed the limits of 10 ms and 50 ms.

| Primaries | Lookups gather for | 1.5M | 2M | 2.5M | 3M |
|---|---|---|---|---|---|
| 12 | 1.5 ms, now the default | **2.0 / 3.3** | **2.4 / 4.9** | **3.3 / 7.5** | 4.7 / 13.5 |
| 12 | 0.8 ms | **2.4 / 6.9** | 3.1 / 12.4 | 4.3 / 11.7 | 4.9 / 11.4 |
| 9 | 1.5 ms | **2.1 / 4.3** | **2.7 / 7.3** | 4.3 / 13.4 | 5.9 / 11.7 |

The first row also passed 2M and 2.5M for 40 s. On a busier host, with 4M keys and at 3M, its p99 was 11.6 ms.
Gathering for 3 and 5 ms gave 13.8 and 26. With 3 ms, 8 primaries gave 25, 18 gave 35, and 6 with three I/O
threads gave 12.7. Valkey used only 23 cores at 2.5M, so more primaries on a quiet host may do better.

## Auctions that are overdue

A generator that has fallen behind starts its oldest auctions first, so with a deadline of 8 ms it would
give the store only those that have almost no time left. It therefore drops an auction that has lost half of its
time, without drawing its keys. That auction counts as failed, and the report says how many were never sent.
