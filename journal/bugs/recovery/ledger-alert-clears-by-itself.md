# The alert for a ledger that was down cleared after an hour

Date: 2027-01-10

Found as a lead by an independent test, and confirmed with `promtool`.

## How it showed

`HotshardLedgerBehind` ended an hour after a ledger had stopped. Only the warning that any process gets for failing its scrapes was left.

## The cause

A ledger that is down has no series, so the rule looked back for its last one, for one hour.

## The fix

The alert also holds for as long as it is active and its target fails its scrapes.
A count of absent ledgers from the map was not used, since a retired ledger stays in the map until the next loss.

## The test

"a ledger that stays down is behind until it is back or is no target" in `packaging/prometheus/alerts.test.yml`.

## The cost

A retired ledger must be taken out of the targets. The rule reads its own state, which Prometheus forgets if it is itself down for over five minutes.
