# Bugs: clocks

These bugs are about wrong clocks, frozen machines and expiry.

| Entry | Date | Subject |
|---|---|---|
| [clock-step-forgets-ids](clock-step-forgets-ids.md) | 2027-01-07 | A step of the wall clocks made ids be forgotten. |
| [clock-step-outlives-its-fix](clock-step-outlives-its-fix.md) | 2027-01-07 | A wrong time outlived the correction of the clocks. |
| [early-expiry](early-expiry.md) | 2027-01-07 | Keys expired early, by a coordinator's clock or a network delay. |
| [first-grants-hide-a-wrong-clock](first-grants-hide-a-wrong-clock.md) | 2027-01-07 | The first grants after a freeze let a wrong wall clock delete keys. |
| [frozen-in-a-move](frozen-in-a-move.md) | 2027-01-07 | A steward frozen during a move answered stale reads. |
| [frozen-node-stale-reads](frozen-node-stale-reads.md) | 2027-01-07 | A node that was frozen with its clocks answered stale reads. |
| [frozen-nodes-serve-expired-keys](frozen-nodes-serve-expired-keys.md) | 2027-01-07 | Frozen nodes served keys past their expiry. |
| [frozen-reader-serves-expired-keys](frozen-reader-serves-expired-keys.md) | 2027-01-07 | A thawed reader served another node's expired key. |
| [frozen-steward-applies-after-unknown](frozen-steward-applies-after-unknown.md) | 2027-01-07 | A frozen steward applied a write after it had ended as `UNKNOWN`. |
| [last-node-forgot-its-clock-was-wrong](last-node-forgot-its-clock-was-wrong.md) | 2027-01-07 | The last node forgot that its clock was wrong. |
| [moved-coordinator-looks-like-a-freeze](moved-coordinator-looks-like-a-freeze.md) | 2027-01-07 | A coordinator that moved to another host looked like a freeze. |
| [old-servers-hide-a-freeze](old-servers-hide-a-freeze.md) | 2027-01-07 | With memory servers of 0.2.0, a frozen steward applied writes after `UNKNOWN`. |
| [restarted-coordinators-hide-a-freeze](restarted-coordinators-hide-a-freeze.md) | 2027-01-07 | Coordinators that restarted, or were frozen too, hid a steward's freeze. |
| [untimed-read-blocks-refusals](untimed-read-blocks-refusals.md) | 2027-01-07 | One read of an expired key turned refusals into `UNKNOWN`. |
| [unknown-with-no-clock](unknown-with-no-clock.md) | 2027-01-10 | A write applies after `UNKNOWN` if a reader and the memory servers are frozen (open). |
| [witnesses-frozen-with-the-steward](witnesses-frozen-with-the-steward.md) | 2027-01-08 | A steward that was frozen with its witnesses applied writes after `UNKNOWN`. Replaced by [one-running-clock](../../design/clocks/one-running-clock.md). |
| [writes-outlast-a-suspend](writes-outlast-a-suspend.md) | 2027-01-09 | The Redis port kept time on a clock that stops in a suspend, so writes applied seconds late. |
| [writes-outlast-a-freeze](writes-outlast-a-freeze.md) | 2027-01-09 | A frozen node applied the commands that lay in its sockets. |
| [old-writes-after-a-rejoin](old-writes-after-a-rejoin.md) | 2027-01-10 | A frozen node that joined again applied old writes before it had found its freeze. |
| [freeze-taken-for-drift](freeze-taken-for-drift.md) | 2027-01-10 | A freeze at the end of a long cut was taken for drift, and old writes applied. |
| [returning-clock-looks-like-a-freeze](returning-clock-looks-like-a-freeze.md) | 2027-01-10 | The return of a server with a fast clock made every node refuse writes. |
| [server-frozen-with-the-writer](server-frozen-with-the-writer.md) | 2027-01-10 | A memory server that was frozen with a node hid the freeze. |
| [late-replies-look-like-a-freeze](late-replies-look-like-a-freeze.md) | 2027-01-10 | Drift behind late replies passed for a freeze, and keys expired early. |
| [write-dated-after-its-end](write-dated-after-its-end.md) | 2027-01-10 | A thawed steward dated a write by a wall time after its `UNKNOWN`, so its key lived too long. |
