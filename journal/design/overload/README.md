# Design: overload

These decisions are about what waits and what is refused when there is too much work. The [bugs](../../bugs/overload/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [overload](overload.md) | 2027-01-05 | Where requests wait when there are too many. |
| [bulk-yields](bulk-yields.md) | 2027-01-06 | How bulk writes are recognised, and where they wait. |
| [shedding](shedding.md) | 2027-01-06 | How whole auctions are refused so that the others end in time. |
