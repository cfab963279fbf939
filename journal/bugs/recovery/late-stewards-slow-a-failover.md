# Late stewards make a failover in a small pool take over 2 s

Date: 2027-01-09

[A tester](../../measurements/breaking-early-rounds-and-upgrades.md) saw 2.7 s while stewards were 90 to 120 ms late. The scenario `late-stewards` shows it, and is not in CI.

It is mostly puts that wait for room. The same faults ran in two pools, on eight cores of which the host withheld about a third.

| Each of five servers has | Segments cleaned | `TRYAGAIN` | `recovery_ms` |
|---|---|---|---|
| 160 MiB | 391, 401, 416 | 49,811; 108,270; 33,017 | 4,133; 2,101; 1,855 |
| 1,500 MiB | 0 | 276; 528; 214 | 2,424; 1,445; 1,304 |

The small pool's head start is at most an eighth of it, and lasts these puts under a second. A round needs several round trips of each steward, and its room is free only after a barrier, which waits for a late or paused one too.
We did not trace the 2,424 ms in the large pool, and at first tried no fix.

## The cause was the paused node's connections

We had blamed the late stewards' rounds, and then suspected a late recoverer. A trace of the leader's ticks showed neither. Both late nodes had given up their shards before the pause.
The eviction came 0.5 s after it, and the barrier passed 0.15 s later. But then 18 to 26 cleaned segments stayed out of use for another 1.4 s.

Memory is used again only when no evicted node has a connection to its server. A paused node closes none, and a server gives one up after 2 s of silence. So any pause or cut stopped puts for that long, if the free room was short.

| Option | Verdict |
|---|---|
| A shorter timeout | Not built. It would also close the links of nodes that are only busy. |
| The server closes a connection whose fence word is raised | Not built. The server would have to know what a fence is, and running servers would not gain. |
| **The recoverer shakes hands in the evicted node's name, and hangs up** | Chosen (`047b024a`). A server already keeps only one connection for each incarnation. |

It does so only once the fence is raised there, so the node can write nothing on a new connection. What counts as swept has not changed. One member does it, once, since each would take another's link for the node's.
If that member cannot reach the server, the timeout still applies.

These are dev builds on six cores, in turn. The host withheld 8 to 10 s from each run.

| | Before | After |
|---|---|---|
| `TRYAGAIN` | 6,268; 46,534; 13,944 | 236; 173; 212 |
| `longest_sweep_ms` | 1,884; 1,745; 1,534 | 1,277; 1,195; 1,215 |
| `recovery_ms` | 2,045; 1,770; 1,490 | 1,720; 1,817; 1,373 |

On a calmer host the old code had 150,756 and 152,295 refusals. The new code has no run on a calm host.
It includes [a change for long links](../../design/log/cleaning-round-ends.md#the-auctions-that-failed). Without that, it had 473 and 270 refusals, and a `recovery_ms` of 1,527 and **2,030, which misses the limit**.

In all five new runs, the longest recovery was from the slowing and not from the pause. On the calmer host that took about 1 s, until the late stewards' shards had moved. We did not trace why it doubles on a starved one.

The simulator then no longer caught the lack of `ForwardOnly` or `WholeCircle`, whose scripts need an evicted node's late verbs. Those two tests now run both ways with no sweep, and catch it in runs 1 and 242.

## Seed 720289 was the check's fault

With `--damage`, it failed with "is in the group, but failed". A damaged log waited for its other replica, on a server that the group was cut from, [as it must](../../../docs/internals/damage.md).
That steward's one shard had no key, so every lookup was served, and only counts were refused. The check allowed the waiting shard, but took the counts for a failed node.
It now allows `TRYAGAIN` for a count or a scan while such a log waits (8a6f971c). Another tester read that change, and accepted it.
