# Repair starved while puts outran the cleaner

Date: 2027-01-09

**Found by** the measurements of twins.

**How it showed.** Segments stayed on one server for as long as the load lasted.

**Cause.** Twins stop above the reserve, and puts took all that cleaning freed before it got there.

**Fix.** After 3 s without a twin, twins may take the upper part of the reserve whenever puts go on, provided that the data fits.

**Tests.** `repair_ends_while_puts_outrun_the_cleaner` in `crates/control/tests/cluster/room.rs`.

**Cost.** Such puts wait more until the repair has ended.
