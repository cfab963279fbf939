# Only `.wait()` on a batch kept its deadline when the node's thread was held up

Date: 2027-01-07

A tester of the library held the node's thread for 3 s. A batch of 10 ms took 3 s with `.await` or in a pipeline, and so did a single get and a put. The same tester saw a batch of 200 copies of 1 MiB take 110 ms where it had 5.

## The cause

Only the node's thread ended requests, and `.wait()` on a batch was the one call with a timer of its own. Large copies were made with no look at the clock.

## The fix

Every request now carries the result with which it ends by itself (`crates/client/src/give_up.rs`). One thread for the whole process wakes tasks and pipelines when that time comes. A pipeline drops the node's
late result of a job that it gave up.

A write gives up as `Unknown`, 100 ms after its deadline. That is final, since its limit at the steward comes from the deadline, however late the node sends it. After a pause of the whole process, caller and node
wake together, and the node may well have the reply in its socket. So a caller that finds a write's time long past waits 50 ms more.

Copies had already moved to the node's thread, where they now [pay into its turn](../overload/callers-stall-their-node.md). A batch that is tried again no longer copies the large values that it has.

Afterwards the batches took 10 ms, the get and the put 1.9 s, and the batch of copies 5 ms.

## A grace that was too short

A pipeline first gave the node only a tenth of a batch's time, 1 ms for an auction. A tester of the Redis port showed what that did beside a stalled shard, where every batch runs to its deadline. If the node was then in
an ordinary busy turn, `HS.MGET` lost its healthy keys too: 42 and 21 replies of 100 had no key, against 13 and 3 before. The grace is now at least 30 ms, three turns' worth. `.wait()` and `.await` still end at the deadline itself.

## The test

`every_kind_of_call_ends_while_the_nodes_thread_is_stuck` in `crates/client/tests`.

## The cost

A pipeline, and so the Redis port, keeps a copy of each batch's keys and an ordered entry for each job. If the node is more than 30 ms late, or for `.await` late at all, a batch comes back with no new answers,
where it used to come late with some. There is one more thread.

## Drafts in place of the grace (2027-01-08)

That grace broke the promise that a batch ends by its deadline: one with 10 ms took 40 ms while the node's thread was stopped. To end on time and keep its answers, a caller needs them before the batch ends.

| Option | Verdict |
|---|---|
| No grace, and nothing else | It loses healthy keys, as above. |
| The caller reads the batch while the node fills it. | Not built. Every answer would pay for atomics and a buffer that cannot move. |
| The node ends the batch at half time, and takes the rest again. | Not built. Reads under way would start again, and overload is judged by deadlines. |
| **The node sends a copy when the deadline is near.** | Chosen (aec36d6e). A batch that ends in the first half of its time pays one comparison. |

The node sends at most two such *drafts*, in the second half of a batch's time and in its last 30 ms. A pipeline gives up at most 1 ms after the node's own deadline, and ends the batch with its last draft.
Only the origin's batches have drafts, since the reader's answers do not count until their claims are checked. A batch that the reader holds until its deadline can so still lose its answers to a busy turn.

The batch of `pipeline_ends_after_its_deadline` now takes 10 ms, and that case must pass. `jobs/drafts.rs` tests that answers are kept.
