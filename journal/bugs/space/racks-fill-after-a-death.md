# With racks, a dead server left a pool full that had room

Date: 2027-01-09

**Found by** an independent test of durability.

**How it showed.** One of four servers in two racks died and was repaired. The data grew, and every write got `OOM` with 45% of the memory unused.

**Cause.** The limit on growth counts a server that is down, and racks were waived only while a repair was overdue.

**Fix.** Racks are also waived while a server stays down, and as soon as puts wait with the live data past their ceiling.

**Tests.** `growth_in_racks_after_a_dead_server_was_repaired_stops_no_write` in `crates/control/tests/cluster/room.rs`.

**Cost.** Such a pool keeps both replicas of some data in one rack, and `status` says so.
