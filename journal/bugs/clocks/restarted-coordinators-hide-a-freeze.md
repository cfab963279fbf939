# Coordinators that restarted, or were frozen too, hid a steward's freeze

Date: 2027-01-07

Found by a tester of the core.

## How it showed

A steward was frozen with its clocks for 2 s, while the coordinators were killed and started again. 60 writes ended as `UNKNOWN`, reads found none of the keys, and then all 60 existed, in 7 runs of 7. Every memory server's clock had run on. It also showed with two coordinators frozen beside the steward and a pool 3 ms away.

## The cause

Grants from a majority stand in for the pool when it is late, or while its links are dialled anew after a freeze. They were taken as a proof of the time as well. Since [a grant shows how long its process has run](moved-coordinator-looks-like-a-freeze.md), a new process showed less than the old one, which read as "nothing missed". So that fix brought this bug.

## The fix

- A grant says when its process started, and a new process is a new witness. It counts once an older witness has been heard after its first reading, or 1.8 s later. Until then its grants give a lease but no proof.
- A write whose proof was grants also waits for the clock of any memory server, in a queue of its own, so that lookups do not wait behind it (`node/untimed.rs`).

## What lost

| Option | Why not |
|---|---|
| Every proof needs a server's clock | Lookups of cached keys would wait for full links, where the coordinators now stand in. |
| Read the clocks of just two servers | On slow links those two had upkeep queued, and the simulator's steady updates got `TRYAGAIN`. Any one answer is enough, so all are asked. |

## The test

`coordinators_that_restart_or_are_frozen_too_hide_no_freeze`, `sabotage::old_witness` and `sabotage::time_from_pool` in the simulator. Both forms of the tester's script pass.

## The cost

While the pool is over 2 ms away or its links are full, a write can take one more round trip to it, and its node reads each server's clock every 2 ms. If all coordinators restart while all servers are of 0.2.0, requests wait 1.8 s longer.

What is left needs other hosts to be frozen with the steward: the memory server that answers it first, or most coordinators while a bulk write is yielding. [A later fix](untimed-read-blocks-refusals.md) covers other writes under way. A steward that hears only hosts that stood still with it cannot tell that time has passed.
The [protocol with no clock](frozen-steward-applies-after-unknown.md#what-lost) would cover that, but every voucher would wait for all earlier writes, and so for any dead origin.
