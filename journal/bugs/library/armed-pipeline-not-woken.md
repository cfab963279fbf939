# An armed pipeline was not woken for a job that ended at once

Date: 2027-01-07

A tester of the library armed a pipeline, and then submitted and flushed a job that never reaches the node: a write by `submit_by` with under 500 ms left,
an empty batch, or one whose keys all had answers. `wake` was never called, so an event loop that arms once after each drain slept for ever.

## The cause

Such a result goes to a list in the pipeline, and rings no mailbox. `flush` returned early if it had nothing for the node.

## The fix

`flush` on an armed pipeline with such a result sets the pipeline's alarm for now. Calling `wake` directly would have run it on the caller's thread, where the manual says that it does not run.

## The test

`an_armed_pipeline_is_woken_for_a_job_that_ends_without_the_node` timed out before the fix. It costs nothing.
