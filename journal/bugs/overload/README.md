# Bugs: overload

These bugs are about what waits and what is refused when there is too much work. The [design](../../design/overload/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [auctions-late-in-a-repair](auctions-late-in-a-repair.md) | 2027-01-09 | Auctions just miss 10 ms during a repair (open). |
| [bursts-shrank-the-quota](bursts-shrank-the-quota.md) | 2027-01-09 | A steward that kept up passed for behind, so its own callers' writes were refused after a stall. |
| [callers-stall-their-node](callers-stall-their-node.md) | 2027-01-07 | A burst of large reads, or one slow caller, got a bidder's own node evicted. |
| [costly-writes-evict-stewards](costly-writes-evict-stewards.md) | 2027-01-07 | One client's costly writes got every steward evicted in turn. |
| [dump-evicts-stewards](dump-evicts-stewards.md) | 2027-01-07 | A dump got healthy stewards evicted. |
| [expiry-starves-lookups](expiry-starves-lookups.md) | 2027-01-07 | Large values that expire together starve lookups. |
| [kill-at-peak](kill-at-peak.md) | 2027-01-09 | A kill at the peak rate set off moves, a shortage and shedding, which got many updates refused. |
| [large-reads-hold-up-small](large-reads-hold-up-small.md) | 2027-01-07 | Large reads held up small ones. |
| [late-on-crowded-cores](late-on-crowded-cores.md) | 2027-01-09 | Limits of a few milliseconds are missed on crowded cores (open). |
| [long-batches-shut-short-ones-out](long-batches-shut-short-ones-out.md) | 2027-01-07 | A few clients with long batches made every short read fail. |
| [overload-marks-servers-down](overload-marks-servers-down.md) | 2027-01-07 | An overload or a dump got healthy servers marked down. |
| [overloaded-processors-evict](overloaded-processors-evict.md) | 2027-01-07 | An overload of the processors gets healthy nodes evicted (open). |
| [reader-kept-links-full](reader-kept-links-full.md) | 2027-01-08 | Lookups that could not end in time kept slow links full, and starved other requests. |
| [revert-lost-half-a-fix](revert-lost-half-a-fix.md) | 2027-01-08 | A revert took out half of another fix, and long pipelines shut short reads out again. |
| [slices-held-up-middling-batches](slices-held-up-middling-batches.md) | 2027-01-08 | Batches of a few hundred keys waited for another's slices. |
| [stalled-large-batches](stalled-large-batches.md) | 2027-01-07 | Stalled batches of large values kept healthy shards' large values from being read. |
| [stalled-reads-fill-the-window](stalled-reads-fill-the-window.md) | 2027-01-07 | Reads that waited for a dead node kept other shards' keys from starting. |
| [upkeep-fills-slow-links](upkeep-fills-slow-links.md) | 2027-01-07 | Cleaning and repair got updates refused on links with room. |
| [slow-overwrites-on-a-busy-host](slow-overwrites-on-a-busy-host.md) | 2027-01-10 | On a busy host, a burst of 8 s may not overwrite the pool (open). |
| [server-outgrew-its-margin](server-outgrew-its-margin.md) | 2027-01-10 | A memory server's buffers took far more than it asks for at its start. |
| [refusals-beside-a-needed-slow-server](refusals-beside-a-needed-slow-server.md) | 2027-01-10 | A slow server that the pool needed caused a few refusals. |
| [relays-flood-a-full-port](relays-flood-a-full-port.md) | 2027-01-10 | With one narrow link, relays made gigabytes of copies, and healthy nodes were evicted. |
| [a-window-stuck-at-its-least](a-window-stuck-at-its-least.md) | 2027-01-10 | Beside the queue of other traffic, a log could stay at 1 MB/s. |
