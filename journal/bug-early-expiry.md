# Keys expired early, by a coordinator's clock or a network delay

Date: 2027-01-07

## How it showed

A tester of clocks and ids set one of three coordinators an hour back and restarted another. All 1,000 keys that were set with `EX 600` meanwhile were gone within seconds.
A tester of the guards delayed what the coordinators send by 200 ms, with all clocks right. Keys went 200 ms late, and one that was set during the delay went 200 ms early.

## The cause

A node had one wall time: the lesser of its own and the earlier median of the coordinators that it had lately heard. That is safe for judging an expiry, but it also set them.
Of two coordinators the earlier median is the slow one. And a grant's time was taken for the time of its arrival, so any delay looked like a slow clock.

## The fix

There are now two types. `NotAhead` judges and `NotBehind` sets (`format/src/time.rs`). A grant gives only bounds, since its clock was read somewhere between the renewal
and the arrival. The node's own clock stands unless the bounds of a majority of all voters rule it out on one side. Then the later time sets and the earlier judges (`node/src/wall.rs`).
So no delay and no minority changes anything, and no majority makes a key expire early. A slow steward sets by the coordinators' time, so its heir finds no early expiry.

## What was ruled out

- Always setting by the upper bound is never early, but a delay then makes keys late although all clocks agree.
- A node that is fast looks just like coordinators that are all slow. Asking the other nodes would tell them apart, but their opinions lag a step by a renewal or two, and keys set in
  that time would expire early.

## What it cost

A steward whose clock is fast now sets expiries that much too late, where the coordinators used to correct it. So do most coordinators being fast. A node's error that is within
a round trip to the coordinators, plus a quarter of a grant's age, goes unnoticed.

## Tests

`tools/sim/tests/simulate/clocks.rs`, and the property tests in `wall.rs`. The simulator used to allow 50 ms either way, 0.6 s after any fault, and the size of any step back.
It now allows 2 ms unless a node's clock or two coordinators' have stepped. It is more lenient in one case, the node that steps forward. Its random plans now also step many clocks at once.
