# Other nodes' writes ended as UNKNOWN when a node died

Date: 2027-01-07

A tester of histories and overload killed a node and a server under more load than links of 20 MB/s carry, and 50 to 337 writes of the other nodes ended as `UNKNOWN`.
A tester of the library got the same with no overload, for writes with deadlines of 500 ms.

## The causes

Only the recovery of a dead steward can tell what became of the writes that it had. It came too late in three ways.

1. It read each open segment from its start. A segment of 16 MiB takes 0.8 s on an idle link of 20 MB/s, and shards were in recovery for 2.0 to 2.2 s.
2. One deadline said both by when a write takes effect and how long its origin waits. The shortest equals the lease, so it came before the eviction. On the Redis port, time in a socket's queue shortened it too.
3. A second wave came with repair, from [upkeep](../overload/upkeep-fills-slow-links.md) and [overload](../overload/overload-marks-servers-down.md) on the links that were left.

## The fix

- A segment's footer says up to where it is trimmed, and the recovery begins there. That offset passes only a batch that committed in this place, so both replicas have all before it.
  A segment that was passed over is never taken for unused, and the footer's marks count even if its replica goes away. With this alone the recovery ended after 0.8 to 1.1 s,
  but 125 and 150 writes were still unknown, most of them in the second wave.
- A write has a second time, until which it waits if its steward has not answered. That is the request limit, for `Pipeline::submit` and the Redis port. Its limit stays where it was,
  so it takes effect no later than before. The steward already kept its replies for that long.
- An origin reads the replies once the tail is decided, and no longer waits for the replay.

The last two were measured only together with the fix for overload. In 15 rounds, 3 of them with the leader killed too, no write was unknown, and at the end of each three the recovery took 0.9 to 1.3 s.

Closing segments early on slow links was considered. It changes no format, but wastes space, and needs the link's rate.

## What no fix can do

`submit_by` promises to end by its deadline. A silent steward may be dead or may be about to commit, and the origin cannot tell which until the steward is fenced, which needs its lease to run out.
If the deadline comes first, `TRYAGAIN` and success could each be false, so `Unknown` is the only true answer. Refusing every write with too little time would refuse them all on a healthy cluster too.
The same holds for any write whose steward is not recovered within the 2 s of a request.

## What is left

With 40 nodes and 12 servers on 32 cores, a node and a server were killed, and later again with the leader. Other work kept the load average at 45 to 110. Of two runs whose figures were kept,
one had no `UNKNOWN` and served every shard again after 2.1 s. The other served a third as many requests, took 4.8 s and had 195. Neither evicted a healthy node. A lack of CPU time is the likely cause, but that was not shown, and no idle machine was tried.

## The tests

`a_recovery_reads_only_the_end_of_a_long_segment`, `writes_with_short_deadlines_learn_their_fate`, `short_writes_to_a_steward_that_stops_wait_for_their_answers` and
`a_write_that_queued_in_its_socket_keeps_the_whole_time_to_learn_its_fate` each fail without their part. The third passed without it at first, since an eviction can come just inside 500 ms, so it now delays that.
The simulator no longer excuses `UNKNOWN` by a short deadline, if the write may wait.

## The cost

The footer has a new field, in bits that were zero. A write from `submit` whose steward is silent can end up to 1.3 s after its deadline, and so can one whose own node's thread is stuck.
