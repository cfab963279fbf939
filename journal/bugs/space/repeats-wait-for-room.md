# A repeat is refused in a pool that is short of room

Date: 2027-01-09

**Found by** CI.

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

**Fix (2027-01-10).** In a tight pool a write with ids has a line of its own, and goes to its steward once. The steward answers a repeat, if need be without its log, and hands any other write back with the new message `NoRoom`.
That write then waits at its origin, so it is not in doubt and holds up no later request for its key.

**A mistake on the way.** Without its log, the steward at first looked only for a write's last id. A spend from several fields has one for each, and the earlier ones may lie in a chunk, so its repeat got the error for a reused id.
The simulator's `campaigns::random_plans_pass` found that before the change was published.

**Cost.** Each new spend in a tight pool costs its steward one more read. While a steward's log has no segment at all, a repeat whose id lies in a chunk still waits.

**Tests.** `a_tight_pool_answers_repeats_and_applies_no_new_spend` is on real processes. `a_spend_that_may_be_a_repeat_starts_however_little_room_there_is` failed in every run before. The upgrade test allows no refused repeat again. Five runs at once on four cores passed 10 times in 10.
