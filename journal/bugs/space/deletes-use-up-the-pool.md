# Deletes used up a pool whose tables could not be repaired

Date: 2027-01-07

**Found by** a tester of the fixes for recovery in a full pool.

**How it showed.** A pool of 3 x 256 MiB with `--expected-keys 10000000` was filled with 550,000 keys, and lost a server. About 45 tables stayed stale.
After 500,000 deletes no segment was free, though only 33 MiB was live, and a third of the deletes got `TRYAGAIN` until the server came back.

**Cause.** Each change to a shard with a stale table leaves an entry that cannot be cleaned until the table is replaced. [The earlier attempt](tables-took-the-reserve.md) tried to make those entries last longer.
The better question was why the tables could not be replaced. They were 95% empty, no table shrank below its first size, and two servers could not hold them at that size beside any data. No number of deletes would have made room.

**Fix.** While the pool is down to its reserve, a table that lacks a replica is replaced by two that just fit its keys, if that saves a third. Tables that are at most half the size may take from the reserve,
since they give back more than they take. In the case above no table is stale 5 s after the loss, so nothing is kept and each delete frees room.

Tables that are well filled are a small part of the data, and deletes both free room for them and make them sparse.

**A wrong turn.** At first only those tables shrank. The others then stood between the gaps, so that a pool that was half free had no whole segment and stayed `Full`. In a `Full` pool every table that can be halved now is.

**Considered.** To drop the stale tables would give up the index's second replica. To compact the kept entries needs a new protocol among all the shards' past stewards, and would still have left this pool short of replicas for good.

**Tests.** `tables_for_keys_that_never_came_make_way_for_their_own_repair` in `crates/cli/tests/operations/room.rs`. The property test in `size.rs` checks that scans notice these sizes too.

**Cost.** Such tables lose their size for the expected keys, and grow again as keys come. Each uses one of its 15 shrinks.

**Left.** This is no proof that deletes always go on. Entries are still kept while a table is stale, so a table that can neither shrink nor find room would end as before.
That takes one that is well filled and a large part of a server, against the advice on sizing, or one of 1 GiB.
We tried to get there with one and with two shards on 3 x 128 MiB, and the tables were repaired each time.
