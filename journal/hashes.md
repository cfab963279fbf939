# Hashes and atomic lists

Date: 2027-01-06

A profile is read whole in each auction and changed seldom, and a frequency cap needs an increment and an
expiry as one change. Neither fitted a store of strings. None of the choices below was timed against its
alternative.

**A hash is one record.** A key for each field would turn one lookup into many, and the fields would not
be one linearizable value. As one record, a hash uses the read path of a string, copies included. The price
is that each write rewrites all of it, so it is bounded at 1 MiB.

**Fields lie in the order of their insertion, with no index.** A sorted index would add four bytes to each
field and a sort to each write, and a reader has to check the sum of the whole record anyway. A search for
many names builds a table first, so its time stays linear.

**A list is one write.** The steward already applied a key's queued writes as a group and logged one
record. A list is applied to a draft of the key's state, so that one which returns too much, or goes through
more than 16 MiB of hash, changes nothing. Without the second bound, 10,000 steps on a large hash would hold
the node's thread for longer than its lease.

**The steps' results are encoded in the outcome's `old`.** A field of their own would make every outcome
larger. `Write` is still 72 bytes and an outcome 40.

**Fractions are added in software 80-bit floating point.** With `f64`, 0.1 and 0.2 make
0.30000000000000004, where Valkey's users see 0.3. `rustc_apfloat` gives Valkey's digits on any machine.
