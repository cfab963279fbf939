# A batch that was used again kept too much

Date: 2027-01-07

A tester of the library found two faults. A batch that had failed in one cluster and was passed to a `Store` of a new one answered `Absent` for all 200 keys
that existed, or panicked the node if there were fewer shards. And within one cluster, keys that had been refused with `TryAgain` were never tried again.

A batch holds each key's fingerprint, which depends on the cluster's seed and shards. It also held whom the key was last asked of, and a refusal as if it
were an answer. Nothing marked the start of a new attempt.

Every way into the library now calls `Lookups::begin` with the node's cluster. It reopens each key that has no final answer, and forgets its fingerprint and
who was asked. For another cluster, or a node that has none yet, it drops the answers too. Resetting only the fingerprints would have left one batch
with answers from two clusters.

The tests are `library::batches` in `crates/cli/tests/operations`, and two unit tests in `crates/node/src/lookups.rs`.

A new batch pays one load and one branch. A repeated one hashes its open keys again.
