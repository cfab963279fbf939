# A lone table of an earlier release can serve an old value (open)

Date: 2027-01-07

Found by a tester of the fixes for upgrades.

## How it showed

A budget was spent under 0.2.0, and one bit of its slot was flipped in one table, chosen so that it led to an older record of the key. The other table's server was paused across the upgrade. The old value was read, and a spend made it final, in 3 runs of 3. Release 0.2.0 does the same.

## The cause

Slots of the earlier releases have no check. [Refusing every key](bug-upgrade-refuses-keys-that-exist.md) of such a table had closed this, at the price of an outage. Serving the keys whose records check out opened it again.

## The fix

None was tried yet. A slot could be believed only if the trailer of its record's batch has the same slot and version. Otherwise that change has to be undone.

## The test

The case `lone_old_table_serves_old_value` is expected to fail.

## The cost

None yet.
