# Design: lookups

These decisions are about the path of a read, from the caller to the pool and back. The [bugs](../../bugs/lookups/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [main-job](main-job.md) | 2027-01-05 | The workload that the store is built for, and its target. |
| [prior-work](prior-work.md) | 2027-01-05 | What earlier systems offer on index proxying, hot keys and coherence. |
| [design](design.md) | 2027-01-05 | The node's design, and the designs that it rejects. Partly replaced by [floors-and-watermarks](floors-and-watermarks.md). |
| [cold-lookup](cold-lookup.md) | 2027-01-05 | How a key that nobody has cached is looked up. Partly replaced by [frozen-node-stale-reads](../../bugs/clocks/frozen-node-stale-reads.md). Replaced by [reader](reader.md). |
| [hot-keys](hot-keys.md) | 2027-01-05 | Which keys get copies. Partly replaced by [frozen-node-stale-reads](../../bugs/clocks/frozen-node-stale-reads.md). Partly replaced by [reader](reader.md). |
| [large-reads](large-reads.md) | 2027-01-06 | How large reads are kept within a bound of memory. |
| [framing](framing.md) | 2027-01-05 | When a node sent its frames in 0.1.0. Replaced by [paced-rounds](paced-rounds.md). |
| [paced-rounds](paced-rounds.md) | 2027-01-06 | How a node chooses when to send. Partly replaced by [a-period-that-follows-load](a-period-that-follows-load.md). |
| [datagrams](datagrams.md) | 2027-01-06 | Why short messages between nodes went over UDP. Replaced by [transport](transport.md). |
| [cores](cores.md) | 2027-01-05 | What each of a bidder's two cores does. Partly replaced by [one-thread](one-thread.md). |
| [cache-misses](cache-misses.md) | 2027-01-05 | Where a node's own time went. |
| [memory-server](memory-server.md) | 2027-01-05 | How the memory server spends its one core. Partly replaced by [first-writes-refused](../../bugs/writes/first-writes-refused.md). |
| [fetchers](fetchers.md) | 2027-01-06 | How a node uses more than one thread. Replaced by [reader](reader.md). |
| [two-sides](two-sides.md) | 2027-01-06 | Why a node reads from half of the memory servers. |
| [forty-bidders](forty-bidders.md) | 2027-01-06 | How the rate with 40 bidders was raised, change by change. |
| [speed](speed.md) | 2027-01-05 | How the rate with 10 nodes was raised, step by step. |
| [floors-and-watermarks](floors-and-watermarks.md) | 2027-01-08 | How any table can be read with no clock and no steward, and why gates lost. |
| [reader](reader.md) | 2027-01-08 | Lookups in two round trips, copies that need no coherence, and the choice of route. |
| [cheaper-frames](cheaper-frames.md) | 2027-01-08 | What a frame costs a memory server, and when it should spin. |
| [server-under-real-traffic](server-under-real-traffic.md) | 2027-01-08 | Where a memory server's time goes under `auction`, and twenty designs that gained nothing. |
| [tuning-the-reader](tuning-the-reader.md) | 2027-01-08 | How the reader came to pass 2M with 40 bidders, and what holds it there. |
| [one-thread](one-thread.md) | 2027-01-08 | Why a thread that waits for its pipeline runs the node, and when it does not. |
| [two-threads](two-threads.md) | 2027-01-10 | Why a busy steward detaches its reader, and why its verbs ride in that reader's frames. |
| [hand-off](hand-off.md) | 2027-01-08 | What a job costs between its caller and the node, and a second try at the generator. |
| [cold-caches](cold-caches.md) | 2027-01-08 | What a lookup costs when every line is a miss, and why batches took a third round trip. |
| [tuning-the-rounds](tuning-the-rounds.md) | 2027-01-08 | The period's rule once lookups were cheap, the trials that gained nothing, and where the CPU goes. Partly replaced by [a-period-that-follows-load](a-period-that-follows-load.md). |
| [single-keys-and-plain-calls](single-keys-and-plain-calls.md) | 2027-01-08 | What a job of one key costs, and trials of eager rounds and shared wakes. |
| [the-slowest-auctions](the-slowest-auctions.md) | 2027-01-08 | What the slowest 1% wait for, what bounds the pool slice, and small gains that were not kept. |
| [when-reads-leave](when-reads-leave.md) | 2027-01-09 | Eager rounds for single keys, lookups before the steward's work, and what tasks still lack. |
| [the-last-per-cent](the-last-per-cent.md) | 2027-01-09 | What a guided build and a wider checksum gain at full shape, and hints, pinnings and priorities that gained nothing. |
| [waking-tasks](waking-tasks.md) | 2027-01-09 | Why a task wakes other tasks, and trials of a worker that runs the node and of spinning for single keys. |
| [what-a-call-costs](what-a-call-costs.md) | 2027-01-09 | What tasks and threads cost beside a pipeline, and five ways to make a call cheaper that gained too little. |
| [a-ceiling-on-the-period](a-ceiling-on-the-period.md) | 2027-01-09 | Why small clusters were slow on a busy host, and how their size now bounds what they hold back. Partly replaced by [a-period-that-follows-load](a-period-that-follows-load.md). |
| [shared-reads](shared-reads.md) | 2027-01-10 | One read for all lookups of a changed hot record, copies of keys with ids, and a shortcut to absence that is wrong. |
| [transport](transport.md) | 2027-01-10 | Reno, cubic, BBR, QUIC and datagrams on lossy links and on loopback, and what TLS would cost. |
| [a-period-that-follows-load](a-period-that-follows-load.md) | 2027-01-10 | How servers tell their load, rounds that wait for answers, replies at once, and what each gained and cost. Partly replaced by [a-lower-ceiling](a-lower-ceiling.md). |
| [fewer-wakes](fewer-wakes.md) | 2027-01-10 | What a wake costs a crowded bidder, callers that rest with their node, and a cycle that counts its replies' frames. |
| [a-lower-ceiling](a-lower-ceiling.md) | 2027-01-10 | The steps of the slowest auctions, a period that grew for nothing and fell in an overload, and the changes that gained nothing. |
| [full-rounds](full-rounds.md) | 2027-01-10 | A round that begins as soon as it is full, and why twice the capacity still gives less than the best rate. |
