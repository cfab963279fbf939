# Bounding the bytes that the Redis port holds

Date: 2027-01-06

## The problem

A connection's window was sized by the values that it had seen. One that had read small values and then
pipelined 2,000 `GET`s of 1 MiB started them all. It got 461 MiB of the 2,000, the node peaked at 1.2 GiB
on a budget of 256 MiB, another client waited 3.1 s, and two nodes were evicted.

Bounding the reads in flight inside the node was not enough. With only that, the same client got 6 MiB,
the node peaked at 1.4 GiB and the other client waited 1.9 s.

## The design

**A batch has an allowance.** Nobody knows a value's size before its slot has come. Setting 1 MiB aside
for each key would allow a few hundred lookups at once, and dropping surplus results would still move
gigabytes. Neither was built. Instead the node *puts off* a key whose record does not fit, and says how
large it is. The port asks again, in the rounds that also [keep reads in order](redis-read-order.md), when
it has room. A write that returns a value cannot be run twice, so it sets the most aside.

**A connection may take more only while it holds less than is free**, out of 256 MiB. That needs no count of
the greedy, and always leaves a share free. One connection at a time may go past its share to finish a long
reply, or many `MGET`s would each hold a part and none would end.

**Waiting for the client does not use up a read's time.** Otherwise a pipeline would fail for the size of
its values alone.

**A turn moves about 2 MiB for all the connections with much to move.** The first version bounded only
each connection's turn, and many connections together still held up a small client.

## Figures

The dev profile, on a shared 32-core VM with a load average of 20 to 60. The client above now gets all
2,000 MiB. In three runs the node peaked at 398, 452 and 480 MiB, of which 256 MiB was taken at the start,
and the other client waited at most 21, 18 and 138 ms. The last of those was before turns were rationed.

The longest wait of a small client, in one run each, beside clients that do not read:

| Beside | Each connection's turn bounded | Turns rationed |
|---|---|---|
| 20 clients with 1,000 `GET`s of 1 MiB | 35 ms | 105 ms |
| 200 clients with an `MGET` of 100 MiB | 256 ms | 130 ms |
| 3,000 clients with one `GET` of 1 MiB | 521 ms | 52 ms |
| 4 clients with 2,000 `GET`s of 1 MiB | 18 ms | 36 ms |

The host was twice as busy for the second column, and 9,000 idle clients alone cost 74 and 79 ms. The node
peaked at about 770 MiB in both, having held 330 MiB after the idle clients.
