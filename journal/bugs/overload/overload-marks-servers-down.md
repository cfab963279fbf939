# An overload or a dump got healthy servers marked down

Date: 2027-01-07

A tester of histories and overload found it with ten stewards, values of 1 MB and three servers with links of 20 MB/s. Two servers were marked down again and again,
and more writes ended as `UNKNOWN` than succeeded. Pooled shards with values of 10 KB gave about 200 `UNKNOWN`. A tester of the operator's tools got all servers marked down with `dump --parallel 16`.

## Causes and fixes

| Cause | Fix |
|---|---|
| A node had 3 MiB of large reads on the links, however slow they were. | It has what they brought in the last 50 ms, and at least one record. |
| The reads of a scan had no bound but the page, and a dump's stream has eight pages. | Pages take turns within such a window (`origin/scan/turns.rs`). One that has waited for half its time is refused. |
| A write read the record that it replaces on every link at once, and was then often refused at the log. | A record of 128 KiB or more is read only while the log and the links have room. |
| 200 ms without a reply meant silence, though one record from each of ten nodes takes longer. | A server gets twice its recent queue on top, up to 600 ms (`channel/pool/backlog.rs`). The same goes for breaking its link. |
| The leader believed a majority of complaints at once, though others still heard the server. | While any member hears it, the leader waits 800 ms, and twice that while members keep regaining it. |
| A write was logged until 100 ms before its deadline, with a queue of 100 ms or more ahead of its append and its swap. | It is refused unless it has three times the standing queue left. A queue stands once it was seen in two round trips, so one stall refuses nothing. |

## What was not enough

The grace, a leader's wait of 800 ms and the refusal of late writes cured the pooled case. Without the bounds on reads, the large case still had 71 `UNKNOWN`, a server down and 7 evictions.
With them it had 2 `UNKNOWN` and one server down, about a second into the load, when no node had seen a queue yet. The doubled wait and the later break of a link are for that.

Then 3 `UNKNOWN` were left in one run of two, so the time that a write needs goes by the longest queue and not the mean, and is doubled for bulky records.
A server still went down once at the start of the load. Reads for the cache and hedged reads of bulky records now keep to the same bound as those of writes.
One `UNKNOWN` in three runs was left after that. A write behind a read or a change of its key was not looked at until that ended, so those are now refused in time too.

With 160 to 290 runnable threads on 32 cores, over half the runs of the large case had nodes evicted because they stopped renewing, and 40 to 130 `UNKNOWN`.
Three runs at a higher priority had no eviction, and confirmed about 480 writes each. Two runs of the old code beside them, at the usual priority, confirmed none.

## Tests

The two overloads in `tools/sim/tests/simulate/links.rs`, which end in `UNKNOWN` on the old code, and unit tests in `origin/scan/turns.rs` and `channel/pool/backlog.rs`.

## Cost

A server that some nodes are cut from, and others are not, goes down after 800 ms and not after about 100. One that freezes with a queue is reported up to 600 ms later.
One that dies and closes its connections is reported as soon as before. Large reads begin with 128 KiB for each server and double in each round trip.
The cost on fast links was not measured.

## Limits

In the last three runs of the large case, on a machine with about 100 runnable threads, no server went down and no node was evicted. One run still had one `UNKNOWN` beside 451 confirmed writes.
Its cause was not found, and refusing the writes behind a read or a change was not shown to help.

Each node may always have one record on its way, so queues still grow with the number of nodes. If one record from each takes a server over about a second, links break.
An overload of the processors, which the same tester showed with eight stewards on two cores, is [still open](overloaded-processors-evict.md).
