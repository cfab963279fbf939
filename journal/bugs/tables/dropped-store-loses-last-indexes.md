# A dropped `Store` still lost its last indexes

Date: 2027-01-10

An independent test of the library saw it twice and could not trace it. A review had found the case of the waker.

## How it showed

Two of three memory servers were lost, and a `Store` was dropped. A third of the keys that had been readable then answered `DATALOSS`.
Once the node's trouble had been `Joining`, and once its process had been paused. A third is the share of the shards that had both tables on the lost servers.

## The cause

The [first fix](last-index-and-a-third-failure.md) let the dropping thread decide, by the trouble that the node had last published. That is one word for an operator, and no statement about indexes.

| The node | Its trouble |
|---|---|
| Has no lease, or is between two lives after a pause | `Joining`, which hides all other trouble |
| Is dropped on its own thread | Not looked at, since that thread cannot wait for itself |
| Has not seen the loss yet | None |

In the tests below, the first two left 178 to 214 of 300 keys, and the third none.
A drop that did try to leave gave up after 10 s, although the process lived on.

## The fix

A drop only tells the node that it is abandoned, and the node decides when to stop (`node/departure.rs`). It uses the rule of a departure: a server of each table, and of the log, must have answered since.
If that has not happened within 250 ms it leaves. The dropping thread waits for up to 10 s, and the node goes on without it for as long as it has a last index.

## The tests

The four tests that follow `a_store_that_is_dropped_hands_its_last_indexes_over` in `crates/cli/tests/operations/last_index.rs`. Each fails with the former drop.

Their first versions had two mistakes. One expected every key whose bytes lay on the surviving server, and missed up to 8 of 300. In 16 runs, each of the 21 missing keys lay on all three servers:
a slow append is made again elsewhere, and the record that counted was on the lost pair. Such keys are now left out. The other took a smaller count of nodes for the eviction of this one, and hung once.

## What it costs, and what it does not cover

- Dropping a steward waits for the next heartbeat, which is at most 80 ms away. A node with no shards stops at once, as before.
- A steward that is dropped while it is cut off keeps its thread, its memory and its port until the cut heals. A new `Store` cannot have that port meanwhile.
- A process that exits takes its last indexes with it. It must call `leave` until that succeeds.
