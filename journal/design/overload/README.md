# Design: overload

These decisions are about what waits and what is refused when there is too much work. The [bugs](../../bugs/overload/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [overload](overload.md) | 2027-01-05 | Where requests wait when there are too many. |
| [bulk-yields](bulk-yields.md) | 2027-01-06 | How bulk writes are recognised, and where they wait. Partly replaced by [backlog](backlog.md). |
| [shedding](shedding.md) | 2027-01-06 | How whole auctions are refused so that the others end in time. Replaced by [own-queues](own-queues.md). |
| [backlog](backlog.md) | 2027-01-08 | Why deep pipelines collapsed, when bulk writes yield now, and which of the origin's queues became one. |
| [saturation](saturation.md) | 2027-01-08 | Why a starved cluster collapsed, and why its rounds are now short. |
| [bounds](bounds.md) | 2027-01-08 | Every bound on a queue, a window or memory in 0.4.0. |
| [hedge-budget](hedge-budget.md) | 2027-01-10 | Why all that a node asks twice draws on one token bucket, and how long a hedge waits. |
| [credit](credit.md) | 2027-01-10 | Why writes wait at their origins for credit, and the one rule that sizes every window. |
| [own-queues](own-queues.md) | 2027-01-10 | Why a node sheds only by its own line, and what twice the capacity gives. |
| [windows-and-noise](windows-and-noise.md) | 2027-01-10 | Why windows took crowded hosts for queues, and how they tell the two apart now. |
| [patience](patience.md) | 2027-01-10 | When a window bears a longer queue, and how a late steward is kept from slowing the others. |
| [even-bulk-credit](even-bulk-credit.md) | 2027-01-10 | Why one loader kept most of a full steward, and how its credit is shared now. |
| [old-writes](old-writes.md) | 2027-01-10 | Why a double failure in an overload gave `UNKNOWN`, and which writes a steward refuses now. |
