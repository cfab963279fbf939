# A pool refused new keys below its limit, since growth was counted twice

Date: 2027-01-07

Developers found it as a test that failed about once in 60 runs. `a_pipeline_of_large_reads_takes_a_small_part_of_their_size_in_memory` stores 100 values of 1 MiB on two servers of 256 MiB, and its next `SET` got `OOM`.

## Cause

Stewards tell the coordinators of growth a segment at a time, and surveys correct the sum. A survey also saw what a steward had not told yet, and the sum was raised for it.
When the steward then told of it, it was added again. That is up to a segment for each steward, and the test has less than two to spare.

## Fix

A survey carries the growth that is still untold, so both arrive or neither does. The link between nodes and coordinators has one more field.

The tests are `no_growth_that_a_survey_has_seen_is_told_after_it` in `node/report.rs` and `growth_that_comes_with_a_survey_counts_once` in `stock/mod.rs`.

The smaller room for ids in [pools of few segments](ids-fill-a-crowded-pool.md) is still needed. The test's values take 33.3 segments when counted right, and the limit would be 33.1 without it.

## What failed

The first attempt sent the growth in a message of its own before each survey. Two tests of the simulator then failed, and it was dropped. They were not failing because of it.
Each message draws on the simulator's dice, so it had only dealt them new runs:

| Script | Seeds that fail without the change | With it |
|---|---|---|
| `cleaning_refuses_no_update_on_links_with_room` | 15 of 60 | 11 of 60 |
| `the_lead_stays_with_the_coordinator_whose_group_reaches_all_data` | 7 of 300 | 12 of 300 |

The fix that was kept sends the same messages at the same moments as before. That was chosen so that these tests keep their runs, and it mends neither of their faults, which are open:

- In the first script, 8 of the 15 fail in the closing deletes. Those read 10 MB at once over links of 4 MB/s, and a delete is refused after 0.6 s. The rest fail under the steady load.
  In two that were traced, a write was refused after 250 to 300 ms of a cleaning round. Letting writes that had waited 50 ms take turns with relocations left 12 of 60, so that was dropped.
- In the one traced run of the second, a server was brought up again although two of three nodes were still cut from it. The third was evicted 0.4 s later, and the server went down only 0.8 s after that,
  past the time to settle. No answer was wrong.
