# Commands that were refused in part

Date: 2027-01-06

## The problem

On a busy host, loads made of 5 MB `MSET`s sometimes got `UNKNOWN` with no fault. To reproduce it, three clusters of four nodes shared four cores
with 16 spinning processes, and each took 60 `MSET`s of 500 values of 10 kB. In all three, the first `MSET` answered `UNKNOWN` after 0.4 to 0.8 s, with 382 to 452 keys stored.

No write was in doubt. The store had refused the others, as it does early when writes queue. A single `SET` would then answer `TRYAGAIN`,
but a command that has changed some keys cannot. It gave up with a second of its time left.

| Option | Verdict |
|---|---|
| Answer `TRYAGAIN` | Not built. That promises that nothing was applied. |
| Have stewards refuse later | Not built. Early refusal is what keeps single writes from ending as `UNKNOWN` under overload. |
| Have the origin insist on such writes | Not built. It does not know which writes belong together, so it would also insist on a command that was refused whole. |
| Have the port send the refused writes again | Chosen (`crates/redis/src/schedule/parts.rs`). |

A refused write waits for the port's next sweep, so an overloaded store sees it at most ten times a second. If none of the command's writes applies,
it answers `TRYAGAIN` at once, as before. Afterwards, nine loads in the same setting had no error, and the slowest `MSET` took 0.92 s.

The price is one more copy of each value of an `MSET` while its write runs, which we did not measure. Later replies on that connection also wait for the repeats.
An overload that lasts for the whole deadline, or a pool that fills during the command, still gives `UNKNOWN`.

## A value that was lost

Reading that code showed a worse fault, which came with b57da2a and was never released. Pipelined puts of one key are merged, and the merged write took the last put's value
out of its place. If the store answered `OOM`, the puts ran again one by one, and the last stored an empty value and answered `OK`. A crowded pool accepts that, since it is shorter.
The merged write now takes a copy.
