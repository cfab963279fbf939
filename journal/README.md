# Journal

Each entry records one design decision, with the options that lost, one bug, or one set of measurements. An entry describes the code as it was
on its date, so its figures, paths and words may be out of date. The [manual](../README.md#documentation) describes the code as it is.

## The design

| Entry | Date | Subject |
|---|---|---|
| [main-job](main-job.md) | 2027-01-05 | The workload that the store is built for, and its target. |
| [prior-work](prior-work.md) | 2027-01-05 | What earlier systems offer on index proxying, hot keys and coherence. |
| [design](design.md) | 2027-01-05 | The node's design, and the designs that it rejects. |
| [steward-parts](steward-parts.md) | 2027-01-06 | How the steward is divided into parts that own their state. |
| [key-check](key-check.md) | 2027-01-05 | How a put makes sure of its key when a slot holds only a tag. |
| [cold-lookup](cold-lookup.md) | 2027-01-05 | How a key that nobody has cached is looked up. |
| [hot-keys](hot-keys.md) | 2027-01-05 | Which keys get copies. |
| [hashes](hashes.md) | 2027-01-06 | How hashes are stored, and how atomic lists apply. |
| [ids](ids.md) | 2027-01-06 | Where the ids of spends and increments are kept. |
| [scan-cursors](scan-cursors.md) | 2027-01-06 | How a cursor fits 53 bits, and how a scan passes over empty shards. |
| [expiry-timers](expiry-timers.md) | 2027-01-06 | How keys are deleted on time, and how tables shrink under a scan. |
| [table-growth](table-growth.md) | 2027-01-05 | How tables grow under traffic. |
| [strict-writes](strict-writes.md) | 2027-01-06 | How a write is made final by the time it ends. |
| [large-reads](large-reads.md) | 2027-01-06 | How large reads are kept within a bound of memory. |

## Speed

| Entry | Date | Subject |
|---|---|---|
| [speed](speed.md) | 2027-01-05 | How the rate with 10 nodes was raised, step by step. |
| [framing](framing.md) | 2027-01-05 | When a node sent its frames in 0.1.0. |
| [cores](cores.md) | 2027-01-05 | What each of a bidder's two cores does. |
| [cache-misses](cache-misses.md) | 2027-01-05 | Where a node's own time went. |
| [steward-time](steward-time.md) | 2027-01-06 | What a write and a relocation cost a steward, and why there are so many relocations. |
| [memory-server](memory-server.md) | 2027-01-05 | How the memory server spends its one core. |
| [guided-build](guided-build.md) | 2027-01-05 | What a profile-guided build gains. |
| [operation-gaps](operation-gaps.md) | 2027-01-05 | Why some operations were much slower than others. |
| [scale](scale.md) | 2027-01-05 | What many machines on a slow network showed. |
| [valkey](valkey.md) | 2027-01-05 | How the comparison with Valkey Cluster was made fair. |
| [roofline](roofline.md) | 2027-01-06 | What a lookup must cost with 40 bidders, and what it does cost. |
| [paced-rounds](paced-rounds.md) | 2027-01-06 | How a node chooses when to send. |
| [datagrams](datagrams.md) | 2027-01-06 | Why short messages between nodes go over UDP. |
| [fetchers](fetchers.md) | 2027-01-06 | How a node uses more than one thread. |
| [two-sides](two-sides.md) | 2027-01-06 | Why a node reads from half of the memory servers. |
| [figures-paced-rounds](figures-paced-rounds.md) | 2027-01-06 | Rates against Valkey Cluster and 0.1.0, before the work on 40 bidders. |
| [forty-bidders](forty-bidders.md) | 2027-01-06 | How the rate with 40 bidders was raised, change by change. |
| [separate-machines](separate-machines.md) | 2027-01-06 | Those changes, measured on 52 machines. |
| [four-billion-keys](four-billion-keys.md) | 2027-01-06 | The full key count on 81 machines, and what limits a load and a repair. |
| [two-hundred-million-keys](two-hundred-million-keys.md) | 2027-01-06 | Rates, a double failure and a profile on 53 machines, against Valkey Cluster. |

## Placement and failure

| Entry | Date | Subject |
|---|---|---|
| [placement](placement.md) | 2027-01-05 | How the planner weighs a move's gain against its cost. |
| [thrash](thrash.md) | 2027-01-06 | Why shards moved back and forth under a bulk load, and how a swamped node is rescued. |
| [slow-nodes](slow-nodes.md) | 2027-01-06 | Why a slow node gives up every shard, and what limits copies at 40 nodes. |
| [fewer-stewards](fewer-stewards.md) | 2027-01-06 | Why only some nodes of a large cluster hold shards. |
| [group](group.md) | 2027-01-06 | How one rule settles the cluster under any cut links. |
| [starved-hosts](starved-hosts.md) | 2027-01-06 | Why a starved node is evicted as promptly as any other. |
| [largest-group](largest-group.md) | 2027-01-06 | Why the group is found by a search, and not by a rule of thumb. |
| [heavy-shards](heavy-shards.md) | 2027-01-05 | When a shard of 300 MB is worth moving. |
| [failure-detection](failure-detection.md) | 2027-01-05 | How a node's silence is timed. |
| [stalled-owners](stalled-owners.md) | 2027-01-06 | Why a short deadline does not wait for a silent owner. |
| [overload](overload.md) | 2027-01-05 | Where requests wait when there are too many. |
| [bulk-yields](bulk-yields.md) | 2027-01-06 | How bulk writes are recognised, and where they wait. |
| [shedding](shedding.md) | 2027-01-06 | How whole auctions are refused so that the others end in time. |
| [stale-tables](stale-tables.md) | 2027-01-05 | What a memory server keeps while it is only away. |
| [server-life](server-life.md) | 2027-01-06 | How a memory server starts, stops and is recognised. |
| [coordinator-disks](coordinator-disks.md) | 2027-01-05 | Why a coordinator does not trust its disk. |
| [coordinator-restarts](coordinator-restarts.md) | 2027-01-06 | How many others a restarted coordinator must hear from. |
| [full-map](full-map.md) | 2027-01-05 | How real coordinators carry a map of the full size. |
| [accepting-loss](accepting-loss.md) | 2027-01-06 | How a cluster goes on after data is lost. |
| [upgrade](upgrade.md) | 2027-01-06 | How a cluster is upgraded around a running pool. |

## Space

| Entry | Date | Subject |
|---|---|---|
| [cleaning-policy](cleaning-policy.md) | 2027-01-05 | When cleaning begins, and which segments it takes. |
| [cleaning-pace](cleaning-pace.md) | 2027-01-05 | How fast stewards clean. |
| [cleaning-segments](cleaning-segments.md) | 2027-01-05 | How victims, streams and segment size change the cost of cleaning. |
| [lost-server-reserve](lost-server-reserve.md) | 2027-01-05 | How the reserve outlasts a server. |
| [room-for-tables](room-for-tables.md) | 2027-01-05 | How a large table finds room in a pool that is being cleaned. |
| [share-of-lost-keys](share-of-lost-keys.md) | 2027-01-06 | How many keys the loss of two servers takes, and why. |
| [one-replica-repair](one-replica-repair.md) | 2027-01-06 | Why a repair writes only the missing replica of a table, and how that finds room. |
| [full-pool-verdict](full-pool-verdict.md) | 2027-01-06 | When the pool is called full, and what a stale table keeps. |
| [crowded-pool](crowded-pool.md) | 2027-01-06 | How budgets stay spendable in a filling pool, and how a new server is filled. |

## The Redis port and the commands

| Entry | Date | Subject |
|---|---|---|
| [redis-parser](redis-parser.md) | 2027-01-05 | Why the Redis port has a parser of its own. |
| [redis-pipelining](redis-pipelining.md) | 2027-01-05 | How a pipeline's commands run at the same time. |
| [redis-read-order](redis-read-order.md) | 2027-01-06 | How pipelined reads of one key stay in order. |
| [redis-parts](redis-parts.md) | 2027-01-06 | Why a large `MSET` ended as `UNKNOWN` with no fault, and how merged puts lost a value. |
| [redis-bytes](redis-bytes.md) | 2027-01-06 | How the bytes that the Redis port holds are bounded. |
| [bulk-load](bulk-load.md) | 2027-01-05 | How a load is fast although it checks the whole file first. |
| [doubtful-rows](doubtful-rows.md) | 2027-01-06 | What a load refuses, what it notes, and how it counts. |
| [listing-hot-keys](listing-hot-keys.md) | 2027-01-06 | How `top` finds the keys that copies answer. |

## Testing

| Entry | Date | Subject |
|---|---|---|
| [simulator](simulator.md) | 2027-01-05 | How the simulator was built, and what it found. |
| [simulator-reach](simulator-reach.md) | 2027-01-06 | How the simulator came to reach large and busy clusters. |
| [strict-checker](strict-checker.md) | 2027-01-06 | How the checker demands that an unknown write is final. |
| [fuzzing](fuzzing.md) | 2027-01-06 | How the parsers are fuzzed, and what that found. |
| [fault-findings](fault-findings.md) | 2027-01-05 | What the fault runner found, check by check. |
| [promise-check-2027-01](promise-check-2027-01.md) | 2027-01-06 | Whether the promises hold under heavy load and at 40 nodes. |
| [promise-check-shedding](promise-check-shedding.md) | 2027-01-06 | Whether they still hold with shedding, bulk writes and tables that shrink. |
| [promise-check-last-fixes](promise-check-last-fixes.md) | 2027-01-08 | Whether they hold after the fixes since 0.2.0. |
| [first-use](first-use.md) | 2027-01-06 | Where a new user stumbled, and what a review of the style found. |
| [unsteady-tests](unsteady-tests.md) | 2027-01-06 | Why five tests failed only now and then, and what they hid. |
| [benchmark](benchmark.md) | 2027-01-05 | How the benchmark checks every answer at full speed. |
| [generator](generator.md) | 2027-01-06 | Why load generators sleep, and how 40 bidders fit one machine. |

## Bugs

Each says who found it, how it showed, its cause, its fix and its test.

| Entry | Date | Subject |
|---|---|---|
| [bug-accept-loss-drops-cached-keys](bug-accept-loss-drops-cached-keys.md) | 2027-01-07 | `accept-loss` deleted hot keys of pooled shards that could still be read. |
| [bug-accept-loss-never-ends](bug-accept-loss-never-ends.md) | 2027-01-07 | `accept-loss` never ended while a node was dead. |
| [bug-accept-loss-says-start-them](bug-accept-loss-says-start-them.md) | 2027-01-08 | `accept-loss` said to start memory servers that were running. |
| [bug-accept-loss-waits-for-cached-keys](bug-accept-loss-waits-for-cached-keys.md) | 2027-01-08 | `accept-loss` could wait for ever for a cached key. |
| [bug-add-of-a-dead-server](bug-add-of-a-dead-server.md) | 2027-01-07 | `add` reported success for a dead server. |
| [bug-add-refused-on-an-old-probe](bug-add-refused-on-an-old-probe.md) | 2027-01-08 | `add` said that a server which had just restarted had to be restarted. |
| [bug-armed-pipeline-not-woken](bug-armed-pipeline-not-woken.md) | 2027-01-07 | An armed pipeline was not woken for a job that ended at once. |
| [bug-await-misses-deadline](bug-await-misses-deadline.md) | 2027-01-07 | Only `.wait()` on a batch kept its deadline when the node's thread was held up (partly open). |
| [bug-batch-lost-its-keys](bug-batch-lost-its-keys.md) | 2027-01-07 | A batch that outlived its node read the empty key. |
| [bug-batch-used-again](bug-batch-used-again.md) | 2027-01-07 | A batch that was used again kept too much. |
| [bug-blank-replica-ends-a-log](bug-blank-replica-ends-a-log.md) | 2027-01-07 | A replica that was all zeros was taken for an empty log. |
| [bug-blind-start](bug-blind-start.md) | 2027-01-07 | Coordinators that started without the pool never checked their folders. |
| [bug-callers-stall-their-node](bug-callers-stall-their-node.md) | 2027-01-07 | A burst of large reads, or one slow caller, got a bidder's own node evicted. |
| [bug-clock-step-forgets-ids](bug-clock-step-forgets-ids.md) | 2027-01-07 | A step of the wall clocks made ids be forgotten. |
| [bug-clock-step-outlives-its-fix](bug-clock-step-outlives-its-fix.md) | 2027-01-07 | A wrong time outlived the correction of the clocks. |
| [bug-colliding-keys-unreadable](bug-colliding-keys-unreadable.md) | 2027-01-07 | Of two large values whose keys shared a tag, one could never be read. |
| [bug-costly-commands-stall-port](bug-costly-commands-stall-port.md) | 2027-01-07 | One `SCAN` pattern, or some `HMGET`s, stalled the Redis port. |
| [bug-costly-writes-evict-stewards](bug-costly-writes-evict-stewards.md) | 2027-01-07 | One client's costly writes got every steward evicted in turn. |
| [bug-cuts-settle-late](bug-cuts-settle-late.md) | 2027-01-07 | A cluster could settle late under lasting cuts, and the simulator excused it. |
| [bug-damage-that-nobody-did](bug-damage-that-nobody-did.md) | 2027-01-07 | 566 damaged records that nobody had damaged. |
| [bug-damaged-batch-ends-a-catch-up](bug-damaged-batch-ends-a-catch-up.md) | 2027-01-07 | A damaged batch cut a stale table's catch-up short. |
| [bug-damaged-batch-ends-the-log](bug-damaged-batch-ends-the-log.md) | 2027-01-07 | A damaged batch was taken for the end of the log. |
| [bug-damaged-batch-frees-a-segment](bug-damaged-batch-frees-a-segment.md) | 2027-01-07 | A damaged first batch got a live segment freed. |
| [bug-damaged-record-aborts-recoverers](bug-damaged-record-aborts-recoverers.md) | 2027-01-07 | A damaged record in a tail aborted every recoverer. |
| [bug-damaged-record-stalls-rounds](bug-damaged-record-stalls-rounds.md) | 2027-01-07 | A damaged record and an absent server stalled every cleaning round. |
| [bug-dead-empty-server-held-up-a-power-cut](bug-dead-empty-server-held-up-a-power-cut.md) | 2027-01-07 | A server that was dead before a power cut stopped the restore. |
| [bug-deletes-use-up-the-pool](bug-deletes-use-up-the-pool.md) | 2027-01-07 | Deletes used up a pool whose tables could not be repaired. |
| [bug-departed-nodes-keep-room](bug-departed-nodes-keep-room.md) | 2027-01-07 | Nodes that had left for good kept the pool crowded. |
| [bug-drain-drops-last-index](bug-drain-drops-last-index.md) | 2027-01-08 | Moving a shard with no readable table threw its last index away (partly open). |
| [bug-drain-ends-takeover](bug-drain-ends-takeover.md) | 2027-01-07 | A drain ended a pending takeover. |
| [bug-drain-says-empty](bug-drain-says-empty.md) | 2027-01-07 | `drain` called a server empty that had only restarted. |
| [bug-dump-across-loss](bug-dump-across-loss.md) | 2027-01-07 | A dump that spanned an accepted loss succeeded. |
| [bug-dump-evicts-stewards](bug-dump-evicts-stewards.md) | 2027-01-07 | A dump got healthy stewards evicted. |
| [bug-dump-replaces-backup](bug-dump-replaces-backup.md) | 2027-01-07 | A dump after a loss replaced the only backup. |
| [bug-dump-to-closed-output](bug-dump-to-closed-output.md) | 2027-01-07 | A dump to a closed output succeeded. |
| [bug-earlier-drain-ends-takeover](bug-earlier-drain-ends-takeover.md) | 2027-01-08 | A drain that began before a takeover could shrink the pool during it. |
| [bug-early-expiry](bug-early-expiry.md) | 2027-01-07 | Keys expired early, by a coordinator's clock or a network delay. |
| [bug-emptied-folders-stay-newcomers](bug-emptied-folders-stay-newcomers.md) | 2027-01-07 | Coordinators with emptied folders stayed newcomers, and then stopped all reads. |
| [bug-empty-servers-held-up-a-restart](bug-empty-servers-held-up-a-restart.md) | 2027-01-07 | Dead servers that held nothing stopped a coordinator's restart. |
| [bug-expired-key-stopped-dumps](bug-expired-key-stopped-dumps.md) | 2027-01-07 | With one server left, an expired key stopped every scan. |
| [bug-expired-keys-stay-after-a-move](bug-expired-keys-stay-after-a-move.md) | 2027-01-07 | Expired keys stayed for very long after a move. |
| [bug-expired-keys-stop-scans](bug-expired-keys-stop-scans.md) | 2027-01-07 | Thousands of expired keys stopped scans and dumps with one server left. |
| [bug-expiry-starves-cleaning](bug-expiry-starves-cleaning.md) | 2027-01-07 | Keys that kept expiring stopped cleaning and repair. |
| [bug-expiry-starves-lookups](bug-expiry-starves-lookups.md) | 2027-01-07 | Large values that expire together starve lookups. |
| [bug-failed-add-stays](bug-failed-add-stays.md) | 2027-01-07 | An `add` that failed stayed in force. |
| [bug-far-coordinators](bug-far-coordinators.md) | 2027-01-07 | With 80 ms between coordinators, a failover took 3 to 5 s. |
| [bug-first-grants-hide-a-wrong-clock](bug-first-grants-hide-a-wrong-clock.md) | 2027-01-07 | The first grants after a freeze let a wrong wall clock delete keys. |
| [bug-first-writes-refused](bug-first-writes-refused.md) | 2027-01-07 | On a loaded machine, a node's first writes were sometimes refused. |
| [bug-flag-does-not-override](bug-flag-does-not-override.md) | 2027-01-07 | Some typed flags did not override the settings file. |
| [bug-folder-brought-back-is-overwritten](bug-folder-brought-back-is-overwritten.md) | 2027-01-07 | A folder that was brought back after a refused takeover was overwritten. |
| [bug-folder-readable-by-all](bug-folder-readable-by-all.md) | 2027-01-07 | A coordinator's folder could be read by every user. |
| [bug-frozen-in-a-move](bug-frozen-in-a-move.md) | 2027-01-07 | A steward frozen during a move answered stale reads. |
| [bug-frozen-node-stale-reads](bug-frozen-node-stale-reads.md) | 2027-01-07 | A node that was frozen with its clocks answered stale reads. |
| [bug-frozen-nodes-serve-expired-keys](bug-frozen-nodes-serve-expired-keys.md) | 2027-01-07 | Frozen nodes served keys past their expiry. |
| [bug-frozen-reader-serves-expired-keys](bug-frozen-reader-serves-expired-keys.md) | 2027-01-07 | A thawed reader served another node's expired key. |
| [bug-frozen-steward-applies-after-unknown](bug-frozen-steward-applies-after-unknown.md) | 2027-01-07 | A frozen steward applied a write after it had ended as `UNKNOWN`. |
| [bug-getex-takes-the-budget](bug-getex-takes-the-budget.md) | 2027-01-07 | Stalled `GETEX`s took all the room for replies. |
| [bug-give-up-ends-takeover](bug-give-up-ends-takeover.md) | 2027-01-07 | `accept-loss --give-up-down-servers` ended a pending takeover. |
| [bug-growth-counted-twice](bug-growth-counted-twice.md) | 2027-01-07 | A pool refused new keys below its limit, since growth was counted twice. |
| [bug-healed-link-moves-the-lead](bug-healed-link-moves-the-lead.md) | 2027-01-07 | A link that healed moved the lead, and got a node evicted. |
| [bug-health-without-leader](bug-health-without-leader.md) | 2027-01-07 | The last coordinator of three said that it was healthy. |
| [bug-hidden-limits-of-transactions](bug-hidden-limits-of-transactions.md) | 2027-01-07 | Transactions within the stated limits were refused. |
| [bug-idle-connections-keep-memory](bug-idle-connections-keep-memory.md) | 2027-01-07 | Idle connections kept gigabytes. |
| [bug-ids-fill-a-crowded-pool](bug-ids-fill-a-crowded-pool.md) | 2027-01-07 | The ids of spends filled a crowded pool. |
| [bug-ids-refused-after-a-move](bug-ids-refused-after-a-move.md) | 2027-01-07 | After a move, a key with very many ids took no write for seconds (partly open). |
| [bug-info-keyspace](bug-info-keyspace.md) | 2027-01-07 | `INFO keyspace` gave an old count or zero. |
| [bug-inline-before-auth](bug-inline-before-auth.md) | 2027-01-07 | Inline commands escaped the limits before `AUTH`. |
| [bug-interrupted-drain](bug-interrupted-drain.md) | 2027-01-07 | A drain that nobody waited for stopped all puts. |
| [bug-interrupted-load](bug-interrupted-load.md) | 2027-01-07 | An interrupted load from a pipe succeeded. |
| [bug-joins-in-doubt-take-the-seats](bug-joins-in-doubt-take-the-seats.md) | 2027-01-07 | A leader in doubt admitted nodes that it could not tell. |
| [bug-large-puts-refused-early](bug-large-puts-refused-early.md) | 2027-01-07 | Large puts in a pipeline were refused without waiting their turn. |
| [bug-large-reads-hold-up-small](bug-large-reads-hold-up-small.md) | 2027-01-07 | Large reads held up small ones. |
| [bug-last-node-forgot-its-clock-was-wrong](bug-last-node-forgot-its-clock-was-wrong.md) | 2027-01-07 | The last node forgot that its clock was wrong. |
| [bug-last-server-hid-written-keys](bug-last-server-hid-written-keys.md) | 2027-01-07 | With one server left, keys that were being written could not be read. |
| [bug-late-write-after-pause](bug-late-write-after-pause.md) | 2027-01-07 | A pipeline's tail applied long after its node's pause. |
| [bug-leader-cut-from-one-server](bug-leader-cut-from-one-server.md) | 2027-01-07 | A server could not be added or stopped while only the leader was cut from it. |
| [bug-load-misreads](bug-load-misreads.md) | 2027-01-07 | `load` stored the wrong thing from eight kinds of file. |
| [bug-load-misses-added-servers](bug-load-misses-added-servers.md) | 2027-01-08 | A load succeeded although servers that it had used were dead. |
| [bug-load-overshot-crowded](bug-load-overshot-crowded.md) | 2027-01-07 | A bulk load overshot the limit for new keys. |
| [bug-load-rate-burst](bug-load-rate-burst.md) | 2027-01-07 | `load --rate` made up for a stall in one burst. |
| [bug-lone-old-table-serves-old-value](bug-lone-old-table-serves-old-value.md) | 2027-01-08 | A lone table of an earlier release served an old value (partly open). |
| [bug-long-batches-shut-short-ones-out](bug-long-batches-shut-short-ones-out.md) | 2027-01-07 | A few clients with long batches made every short read fail. |
| [bug-long-packets-dropped](bug-long-packets-dropped.md) | 2027-01-07 | A node whose long packets were dropped got shards again and again. |
| [bug-loss-accepted-by-itself](bug-loss-accepted-by-itself.md) | 2027-01-08 | The store accepted a loss that never happened. |
| [bug-lost-folder-revives-replaced-run](bug-lost-folder-revives-replaced-run.md) | 2027-01-07 | A lost folder let a replaced coordinator count again. |
| [bug-misrouted-name-was-a-witness](bug-misrouted-name-was-a-witness.md) | 2027-01-07 | A name that led to the wrong server counted as a witness. |
| [bug-moved-coordinator-looks-like-a-freeze](bug-moved-coordinator-looks-like-a-freeze.md) | 2027-01-07 | A coordinator that moved to another host looked like a freeze. |
| [bug-moving-shard-counted-twice](bug-moving-shard-counted-twice.md) | 2027-01-07 | A rolling restart made a pool with room `Crowded`. |
| [bug-namesake-ends-takeover](bug-namesake-ends-takeover.md) | 2027-01-07 | A new server under a cut-off server's name ended a pending takeover. |
| [bug-no-trouble-without-stewards](bug-no-trouble-without-stewards.md) | 2027-01-07 | A node reported no trouble while no shard had a steward. |
| [bug-node-away-fills-pool](bug-node-away-fills-pool.md) | 2027-01-07 | A load filled a crowded pool while a node was away. |
| [bug-node-joins-wrong-cluster](bug-node-joins-wrong-cluster.md) | 2027-01-07 | One wrong address of three made a node join another cluster. |
| [bug-noise-beats-the-good-table](bug-noise-beats-the-good-table.md) | 2027-01-07 | Noise in one table beat the good one (partly open). |
| [bug-nothing-is-lost](bug-nothing-is-lost.md) | 2027-01-07 | `accept-loss` said that nothing was lost when everything was. |
| [bug-old-bytes-block-a-catch-up](bug-old-bytes-block-a-catch-up.md) | 2027-01-07 | Old bytes in a reused segment stopped a catch-up for good. |
| [bug-old-servers-hide-a-freeze](bug-old-servers-hide-a-freeze.md) | 2027-01-07 | With memory servers of 0.2.0, a frozen steward applied writes after `UNKNOWN`. |
| [bug-one-bit-in-the-era](bug-one-bit-in-the-era.md) | 2027-01-07 | One flipped bit in one memory server stopped every coordinator. |
| [bug-one-bit-stops-a-steward](bug-one-bit-stops-a-steward.md) | 2027-01-07 | One flipped bit in a large record of the tail cost all of a dead steward's keys. |
| [bug-one-cut-link-evicts](bug-one-cut-link-evicts.md) | 2027-01-07 | One cut link between two stewards evicts one of them (open). |
| [bug-other-clusters-coordinator](bug-other-clusters-coordinator.md) | 2027-01-07 | Another cluster's coordinator kept an empty one from serving. |
| [bug-overlapping-cuts-stall](bug-overlapping-cuts-stall.md) | 2027-01-07 | Two cuts in a row stalled a shard for over 2 s. |
| [bug-overload-marks-servers-down](bug-overload-marks-servers-down.md) | 2027-01-07 | An overload or a dump got healthy servers marked down. |
| [bug-overloaded-processors-evict](bug-overloaded-processors-evict.md) | 2027-01-07 | An overload of the processors gets healthy nodes evicted (open). |
| [bug-pause-closes-a-paced-client](bug-pause-closes-a-paced-client.md) | 2027-01-07 | A long pause closed a client that waits for its replies. |
| [bug-power-cut-with-names](bug-power-cut-with-names.md) | 2027-01-07 | With servers listed by name, a cluster did not come back from a power cut. |
| [bug-put-believed-a-records-flags](bug-put-believed-a-records-flags.md) | 2027-01-07 | A put believed a record's flags, and dropped its ids. |
| [bug-reads-in-a-transaction-refused](bug-reads-in-a-transaction-refused.md) | 2027-01-07 | With one server left, a transaction of reads was refused. |
| [bug-reads-wait-for-coordinators](bug-reads-wait-for-coordinators.md) | 2027-01-07 | With one of two servers away, lookups wait for the coordinators (open). |
| [bug-recovery-needed-room](bug-recovery-needed-room.md) | 2027-01-07 | Recovery needed free room and two servers. |
| [bug-remove-loses-last-replicas](bug-remove-loses-last-replicas.md) | 2027-01-07 | `remove` gave up last replicas without being told to. |
| [bug-removed-server-never-stops](bug-removed-server-never-stops.md) | 2027-01-07 | A server that was removed while away never stopped. |
| [bug-removed-server-still-in-use](bug-removed-server-still-in-use.md) | 2027-01-08 | `remove --lose-data` let both sides of a takeover serve. |
| [bug-repeat-after-loss](bug-repeat-after-loss.md) | 2027-01-07 | A repeat was charged again after its id was lost. |
| [bug-repeat-in-a-full-pool](bug-repeat-in-a-full-pool.md) | 2027-01-07 | In a full pool, a repeated spend inside a transaction got `OOM`. |
| [bug-replace-not-agreed](bug-replace-not-agreed.md) | 2027-01-07 | Each coordinator kept its own idea of a replacement. |
| [bug-replace-serves-stale-map](bug-replace-serves-stale-map.md) | 2027-01-07 | `replace` served a map that the stamps showed to be stale (partly open). |
| [bug-replaced-majority-returns](bug-replaced-majority-returns.md) | 2027-01-07 | Two replaced coordinators came back and led a second cluster. |
| [bug-restart-just-after-power-cut](bug-restart-just-after-power-cut.md) | 2027-01-07 | With one coordinator down, a restart just after the pool lost power leaves no leader (open). |
| [bug-restart-with-half-the-pool](bug-restart-with-half-the-pool.md) | 2027-01-08 | With one coordinator and half of the servers down, another coordinator's restart stops the store (open). |
| [bug-restart-with-one-down](bug-restart-with-one-down.md) | 2027-01-07 | Of three coordinators, one was down and one restarted, and the store stopped. |
| [bug-restarted-coordinators-hide-a-freeze](bug-restarted-coordinators-hide-a-freeze.md) | 2027-01-07 | Coordinators that restarted, or were frozen too, hid a steward's freeze. |
| [bug-restore-does-not-fit](bug-restore-does-not-fit.md) | 2027-01-07 | A restore did not fit in the pool that had held the data. |
| [bug-results-behind-stalled-writes](bug-results-behind-stalled-writes.md) | 2027-01-07 | Results behind stalled writes could take all of the port's buffers. |
| [bug-retries-wedged-the-log](bug-retries-wedged-the-log.md) | 2027-01-07 | Retried appends used up the segments for good. |
| [bug-revert-lost-half-a-fix](bug-revert-lost-half-a-fix.md) | 2027-01-08 | A revert took out half of another fix, and long pipelines shut short reads out again. |
| [bug-room-after-loss](bug-room-after-loss.md) | 2027-01-07 | Status and drain promised room that was not there. |
| [bug-ruined-record-was-tryagain](bug-ruined-record-was-tryagain.md) | 2027-01-07 | A record with no good replica was TRYAGAIN for ever, and nothing was said to be lost. |
| [bug-same-address-two-majorities](bug-same-address-two-majorities.md) | 2027-01-07 | Two leaders, when a replacement had its predecessor's address. |
| [bug-scan-misses-seen-key](bug-scan-misses-seen-key.md) | 2027-01-07 | A scan missed a key that a `GET` had returned. |
| [bug-seats-run-out](bug-seats-run-out.md) | 2027-01-07 | After 512 joins with no steward, no node could join again. |
| [bug-second-loss-after-restore](bug-second-loss-after-restore.md) | 2027-01-07 | A second loss soon after a restore restored nothing. |
| [bug-silent-origin-held-a-fast-log](bug-silent-origin-held-a-fast-log.md) | 2027-01-07 | A silent origin still held a fast log back, and three tests had been loosened. |
| [bug-silent-origin-held-the-log](bug-silent-origin-held-the-log.md) | 2027-01-07 | One cut-off node made the pool full. |
| [bug-silent-origin-holds-back-twice-the-log](bug-silent-origin-holds-back-twice-the-log.md) | 2027-01-07 | A silent origin held back twice as much of the log as it had to. |
| [bug-slices-held-up-middling-batches](bug-slices-held-up-middling-batches.md) | 2027-01-08 | Batches of a few hundred keys waited for another's slices. |
| [bug-slots-had-no-check](bug-slots-had-no-check.md) | 2027-01-07 | A flipped bit in one table made a key absent. |
| [bug-slow-reader-closed](bug-slow-reader-closed.md) | 2027-01-07 | A client that read slowly but steadily was closed. |
| [bug-spend-during-accept-loss](bug-spend-during-accept-loss.md) | 2027-01-07 | A spend during `accept-loss` let lost ids be charged again. |
| [bug-stalled-key-costs-hs-mget](bug-stalled-key-costs-hs-mget.md) | 2027-01-07 | One stalled key cost `HS.MGET` its healthy keys. |
| [bug-stalled-large-batches](bug-stalled-large-batches.md) | 2027-01-07 | Stalled batches of large values kept healthy shards' large values from being read. |
| [bug-stalled-reads-fill-the-window](bug-stalled-reads-fill-the-window.md) | 2027-01-07 | Reads that waited for a dead node kept other shards' keys from starting. |
| [bug-status-lags](bug-status-lags.md) | 2027-01-07 | `status` stayed healthy for a second after most servers had crashed. |
| [bug-stop-drops-replies](bug-stop-drops-replies.md) | 2027-01-07 | A node that was asked to stop dropped replies. |
| [bug-survey-closes-its-link](bug-survey-closes-its-link.md) | 2027-01-07 | A survey of a very large pool closed its link. |
| [bug-survivor-forgets-lost-ids](bug-survivor-forgets-lost-ids.md) | 2027-01-07 | A budget that survived a loss forgot that its ids had not. |
| [bug-tables-took-the-reserve](bug-tables-took-the-reserve.md) | 2027-01-07 | Repair of tables took the room that deletes need. |
| [bug-takeover-shrinks-the-pool](bug-takeover-shrinks-the-pool.md) | 2027-01-07 | `add` and `remove` gave new coordinators a majority of the pool. |
| [bug-takeover-with-a-stale-log](bug-takeover-with-a-stale-log.md) | 2027-01-07 | Newcomers took the pool over with a log that the old majority had left behind. |
| [bug-tangled-cuts-settle-late](bug-tangled-cuts-settle-late.md) | 2027-01-07 | Tangled cuts can settle late, or evict a node as they heal (open). |
| [bug-thawed-steward-ruins-slots](bug-thawed-steward-ruins-slots.md) | 2027-01-07 | A thawed steward called its heir's slots lost. |
| [bug-thawed-write-back-replaces-damage](bug-thawed-write-back-replaces-damage.md) | 2027-01-07 | A thawed steward could put an old slot over its heir's damaged one. |
| [bug-transaction-on-a-large-hash](bug-transaction-on-a-large-hash.md) | 2027-01-07 | A transaction on a large hash was never applied. |
| [bug-two-addresses](bug-two-addresses.md) | 2027-01-07 | A server with two addresses stayed down after one restart. |
| [bug-two-coordinators-drained](bug-two-coordinators-drained.md) | 2027-01-07 | Two of three coordinators were both called safe to stop. |
| [bug-two-flips-stop-puts](bug-two-flips-stop-puts.md) | 2027-01-07 | Two flipped bits and a dead server stopped all puts. |
| [bug-unfit-leader](bug-unfit-leader.md) | 2027-01-07 | A coordinator that could not do a leader's work kept the lead, or was offered it without end. |
| [bug-unknown-after-a-node-dies](bug-unknown-after-a-node-dies.md) | 2027-01-07 | Other nodes' writes ended as UNKNOWN when a node died. |
| [bug-unreadable-slot-stops-puts](bug-unreadable-slot-stops-puts.md) | 2027-01-07 | One unreadable slot and an absent server stopped all puts (partly open). |
| [bug-untimed-read-blocks-refusals](bug-untimed-read-blocks-refusals.md) | 2027-01-07 | One read of an expired key turned refusals into `UNKNOWN`. |
| [bug-upgrade-refuses-keys-that-exist](bug-upgrade-refuses-keys-that-exist.md) | 2027-01-07 | An upgrade with a memory server down refuses keys (open). |
| [bug-upkeep-fills-slow-links](bug-upkeep-fills-slow-links.md) | 2027-01-07 | Cleaning and repair got updates refused on links with room (open). |
| [bug-waits-began-again-with-each-leader](bug-waits-began-again-with-each-leader.md) | 2027-01-07 | Waits began again with each leader. |
| [bug-wakes-that-panic](bug-wakes-that-panic.md) | 2027-01-07 | Two `wake` callbacks that panicked left other callers waiting. |
| [bug-wiped-last-batch](bug-wiped-last-batch.md) | 2027-01-07 | A wiped last batch in one replica passed for the end of the log. |
| [bug-wiped-segment-loses-writes](bug-wiped-segment-loses-writes.md) | 2027-01-08 | A wiped segment lost a dead node's last writes. |
| [bug-witnesses-frozen-with-the-steward](bug-witnesses-frozen-with-the-steward.md) | 2027-01-08 | A steward that was frozen with its witnesses applied writes after `UNKNOWN` (partly open). |
| [bug-woken-majority-gave-up-on-the-pool](bug-woken-majority-gave-up-on-the-pool.md) | 2027-01-08 | Replaced coordinators that woke went on if one visit to the pool failed. |
| [bug-woken-majority-outran-the-pool](bug-woken-majority-outran-the-pool.md) | 2027-01-07 | Replaced coordinators committed an entry on waking, before the pool could object. |
| [bug-zeroed-slots](bug-zeroed-slots.md) | 2027-01-07 | Slots that turned to zeros made their keys absent. |
| [bug-zeros-before-the-walk-ends](bug-zeros-before-the-walk-ends.md) | 2027-01-07 | Zeros in a new cluster's table made keys absent while the other server was away. |
| [bug-zeros-in-an-upgrade](bug-zeros-in-an-upgrade.md) | 2027-01-07 | Zeros in an old table made keys absent during an upgrade. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | 2027-01-07 | What the fixes cost. |

## The figures of 0.1.0

| Entry | Date | Subject |
|---|---|---|
| [figures-one-machine](figures-one-machine.md) | 2027-01-06 | Rates, shifts and failures with 10 bidders on one machine. |
| [figures-valkey](figures-valkey.md) | 2027-01-06 | The same against Valkey Cluster. |
| [figures-many-machines](figures-many-machines.md) | 2027-01-05 | Up to 40 nodes and 12 memory servers on separate machines. |
| [figures-operations](figures-operations.md) | 2027-01-05 | The time of each operation. |
| [figures-faults](figures-faults.md) | 2027-01-06 | Stalls and errors in each fault scenario. |
| [figures-parts](figures-parts.md) | 2027-01-06 | Cleaning, coordinators, a memory server, loads and dumps, each by itself. |
