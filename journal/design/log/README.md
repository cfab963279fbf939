# Design: log

These decisions are about the log of records, and its cleaning. The [bugs](../../bugs/log/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [cleaning-policy](cleaning-policy.md) | 2027-01-05 | When cleaning begins, and which segments it takes. |
| [cleaning-pace](cleaning-pace.md) | 2027-01-05 | How fast stewards clean. |
| [cleaning-segments](cleaning-segments.md) | 2027-01-05 | How victims, streams and segment size change the cost of cleaning. |
| [cleaning-inventory](cleaning-inventory.md) | 2027-01-08 | How live records are found without a walk, and moved in groups. |
| [cleaning-trickle](cleaning-trickle.md) | 2027-01-08 | How cleaning and its maps stopped making the tail with 32 stewards. |
| [cleaning-late-stewards](cleaning-late-stewards.md) | 2027-01-08 | Why rounds outlasted the free room, and how one ends without a slow steward. |
| [cleaning-round-ends](cleaning-round-ends.md) | 2027-01-09 | Why a small and distant pool refused puts, and the floor of relocations for a put. |
| [victim-queue](victim-queue.md) | 2027-01-10 | How a queue of victims replaced rounds, and why it has debts and no marks. |
