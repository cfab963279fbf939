# A bridge release takes old formats out of the running system

Date: 2027-01-10

## The problem

Release 0.5.0 replayed the coordinators' logs of four earlier releases, and converted their tables while it served. That put a gate on about 50 steps of the state and a branch in every file that touches a table.
No command could gain a field, and no step could change its meaning without keeping the old one. All six known issues about upgrades lay in that code, and two of them were wrong answers.
The memory servers hold the only copy, so the data cannot simply be loaded again.

## Where the conversion lives

| Option | Outcome |
|---|---|
| Keep it in the product | Lost. Every change to the write path, the cleaner or the map would have had to be made for two kinds of table and five sets of rules. |
| Write an offline converter | Not built. Replaying an old log needs the old state machine, and converting a table needs a steward's recovery, comparison and rebuild. That is 0.5.0 over again. |
| Cut a release from 0.5.0 that ends in one clean state, and ship it beside the next | Chosen. It is 0.5.0 and about 500 lines. |

The bridge, 0.5.1, keeps the link versions and the folder format of 0.5.0 until it finalizes. So from 0.5.0 only the coordinators need it, in turn and under load, and bidders are rebuilt only once.

## How the log ends

The next release must not have to apply one old command.

| Option | Outcome |
|---|---|
| Stop the coordinators, and compact each folder offline | Not built. No single folder shows which of its last entries were committed, so two could end in different states at one index. |
| Write a snapshot on a clean stop | Not built. A kill leaves none, and the coordinators stop at different entries. |
| Store later commands as blank entries | Not built. It works, but a folder would be rewritten behind Raft, and could not be taken back. |
| Freeze the state by a step in the log | Chosen. Every later command but one has no effect, and the leader proposes no more. Each coordinator then takes a snapshot and purges its log through Raft. |

"Finalized" is not a flag. It is true of a folder whose snapshot is frozen and whose log has no command, so no kill can leave a flag that is wrong. That also gave the way back for free:
the one step that a frozen state takes is a command, so storing it makes the folder unfinished again. Terms and indexes go on, so the stamps in the pool still bound every log.

The step checks the state itself, since the leader's look at it may be stale. It names the last server whose clock was read, so a server that is added meanwhile voids it.
A new leader takes the old nodes for alive during one lease, so every member must also have been heard since the question.

The bridge's own nodes leave logs behind, since the last one has no recoverer. Those are in today's format, and the next release recovers them as after a kill of all nodes.

## How the next release reads it

| Option | Outcome |
|---|---|
| Frozen copies of the types, as [before](frozen-snapshots.md) | Not built. The state has about 45 types, and whoever changes one must first copy every type above it. |
| A snapshot that names its fields, with serde's defaults and aliases | Not built. The history would be spread over attributes, and a renamed field would be dropped in silence. |
| The same, edited as a tree by one function | Chosen. A change of the state is one line. The test encodes the result again and compares the trees, so it names each field that was dropped or made up. |

JSON would not do, because several maps have tuples for keys, so it is CBOR. The test has 15 states from the simulator, picked so that together they have every field and variant that some hundred runs reached, and one of a real cluster after a restore.

## What else changed

- **A coordinator raised its folder's format when it opened it.** So one that was tried beside the old ones, and never joined, could not go back. It now does so once the others have answered. A refusal is decided on a copy in memory, since opening the file changes its bytes.
- **An id without a kind** was taken for a repeat if the ids around it made that plausible. [That cannot be right](../../bugs/writes/refund-with-the-spends-id.md) in all cases, so each is now refused. The cost is that an honest repeat gets `DATALOSS` for a minute, and the clues between chunks are gone.
- **A lone table of 0.3.0 or earlier** was believed if the logs bore it out, which a deleted key's stray slot can pass. Its values are now always saved to a file. The cost is one `load`, and that those keys' ids are lost.
- **A pool with no room for the new tables**, and a shard of over 20 million keys, used to keep their old tables for good. They are now refused with the advice to add a server, or to dump and load.

## The tests

The bridge never changes, so the tests of damaged tables and of each release's replay stay in its commit, and no longer run on every change. What runs is each release's data the whole way.
That is 24 tests, which take 263 s on 8 cores. They include kills amid the conversion and amid the freeze, each way back, a folder that missed the bridge, and a server that is lost while the map is frozen.

- **The bridge waited a minute for a node that had been drained.** It used the roll call of `status --check`, which waits for such a node to start again. It now leaves those out.
- **Three tests of the state had only ever run by the rules of 0.1.0**, since their cluster had no pool format. One asserted a reserve that 0.3.0 had dropped.

Three cases are too large for CI, and were run once by hand.

| Case | Outcome |
|---|---|
| A full pool of 0.5.0, with 3.30 million keys | It was finalized as it stood. No overwrite was refused under the bridge or 0.6.0, and the count of keys was the same. |
| A full pool of 0.3.0, with 4.28 million keys | The bridge refused for lack of room. With two more servers it went the same way. |
| One shard of 0.3.0 with 21.5 million keys | The bridge refused after 19 s. The dump took 31 s and the load 46 s, and the count of keys was the same. |

## Groundwork for releases that serve together

- The map has one cluster version, in place of the rules and the pool's format.
- A hello gives a range of versions. The newest is sent only if it differs from the oldest, so the hello of a memory server's link keeps its bytes.
- Each process says its release. A memory server writes it to its region, where an earlier one leaves zero.
- The state has a checksum that is chained over each delta. A checksum of the whole state would take an encoding of all of it at agreed entries, on Raft's thread. The chain costs one encoding of each delta, and shows a difference outside the map only once that reaches the map.
  A coordinator that differs from a majority exits, since it would give nodes a wrong map.
