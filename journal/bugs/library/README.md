# Bugs: library

These bugs are about the Rust library.

| Entry | Date | Subject |
|---|---|---|
| [armed-pipeline-not-woken](armed-pipeline-not-woken.md) | 2027-01-07 | An armed pipeline was not woken for a job that ended at once. |
| [await-misses-deadline](await-misses-deadline.md) | 2027-01-07 | Only `.wait()` on a batch kept its deadline when the node's thread was held up. |
| [batch-lost-its-keys](batch-lost-its-keys.md) | 2027-01-07 | A batch that outlived its node read the empty key. |
| [batch-used-again](batch-used-again.md) | 2027-01-07 | A batch that was used again kept too much. |
| [no-trouble-without-stewards](no-trouble-without-stewards.md) | 2027-01-07 | A node reported no trouble while no shard had a steward. |
| [readers-batches-had-no-drafts](readers-batches-had-no-drafts.md) | 2027-01-09 | A batch in the reader lost all its answers to a busy turn. |
| [wakes-that-panic](wakes-that-panic.md) | 2027-01-07 | Two `wake` callbacks that panicked left other callers waiting. |
| [allowance-counts-ids](allowance-counts-ids.md) | 2027-01-10 | A batch's allowance counted ids, so small budgets were put off. |
| [retry-keeps-a-loss](retry-keeps-a-loss.md) | 2027-01-10 | A batch that was tried again kept its `DataLoss`. |
