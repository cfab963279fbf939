# A ledger's lag, stops and gaps went unseen, and its folder was open

Date: 2027-01-09

Found by an independent test of the operator's tools.

## How it showed

The lag showed milliseconds while the coordinators' disks stalled and spends were not stored, and fell to zero at a restart. A ledger on a full disk raised no critical alert, and one that came back to a gap raised none. Any user could read a folder that existed before.

## The cause

A ledger sees only segments that the map lists. The lag began at the start of the process. The alerts needed unbroken series. The folder's mode was set only at its creation.

## The fix

A ledger has a quiet map changed once a second, and counts as behind while that fails. It stores how far it is complete. The alert for the lag also fires for a series that has vanished, and a gauge shows a recent gap. The ledger closes its folder to other users.

## The test

The last two tests in `crates/cli/tests/operations/ledger/restoring.rs`, and `packaging/prometheus/alerts.test.yml`.

## The cost

An idle cluster with a ledger stores one command a second. A retired ledger raises an alert for an hour. A consumer must be the folder's owner or in its group.
