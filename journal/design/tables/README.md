# Design: tables

These decisions are about the hash tables in the pool, with their growth, repair and checks. The [bugs](../../bugs/tables/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [table-growth](table-growth.md) | 2027-01-05 | How tables grow under traffic. |
| [scan-cursors](scan-cursors.md) | 2027-01-06 | How a cursor fits 53 bits, and how a scan passes over empty shards. |
| [expiry-timers](expiry-timers.md) | 2027-01-06 | How keys are deleted on time, and how tables shrink under a scan. |
| [stale-tables](stale-tables.md) | 2027-01-05 | What a memory server keeps while it is only away. |
| [one-replica-repair](one-replica-repair.md) | 2027-01-06 | Why a repair writes only the missing replica of a table, and how that finds room. |
| [bequests](bequests.md) | 2027-01-08 | Why a giver keeps an index until its heir has it, and what makes a supplied bucket right. |
| [checked-cells](checked-cells.md) | 2027-01-08 | Pool format 4: a 64-bit check in each cell, one home bucket, and a dense index. |
| [converting-tables](converting-tables.md) | 2027-01-08 | How a running pool gets from the former tables to those of format 4. |
| [disputed-slots](disputed-slots.md) | 2027-01-08 | What an upgrade can decide from an earlier release's bytes, what needs an operator, how the values in doubt are saved, and how cleaning goes on meanwhile. |
| [rare-damage](rare-damage.md) | 2027-01-08 | The full rules for damaged records, slots and logs, and for the sizes of tables, in 0.4.0. |
| [scans-of-keys](scans-of-keys.md) | 2027-01-08 | How `SCAN` lists keys without reading long values. |
| [loads-that-announce-their-size](loads-that-announce-their-size.md) | 2027-01-09 | How tables grow once for a load, and what a wrong size can cost. |
| [small-first-tables](small-first-tables.md) | 2027-01-10 | Why a new cluster begins with small tables, and writes the expected ones as drafts. |
