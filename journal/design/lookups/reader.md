# The reader: lookups in two round trips

Date: 2027-01-08

## The problem

With 40 bidders the store passed about 1M lookups a second within 10 ms, and Valkey Cluster 3M. A lookup took three round trips in a row and 8 µs of CPU, and each round sent a frame to every steward.
One paused steward spoiled nearly every auction. [Floors and watermarks](floors-and-watermarks.md) made it safe to read any table with no word from its steward. This entry is about the part that does so.

## Where it runs

| Option | Why |
|---|---|
| On each caller's thread, with links of its own | A frame costs a server as much as thirty reads, so more readers mean thinner frames. A caller that sleeps would also hold up barriers. |
| On a second thread of the node, as the fetcher was | It doubled the links, and a batch could cross threads four times. |
| **On the node's thread and links, in a crate that cannot import the node** | Chosen. Its reads share frames with the steward's verbs, and `Pipeline::drive` still puts it on the caller's thread. |

The fetcher, its workers, vouchers and the origin's own direct reads are gone.

## Claims

The origin waited for the circle before it read a record, which made three round trips. The reader reads both at once, and puts each answer into its batch as a *claim*. A batch leaves when its claims are borne out.
In calm times that is one comparison for the whole batch. Otherwise the doubtful answers are taken back, and those keys go to the steward.

The first version checked the steward's lease when the bucket came. That is wrong: a bucket that was read with no lease can arrive after a new lease has. The lease is now noted when a key begins,
and is checked again by the clocks that come with the circle.

## Copies

Copies used to be granted by owners, so a key on the table route could have none. Now the reader keeps the *record at an address*. Records never change, so that needs no coherence at all, and only the slot must be fresh.
On the table route that is one read of 32 bytes, in place of 256 and a record. On the owner route it is a grant, with batched invalidations as before. One store serves both.

That had a hole, which the simulator found in its first run. If both replicas of a record are lost, a put gave its key a *second* slot, since the lost record might be another key's. A reader's copy went on answering for the first.
A write now replaces a slot that proves its key, and a copy answers only for such a slot (`OneSlotForCopies`). A grant holds an address and not a slot, because cleaning moves a record without invalidating it.

## Choosing the route

An owner halves a cold lookup's verbs, but costs a frame each way and makes the lookup wait for another node. So it pays only when the servers are what is short. Each round measures who was late: the servers, or the owners and this node.
The share of owners that are asked moves by a 32nd towards the prompt ones, and drifts back to the tables when nobody is late. It stays at zero while a round has under 12 keys for each steward.
A node always asks itself, since that takes no frame and saves a round trip.

## Wrong guesses

- *A full reader can leave batches to the origin.* That path costs several times as much, so an overload fed itself: of 9M lookups a second that were offered, 0.4M were answered. The reader now queues and refuses.
- *A read whose server is 2 ms late can always go to the other.* With too few cores every server is late at times, and 640,000 reads were repeated in 3 s. On a slow link the same reads went back and forth for ever.
  Repeats are now a 32nd of the bytes, and a read that had no better server stays where it is.
