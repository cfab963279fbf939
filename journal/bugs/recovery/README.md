# Bugs: recovery

These bugs are about noticing a failure, taking over from it, and going on after a loss. The [design](../../design/recovery/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [accept-loss-drops-cached-keys](accept-loss-drops-cached-keys.md) | 2027-01-07 | `accept-loss` deleted hot keys of pooled shards that could still be read. |
| [accept-loss-never-ends](accept-loss-never-ends.md) | 2027-01-07 | `accept-loss` never ended while a node was dead. |
| [accept-loss-waits-for-cached-keys](accept-loss-waits-for-cached-keys.md) | 2027-01-08 | `accept-loss` could wait for ever for a cached key. |
| [damaged-record-aborts-recoverers](damaged-record-aborts-recoverers.md) | 2027-01-07 | A damaged record in a tail aborted every recoverer. |
| [loss-accepted-by-itself](loss-accepted-by-itself.md) | 2027-01-08 | The store accepted a loss that never happened. |
| [nothing-is-lost](nothing-is-lost.md) | 2027-01-07 | `accept-loss` said that nothing was lost when everything was. |
| [one-bit-stops-a-steward](one-bit-stops-a-steward.md) | 2027-01-07 | One flipped bit in a large record of the tail cost all of a dead steward's keys. |
| [recovery-needed-room](recovery-needed-room.md) | 2027-01-07 | Recovery needed free room and two servers. |
| [scan-across-accept-loss](scan-across-accept-loss.md) | 2027-01-09 | A scan across `accept-loss` missed keys that were readable throughout. |
| [second-loss-after-restore](second-loss-after-restore.md) | 2027-01-07 | A second loss soon after a restore restored nothing. |
| [late-stewards-slow-a-failover](late-stewards-slow-a-failover.md) | 2027-01-09 | A paused node's open connections kept freed memory from puts for 2 s. |
| [restore-undoes-deletes](restore-undoes-deletes.md) | 2027-01-09 | `restore` undid deletes, expiries and spends. |
| [lost-page-drops-the-outage](lost-page-drops-the-outage.md) | 2027-01-09 | One lost page cost the feed a whole outage. |
| [restore-lacks-ids](restore-lacks-ids.md) | 2027-01-09 | `restore` vouched for ids that it did not have. |
| [new-cluster-makes-keys-anew](new-cluster-makes-keys-anew.md) | 2027-01-09 | A new cluster made a ledger's keys from nothing. |
| [restore-stores-stale-values](restore-stores-stale-values.md) | 2027-01-09 | `restore` stored old balances as if they were current. |
| [absent-ledger-gets-early-gap](absent-ledger-gets-early-gap.md) | 2027-01-09 | An absent ledger got a gap although the pool had room. |
| [ledger-trouble-is-unseen](ledger-trouble-is-unseen.md) | 2027-01-09 | A ledger's lag, stops and gaps went unseen, and its folder was open. |
| [false-id-reused](false-id-reused.md) | 2027-01-09 | A forgotten `HS.HSPEND` was taken for another kind of command. |
| [guarded-delete-without-slot](guarded-delete-without-slot.md) | 2027-01-09 | A delete of an awaited key was dropped if its table was full. |
| [replace-closes-other-part](replace-closes-other-part.md) | 2027-01-09 | `restore --replace` of one part closed the other part's live keys. |
| [departed-steward-hides-lag](departed-steward-hides-lag.md) | 2027-01-09 | `restore` took an absent ledger as current if the steward of its missed writes had left. |
| [upgrade-leaves-keys-unguarded](upgrade-leaves-keys-unguarded.md) | 2027-01-09 | An upgrade before a restore left lost keys unguarded. |
| [last-changes-go-unmentioned](last-changes-go-unmentioned.md) | 2027-01-10 | `restore` did not say that it may lack the last changes. |
| [departed-node-makes-a-ledger-stale](departed-node-makes-a-ledger-stale.md) | 2027-01-10 | `restore` refused a ledger that had missed nothing. |
| [gap-forgets-long-ids](gap-forgets-long-ids.md) | 2027-01-10 | With a long `--remember-ids`, a restore let repeats be charged twice. |
| [top-up-hides-ids](top-up-hides-ids.md) | 2027-01-10 | After a gap and a top-up, a restore let a spend be charged twice. |
| [loss-in-an-upgrade-hides-lag](loss-in-an-upgrade-hides-lag.md) | 2027-01-10 | After a loss during an upgrade, `restore` took a stale ledger. |
| [given-up-keys-return-after-an-upgrade](given-up-keys-return-after-an-upgrade.md) | 2027-01-10 | Keys that were given up under 0.4.0 came back at the next restore. |
| [empty-ledger-in-a-new-cluster](empty-ledger-in-a-new-cluster.md) | 2027-01-10 | An empty ledger in a new cluster reused numbers, and stayed stale. |
| [paused-restore-fills-the-disk](paused-restore-fills-the-disk.md) | 2027-01-10 | A paused `restore` filled a running ledger's disk. |
| [new-cluster-before-its-ledger](new-cluster-before-its-ledger.md) | 2027-01-10 | A new cluster makes a ledger's keys from nothing before the ledger had joined. |
| [nearly-empty-segments-give-a-gap](nearly-empty-segments-give-a-gap.md) | 2027-01-10 | A few restarts of memory servers gave an absent ledger a gap. |
| [wait-for-a-restore-has-no-alert](wait-for-a-restore-has-no-alert.md) | 2027-01-10 | No metric showed that spends got `DATALOSS` for want of a restore. |
| [dropped-ledger-gets-no-warning](dropped-ledger-gets-no-warning.md) | 2027-01-10 | `status` stopped warning of a ledger once its changes were dropped. |
| [restore-lacks-ids-of-deleted-keys](restore-lacks-ids-of-deleted-keys.md) | 2027-01-10 | After `restore`, a spend on a key that was deleted in a gap was charged again. |
| [replace-stores-nothing](replace-stores-nothing.md) | 2027-01-10 | `restore --replace` with the better ledger stored nothing. |
| [delete-is-forgotten-during-a-scan](delete-is-forgotten-during-a-scan.md) | 2027-01-10 | A key that was deleted during a ledger's scan came back at a restore. |
| [ledger-joins-during-a-load](ledger-joins-during-a-load.md) | 2027-01-10 | A ledger that joined during the load of an old dump lost its values. |
| [ledger-alert-clears-by-itself](ledger-alert-clears-by-itself.md) | 2027-01-10 | The alert for a ledger that was down cleared after an hour. |
| [replace-leaves-other-values](replace-leaves-other-values.md) | 2027-01-10 | `restore --replace` succeeded and left other values. |
| [tail-glues-a-torn-line](tail-glues-a-torn-line.md) | 2027-01-10 | `tail` glued a spend to a line that a full disk had cut short. |
| [hash-spends-fill-the-feed](hash-spends-fill-the-feed.md) | 2027-01-10 | The manual's size of a spend in the feed was wrong for hashes. |
| [replace-leaves-a-key-deleted](replace-leaves-a-key-deleted.md) | 2027-01-10 | `restore --replace --stale` succeeded without a key that another's restore had deleted. |
| [failure-after-a-move-gives-a-gap](failure-after-a-move-gives-a-gap.md) | 2027-01-10 | A node that failed just after a move gave every ledger a gap. |
