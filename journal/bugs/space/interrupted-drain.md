# A drain that nobody waited for stopped all puts

Date: 2027-01-07

**Found by** a tester of outages from recovery and free room.

**How it showed.** `hotshard drain` of one of three servers got Ctrl-C, and then another server died. Every put gave `TRYAGAIN`, though two servers were up.

**Cause.** A drain was called off only in answer to its own repeated request.

**Fix.** The leader looks at drains by itself. It calls one off if fewer than two other servers are usable, or if it has stood still for 2 s and no longer fits. A command that still waits then gets its refusal.

**A wrong turn.** Judging the room all the time called off drains that fit, since a survey counts some of the moving records twice.

**Tests.** `a_drain_that_nobody_waits_for_ends_when_writes_come_to_need_the_server` and `a_drain_is_called_off_when_another_servers_loss_leaves_it_no_room`, in `crates/control/tests/cluster/operators.rs`.

**Cost.** None.
