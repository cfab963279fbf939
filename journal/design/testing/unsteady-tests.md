# Tests that failed only now and then

Date: 2027-01-06

## The problem

Four tests failed on a fresh machine of 32 cores, after passing on a warm one. Two more failed under heavy load.
A failed test left nothing to go by, so a cluster now prints its problems and the ends of its logs when its test panics.

| Test | How it was shown | Cause |
|---|---|---|
| A scan through a repair | 5 of 16 runs, four at a time. None of 24 since. | The test took server 3 for a new one. It could then kill a second server before the first loss was seen, which loses data. |
| Three tests of a lost pool | Not reproduced in 16 runs of each. | They read an embedded node's health once, just after it joined, and found `NoPool`. We infer a stall of over 200 ms: another test held a 512 MiB file in the same process, which every fork had to map again. |
| Long replies that are never read | 16 of 20 runs at once on one core. None of 20 since. | The test waited for 100 MiB to be buffered, but forgot the 4 MB that the socket had taken. |
| Ids at the bound | Not reproduced. | The test took `UNKNOWN` for a wrong answer. |

The first guess for the scan was a stuck repair. The logs showed two servers restarting 3 ms apart.

## A repeat at the bound

The test of ids also accepted a refusal for a repeat, and that hid a fault. A key's filter may grow to all the memory for ids, but is loaded
only if 24 bytes for each id are free, which is more than it took. So after a failover the heir could refuse every id of that key until they expired.

| Option | Verdict |
|---|---|
| Load one filter beyond the budget | The second such key is still refused. Not built. |
| Drop other keys' filters to make room | Two busy keys would load in turn without end. Not built. |
| **Read all the key's chunks for the ids that wait** | Chosen. It needs memory only for those ids. |

The price is that a new id on such a key is refused only after every chunk has been read. A search keeps 16 reads under way, against 256 for a load,
and serves all the writes in the key's queue at once. Its effect on other keys' latency was not measured.

## Counting for `INFO`

A plain `INFO` gave its count 250 ms. With 65,536 shards the first count could miss that, and there was no earlier one to give.
Letting each `INFO` count for the full 2 s would have had every client that reconnects to a new node ask every shard. So one count runs at a time,
for all who wait, and goes on when they give up.

## A check that came after the failover

`the_check_fails_from_the_moment_that_any_process_stops` once saw `status --check` succeed with a node stopped. The logs had that node evicted, and no problem left. A failover can end within half a second,
and a command can take that long on a busy machine, so the test was wrong to demand a failure. It now demands one unless the check's own report lacks the node.

## Two hangs on 2027-01-10

`a_ledger_that_was_away_only_while_nodes_left…` started over whenever the cluster had counted an eviction. Its own killed ledger is one, so it never ended. It now counts from after that eviction, and tries five times.

`pipeline_ends_after_its_deadline` hung for 900 s on a host that withheld 40% of its cores, and printed nothing. We read the cause from its code and did not reproduce it. It let its traced thread go without waiting for it to stop, and a process with a thread that is still traced cannot be waited for.
It now waits for the stop and always lets go. A trial that gets no reply in 2 s counts as late. The verdict and its limit are unchanged, and it passed 12 of 12 runs on busy cores.
