# Sets and rate limits

Date: 2027-01-10

## The problem

Bidders that come from Valkey keep audience segments in sets, and pace campaigns with a token bucket in Lua. Without either, a bucket had to be a loop around `SET IFEQ`, which made 640 decisions a second on a hot key.

## Sets

| Option | Why not, or why |
|---|---|
| A hash under another name, with no kind of its own | `TYPE`, `WRONGTYPE`, dumps and the way back to Valkey would all be wrong. |
| A record for each member | It would lift the limit of 1 MiB. But a set would span shards, so `SCARD`, `DEL` and expiry would not be atomic. |
| A sorted encoding | A member would be found without a search. Patches, the steward's table and the search for a name would all be written twice. |
| A kind of its own, encoded as a hash with empty values | Chosen. It wastes a byte for each member. |

A record's head had no free bit, so sets took two combinations of its flags that no release has written. A slot's signature has one bit for the kind, and it was not worth a bit of the signature to add another.
So a set's slot has no signature, and a plain put or delete of a set reads its record first. The compact forms of replies leave sets out in the same way.

The limit stays 1 MiB, or 58,000 members of 16 bytes. A segment with millions of users does not fit.

## Rate limits

`CL.THROTTLE` is one write that the steward applies, by the generic cell rate algorithm. A hot bucket's requests so combine into one record, as increments do, and a refusal logs nothing.
The outcome has only the bucket's backlog, from which the caller works out the other numbers. That keeps the reply in the compact form.

The time for a token is rounded up to whole nanoseconds, so the rate is never exceeded. Rounding the cost of each request instead would be more exact for large quantities.
But then the third of three tokens in a second is refused, since three times 333,333,334 ns is over a second.

The history checker takes a bucket's state for the key's life, which it already knows only within bounds. Where the bounds leave a verdict open, either passes.
So the tests also use buckets that gain a token an hour, whose count is exact.
