# A coordinator's folder of 0.4.0 would not have opened

Date: 2027-01-09

## How it showed

A reading of all changes since 0.4.0 found it before any release had it. That work had gone on as if 0.4.0 were still open, so no test started from that release.

## The cause

The map had gained a field, the links new messages and the pool a new kind of id, all under the old versions. Five steps also had new effects under 0.4.0's rules:
where tables are placed, when a replaced block is retired, who may report a shard as cleaned, the mark of an uncleaned pool, and the guard of keys that await a restore.
A replay of that release's log would have given a map that is not the pool's.

## The fix

The links and the pool are at version 5, and the folder at 1.6. `state/upgrade/v0_4.rs` reads the old snapshot, and each of those steps keeps its old effect until the log adopts `Rules::V0_5`.

Two things had assumed that they happen only once in a cluster's life. Adopting rules dealt the servers' sides anew, and raising the pool's format cleared the marks of logs without footers. Both now look at where the cluster comes from.

## The tests

A copy of 0.4.0 was made to write down every command that a state applied, in its own tests and its simulator. That gave 1,091 logs. None of them had a ledger and a loss together,
so about 2,500 more came from random steps with ledgers, restores and eight servers. All 3,592 replay to the same states.

| With the new effect in | Logs that differ |
|---|---|
| The placing of tables | 991 |
| The retiring of a block | 7 |
| The report of a cleaned shard | 1,382 |
| The mark of an uncleaned pool | 2,853 |
| The feed's steps | 1,108 |

`crates/control/tests/fixtures/logs-5` has 65 of them, with at least three for each row. `upgrade::from_0_4` takes a running pool, the coordinators' folders, a ledger's folder and a dump from that release's binary.

Its scenario with a stale table first failed, because 0.4.0 could not form a cluster whose one table was three times as large as before. It now expects a third of the keys of that release.

## The cost

Nodes and coordinators of 0.4.0 cannot run beside the new ones, so the upgrade stops them all, as the earlier ones did.
