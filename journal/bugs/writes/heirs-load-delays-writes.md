# An heir's reading of a key's ids delayed each of its writes

Date: 2027-01-10

Found while tracing a failure of CI in `ids_refused_after_move`.

## How it showed

That case allows a key with 24 million ids a wait of 0.5 s in a rolling restart. An idle run had 0.45 s, where [the fix](ids-refused-after-a-move.md) had measured 0.1.
On crowded cores, write after write took 0.1 to 0.34 s for as long as the heir loaded.

## The cause

The heir kept 256 reads of chunks under way, about 60 MB. A write that the giver had let through waited behind them, on the link and in the heir's turns.

## The fix

While a giver answers, the heir reads 16 chunks at a time. After a failover writes wait for the whole load, so that still reads 256.

| On six crowded cores of a busy host | Restarts | Longest wait |
|---|---|---|
| Before | 2 | 0.31 s |
| Before, beside a compiler | 2 | 7.66 s, after the heir was evicted |
| After | 6 | 0.10 s |
| After, beside a compiler | 2 | Just under 0.5 s |

## The test

`a_load_leaves_room_for_the_writes_that_a_giver_lets_through` in `ids/giver.rs`, and the case.

## The cost

Over a slow link the load takes longer, and a giver that leaves stays for that long. It was not measured.

## The case's set-up

CI failed because the case had to make 21.6 million ids in 130 s, and a slow host made 20.5. [Keeping the cores awake](../../design/testing/cores-that-wake-late.md) had only made that rarer.
It now goes on until all 24 million have applied, and keeps them for an hour. The verdict and its limit are unchanged. The runner ends a case after 900 s, where it was 300.

Two wrong guesses cost time. We took slow loading for the pacing of bulk writes, and mixed lookups in, which made it no faster.
And loops of idle priority, each in a session of its own, starved the test. The kernel shares a core among sessions before it looks at priorities.
