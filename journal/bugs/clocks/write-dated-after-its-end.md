# A thawed steward dated a write after it had ended

Date: 2027-01-10

## How it showed

One seed of `the_first_seeds_pass_with_freezes` was not linearizable. A put with an expiry of 161 ms ended as `UNKNOWN` at 4.407 s, and a get found its value at 4.68 s.

## The cause

The write had its proof from before the steward's freeze. On waking, the steward's boot clock had not moved, so the write was not overdue. Every later read does see such a write, so it seems to have applied before the freeze.

But a write also goes by the wall time, and that had leapt. So its key lived too long by the length of the freeze. In the same way, a condition could go by an expiry that came after the write's end.

The seed runs without the rule that a leap ends the lease, but the bug does not need that. If the coordinators were frozen too, their grants bring a new lease and the new wall time, and no sign of the freeze.

## The fix

The cutoff follows both wall times that writes go by, whether they come from the node's clock, from grants or from the map. When either has gained 200 ms on the boot clock beyond drift, at once or in steps, every earlier write is overdue.
A write whose origin still waits is sent again, so a mere step of the clock costs it a round trip. One that is in its last second gets `TRYAGAIN`.

| Option | Why not |
|---|---|
| Raise the cutoff only when the node's own clock leaps | The time also comes from grants and from the map, and a node's own clock may leap later or never. |
| Drop the proofs at a leap | A new proof shows nothing if the pool was frozen too. |
| Date such writes by the time before the leap | A write with an old stamp may have been made late in the freeze. Its key would expire early. |
| Count a leap as missed time | Each step of a wall clock would then be a freeze, and refuse the node's own writes. |

## A second bug

The new script also made a thawed node serve a key 3 ms after its expiry. Its older grants outvoted the leap, so it judged by the least that they showed, which lags by a fifth of their age. The time had thus gone back.
That run too was without the rule about the lease. With it, the grants would have to come before the pool's last reply, which no run showed. The time of judging now stays where it was before the leap, until there are new grants.

## The tests

`no_write_is_dated_after_it_has_ended` runs 24 seeds of a script. Without the fix, 37 of its first 50 seeds fail with every other rule in force. With it, none does. Nor do 4,100 further random plans with freezes, of which half had every rule.

The simulator's wall clocks always leap after a freeze, so the new rule would hide the others about freezes. Tests therefore keep it off in plans where nothing expires, and `they_also_pass_with_freezes_and_no_expiry` adds random plans of that kind.
