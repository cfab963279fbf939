# The wake-ups of a lone command

Date: 2027-01-08

On an idle cluster, a client that waits for each reply waited 5 to 30 times as long as Valkey's ([long-values](../writes/long-values.md)). We suspected the wait for rounds. It was wake-ups.
Over 5,000 commands, the threads' counts of sleeps showed 4.7 for a `GET` and 6.8 for a `SET`, besides the client's own. Two of each were the port's, and 2.6 and 2.8 the memory servers'. A sleeping virtual CPU takes tens of microseconds to wake.

**The port drives the node while its jobs are lone** (`crates/redis/src/driving.rs`). With at most four jobs under way, and under 300 µs between them, its thread does the node's work and does not sleep.
The node's thread would have been spinning, and rests instead. The port stops if another thread wants the core.

**Threads spin for 400 µs, not 150.** A lone writer comes back to one server or steward only every 200 to 400 µs, so those spun and then slept anyway. The price is up to 250 µs more of an idle core after each dense run of light work.

These are medians in µs of `valkey-benchmark -c 1 -d 375` against `hotshard up --delay-us 10`, with the versions run in turn.

| Machine | Command | Before | Driving | And 400 µs |
|---|---|---|---|---|
| 8 cores of a busy VM | `GET` | 239, 215 | 119, 127 | |
| | `SET` | 431, 367 | 359, 351 | |
| The same, with 2 nodes and 2 servers | `GET` | 295, 207 | 119, 111 | 103, 119 |
| | `SET` | 351, 343 | 223, 215 | 167, 247 |
| An idle VM with 32 cores | `GET` | | 175, 135 | 135, 135 |
| | `SET` | | 383, 383 | 303, 279 |

On 8 cores the longer spin showed no gain, and we nearly dropped it. A `GET` is three round trips through loopback where Valkey's is one, and a `SET` up to five.
