# Large puts in a pipeline were refused without waiting their turn

Date: 2027-01-07

A tester of the library flushed 400 puts of 1 MiB with 1.4 s each, and 81 were refused within 30 ms. With 2 s each, up to 193 were still refused within 500 ms on a busy machine.

A put with under 1.5 s left had no time for the full wait of 1 s, so it skipped the wait, and the node refused all past its own bound. It now waits for as long as its deadline allows.

The second case was read from the code. A node refuses writes at once when its queue is slow or the steward's link is swamped, and each refusal gave the next put its turn to be refused too.
Turns are now given only while the node's queue is short, and a large write waits for a swamped link instead.

Afterwards all 400 applied. The test is `large_writes_take_turns_and_hold_up_nothing_else` in `crates/client/src/jobs.rs`. It used to expect a put with 1 s to skip its turn, which was the bug.
A large put that cannot be served is now refused later than it was.
