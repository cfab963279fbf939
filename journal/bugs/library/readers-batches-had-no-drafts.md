# A batch in the reader lost all its answers to a busy turn

Date: 2027-01-09

## How it showed

[The entry on drafts](await-misses-deadline.md) had left this open, by reading. We then saw it while listing the late auctions of `slow-server` on crowded cores: nine in ten lacked every key.
A batch is promised to end by its deadline with the answers that it has.

## The cause

One late key keeps a batch in the reader until its deadline. If the node's thread is busy or waits for a core just then, the caller ends the batch by itself with its last draft. Only the origin's batches had drafts, since the reader's answers do not count until their claims are checked.

## The fix

The reader now makes drafts too. Each is a copy that passes the very check of a batch that ends (`Batch::borne_out`), so it holds what the batch would give if its deadline were now.

Two tests in `crates/reader/tests/reader` show it. `a_batch_that_waits_for_one_key_has_drafts_with_the_answers_of_the_others` failed when we had the reader make no draft, and `a_draft_has_no_answer_that_no_circle_has_borne_out` when we left the check out.

## What it gains and costs

One dev build ran the first half of `slow-server` on three cores, eight times each way and side by side. Each row has about 80,000 auctions.

| The reader's drafts | Auctions that lacked a key | That lacked all 20 | Late keys |
|---|---|---|---|
| Off | 2,483 | 2,248 | 46,175 |
| On | 2,622 | 1,805 | 42,220 |

In every pair, fewer of the late auctions were empty: 53 to 75% against 78 to 94%. The totals are within the runs' noise. So this does not cure [the late keys](../overload/late-on-crowded-cores.md), and we infer that most of those batches have no checked answer yet.

A batch that has used half of its time is now copied up to twice, which was not timed at a peak rate. In six earlier pairs the build with drafts had a third more late keys, and more in each pair. Those two builds also differed by other fixes, and we did not trace that.
