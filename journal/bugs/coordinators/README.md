# Bugs: coordinators

These bugs are about the coordinators, their restarts and their replacement. The [design](../../design/coordinators/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [blind-start](blind-start.md) | 2027-01-07 | Coordinators that started without the pool never checked their folders. |
| [copies-beside-running-originals](copies-beside-running-originals.md) | 2027-01-10 | Coordinators that were cut from the pool went on granting leases beside their copies. |
| [dead-empty-server-held-up-a-power-cut](dead-empty-server-held-up-a-power-cut.md) | 2027-01-07 | A server that was dead before a power cut stopped the restore. |
| [drain-ends-takeover](drain-ends-takeover.md) | 2027-01-07 | A drain ended a pending takeover. |
| [earlier-drain-ends-takeover](earlier-drain-ends-takeover.md) | 2027-01-08 | A drain that began before a takeover could shrink the pool during it. |
| [emptied-folders-stay-newcomers](emptied-folders-stay-newcomers.md) | 2027-01-07 | Coordinators with emptied folders stayed newcomers, and then stopped all reads. |
| [empty-servers-held-up-a-restart](empty-servers-held-up-a-restart.md) | 2027-01-07 | Dead servers that held nothing stopped a coordinator's restart. |
| [far-coordinators](far-coordinators.md) | 2027-01-07 | With 80 ms between coordinators, a failover took 3 to 5 s. |
| [folder-brought-back-is-overwritten](folder-brought-back-is-overwritten.md) | 2027-01-07 | A folder that was brought back after a refused takeover was overwritten. |
| [give-up-ends-takeover](give-up-ends-takeover.md) | 2027-01-07 | `accept-loss --give-up-down-servers` ended a pending takeover. |
| [joins-in-doubt-take-the-seats](joins-in-doubt-take-the-seats.md) | 2027-01-07 | A leader in doubt admitted nodes that it could not tell. |
| [lost-folder-had-an-open-entry](lost-folder-had-an-open-entry.md) | 2027-01-10 | The loss of the only folder with an open entry stops the coordinators (open). |
| [lost-folder-revives-replaced-run](lost-folder-revives-replaced-run.md) | 2027-01-07 | A lost folder let a replaced coordinator count again. |
| [misrouted-name-was-a-witness](misrouted-name-was-a-witness.md) | 2027-01-07 | A name that led to the wrong server counted as a witness. |
| [namesake-ends-takeover](namesake-ends-takeover.md) | 2027-01-07 | A new server under a cut-off server's name ended a pending takeover. |
| [nodes-stayed-with-a-replaced-coordinator](nodes-stayed-with-a-replaced-coordinator.md) | 2027-01-09 | Nodes stayed with a coordinator that had been replaced. |
| [one-bit-in-the-era](one-bit-in-the-era.md) | 2027-01-07 | One flipped bit in one memory server stopped every coordinator. |
| [other-clusters-coordinator](other-clusters-coordinator.md) | 2027-01-07 | Another cluster's coordinator kept an empty one from serving. |
| [own-name-on-loopback](own-name-on-loopback.md) | 2027-01-09 | Hosts that resolve their own name to loopback stayed down after a power cut. |
| [parent-folder-had-to-be-readable](parent-folder-had-to-be-readable.md) | 2027-01-09 | A coordinator did not start unless it could list its folder's parent. |
| [power-cut-with-names](power-cut-with-names.md) | 2027-01-07 | With servers listed by name, a cluster did not come back from a power cut. |
| [removed-server-still-in-use](removed-server-still-in-use.md) | 2027-01-08 | `remove --lose-data` let both sides of a takeover serve. |
| [replace-not-agreed](replace-not-agreed.md) | 2027-01-07 | Each coordinator kept its own idea of a replacement. |
| [replace-serves-stale-map](replace-serves-stale-map.md) | 2027-01-07 | `replace` served a map that the stamps showed to be stale (partly open). |
| [replaced-majority-returns](replaced-majority-returns.md) | 2027-01-07 | Two replaced coordinators came back and led a second cluster. |
| [restart-just-after-power-cut](restart-just-after-power-cut.md) | 2027-01-07 | With one coordinator down, a restart just after the pool lost power leaves no leader (partly open). |
| [restart-with-half-the-pool](restart-with-half-the-pool.md) | 2027-01-08 | With one coordinator and half of the servers down, another coordinator's restart stops the store (partly open). |
| [restart-with-one-down](restart-with-one-down.md) | 2027-01-07 | Of three coordinators, one was down and one restarted, and the store stopped. |
| [same-address-two-majorities](same-address-two-majorities.md) | 2027-01-07 | Two leaders, when a replacement had its predecessor's address. |
| [seats-run-out](seats-run-out.md) | 2027-01-07 | After 512 joins with no steward, no node could join again. |
| [second-address-never-tried](second-address-never-tried.md) | 2027-01-09 | A name's second address was never tried if the first dropped packets. |
| [survey-closes-its-link](survey-closes-its-link.md) | 2027-01-07 | A survey of a very large pool closed its link. |
| [takeover-shrinks-the-pool](takeover-shrinks-the-pool.md) | 2027-01-07 | `add` and `remove` gave new coordinators a majority of the pool. |
| [takeover-with-a-stale-log](takeover-with-a-stale-log.md) | 2027-01-07 | Newcomers took the pool over with a log that the old majority had left behind. |
| [unfit-leader](unfit-leader.md) | 2027-01-07 | A coordinator that could not do a leader's work kept the lead, or was offered it without end. |
| [waits-began-again-with-each-leader](waits-began-again-with-each-leader.md) | 2027-01-07 | Waits began again with each leader. |
| [woken-majority-gave-up-on-the-pool](woken-majority-gave-up-on-the-pool.md) | 2027-01-08 | Replaced coordinators that woke went on if one visit to the pool failed. |
| [woken-majority-outran-the-pool](woken-majority-outran-the-pool.md) | 2027-01-07 | Replaced coordinators committed an entry on waking, before the pool could object. |
| [copy-in-a-seat-that-was-left](copy-in-a-seat-that-was-left.md) | 2027-01-10 | A copy that passed for an heir let both sides of a cut serve. |
| [late-server-was-not-compared](late-server-was-not-compared.md) | 2027-01-10 | Coordinators that waited for the last servers did not compare their stamps (the fix left an outage open). |
| [older-folders-passed-their-hosts-stamps](older-folders-passed-their-hosts-stamps.md) | 2027-01-10 | Two older folders passed their hosts' stamps, and overwrote the third's log. |
| [restarts-with-one-server-left](restarts-with-one-server-left.md) | 2027-01-10 | With under half of the servers, a coordinator that restarted granted no lease. |
| [stale-stamp-on-the-host](stale-stamp-on-the-host.md) | 2027-01-10 | A stale stamp on the host let an older folder vote, and a good one could be lost. |
| [takeover-with-no-leader](takeover-with-no-leader.md) | 2027-01-10 | A pending takeover never ended if a coordinator died before the election (partly open). |
| [lone-coordinator-marked-an-era](lone-coordinator-marked-an-era.md) | 2027-01-10 | A lone coordinator ended a takeover, and its era shut the others out. |
| [majority-at-former-addresses](majority-at-former-addresses.md) | 2027-01-10 | The manual's replacement of a majority never ended at addresses that it had once left. |
| [returned-server-is-never-read](returned-server-is-never-read.md) | 2027-01-10 | With one coordinator dead, a pending takeover never reads an empty server that comes back (open). |
| [many-servers-stalled-the-leader](many-servers-stalled-the-leader.md) | 2027-01-10 | With 159 servers and 1,024 shards the leader was never idle, and its entries and probes did not leave. |
