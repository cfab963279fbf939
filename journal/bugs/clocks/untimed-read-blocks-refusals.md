# One read of an expired key turned refusals into `UNKNOWN`

Date: 2027-01-07

Found by a tester of the fixes for frozen nodes.

## How it showed

All memory servers were paused. After one `GET` of a cached key that had expired, all 60 later `DEL`s ended as `UNKNOWN`, in 4 runs of 4, and the steward's memory grew. Without that `GET` they got `TRYAGAIN`.

The same tester found that the wait for a server's clock was skipped altogether if the steward had started while a server was down. 60 of 60 writes then applied after `UNKNOWN`, in 5 runs of 8.

## The cause

Both came with the [queue in which writes wait for a server's clock](restarted-coordinators-hide-a-freeze.md). Only its first write was checked against its limit, and the question about an expired key is a write with no limit.
The exception for servers of 0.2.0 was written as "not every server has shown a clock".

## The fix

Every 2 ms, writes that are past their limits leave the queue from any place, and so do those that only read a key for which no write waits. The exception needs a server that has answered with no clock.

Letting those reads pass changed the simulator's timing, and it then showed the gap that we had left: a read, proven by frozen coordinators, missed a write that was stuck on its way to the pool. So a read whose proof is grants now waits for a server's clock if its key has a write under way.
A scan, and a voucher for pooled shards, wait if any key has one. That ends about 2 s after a server was last heard, when all such writes are overdue by the steward's own clock.

## The test

`while_no_server_answers_each_write_goes_at_its_own_limit_and_reads_of_other_keys_at_once` in `node/untimed.rs`, and in the simulator `a_server_that_the_steward_has_never_heard_hides_no_freeze` and `sabotage::time_for_reads`.
Our first test, `writes_that_come_while_no_server_answers_are_refused_in_time`, passes without the fix: its count of `UNKNOWN` only doubles.

## The cost

While the pool is over 2 ms late, reads of keys that are being written take one more round trip to it, and so do vouchers from a busy steward with pooled shards.
A bulk write that is yielding does not count as under way, since a load would then hold up every lookup.
