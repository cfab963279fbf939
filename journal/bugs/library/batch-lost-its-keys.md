# A batch that outlived its node read the empty key

Date: 2027-01-07

A tester of the clients dropped a `Store` while a batch was in flight, joined the same cluster again, and passed the batch to `look_up`. All 200 stored keys were `Absent`.

The batch had been inside the node when that stopped. So that the caller would still have an answer for each key, the library made a new batch of as many empty keys. Tried again, those were looked up.

Callers now [keep a copy of each batch](await-misses-deadline.md) that is in flight, and get that copy back, with its keys and its earlier answers. The node makes up no keys.

The tests are `a_batch_that_its_node_had_when_it_stopped_keeps_its_keys` and, for pipelines, `a_panic_on_the_nodes_thread_fails_every_request` in `crates/client/tests`. The fix costs nothing more.
