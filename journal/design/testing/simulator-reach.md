# Making the simulator reach large and busy clusters

Date: 2027-01-06

## The problem

A run had at most 8 nodes, work took no time, and no byte was ever damaged. So the code that only a
large or busy cluster uses was never run, and nothing said so. Some regression tests named raw seeds,
which any change to the store moves away from their bugs.

## What was added

| Addition | What the fixed seeds must now reach |
|---|---|
| 10 to 40 nodes under the real planner | Moves for load, also among 40 nodes with 12 servers |
| Work that takes time, narrow links to servers, rushes of callers | Queued jobs and large reads, congested links, a steward that is behind, paced rounds |
| Datagrams that are lost, repeated, late or blocked | Datagrams sent and lost. None of this excuses an error. |
| A fetcher beside each node, sometimes stalled | Batches handed off, and given back |
| Flipped bits in one server's sealed segments | Damaged records. No request may fail. |
| Repeats of writes with ids | Doubts that a repeat settled |

A large seed takes about 0.75 s of a core, against 45 ms for a usual one before, so only one theme is large.
`Node::audit` runs after each turn.

Of these, only damage found a bug. A scan begins its page again when a record fails its checksum, and
chose the same copies each time: 19 of 2,500 calm seeds ended in `TRYAGAIN`. The pool now remembers a bad
copy, and none of 2,000 does.

## Tests that stay on their bugs

A script now names the states that its bug needed, and runs seeds until enough runs have reached them.
That showed at once that one script reached its catch-up in 2 runs of 30.

Reaching a state is weaker than catching the bug, so six old fixes were taken out again, together:

| Fix taken out | Its script |
|---|---|
| b3217d2 and a3810ea, leaving with a lost shard | Both fail |
| Puts wait while repair needs the room | Fails. It had only raw seeds before. |
| 4a79c33, freeing a dead node's spares | Passed, as did six harsher ones and 500 full pools. It now requires that a spare is freed. |
| 94faab7, the empty survey | Passes, as did five harsher ones and 500 full pools |
| da14dc0, a scan and a recovered tail | Passes |

The last two scripts reach the state that their bugs began in, but do not guard their fixes. The harm needs
more coincidences, and only an outcome can fail a run. So each bug also has a direct test, which passes with its fix:

| Fix taken out | Its direct test | Without the fix |
|---|---|---|
| 94faab7 | `a_round_with_every_server_down_does_not_make_live_segments_look_dead`, on the coordinators' model | The leader takes 26 MB to be live, of 377 MB. The model's 83 other tests pass. |
| da14dc0 | `a_reply_in_a_recovered_tail_does_not_settle_the_doubt_about_another_key`, on a node's origin | The page ends without a key that exists. The node's 49 other unit tests pass. |

The first checks what the leader believes, and not the stall that followed from it. The second sets the scan's
state by hand. The scripts stay, because they take whole clusters through those states.

Each rule's test may try 2,000 seeds. The weakest failed in 4 of 300 runs (`HoldAfterCatchUp`), and the next in
6 (`KeepLog`, `WithholdLease`). The ignored test `catch_rates` prints them all.

## Overflow checks

Callgrind counted the instructions inside `Node::{submit, received, poll}` over 12 overload seeds, in release builds:
1,020 million without overflow checks and 1,044 million with them. That is 2.3%, so releases leave them
off, and long runs use the `sim` profile. Time was not measured, because the host was too noisy to show 1%.

## Threads

loom checks `Copies` and the hand-off between callers and the engine. A feature swaps the primitives in
those crates' own tests only, so no other crate is built twice.

At first loom never let a lookup see a renewal. It misses a race with a store that follows a load by
the same thread, and `renewed` does just that. Running each thread first in turn showed the renewal,
but still passed when the lease was checked outside the copy's lock. Now each access also changes a
second word, which makes loom try both orders. That took 110 s, and takes 0.6 s with at most three
preemptions, which still catches the mistake.

Four more mistakes were each caught: a relaxed store of the lease's end, dozing without a look at the
queue, reading `stopped` before the lock, and clearing `filled` after it.

## 100,000 seeds

`cargo run --profile sim -p hotshard-sim -- 0 -n 100000` was split over 40 virtual machines of 8 cores. At cffa202 it ran
613,085,586 operations in 37 to 75 s a machine, or 273 thread-minutes. **2 seeds failed**, both on `Progress`. No answer
was wrong. The same range just before that commit had 4 failures. Three more came from shorter runs before that.

| Seed | Theme | What happened | Outcome |
|---|---|---|---|
| 67230, 87188 | `reckless` | A wrong answer. A key lost both copies of its record while its ids were moving to a chunk. The next write finished the move, which counted as a change, so it saw an absent key and not `DATALOSS`. | Fixed in cffa202: the ids are dropped with the record. |
| 883 | `cuts` | A member that was left out was evicted after the 2 s. | Passes since 6b0a51a. |
| 100758 | `cuts` | A request to join sat in a cut link for 6.6 s, and then admitted a life that had already ended. | Fixed in 73a4adc: a request names its map's version, and is ignored if a member was removed since. |
| 76669 | `cuts` | A leader that was handing over admitted a node that only it heard, and the next leader had to evict it. The simulator committed that proposal later than Raft could, but 100758 then showed the same without a late commit. | Fixed in 73a4adc: a leader admits nobody for 700 ms once another has a better standing. Waiting only from the offer of the lead was not enough. |
| 14242 | `away` | Three of four servers of a full pool are away together, and one comes back empty. 30 s after the faults, a table or segment is still short of a copy. There is no headroom, nodes ask for segments in vain, and every round with victims is abandoned. | Fixed in 05934c5: [the segments that an abandoned round had emptied](../tables/one-replica-repair.md#a-round-that-could-not-end) were never freed. |
| 86886 | `cuts` | Most links among 24 nodes are cut, and some to each coordinator. The lead changes 1.8 and 2.02 s after the cut, and the last eviction is decided at 3.4 s. The limit is 2 s. | Fixed in 9b8add8: [standings shifted](../placement/largest-group.md) as members were evicted and rejoined. |

The two fixes for joining have direct tests on the coordinators' model, which fail without them. The test for the lost key
is a script, which must fail with its safety rule switched off.

Seed 317474, which is outside that range, also failed `Progress`: a deposed leader evicted a node as links healed. That is fixed in 9b8add8 too.

Afterwards, seeds 0 to 19,999 passed on 7758581. On 1347093, 2,500 seeds of the `cuts` theme passed, and so did seeds 20,000 to 59,999 but for one.
In 23440 a write with the full deadline was refused at once, with no fault and no overload. The likely cause is that hurried batches on slow, lossy links had turned shedding on.
ab0dcbd [no longer takes a lost datagram for a queue](../overload/shedding.md#what-went-wrong), and the seed passes on cae8227.
