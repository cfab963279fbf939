# Listing keys without their values

Date: 2027-01-08

`SCAN` read every record whole and then dropped the value. With values of 30 KB, a call with `COUNT 1000` took 100 times as long as Valkey's.

A long record's [start](../writes/long-values.md) can be checked alone, but a slot does not say how long the key is.

| Option | Why not, or why |
|---|---|
| Read enough for the longest key | That is over 4 KiB for each. |
| Read 512 bytes, and a record that fails its check whole | A page of records from 0.3.0, which have no such start, would read up to 1 GiB past the bounds on the links. |
| **Read 512 bytes, and if any fails, make the page again with values** | Long keys, old records and damage all take the old path with its bounds, at the cost of one try. |

Stewards did not change. They still end a reply at 1 MiB of records, and the origin asks again. As with `EXISTS`, a key whose value is damaged in both replicas is now listed if its start is whole.

In one run of each version on 8 busy cores, that call went from 13.8 ms to 2.2, beside Valkey's 0.12. The rest is about 2 µs a key, which goes to several rounds over small shards and a read for each key.

A page also takes at least three round trips, so 10 keys took 500 µs and 250 took 1,400. A `SCAN` with no `COUNT` now lists 250. One that gives a count gets about that many, as before.

`DBSIZE` was left alone. It takes one round to the stewards and their proofs, which is about a write's time and the least that an exact count needs.
