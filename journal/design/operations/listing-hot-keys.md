# Listing the keys that copies answer

Date: 2027-01-06

`top` listed the keys that cost their owners the most requests. A key that is read far more than it is
written gets a copy on every node, and its owner then hears of it no more. With one key read 2.5M to 3.4M
times a second, the list was empty.

| Option | Why not |
|---|---|
| Report each copy's count of hits | A sweep of up to 262,144 locked places for each report. The counts lose hits when threads race, which they do most on the hottest key. |
| Flag a copy at every 256th hit, and read only those | No sweep, but the same counts. It also misses lookups that share a request, absent keys and pooled shards. |
| Send samples to each key's owner | More messages on the links that auctions use. |

None of these was built. Each node samples the requests of its own callers, about 16,000 a second and at
most one in eight, and reports its 32 hottest keys. The leader adds them up. The place of the first sample
in a batch comes from the clock, so threads share no counter, and a sample is dropped if its lock is
taken. Owners no longer count requests by key.

With thousands of equally hot keys, a node's highest counts are only its luckiest, and each node would
name other keys. So counts within eight samples of each other rank by the key's tag. Nodes then name the
same keys. A key with under a thousandth of a node's requests still has only a rough rate.

One key was read through two Redis ports on a crowded host. The counters cover the second before each
reading, and the listed rate a second that ended up to a second earlier.

| Lookups a second, by the nodes' counters | Listed |
|---|---|
| 2.36M | 2.42M |
| 2.55M | 2.54M |
| 3.00M | 2.37M |

Taking the samples was 0.27% of that node's profile. The function that answers from copies, which now
also draws them, was 7.5% in a development build, against 6.7% before in a release build.
