# What is left to gain on a long hash

Date: 2027-01-08

`HSET` and `HGET` on a hash of 30,000 fields, or 600 KB, took 25 to 100 times Valkey's time. We profiled them for work that [the format](long-values.md) does not force.

A read must bring 600 KB from a server, or from a copy. A write must also send that to two. `EXPIRE` does the same and parses nothing, so its 1.4 to 1.7 ms is about the floor of an `HSET` that took 2.0 to 2.4.
Copies led every profile, and were spread over six places, none with a tenth of the time.

| Change | Gain |
|---|---|
| A reader looks for a name's bytes with `memmem` before it parses | With warm caches, an absent name takes 46 µs for 188. **A present one takes 116 for 95.** A bidder's segments are mostly absent, so it stays. |
| The steward parses only fields that end as the name does, and leaves room to append | A lone `HSET` took 2.18 ms for 2.45. Both changes are in that figure. |
| The port does not hash an answer that has the last one's version | That was 31% of its thread with repeated reads of 20 KB. They took 9.3 µs for 11.5, together with the first change. |
| A chunk of replies is made at its full size | Growing it was 8% of a profile of `GET`s of 30 KB, but their time did not move: 48 µs before and after. |
| Plain decimals are read and printed in 128 bits | `INCRBYFLOAT` in a deep pipeline took 4.9 µs for 7.9. Valkey took 4.8. |

The first row is the best of nine rounds of a loop. The others are one run of each version on 8 cores of a busy Xeon VM, where a tenth is noise.
We had expected the search to speed up present names too, by streaming the hash into the cache. Through the port it did not: with 1,000 fields a pipelined `HGET` took 18.6 µs for 16.0.

Hashing with AVX2 was not tried, since the checksums had under 3% of these profiles. The gap remains, and only records that point at other records would close it.

## One field without a table, and many in one pass

Added on 2027-01-09. The first write of a group now splices its field into the stored bytes, and builds no table of all fields. Runs of fields with equal lengths are passed eight at a time. `HMGET` goes through a hash once, where it used to search for each name or index every field.

These are medians in µs through the port, with 30,000 fields of uneven lengths. Release builds ran in turn on 8 cores of a busy Xeon VM.

| Command | 6c4e3af1 | New |
|---|---|---|
| 20 `HMGET`s of 8 fields | 27,419, 28,015, 25,824 | 12,220, 12,016, 12,942 |
| 20 `HMGET`s of 50 fields | 151,841, 163,853, 201,585 | 19,935, 18,509, 20,613 |
| `HSET` | 3,392, 4,245, 3,583 | 3,034, 3,601, 3,778 |
| 20 `HSET`s | 4,474, 4,969, 5,053 | 5,210, 4,678, 5,040 |
| 20 `HLEN`s | 10,357, 11,063, 10,049 | 10,317, 10,827, 10,791 |
| `EXPIRE`, which has not changed | 3,588, 3,768, 3,316 | 3,437, 3,615, 3,245 |

Only `HMGET` stands clear of the noise. In one earlier run of dev builds, `HSET` had gone from 2,333 to 1,761 and `HLEN` from 400 to 264, where Valkey took 25 and 24.
`HSET` is now within a tenth of `EXPIRE`, so what is left is storing the whole record again.

That trial (cf89c33b) also lent the cached record to a write in place of a copy, and reserved room for a batch's trailer. `EXPIRE` did not move, at 1,791 for 1,823, and a lent record could make a later change panic. Both were left out.
