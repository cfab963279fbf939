# A sweep of seeds, and a check of what the simulator excuses

Date: 2027-01-08

## The seeds

Seeds 220321, 400334, 240462 and 240991 had failed earlier. They passed before any change, since their traces had shifted, so we swept for their like, with [relays](../design/placement/relays.md) in place. No seed gave a wrong answer.

| Flags | Seeds | Failed |
|---|---|---|
| `--racks --slow --freeze` | 1,200 from 400000 | None |
| `--scarce --damage --damage-tables` | 600 from 240000 | None |
| None | 20,000 from 0 | 6614, 7736, 9879 and 19853, each by a `TRYAGAIN` with no excuse |

The first two have the theme `Calm`, as 220321 had. An heir refuses a write that has too little time left for a new stamp. Its origin took any steward's refusal for overload, and for a second refused every write that had waited 100 ms.
Now a refusal is no such sign if the write was short of time and had waited under 100 ms. On the same commit, that mends 6614. Seed 9879 has such refusals before its failure too.

Seed 7736 then fails 74 ms later, because in a burst such a write had waited 186 ms. The origin could only guess at the reason, so we took the guess out.
A steward now answers `Shed` when its line has overflowed, and no other reply counts as a sign of overload.

### A second sweep

This one had that reply and [two more fixes](../design/recovery/writes-that-outlast-a-failover.md#two-rare-failures), as in 2c6bcbc7 but on a slightly older base.

| Flags | Seeds | Failed |
|---|---|---|
| None | 20,000 from 0 | None |
| `--racks --slow --freeze` | 300 from 410000 | None |
| `--scarce --damage --damage-tables` | 300 from 510000 | None |
| `--ledger --campaigns` | 300 from 610000 | None |

A seed takes about 0.5 s of CPU. The 20,000 took 34 minutes on eight threads of a busy host, and the fastest thousand took 50 s.

## The long fault scenarios

We ran each but `soak` on eight cores, with `Shed` and without the other two fixes. Every history passed.

| Scenario | Its limits on time |
|---|---|
| `heavy-double-failure`, `heavy-killed-in-move`, `heavy-rack-lost`, `many-shards`, `forty-nodes` | Held |
| `heavy`, `heavy-paused-owner` | They served too few requests while other programs took over half of the cores, and held in a second run without those. |
| `heavy-repair` | Missed. Alone on its cores it served 359,000 requests a second, with a p99 of 18 ms and 4,141 refusals in the repair. On shared cores it served 88,000. |
| `heavy-server-restarts` | Missed, with 38,088 refusals |
| `heavy-partial-cuts` | Missed, with 2,897 to 8,849 refusals in each measured span |
| `forty-nodes-cuts` | Missed, with 277,000 requests a second. It asks for 24 cores. |

The three `heavy` ones that missed also refused requests while no fault was on. So we think that their load overloads eight cores, but we did not run them on more.

## The excuses

One who had not written `excuses.rs` compared it with the promises, and with that of 0.3.0. It excuses errors and the time of an expiry, and never a wrong value.

| What it excuses | In 0.3.0 | By the promises |
|---|---|---|
| `UNKNOWN` and `TRYAGAIN` on every node, throughout any pause or cut and for 2.4 s more | The same | Too loose. Other nodes' clients are promised no `UNKNOWN` in a pause, and service within 2 s. Only scripts, the check of fixed cuts and fault scenarios held the store to that. |
| `TRYAGAIN` on all shards while one former table is alone, and every error once its twin is gone | No such fault | Too loose, since that takes only one server. It is a known issue of upgrades. |
| An expiry up to 600 ms early, when one node's clock is wrong | The same | Too loose if the coordinators can show that clock wrong. |
| An expiry up to 1.2 s late when one node's clock is ahead, or by its whole step if it started alone | At most 600 ms | Allowed |
| Refusals for 2 s after a rack dies or a part turns slow, and a slow node's own errors | No such faults | Allowed |

The first is now narrower. A pause of a node or a coordinator, with no other fault near it, excuses on other nodes only what a crash would.
Our first draft forgot that the paused node's own clients may get `UNKNOWN`. Seeds from 8,000 on ran with it, and those that failed only so are not in the table.
