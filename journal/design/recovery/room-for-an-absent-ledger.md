# An absent ledger gets the room that live data leaves

Date: 2027-01-10

## The problem

The pool kept an absent ledger's changes in an eighth of its room, and in 1/128 as soon as free segments ran short. [Two cases](../../bugs/recovery/absent-ledger-gets-early-gap.md) then gave billing a gap in a pool that was nearly empty:

- Half of the pool was garbage, and a server failed. Free segments ran short for a moment, before the cleaner had freed any.
- A small pool cannot keep the feed's segments apart, so a dozen pauses of servers used up the eighth.

The rule ran in the replicated state, which knows the free segments but not the live data.

## The options

| Option | Verdict |
|---|---|
| Keep the eighth through any shortage | It mends the first case only. In a pool that is 75% live and has lost a server, puts would wait for the ledger. |
| Reserve segments when a ledger joins | They would be idle nearly always, and a small pool has none to give. |
| Let the leader decide from its count of live bytes | Chosen. |

The ledger may hold all that the live data leaves. When puts are about to stop, it is dropped only if it holds over half of that, since the rest is garbage that cleaning will free.
At 60% live that half is about the old eighth. In a nearly empty pool it is about a third.

## What the simulator showed

A pool of 240 segments had 145 to spare. The ledger was away, and followed 55% or all of the writes, which filled 300 segments a second. With no followed key, puts never stopped in 10 seeds.

| Rule | Seeds in which puts stopped for a moment, at 55% | With all writes followed |
|---|---|---|
| Drop when the headroom is down to 1/128 of the pool | The one that was traced | 7 of 10 |
| Drop when it is down to half a reserve | 2 of 30 | 7 of 30 |
| The cleaner also counts no gain for a victim that will be retained | 0 of 30 | 6 of 30 |

We first blamed the last six on the retained segments. In the three that we traced, the headroom was 30 segments or more, and they waited for a barrier, which the dead ledger held up until its eviction. Any node's death does that, and dropping the ledger would not help.
So the rule looks at the room that is about to be free, and not at whether puts are stopped.

## The cost

A pool whose ledger is away for long is fuller, so cleaning costs more, up to what it does in a pool that is about to be crowded. The map keeps a row for each retained segment.

## The tests

The last four in `tools/sim/tests/simulate/feed.rs`. Three of them failed under the old rule, and the fourth checks that puts never stop. The case `garbage_drops_an_absent_ledger` is listed as fixed.
