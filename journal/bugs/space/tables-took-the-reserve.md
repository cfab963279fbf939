# Repair of tables took the room that deletes need

Date: 2027-01-07

**Found by** a tester of outages from recovery and free room.

**How it showed.** A full pool with large tables lost a server. 22 s later, a third of the deletes still gave `TRYAGAIN`, and deleting is the documented way out.

**Cause.** Stewards got a segment only above the deep reserve, while a table's second replica could go down to half of it. Moving a table had no check at all.

**Fix.** [Recovery no longer needs a reserve](../recovery/recovery-needed-room.md), so stewards' logs may take every last segment. Tables and copies of tails stop halfway between the reserve and the deep reserve.
What a table costs depends on the gaps and on the other servers, so near that level the allocator tries it and undoes it. A round that was planned before a loss, and would use up the deep reserve, is abandoned.
Commands of older releases replay under the old rules.

**A wrong turn.** At first such a round was also abandoned when nothing at all was free. That protects nothing, and it kept one of the simulator's regression scripts from ever reaching its state.

**Test.** `no_table_takes_the_segments_that_deletes_need`, in `crates/control/src/state/tests.rs`.

**Cost.** A full pool repairs fewer tables before keys are deleted or a server is added.

**Not solved at first.** While a table is stale, each delete also leaves an entry in a kept segment, which is not cleaned. In a pool that is too full to repair its tables, a tester got 300,000 to 520,000 deletes of small values through, where it had been 145, and then they stopped until a server came back. Dropping the stale tables would end that, but it would give up the second replica of their index.

We tried to keep deletes out of the kept segments even in a shortage. That got about 700,000 deletes through in two runs, but they still stopped, so we left it out. Kept segments would have to be compacted, or freed table by table. [A later fix](deletes-use-up-the-pool.md) went another way.
