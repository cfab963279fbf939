# A cluster never formed and did not say why

Date: 2027-01-09

**Found by** an independent test of room.

**How it showed.** Four tables of just over half a server each did not fit on three servers. `status` said only that the cluster had not formed.

**Cause.** The check compared total bytes, and a placement that failed was silent.

**Fix.** The check tries the placement, and `status` says what to change.

**Tests.** `a_cluster_whose_tables_have_the_bytes_but_no_place_says_so` in `crates/control/tests/cluster/room.rs`.

**Cost.** None.
