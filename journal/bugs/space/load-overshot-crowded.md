# A bulk load overshot the limit for new keys

Date: 2027-01-07

**Found by** a tester of outages from recovery and free room.

**How it showed.** Values of 1 MB were pipelined into 3 x 256 MiB. The live data reached 270 MiB where the limit is 240, the pool stayed `Full`, and 98% of another client's overwrites got `OOM`.

**Cause.** Stewards report growth after they log it, and `Crowded` takes a commit. The load added 30 MiB in that time. Before its first survey the leader also ignored those reports, and a survey during a load replaced the exact count with a guess.

**Fix.** Stewards pace growth so that they would need 0.5 s to fill the headroom. The leader counts growth from the start, and a survey corrects the count only as far as it is sure to be wrong.

**A wrong guess.** We blamed the leader's count alone. With only that mended, the overshoot was the same.

**Tests.** The unit tests in `steward/log/growth.rs` and `cleaner/crowding.rs`.

**Cost.** A load slows to as little as 24 MiB a second for each steward when the headroom is nearly gone, and other writes wait with it. This is a pace and not a quota, so a leader that is silent for over half a second can still be overshot.

**Left open.** Ids are live data for 60 s, and `Crowded` keeps no room for them. 50,000 spends a second need 87 MB, which a crowded pool of this size does not have, so it turns `Full`. The room that they need depends on the rate of spends,
which is not known when new keys are admitted. We made no attempt at this at first, and [did later](ids-fill-a-crowded-pool.md).
