# Servers whose room was needed were set aside or drained

Date: 2027-01-09

**Found by** independent tests of durability and of upkeep.

**How it showed.** One of three servers answered 10 ms late. It was set aside, and every spend got `OOM`. A drain for which `status` showed room made the pool refuse new keys.

**Cause.** The choice of a late server did not look at room. The check of a drain left out the room that new keys leave for ids.

**Fix.** Both, and `room_after_loss_bytes`, go by one limit, at which the smaller pool still takes new keys. A server that was set aside comes back when the data outgrows that.

**Tests.** `a_late_server_whose_room_is_needed_stays_in_use` in `tools/sim/tests/simulate/space.rs`, and `a_drain_for_which_the_status_shows_room_does_not_crowd_the_pool` in `crates/control/tests/cluster/room.rs`.

**Cost.** Requests stay slow while a needed server is late. `room_after_loss_bytes` is up to a seventh lower in a small pool, and drains are refused that much sooner.

`status_warns_while_the_pool_could_not_take_the_loss_of_a_server` now starts 33% full. At its former 35%, two servers would refuse new keys, so the warning that it ruled out is right.
