# Tests that failed on saturated cores

Date: 2027-01-09

An independent run of CI on crowded cores saw four tests fail, and two more under `nohup`. Here five tests at a time ran in loops on one core, beside builds.

| Test | Before | Cause | Change | After |
|---|---|---|---|---|
| `reads_that_are_costly_but_short_leave_turns_to_others` | 25 of 30 failed | It timed a `PING` by the wall clock, so it measured the port's share of the core. | The same limit of 1 s is on the CPU time of the port's thread. | 30 of 30 passed |
| `such_writes_of_many_clients_share_one_bound` | 3 of 3 failed | A starved port rightly refuses the writes that it could not start within 0.7 s, so the buffers never filled. | The fake store's clock counts a busy turn as at most 1 ms. | 30 of 30 passed |
| `writes_that_return_more_than_expected…` | It failed once in a whole run, and 8 of 8 times when stopped for most of the time. | The same | The same | 30 of 30 passed, and 8 of 8 when stopped |
| `top_shows_a_hot_key…` | 30 of 30 passed | By reading, each of its 200 commands took a round trip under one deadline. [They no longer do](../redis/reads-in-line.md). | None | |
| `accepting_the_loss_of_pooled_shards…` | 3 of 3 passed | Not found. It had given up waiting for all tables to count as lost, which did not repeat here. | None | 30 of 30 passed |
| `every_stop_signal_drains_a_server`, `up_serves_stops_on_a_signal…` | Not run | Their processes inherited that SIGHUP is ignored. | The test program has a handler, which is not inherited. | One run under `nohup` passed |

The runs after the changes had four loops on the core.

CI's output is long, and often only its end is seen. So `.ci/run` now ends with the lines of each failure.
