# Under fast puts, a large table found no room for its repair

Date: 2027-01-10

**Found by** the model cluster, in the work on [room for tables](../../design/space/room-for-tables.md).

**How it showed.** Tables took 71% of three servers, and the fourth stayed down. Some tables stayed stale, the log that is kept for them filled the pool, and puts stopped for good.

**Causes.** We drew each server's blocks over time, and saw two.

1. Sites were set aside and then never emptied. Their victims could use only the room above repair's floor, and puts took all of that.
2. Kept segments could not be moved. They fell all over the pool, so that within a second or two no run was long enough.

**Fix.** While a table is stale, sites and their victims may take the free space down to the part of the reserve that is kept for deletes. A kept segment in a site gets a twin, like one that lacks a replica.
That twin may lie on the server of the replica that it replaces, so it is dropped if the other replica is no longer the one to stay.

| 3,000 puts a second at each node | Seeds with a stale table after 20 s |
|---|---|
| Before | 12 of 20 |
| Only the lower floor | 8 of 20 |
| Twins and the lower floor for victims, but not for sites | 5 of 20 |
| All three | 0 of 40, and the slowest took 9 s |

**Tests.** `fast_puts_go_on_while_the_server_of_large_tables_stays_down` was an expected failure. `kept_segments_make_way_for_the_replica_that_a_large_table_lacks` moves such segments under real nodes' code in the simulator.

**Cost.** In a pool that is short of room, puts wait while the sites are emptied.

**Left.** At 10,000 puts a second, which write the model's whole pool over three times a second, 8 seeds of 40 still fail. The kept log there takes the last table's room before it has a site.
Puts would have to be held back earlier, and we found no rule for that which leaves slower loads alone. `large_tables_are_repaired_before_the_log_of_the_fastest_puts_has_their_room` is expected to fail.
