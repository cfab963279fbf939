# Design: lookups

These decisions are about the path of a read, from the caller to the pool and back. The [bugs](../../bugs/lookups/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [main-job](main-job.md) | 2027-01-05 | The workload that the store is built for, and its target. |
| [prior-work](prior-work.md) | 2027-01-05 | What earlier systems offer on index proxying, hot keys and coherence. |
| [design](design.md) | 2027-01-05 | The node's design, and the designs that it rejects. |
| [cold-lookup](cold-lookup.md) | 2027-01-05 | How a key that nobody has cached is looked up. Partly replaced by [frozen-node-stale-reads](../../bugs/clocks/frozen-node-stale-reads.md). |
| [hot-keys](hot-keys.md) | 2027-01-05 | Which keys get copies. Partly replaced by [frozen-node-stale-reads](../../bugs/clocks/frozen-node-stale-reads.md). |
| [large-reads](large-reads.md) | 2027-01-06 | How large reads are kept within a bound of memory. |
| [framing](framing.md) | 2027-01-05 | When a node sent its frames in 0.1.0. Replaced by [paced-rounds](paced-rounds.md). |
| [paced-rounds](paced-rounds.md) | 2027-01-06 | How a node chooses when to send. |
| [datagrams](datagrams.md) | 2027-01-06 | Why short messages between nodes go over UDP. |
| [cores](cores.md) | 2027-01-05 | What each of a bidder's two cores does. |
| [cache-misses](cache-misses.md) | 2027-01-05 | Where a node's own time went. |
| [memory-server](memory-server.md) | 2027-01-05 | How the memory server spends its one core. Partly replaced by [first-writes-refused](../../bugs/writes/first-writes-refused.md). |
| [fetchers](fetchers.md) | 2027-01-06 | How a node uses more than one thread. |
| [two-sides](two-sides.md) | 2027-01-06 | Why a node reads from half of the memory servers. |
| [forty-bidders](forty-bidders.md) | 2027-01-06 | How the rate with 40 bidders was raised, change by change. |
| [speed](speed.md) | 2027-01-05 | How the rate with 10 nodes was raised, step by step. |
| [floors-and-watermarks](floors-and-watermarks.md) | 2027-01-08 | How any table can be read with no clock and no steward, and why gates lost. |
| [reader](reader.md) | 2027-01-08 | Lookups in two round trips, copies that need no coherence, and the choice of route. |
| [cheaper-frames](cheaper-frames.md) | 2027-01-08 | What a frame costs a memory server, and when it should spin. |
| [tuning-the-reader](tuning-the-reader.md) | 2027-01-08 | How the reader came to pass 2M with 40 bidders, and what holds it there. |
