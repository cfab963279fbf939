# Trying to break the request path

Date: 2027-01-10

**No write applied twice, out of order or after `TRYAGAIN`.** One older weakness showed: on a busy host, pipes pass for live clients.
The runs used development builds on four crowded cores. "Before" is 5bc1cf57, and "after" has all changes up to d6d19d57.

## Bytes that the port has read ahead

The port now [reads ahead](../bugs/redis/a-backlog-taken-for-a-pipe.md). A pipe sent up to 400,000 commands of the form `SET key number GET` to 5,000 keys, beside 200,000 lookups a second. Each reply names the write before it, so the replies and a closing read show any change of order.

| What happened | Runs | Result |
|---|---|---|
| Nothing, or the client half-closed | 4, two with TLS | All 100,000 were answered, in order. |
| The client reset or closed the connection, with 20 MiB sent | 4, one with TLS | About 10,000 more writes applied, within 0.3 s. Before, it was 9,000. With TLS it was 28,500, within 0.7 s, since that socket had grown to 2.6 MB. |
| The node was paused for 0.3 s or 0.9 s | 3, one with TLS | No reply was wrong. |
| The node was paused or frozen for 2.2 s, and 500 of the keys were written through another node | 5, one with TLS | No old write undid a new one, whether the client gave up or stayed. |
| Twelve pipes ran at once, and were reset | 1 | No reply was wrong, and the node had 293 MiB at most. Few of their writes yielded, so the bound for all connections may not have been reached. |

## Pipes that pass for live

`valkey-cli --pipe` ran for 1.7 s, beside 200,000 lookups and 3,000 live writes a second. A run counts as live if under half of its commands yielded.

| Pipes to one node | Build | Runs | Live | Runs with failed lookups | Longest request, ms |
|---|---|---|---|---|---|
| 1 | Before | 12 | 2 | 0 | 97 |
| 1 | After | 12 | 3 | 0 | 111 |
| 8 | Before | 12 | 12 | 0 | 253 |
| 8 | After | 12 | 12 | 1, with 820 keys | 460 |

No live write failed. Sixteen more runs printed each verdict, on a still busier host. One of them failed 1,760 keys, and the longest request took 584 ms.
**The look ahead gave no pipe a pace in any of them.** Two older rules in `client/src/flow.rs` did the harm:

- A job has 5 ms to fill its window. When the port's turns are longer, its first read counts as the whole window, which was often 123 writes. The next read then looks like growth.
- If the port empties the socket once after that, those writes become the client's pace. A thousand of them allow 80,000 writes a second.

We changed neither. Both rules protect live clients, and a live client that is taken for a pipe fares worse than the neighbours of a pipe. `a_pipe_whose_server_takes_long_turns_is_bulk` is expected to fail.
The next thing to try is to count the onset in the port's turns, and not in time.

## Old writes in an overload

All three servers were stopped for 60 ms in every 64, under 20,000 writes of 5 KB a second. Forty more clients sent `INCR` to two hot keys and 3,000 cold ones. [The rule](../design/overload/old-writes.md) left every counter exact.

| Build | A node and a server die | Large writes completed | `UNKNOWN` | Hot `INCR`s completed, and refused |
|---|---|---|---|---|
| Before | No | 125,319 | 0 | 2,266 and 2,326 |
| After | No | 141,279 | 0 | 3,137 and 5,159 |
| Before | Yes | 79,433 | 1,031 | 1,600 and 7,432 |
| After | Yes | 86,254 | 0 | 3,075 and 4,749 |

Each row is one run. The rule looks only at the wait of a key's first write, so it also refuses newer ones behind that if they are short of time. We only read that, and ran no short deadlines.

The rule's simulated test had been moved from three servers to four. It passes on three with the final rule, and now runs on both.

## The standby's timer

Two threads drove one node in short bursts, and walked away 3,400 times for up to 0.9 s. A third thread's 2,927 lookups took 14 ms at most, and the node kept its lease.
By reading, each setting of the timer is at most one standby ahead, so no order of two settings can leave the node's own thread asleep.

## Full links

With [the log's new window rule](../bugs/overload/a-window-stuck-at-its-least.md), the scenarios `full-links`, `overload`, `overload-and-double-failure` and `rude-callers` passed once each.
So did the loads on links of 100 Mbit/s, on one narrow link and beside late servers, with no eviction. Twelve simulated seeds with 14 nodes on three servers had the same figures with the rule and without, within 3%, and one gave `UNKNOWN` in both.

A wider cluster showed a cost of another change:

```sh
hotshard-sim SEED --links full --nodes 24 --servers 3 --under-way 60 --value-bytes 1500 --seconds 5
```

Since 3af76b34, [rare lookups no longer pace a node](where-writes-stand.md). We take it that dense writes then leave in more frames, which full links pay for, but did not count them. Each cell has the puts that completed.

| Seed | Before | With all changes | The same with the former pacing |
|---|---|---|---|
| 102 | 61,693 | 55,314 | 61,693 |
| 107 | 59,011 | 47,239 | 59,011 |
| 115 | 42,502 | 35,636 | 42,502 |
| 117 | 54,100 | 43,721 | 54,100 |
| 101 | 58,289 | 57,677, and 19 bounces | 58,289 |
| 106 | 14,598 | 9,252, with 5 evictions and 164 `UNKNOWN` | 12,984, with no eviction and 6 `UNKNOWN` |

Of 14 seeds that were not chosen for their result, five lost 10 to 20%, and the others stayed within 6%. None of them had a bounce, an eviction or an `UNKNOWN`.
Seeds 101 and 106 are listed because they failed, so they do not show how often that happens. Both also fail with the window rule switched off.

**We kept the new pacing.** The former one is in 15ecd59d. With it, two of 21 simulated tests failed that pass without it: `no_put_lacks_room_while_a_steward_is_paused_for_a_third_of_the_time`, with 1,653 `OOM`, and `a_double_failure_in_an_overload_gives_no_unknown`.
We did not trace them. Both scripts fail in a few seeds on any build, so any change of timing can turn them. The next thing to try is to pace a node that has many writes under way, however rare its lookups are.
