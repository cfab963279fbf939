# `restore` did not say that it may lack the last changes

Date: 2027-01-10

Found by a review of [an earlier fix](restore-undoes-deletes.md).

## How it showed

If a steward died together with both servers of its last pages, `restore` stored the values from before those, and reported plain success. A new cluster did the same for any ledger, however far behind.

## The cause

A hole of under a second left no trace in the ledger, and nothing said whose keys it concerned.

## The fix

The map notes the shards that leave a steward at each border. The ledger keeps those of such a hole in doubt, and `restore` counts their lost keys, and all of another cluster's. A ledger also remembers across a restart which stewards have lost a segment.

## What is left

The changes themselves are gone. No write waits for a disk, so a write that is acknowledged just before the loss leaves the same folders as none at all.

| Option | Why not |
|---|---|
| `restore` refuses unless a flag accepts that. | It would refuse after every power cut, and there is nothing better to restore. |
| An idle steward tells the coordinators before it writes again. | Only an idle cluster gains, a new cluster has lost those folders, and stalled coordinators would stop spends. |

Neither was built. `tools/known-issues/cases/restore_undoes_a_last_delete.py` shows the loss.

## The test

`ledger::last_changes`, and `feed::a_ledger_knows_whose_last_changes_went_with_two_servers` in the simulator. Its check of the feed used to excuse every missing change after any gap. It now excuses only those in doubt, and held for 500 seeds of that plan and 500 random ones.

## The cost

`restore` reads the values once more, and looks up each key in doubt. The map has a list of shards for each border.
