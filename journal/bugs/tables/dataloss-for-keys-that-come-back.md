# Keys answered `DATALOSS` while a paused node still had their index

Date: 2027-01-09

An independent test of unsteady tests found it.

## How it showed

After two servers were lost, a steward was paused for 1.5 s. Of 238 readable keys, 69 answered `DATALOSS`, and then had their values again. An `accept-loss` in between would have discarded them.

## The cause

The heir saw lost tables and no bequest, since the evicted node offers its index only once it has joined again. The cleaner allowed 5 s for that, and nothing else allowed any.

## The fix

Giving lookups the same 5 s would only have moved the bug to longer pauses. So the map now marks the index of an evicted owner or giver as *stranded* if no table can be loaded (`control/src/state/bequests.rs`).
Its keys answer `TRYAGAIN`, its records are kept, `status` names the node, and `accept-loss` waits. The mark ends on any of these:

| Event | Who says so |
|---|---|
| The node is back, and offers the index or has none. | That node |
| The heir has a whole index, or a table can be loaded again. | The heir, or the map |
| The node closed its link and opened no other, or another process has its address. | The leader, by its roll (`control/src/roll.rs`) |
| `accept-loss --give-up-down-servers` | An operator |

No heir changes such a shard meanwhile. So the index now also outlasts the death of an heir, where a second change of epoch used to void it.

## The tests

- `no_key_is_called_lost_while_a_paused_node_has_its_index` in `crates/cli/tests/operations/last_index.rs`
- `an_index_outlives_a_long_pause_of_its_steward_and_the_death_of_its_heir` in `tools/sim/tests/simulate/last_index.rs`
- `crates/control/tests/cluster/stranded.rs`

## What it costs, and what it does not cover

- No cleaning round ends while an index is stranded, so a busy pool fills until the node is back or given up.
- If a node's host loses power together with its tables' servers and the coordinators run on, `accept-loss` needs `--give-up-down-servers`, unless the node starts again at the same address.
- A node that no leader has heard since the coordinators started is not waited for. Otherwise every full power cut would need that flag.
- Tables that are lost only after the shard was dealt out strand nothing. No code was written for that: it needs a mark for every shard of every evicted owner.
  `a_silent_node_is_waited_for_if_its_heirs_lose_the_tables_before_they_have_loaded_them` is expected to fail. In these two cases a key can still come back after `DATALOSS`, with its right value.

## A leader that had restarted, 2027-01-10

A review found that such a leader gave the holder up at once, since only each coordinator's own roll said who may return. A leader now puts the address and nonce of each holder that it waits for into the replicated state (`Step::AwaitHolder`).
The test is `a_silent_node_is_waited_for_by_a_leader_that_has_restarted_since`. The cost is that a holder which ends while no coordinator runs has to be started again at its address, or given up.

## Tables that are lost just after the recovery, 2027-01-10

The replicated state now remembers who had each index at an eviction, and strands it if the tables are lost later in that epoch. That needs no mark in the map, so a plain failover sends nothing more.
`a_silent_node_is_waited_for_if_its_heirs_lose_the_tables_before_they_have_loaded_them` now passes.

The memory ends with the recovery's row, 5 s after the shards were dealt out. After that the holder's node may have forgotten that life, so it would never say that it has no index, and the keys would wait for an operator.
An heir that has not loaded by then is still not covered, as when it has no room to own the shard. `a_silent_node_is_waited_for_if_its_heirs_never_load_the_tables` is expected to fail.

The cost is a field in the coordinators' snapshot. And if a node's host loses power up to 5 s before its tables' servers, `accept-loss` can need `--give-up-down-servers`, as it does when they fail together.

## Two ways in which the holder was still forgotten, 2027-01-10

- The state remembered who had an index only as long as that node's recovery, which is 5 s. It now remembers until the shard's epoch changes, the node offers the index, or its process is known to have ended. The node in turn remembers its earlier lives, so that it can say that it no longer has one.
- If all coordinators restarted while the node was paused, none had heard it, and so none waited for it. They now wait for such a node as for any other.

The cost is after a power cut of everything. If a steward does not come back at its address, its keys answer `TRYAGAIN` and `accept-loss` names it and refuses, until the operator gives it up. Nobody else can know that it is dead.

The tests are `a_silent_node_is_waited_for_if_its_heirs_never_load_the_tables` and `a_silent_node_is_waited_for_although_no_coordinator_has_ever_heard_it` in `crates/control/tests/cluster/stranded.rs`.
