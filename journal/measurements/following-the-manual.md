# Following the manual of 0.4.0 word for word

Date: 2027-01-08

A release build of 291c2146 ran the README's recipes, and those for loads, dumps, racks, drains, outages and upgrades. It had 8 cores of a host with a load of about 100, so this says little about time.

## What differed

| What the manual said | What happened | Change |
|---|---|---|
| The README's bidder goes on after the restore. | It got `DATALOSS` in every auction. Its cap has ids too, and the ledger followed only budgets, so the cap had to wait 75 s. | The README's ledger follows caps too. Dropping that wait was no option, since it keeps a repeat from counting twice. |
| `DATALOSS` has three causes. | Its message named only lost replicas, beside a `status` that said "Healthy". | It names all three. |
| `threads` is an upper limit. | Nothing has used it since the [reader](../design/lookups/reader.md). | The manual says so. It is still accepted, since released programs set it. |

These worked as written: an empty folder, replacing a coordinator and a majority, a power cut of every process, a new cluster at new addresses, a lost rack, each drain, and upgrades of a running pool with its folders and a dump from all three releases.
In the scenario `ledger`, the power cut lost 39 ms of spends.

The demo gave no wrong answer, but missed its 2 ms with a p99 of 6 ms, while other programs took most of its cores. In one run beside four other clusters, the README's bidder missed its 5 ms in three auctions of six. Alone it missed none of 20.

## The scripts that first showed the bugs of 0.2.0 and 0.3.0

Of 116 scripts, run up to five at a time, 103 held. The three for silent loss held three times each.

| Scripts | What was seen |
|---|---|
| A server that is 20 ms late | **It failed**: 12.3% of the keys missed 10 ms, against 1%, although the server had been set aside. Run alone, it held twice, with 0.0 and 0.3%. Crowded cores are the likely cause, but that was not shown. |
| Five that need a lookup to stall | They cannot set their cases up, since lookups now [go on without their steward](../design/recovery/reading-through-a-failover.md). |
| Five with large tables in a small pool | Their clusters do not form, since tables take three times the room. Four held with a third of the keys. The fifth parses the former tables, and was not adapted. |
| One that looks for colliding keys | It found too few. It too parses the former tables. |
| One with a node that is left out | It found the host too slow for its rate. |

## The code

A search for repeated runs of six lines found 20 that were not boilerplate. None was logic: they were lists of constants or fields, signatures, and an enum that the history checker repeats on purpose. No public item was unused.

`Context` imported the steward through the purposes of verbs. Making it generic over them would have put a parameter on half of the node's functions, and boxing them would cost an allocation for each verb.
So their plain data moved to `context/tokens.rs`. The price is that those fields are now visible to the whole crate. The node has about 32,000 lines, against 26,500 in 0.3.0, so the aim of a smaller node is missed.

## A second pass

On 2027-01-09 we searched the node again, and **removed nothing**. Runs of four lines were only signatures and tests. Every public function and field, and every kind of message, has a user, or keeps an old format's numbering.
Two mechanisms looked as if the reader had replaced them, and it has not. `origin/shared_reads.rs` serves hot keys whenever lookups go to stewards, as with only one memory server. The value cache is what `accept-loss` saves values from.

| Lines in `crates/node/src` | 0.3.0 | `6c4e3af1` |
|---|---|---|
| The product, with comments | 23,425 | 28,527 |
| Files only for earlier releases' data (`former.rs`, `disputes.rs`, `refused.rs`) | 0 | 936 |
| Tests | 3,124 | 4,200 |
| All | 26,549 | 33,663 |

The reader's crate has 4,146 more.

The manual lost about 1,100 words: facts that two pages gave, and thresholds and rare cases that belong to the journal. Without code and figures it then had 25,100, and with all that `wc` counts, 31,600.
