# Journal

Each entry records one design decision, with the options that lost, one bug, or one set of measurements. An entry describes the code as it was
on its date, so its figures, paths and words may be out of date. The [manual](../README.md#documentation) describes the code as it is.

## Where to begin

1. [main-job](design/lookups/main-job.md) gives the workload and its target, and [prior-work](design/lookups/prior-work.md) what earlier systems offer.
2. [design](design/lookups/design.md) gives the node's design, and the designs that it rejects.
3. [roofline](measurements/roofline.md) works out what a lookup must cost. [speed](design/lookups/speed.md) and
   [forty-bidders](design/lookups/forty-bidders.md) follow the bottleneck from change to change.
4. [strict-writes](design/writes/strict-writes.md), [group](design/placement/group.md) and [coordinator-disks](design/coordinators/coordinator-disks.md)
   show how answers stay right when nodes, links and disks fail.
5. [simulator](design/testing/simulator.md) and [unsteady-tests](design/testing/unsteady-tests.md) show how the bugs were found.

## All entries

Each folder has its own index. A bug's entry says who found it, how it showed, its cause, its fix and its test.
The [measurements](measurements/README.md) are of the whole system.

| Subsystem | Subject | Decisions | Bugs |
|---|---|---|---|
| Lookups | The path of a read, from the caller to the pool and back. | [design](design/lookups/README.md) | [bugs](bugs/lookups/README.md) |
| Writes | Puts, spends, transactions, ids and when a write is final. | [design](design/writes/README.md) | [bugs](bugs/writes/README.md) |
| Tables | The hash tables in the pool, with their growth, repair and checks. | [design](design/tables/README.md) | [bugs](bugs/tables/README.md) |
| Log | The log of records, and its cleaning. | [design](design/log/README.md) | [bugs](bugs/log/README.md) |
| Recovery | Noticing a failure, taking over from it, and going on after a loss. | [design](design/recovery/README.md) | [bugs](bugs/recovery/README.md) |
| Space | Free room in the pool, and what happens when it runs short. | [design](design/space/README.md) | [bugs](bugs/space/README.md) |
| Clocks | Wrong clocks, frozen machines and expiry. | [design](design/clocks/README.md) | [bugs](bugs/clocks/README.md) |
| Coordinators | The coordinators, their restarts and their replacement. | [design](design/coordinators/README.md) | [bugs](bugs/coordinators/README.md) |
| Placement | Which node holds which shard, and which nodes stay when links are cut. | [design](design/placement/README.md) | [bugs](bugs/placement/README.md) |
| Overload | What waits and what is refused when there is too much work. | [design](design/overload/README.md) | [bugs](bugs/overload/README.md) |
| Library | The Rust library. |  | [bugs](bugs/library/README.md) |
| Redis | The Redis port. | [design](design/redis/README.md) | [bugs](bugs/redis/README.md) |
| Files | Loading and dumping files. | [design](design/files/README.md) | [bugs](bugs/files/README.md) |
| Operations | Building, running, watching and upgrading a cluster. | [design](design/operations/README.md) | [bugs](bugs/operations/README.md) |
| Testing | The simulator, the fault runner, the benchmark and CI. | [design](design/testing/README.md) |  |

## Adding an entry

Put it in its subsystem's folder, and add a row at the end of that folder's `README.md`. A new folder needs such an index, and a link in the table above.
When an entry replaces an older one, say so under the older one's title and in its row. A test checks the indexes and every link.
