# Design: log

These decisions are about the log of records, and its cleaning. The [bugs](../../bugs/log/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [cleaning-policy](cleaning-policy.md) | 2027-01-05 | When cleaning begins, and which segments it takes. |
| [cleaning-pace](cleaning-pace.md) | 2027-01-05 | How fast stewards clean. |
| [cleaning-segments](cleaning-segments.md) | 2027-01-05 | How victims, streams and segment size change the cost of cleaning. |
| [cleaning-inventory](cleaning-inventory.md) | 2027-01-08 | How live records are found without a walk, and moved in groups. |
