# Puts that had waited for room were refused when it came

Date: 2027-01-10

**Found by** the work on [a kill at the peak](../overload/kill-at-peak.md).

**How it showed.** After the pool had lacked room for over 250 ms, the puts that had waited got `TRYAGAIN` just as room came.

**Cause.** The first new put found a line that was over 250 ms old, which an origin takes for an overload. It then refuses every write that is older than 100 ms.

**Fix.** A long line is no sign of an overload until 250 ms after a shortage has ended, and in an overload a write's age counts from that end (`origin/shortage.rs`).

**Test.** `puts_that_waited_for_room_go_on_when_it_comes`, in `origin/backlog.rs`, failed in every run before.

**Cost.** A real overload just after a shortage is noticed up to 250 ms later. New puts are still refused at once while the line is older than that.
