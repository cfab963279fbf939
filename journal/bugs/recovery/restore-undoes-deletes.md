# `restore` undid deletes, expiries and spends

Date: 2027-01-09

Found by an independent test of the ledger.

## How it showed

A key that was deleted while `restore` ran came back, even if it had never been lost. So did one that was deleted between two runs. A paused `restore --replace` could store a value twice, over a spend.

## The cause

`restore` read the ledger once, and then stored each value if its key was absent. It sent a write again after `UNKNOWN`. Absence does not say whether a key was lost or deleted.

## The fix

The steward decides. While the map guards a prefix, whatever removes a value leaves a marked tombstone, and a restore stores a value only where there is neither. Each write names its run, and only the run that the map has is served.
`--replace` closes the keys to all other writes until it ends, so storing twice is the same as storing once. It also scans for live keys that the ledger has forgotten, which an old dump had brought back.

## The test

`deletes_and_expiries_after_the_loss_stand_although_the_ledger_has_not_seen_them` in `crates/cli/tests/operations/ledger/restoring.rs`. `traffic.rs` beside it checks every reply through two losses, while `accept-loss`, `restore` and `load` are paused and killed. Its clients rest before each loss, so it does not cover the last second.

## The cost

A tombstone for each key that is deleted or expires under the guard, written again about once a minute. Keys take no writes during `--replace`, which also scans the cluster.

## What was not enough

Commit 74cf025f refused all deletes until the restore had ended. That kept erasures waiting, and an expiry cannot be refused.
An id for each write of `--replace` was dropped on paper: a pause or a second run can outlast any id.

An independent test of commit 66ac4412 paused a restore before its run began, and resumed it after another had ended. It reopened the keys, and brought 100 deleted ones back. A run now begins only if the guard and the runs of its keys are as the command saw them, which `a_late_beginning_reopens_nothing` checks.

## The pool outlives all stewards (2027-01-10)

An independent test of the ledger stopped it, deleted budgets, and killed all nodes at once. The pool lost power up to 5 s later, and `restore` brought the budgets back, though it counted them as doubtful.
Only a steward that lives tells the map that a dead one's pages have aged.

The leader now does so from its probes, in place of the stewards, which all proposed the same segments.

| Option | Verdict |
|---|---|
| Refuse whenever a key is doubtful | Every real power cut has such keys. Each would then need `--stale`, which also takes a ledger that is days behind. |
| Age the pages of evicted stewards | The test still failed. While most nodes are silent, none is evicted. |
| Remember the time in the leader, and tell the map at the eviction | The coordinators may lose power together with the pool. |
| Age the pages of silent stewards while a ledger is away | Chosen. A steward that comes back lowers the ages to what it has written, or a later restore would refuse a ledger that had caught up. |

The cost is that `restore` also refuses a ledger that died with all nodes and missed nothing, if the pool and the coordinators outlived them by over a second. If the coordinators died too, nothing can tell this from a power cut.
The tests are `a_ledger_is_behind_if_the_pool_has_long_outlived_all_stewards` and the one after it in `crates/cli/tests/operations/ledger/last_changes.rs`.
