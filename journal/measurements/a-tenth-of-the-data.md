# A rehearsal of 4 billion keys, at a tenth

Date: 2027-01-10

## The question

The run with 4 billion keys of `auction` has one try. Does each of its steps work when a bidder has as many keys, bytes and links as it will have then, and how long does each take?

The smallest cluster that can say has 4 bidders with 100M keys each, and 160 memory servers of a tenth of the size, on 16 hosts. Its pool of 520 GB does not fit one machine.
