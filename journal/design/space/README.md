# Design: space

These decisions are about free room in the pool, and what happens when it runs short. The [bugs](../../bugs/space/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [lost-server-reserve](lost-server-reserve.md) | 2027-01-05 | How the reserve outlasts a server. |
| [room-for-tables](room-for-tables.md) | 2027-01-05 | How a large table finds room in a pool that is being cleaned. |
| [full-pool-verdict](full-pool-verdict.md) | 2027-01-06 | When the pool is called full, and what a stale table keeps. |
| [crowded-pool](crowded-pool.md) | 2027-01-06 | How budgets stay spendable in a filling pool, and how a new server is filled. |
| [twins](twins.md) | 2027-01-08 | How repair and drains copy whole segments, on any node. |
| [repair-yields](repair-yields.md) | 2027-01-09 | What an auction waits for during a repair. |
| [repair-needs-room](repair-needs-room.md) | 2027-01-09 | Why repair is no faster, and what each faster way costs. |
| [repair-and-round-trips](repair-and-round-trips.md) | 2027-01-09 | Why repair slows down when threads wake late. |
| [levels-and-paces](levels-and-paces.md) | 2027-01-08 | The exact levels of free space, and the paces of cleaning and repair, in 0.4.0. |
| [room-for-a-failure](room-for-a-failure.md) | 2027-01-10 | How much is kept free for a failure, what the claim on racks counts, and the budget of background work. |
| [less-room-kept-free](less-room-kept-free.md) | 2027-01-10 | Why a rack's loss made cleaning so costly, what is kept free now, and how cleaning and repair share the links. |
| [cleaning-round-a-slow-steward](cleaning-round-a-slow-steward.md) | 2027-01-10 | Why one crowded steward stopped all puts for 8 s, how cleaning avoids it now, and how much room is kept free. |
| [evener-passes](evener-passes.md) | 2027-01-10 | Why a different pace of cleaning did not shorten the updates' tail, and one figure for a busy thread. |
| [after-a-kill-at-size](after-a-kill-at-size.md) | 2027-01-10 | Why tables were repaired slowly, nothing was freed for 24 s and writes ended as `UNKNOWN` after a kill on 75 machines. |
| [lists-beside-the-passes](lists-beside-the-passes.md) | 2027-01-10 | Why one steward's walk held up all freeing, how lists come back without that, and why the queue got no tighter bound. |
