# Two tests waited for the mend of a replica that nothing read

Date: 2027-01-10

CI found it. The tests were wrong, and the store is unchanged.

## How it showed

`a_hot_record_that_only_lookups_read_is_mended` failed once, after about 60 s. Its message was lost. It then passed 40 of 40 runs on crowded cores, but in one of two runs of all the tests it "gave up waiting until it is mended".

## The cause

The test damaged the record on server 0, and read it with one `GET` at a time. The reader picks between two prompt replicas by the batch's place plus the key's, so such lookups all read the first.
Which server has a segment's first replica differs from run to run. Where it was server 1, the test passed only if that server was slow for a moment. So crowding hid the fault.

A probe damaged each replica in turn, in 12 clusters. One was always mended within 40 lookups. The other was still damaged after 11 s and 20,000 lookups in 10 clusters, and in 5 of them it was on server 0.
With the key twice in an `MGET`, all 24 replicas were mended within 80 ms.

[Damage is found only when something reads it](../../../docs/internals/damage.md), so the test demanded what is not promised.
The first guesses were that a copy or an owner kept lookups from the pool, or that the suspect was dropped. The counters showed no lookup that a copy answered, and none that met the damage.

`reads_mend_a_record_from_its_other_replica` had the same mistake. If server 0 was slow during the first reads, the node made copies from server 1, and read no record again. With server 0 stopped for those reads, it failed 3 of 4 runs.

## The fix

The first test asks for the key twice in a batch, which reads both replicas. It damages each in turn, and checks every value that comes back, though it still ignores errors. It fails if the node drops the reader's suspects.
The second reads through a new node in each try, and demands that all 40 records are mended, where one was enough. It passed 4 of 4 runs with the stopped server, and fails if the node writes no mend.

The other tests of damage write to what they damage, leave only one replica to read, or read 500 slots in a batch, for which no copy answers.

An independent check found the old tests wrong and the new ones stricter. Each passed 30 of 30 runs, and failed with its fix taken out.

## Again, once keys with ids had copies, 2027-01-10

The test gave its key an id, which had kept nodes from answering with their copies. Since [such keys use copies too](../../design/lookups/shared-reads.md), no lookup read either replica, and the test failed.
It now reads through a node that keeps no copies, and asks the same of it. Damage to a record that no lookup reads stays until cleaning or repair meets it, as for any cold key.
