# Drift behind late replies passed for a freeze, and keys expired early

Date: 2027-01-10

A sweep of the simulator found it, with seed 470195 and `--slow`. It has not been tried on real processes.

## How it showed

Every node's wall clock was right, and two coordinators' clocks were 39 minutes ahead. Seconds after a cut had healed, keys were gone up to 0.25 s before their time. The promises allow only late expiry here.

## The cause

A coordinator's boot clock ran a fifth faster than the steward's, and its grants were held up for 2 s. A late reading shows no gain, but each one moved on the moment from which drift was allowed for.
So the first prompt grant showed the gain of the whole 2 s, which was 396 ms, against an allowance for less. The node took its wall clock to have been frozen for that long.

While most coordinators are ahead, a node judges expiry by its own wall clock plus what that has missed in freezes. It forgets a freeze only once it agrees with them again, so the error stayed.

## The fix

Each witness has a second moment, `Lead::settled`, before which its readings have shown all its gain. A reading may hide as much as it was late, so it settles only the time up to four times that before it was asked for.
The wall clock counts as frozen only if drift since then cannot explain the gain (`MissedTime::heard`). Writes and leases treat the gain as before.

## The tests

`nor_is_what_it_gains_while_its_replies_are_late` in `missed_time.rs`, and `late_replies_let_no_key_expire_early_while_the_coordinators_are_ahead` in the simulator's `clocks.rs`. Both fail without the fix.

## The cost

A short freeze just after late replies now passes for drift, as one after a cut already did. If the wall clock stays behind and the other nodes do not outvote it, keys expire late by that much.
