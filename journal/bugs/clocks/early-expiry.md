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
- A node that is wrong looks just like coordinators that are all wrong. The first version did not try to tell them apart, and a tester of the fixes found what that cost: with one node an hour
  off, its keys lived an hour too long, where the release had expired them on time. Each frame between nodes now carries the sender's wall clock, and if most other nodes side with the
  coordinators, the node goes by their time alone. Sending only each node's opinion would lag a step of the coordinators by a renewal or two, and keys set in that time would expire early.

## What it cost

Keys expire late if most coordinators' clocks are wrong, or if the only node's is. A peer's clock is bounded by the last frame that it confirms, so a node that exchanges no requests notices only errors of over a second. A node's error that is within
a round trip to the coordinators, plus a quarter of a grant's age, goes unnoticed. A frame's head is 8 bytes longer.

## Tests

`tools/sim/tests/simulate/clocks.rs`, and the property tests in `wall.rs`. The simulator used to allow 50 ms either way, 0.6 s after any fault, and the size of any step back.
It now allows 2 ms unless a node's clock or two coordinators' have stepped. In no case does it allow more than before. The first version did, for a node that steps forward, and so hid the mistake above. Its random plans now also step many clocks at once.
