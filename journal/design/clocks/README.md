# Design: clocks

These decisions are about what rests on a clock, and on whose. The [bugs](../../bugs/clocks/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [one-running-clock](one-running-clock.md) | 2027-01-08 | Why `UNKNOWN` cannot be final with no clock, and the stamps and leases that make one clock enough. |
