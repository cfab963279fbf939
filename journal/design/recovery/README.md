# Design: recovery

These decisions are about noticing a failure, taking over from it, and going on after a loss. The [bugs](../../bugs/recovery/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [failure-detection](failure-detection.md) | 2027-01-05 | How a node's silence is timed. |
| [stalled-owners](stalled-owners.md) | 2027-01-06 | Why a short deadline does not wait for a silent owner. |
| [starved-hosts](starved-hosts.md) | 2027-01-06 | Why a starved node is evicted as promptly as any other. |
| [accepting-loss](accepting-loss.md) | 2027-01-06 | How a cluster goes on after data is lost. |
| [share-of-lost-keys](share-of-lost-keys.md) | 2027-01-06 | How many keys the loss of two servers takes, and why. |
| [ledger](ledger.md) | 2027-01-08 | How every change to a budget reaches a disk once and in order, with no write waiting for that. |
| [rare-cases](rare-cases.md) | 2027-01-08 | The full rules for proofs, ids, expiry, stale tables and last indexes in 0.4.0. |
| [reading-through-a-failover](reading-through-a-failover.md) | 2027-01-08 | How readers get past the watermark of a steward that has died or paused. |
| [writes-that-outlast-a-failover](writes-that-outlast-a-failover.md) | 2027-01-08 | Where a write's time went when its steward died, under overload and on a slow disk. |
| [restore-refuses](restore-refuses.md) | 2027-01-10 | Why `restore --replace` no longer takes another restore back. |
| [room-for-an-absent-ledger](room-for-an-absent-ledger.md) | 2027-01-10 | How much of the pool an absent ledger's changes may hold, with no write waiting for them. |
| [signs-of-life](signs-of-life.md) | 2027-01-10 | How a link that is full or lossy is told from one that is cut, and why leases have their own thread. |
| [bundled-rows](bundled-rows.md) | 2027-01-10 | How a ledger folds over a million keys a second, and why its scan is still slower than a dump. |
