# Relays flooded a full port, and healthy nodes were evicted

Date: 2027-01-10

## How it showed

Eight bidders loaded keys, with one port of 32 Mbit/s and seven of 300. Credit and [grace](../../design/recovery/signs-of-life.md) were in, and the simulator passed. Yet four of five real runs evicted 5 to 15 healthy nodes that had "stopped renewing",
and stored 1,000 to 163,000 puts a second. The fifth stored 528,000.

**A wrong guess.** We looked for lost renewals. But the sockets had nothing unsent, and the thread that ran the node was in the kernel, clearing fresh pages. A profile put 30% of all samples there, under the sending of frames and of copies for relays.

## The cause

All nodes missed the narrow one now and then, and began [detours](../../design/placement/relays.md).

1. Each new relay had all unconfirmed frames sent again, also on the link itself, which still had them.
2. A node with a detour is no relay, so relays came and went with each call, every 20 ms.
3. A relay kept whatever it got until the narrow node confirmed it. When it began a detour of its own, it sent all that round again.

The simulator has no limit on memory, and its loaders have far less under way, so there it only cost time.

## The fix

The link gets no frame twice. The wait between two copies of the same frames doubles from 160 to 640 ms. A relay drops frames while its own have waited 160 ms for their confirmation.
`relays_that_come_and_go_get_few_copies_and_the_link_none` is the test.

Three runs then evicted nobody. Two stored 536,000 and 541,000 puts a second, and moved only the narrow node's 128 shards. The third stored 311,000 and moved 576, which was not looked into.
That build also had newer windows for reads, and the three parts of the fix were not measured apart.
