# Transactions within the stated limits were refused

Date: 2027-01-07

A tester of the Redis port sent 1,000 `HINCRBY`s on a hash of 20 KB, 2,000 `HSET`s, and 5,000 `HS.INCRBY`s, each as one transaction. Each `EXEC` answered `ERR`.

Two limits that only the library's page named were the cause. Each step on a hash went through all of it, and a list might go through 16 MiB. And a list might have only half as many ids as a record holds.

A hash is now [read once for a whole list](../overload/costly-writes-evict-stewards.md), so the first limit is gone. A list with more ids than a record usually holds waits until the record's own have gone to a chunk,
and then takes their place. With 10,000 ids that is 290 KB, a fourteenth of the smallest segment, which a batch has room for.

Reading the code showed a third. `HLEN`, `STRLEN`, `HEXISTS`, `HSTRLEN`, `HKEYS` and `HVALS` in a transaction fetched whole values, which counted against what it may return. Two `HLEN`s of a large hash
were too much. They now have a step that returns only what they show, and `a_transaction_is_charged_only_for_what_it_shows_of_large_values` tests it.

The other tests are `the_longest_lists_are_applied` in `crates/cli/tests/bursts.rs`, which also repeats such lists, and `the_longest_list_goes_through_the_largest_hash_once` in `crates/node`.
A test that expected a long list on a hash to be refused now expects that of a list that overruns its time. The links between nodes have one more kind of step.
