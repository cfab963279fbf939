# A repeat is refused in a pool that is short of room

Date: 2027-01-09

**Found by** CI. It is **still open**.

**How it showed.** `a_pool_that_takes_no_more_keys_comes_through` failed with "a repeat is refused", once on an idle machine. Its first repeats after the upgrade got `TRYAGAIN`.

**Cause.** A pool at its limit turns `Tight` for a while after an upgrade. `Origin::start_round` then holds back every write that may store, and only a steward can tell a repeat from a new spend.
We traced ten runs on starved cores, and two failed:

| Repeats refused | Where |
|---|---|
| 500 | `Origin::expire`, at their deadline, with the pool still tight |
| 245 | `Writing::send`, as the pool had room again. They had waited 1.1 s, and a write is not sent with under 1 s left after an eviction or in saturation. |

In all six failures that we timed, every repeat had its first reply within another 2 s. We did not trace whether new nodes' segments or converted tables take the room.

**A first attempt** (landed in c1fb3f60) was made from the code alone. A steward answers a repeat in a tight pool too, and a table is converted only if that leaves each steward a free segment above the reserve.
Both stay, at the cost that conversions can wait for cleaning. But these repeats never reach a steward, and five runs at once on four busy cores then failed 11 times in 30.

**A wrong guess.** We next suspected that the steward's log had no credit. Its stalls were short, and as common in the runs that passed.

**Not tried.** Origins could let writes with ids through. Every new spend would then wait at its steward, where a failure leaves it in doubt, and take the cleaner's time.
A cure needs a request that only asks whether an id is known, which a steward answers without its log.

**Tests.** `a_spend_that_may_be_a_repeat_starts_however_little_room_there_is` shows the cause in every run, and is expected to fail.

The upgrade test now expects `TRYAGAIN` at times in its two rounds of repeats in the full pool. The second follows a restart of all nodes, and was refused in 1 of 10 starved runs, which we did not trace.
Any other error fails the test, all repeats must be answered in the end, and none may be refused once there is room. It also compares the answered repeats of a pipeline that is partly refused, which it did not before.
