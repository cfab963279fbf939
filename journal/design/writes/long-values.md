# Commands that need little of a long value

Date: 2027-01-08

`hotshard bench operations --valkey` times each command beside Valkey. All of the widest gaps were commands whose cost here grows with the value, and there does not.

## `EXISTS`, `STRLEN`, `TTL` and `TYPE`

They read the whole record, because only its checksum showed that the bytes were that record ([operation-gaps](operation-gaps.md)).

| Option | Why not, or why |
|---|---|
| Believe the slot | It has no exact length and no expiry time, and its proof of the key is missing for a key with ids. |
| A second checksum for the head | It would have to be bound to the address too, so all code that moves a batch would change two words. |
| **A digest of the value, which the checksum covers** | The checksum stays the only word that depends on the address, and no byte is hashed twice but ten. |

A value of 4 KiB or more has the digest. The reader fetches about 60 bytes for a key whose value is not wanted. If those fail their check, or the record has no digest, the node reads all of it as before.
The checked start includes the value's first ten bytes, where a hash has [its earliest field's time](field-expiry.md). A test flips every bit of such a record.

One answer changes. A key whose value is damaged in both replicas, but whose start is not, now exists and has its length, and only a read of its value says `DATALOSS`.

## `DBSIZE`

A count sent a request for each of 1,024 shards, in four rounds. Stewards already answered a survey with their empty shards. They now give the number of keys in each, so a count takes 32 requests and one survey for each steward, in one round.

## Not done: writes, and single fields

`EXPIRE`, and `HSET` of one field, read the record and write it to two servers. For 1 MiB that is 3 MiB through sockets, and nothing in this format can be faster. `HGET` reads 1 MiB.
We only cut the work on top of that. Fields that still follow each other are copied together, names are told apart by their last byte first, and a search for several names goes on from the last hit.

Closing the gap takes records that point at other records. A lookup would then follow a chain, and the cleaner would have to know which chains a record is in. An auction's values are a few hundred bytes, so we did not pay that.

## Times

This is the median in µs of one command at a time, in one run on an idle AMD EPYC VM at commit 6fd5c9e5. The long hash has 50,000 fields. Valkey has no replica, and its 25 µs became about 110 in some rows of any command.

```sh
hotshard bench operations --sizes 375,900KB --batches 1 --each-ms 50 --valkey 127.0.0.1:6379
```

| Command | Port, 375 B | Valkey | Port, 900 KB | Valkey |
|---|---|---|---|---|
| `GET` | 439 | 23 | 1,955 | 703 |
| `EXISTS` | 366 | 23 | 538 | 114 |
| `STRLEN` | 383 | 24 | 495 | 124 |
| `TYPE` | 435 | 105 | 481 | 109 |
| `TTL` | 412 | 88 | 481 | 115 |
| `HLEN`, which reads the whole record as those did | 344 | 27 | 1,594 | 22 |
| `HGET` | 354 | 24 | 1,318 | 32 |
| `HTTL` | 220 | 100 | 1,275 | 52 |
| `HSCAN` | 294 | 31 | 9,428 | 11,914 |
| `SET` | 721 | 24 | 2,968 | 469 |
| `GETSET` | 724 | 31 | 12,588 | 709 |
| `EXPIRE` | 772 | 33 | 2,464 | 25 |
| `HSET` | 742 | 117 | 4,040 | 25 |
| `HSETEX` | 729 | 35 | 3,601 | 24 |
| `HEXPIRE` | 745 | 68 | 2,979 | 30 |
| `HGETEX` | 804 | 37 | 4,078 | 25 |
| `HINCRBYFLOAT` | 750 | 27 | 4,676 | 25 |
| `HS.HSPEND` | 696 | | 4,191 | |
| `HS.INCRBY ... MAX` | 741 | | | |
| `DBSIZE` | 690 | 22 | | |

The four commands now cost about what they do on a short value, and the new writes what a `SET` does. But any lone command takes 15 to 30 times as long as Valkey's on the test host, through the library too.
So `DBSIZE` is under two lookups, and still 30 times Valkey's time. The wait for rounds and wake-ups is now the gap that all commands share.
