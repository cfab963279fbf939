# Status and drain promised room that was not there

Date: 2027-01-07

**Found by** a tester of outages from recovery and free room.

**How it showed.** With a few MiB of `room_after_loss_bytes`, the loss of a server made the pool `Full` for good. A drain with that much room was accepted and never ended. With tables of just over half a server, the same happened with 2 MiB live.

**Cause.** The estimate left out the stewards' open segments, which `Crowded` counts, and the room that repair keeps free. It added up the tables' bytes, and never asked where each would go.

**Fix.** One function now gives the room for `Crowded`, `status` and `drain`. Without a server it also takes off what repair keeps free, and places that server's tables one by one if they are large. The live data is the last survey plus the growth since.

**A wrong turn.** We first took off both the open segments and the allowance for gaps between tables. An existing test showed a needless warning: segments fit in those gaps, so only the larger counts.

**Tests.** In `crates/control/tests/cluster/operators.rs`: `a_drain_that_status_has_the_room_for_ends`, `puts_go_on_after_a_loss_that_status_has_the_room_for` and
`tables_that_cannot_be_placed_without_a_server_are_warned_of_and_refuse_its_drain`.

**Cost.** The warning comes earlier, by about 40 MiB in a pool of 3 x 256 MiB, and more drains are refused.
