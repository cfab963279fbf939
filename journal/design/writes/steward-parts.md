# The steward's parts and stages

Date: 2027-01-06

The steward was one struct of 34 fields with methods in 14 files. Where a write stood was a flag with four
meanings, membership in four lists and three more flags, and a shard's reshape was two options, one of which
held an option of an option. Nothing could check that these agreed.

Each part now owns its fields and is handed the others that it needs. A key queue and a shard each have a
stage, and one file makes all its changes. That made an audit possible, which the simulator runs after each
turn: each queue is in the one list that its stage names, and each count equals a recount.

The write path still borrows four parts at once. Messages between the parts would avoid that, but would add
a queue to each step of a write, so they were not tried.

The audit cannot see reads and swaps that are on their way, since only the pool knows of those. For swaps it
checks a lower bound.

To show that behaviour did not change, 600 seeds ran before and after. All counts were the same, down to the
27M events. For speed, the two builds ran the auction at the same time on the same cores of a busy host. A
lookup took 2.29 and 2.44 µs of node time before, and 2.33 and 2.45 µs after.
