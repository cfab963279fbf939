# What the simulator and the fault runner check

Date: 2027-01-08

[Testing](../../../docs/internals/testing.md) gives the design. This entry has the tools' faults, checks and tolerances, as they stand in 0.4.0.
It uses the [code's names](../../../docs/internals/glossary.md#names-in-the-code).

## A run

1. The cluster forms, with 2 to 40 nodes and 2 to 12 memory servers.
2. Clients send every kind of request for a few seconds while faults begin. They repeat writes with ids through any node, and use some ids again for another kind of write.
3. The faults end, the cluster must become whole, and every key is read.
4. All nodes are killed, in half of the runs together with a memory server. Every key is read again, so the pool must hold what the nodes' memories did.
5. The keys are counted, and puts must succeed.

Each seed has its own sizes, load and faults. Tables, segments and pools are tiny, so that rare paths are common, and some seeds have two keys with the same fingerprint.
The seed also picks a *theme*, which favours some faults, and `--theme` runs only one theme's seeds.

| Fault | What happens |
|---|---|
| Crash | Any process dies and restarts. A memory server comes back empty, and a coordinator with an old snapshot or none. |
| Pause | Any process stops for a while. A node may stop after reading its clock, or part way through sending. With `--freeze`, its boot clock may stop with it. |
| Partition | Any links are cut, in one direction or both. |
| Link | A link stalls, breaks at one end only, or delivers long after its sender has died. |
| Campaigns | With `--campaigns`, clients also use fields that expire, budgets in fields, and caps. |
| A ledger | With `--ledger`, its feed is compared with what the clients were told. |
| Slowness | With `--slow`, a server's links, a node's links or a coordinator's disk get a steady, rising or wavering delay. Like a crash, that excuses a refusal in its first 2 s, and no `UNKNOWN` on other nodes. |
| Datagrams | They are lost, repeated, delayed or blocked altogether. |
| Clocks | Each boot clock runs at 0.9 to 1.1 of true time. Wall clocks step by up to a day: one, most coordinators', or nearly all. |
| Raft | Proposals are lost or committed late, and a deposed leader goes on thinking that it leads. |
| Overload | Work takes time, the servers' links are narrow, and callers ask for too much. |
| Damage | Bits flip in one server's sealed segments. |
| Damaged tables | With `--damage-tables`, bits flip in slots: one on any server, several on one server, or two in every replica. Runs of bytes in one table also turn to zeros, to noise, or to the bytes of a neighbour, another bucket or another table. Some runs begin with tables of a former format, and upgrade. |
| Operator | Shards are moved, pooled and owned at random, and nodes and servers are drained. |

| Check | It holds when |
|---|---|
| `Linearizable` | Each key's history passes the checker, and a scan shows every key that exists throughout. |
| `Durable` | One lost memory server takes the last replica of nothing, however many others are away. |
| `Exclusive` | While one node takes a shard's writes, no other serves it. |
| `Floor` | No running node, evicted or not, could pass a circle with a map that the [floor](../../../docs/internals/floor.md) has passed, or that would miss a write to any shard. |
| `EndsOnce` | Each job ends once, by its deadline. |
| `Explained` | Each error has a fault that excuses it. One crash of each role is no excuse for `UNKNOWN`, and a server that is only away is none for `DATALOSS`. |
| `Progress` | Once the faults end, the cluster repairs itself and serves every key. |
| `Invariant` | No process panics, each node passes its audit after every turn, and all coordinators reach the same state. |

Under lasting cuts, some node must serve every key within 2 s, and from then on no eviction, election or change of a server may follow. The one exception is a second server that is
given up within 2 s of repair leaving no data on only those two. Every key is probed throughout that, and the watch then begins again.

### Scripts

A fault can wait for a *cue*, such as a node being about to append or to decide a recovery, and strike before that output is sent.
[scenes.rs](../../../tools/sim/src/scenes.rs) lines faults up into stories, and [the tests](../../../tools/sim/tests/simulate) are short scripts made of them.
A regression test uses `assert_reaches`, which runs seeds until the path of its bug has been reached.

The tests also switch off each [safety rule](../../../crates/format/src/rules.rs) in turn, and each must make a run fail that passes with it.
Only those tests enable the `sabotage` feature, and in any other build the rules are constants.

### What it leaves out

- It has no sockets, threads, Redis port, `openraft` or coordinators' folders. The fault runner covers those.
- It does not model memory use, or the bandwidth between nodes.
- Once a node's clock has stepped, it lets a key expire 50 ms early or late, or 0.6 s after a fault, plus any steps but a single one forward. Two wrong coordinators excuse only lateness.
- It does not count the wall time that a short freeze leaves a clock behind, so with `--freeze` a rare seed can fail on a key that expires a few milliseconds late.
- Its random plans have tables of a few segments at most, so only a script makes sure that [room is cleared for one](../../../docs/internals/space.md#room-for-large-tables).

## The fault runner's figures

| Figure | Meaning |
|---|---|
| `recovery_ms` | The time from a fault until each surviving node has written and read keys in every shard. |
| `longest_sweep_ms` | The longest that one such pass over all shards took, with its retries. |
| `longest_request_ms` | The longest pipeline on any node whose process was running. |
| `unknown`, `try_again`, `late_share` | What the clients of surviving nodes got. |
| `served_per_s` | The requests that were served in the median second. |
| `stale_ms` | For how long some shard had a stale table. |
| `ROLE.growth` | A role's peak memory in the last third of the run, divided by that in the middle third. |

## A busy host

A process that gets no CPU [counts as paused](../../../docs/promises.md#time), so the runner measures when that happens. A thread on each of its cores naps for 0.5 ms and sees how late it wakes.
Time in which the core did not run at all is a pause. Time in the run queue counts only by the share that other programs had in the cores' work, so the store's own load is no pause.
The figures `host.withheld_ms`, `host.longest_pause_ms` and `host.others_share` report this.

A run that misses a limit on time is judged again, from the same record:

- Durations leave out the time in which any of the cores was paused.
- A batch with a deadline of a few milliseconds is left out if it met a pause.
- A pause of 100 ms counts as a fault. The requests of the next 2 s are left out, and figures that have no times, such as `evictions`, are not judged.

If the limit then holds, or nothing is left to judge, the miss is printed as `excused`. The run still fails unless you pass `--excuse-pauses`, as CI does. No pause excuses a wrong answer or a `require` limit.
The runner cannot see a host that only makes its cores slower, nor a slow disk, so CI keeps the coordinators' folders in memory.

When a virtual machine is frozen, its wall clock steps while the history's clock stands still. The runner reports that as `host.wall_step_ms`, and lets keys expire that much earlier or later.

### Which scenarios check which promise

Every scenario checks linearizability, the finality of writes, ids, expiry and the order of commands on a connection.

| Promise | Scenarios |
|---|---|
| A write is on two servers, and survives one loss of each role. | `two-copies`, `double-failure`, `campaigns`, `cascade`, `chaos`, `forty-nodes`, `many-shards` |
| A whole rack can be lost. | `rack-lost`, `heavy-rack-lost` |
| Repair and drains are quick, and requests go on through them. | `repair`, `heavy-repair` |
| A server that is only away costs only time. | `away-and-lost`, `away-and-lost-pooled`, `away-while-cleaning`, `server-down` |
| A paused or cut-off node stops serving in time. | `paused-owner`, `cut-off-owner`, `brief-pauses` |
| Moves and pooling are safe. | `reshapes`, `killed-in-move`, `pooled`, `tight-memory`, `tight-memory-faults`, `trades` |
| The cluster settles under any cut links. | `one-way-cuts`, `partial-cuts`, `cut-from-peers`, `cut-from-a-minority`, `cut-off-leader`, `coordinators-cut-from-pool`, `oldest-cut-from-pool`, `server-returns`, `long-packets-dropped` |
| A slow part costs no more than a dead one. | `slow-server`, `slow-node`, `slow-disk` |
| Nodes do without UDP. | `lossy-datagrams`, `blocked-datagrams` |
| One node delays few others. | `node-down`, `silent-owner`, `sharer`, `cut-off-sharer` |
| Lost data answers `DATALOSS`. | `two-servers-lost` |
| Restarts are safe. | `coordinators`, `rolling-restart` |
| A full pool recovers, and large tables are repaired. | `full-pool`, `large-tables` |
| Overload gives refusals and bounded memory. | `overload`, `overload-reads`, `overload-and-crash`, `overload-and-double-failure`, `overload-and-losses`, `shedding-and-double-failure` |
| All this holds under heavy load and for a long time. | `heavy`, `soak` |

These promises have tests of their own:

| Promise | Test |
|---|---|
| Damaged data is never reported as absent. | `a_damaged_record_is_an_error_or_is_healed_and_holds_up_no_cleaning` |
| Malformed bytes crash no process. | `whatever_decodes_as_verbs_encodes_to_the_same_bytes`, `damaged_streams_parse_alike_however_they_arrive` |
| A spend never overdraws a budget. | `pipelined_spends_from_two_nodes_never_overdraw` |
| A batch ends by its deadline. | `a_batch_ends_at_its_deadline_while_the_nodes_thread_is_stuck` |
| A dump has every key. | `a_dump_taken_with_a_server_down_restores_every_key_into_a_new_cluster` |
| One cut link evicts neither node. | The scenario `one-cut-link` |
| Shards do not bounce, on a model. | `a_clustered_hot_set_is_spread_within_half_a_second_and_no_shard_moves_twice` |
| Cold shards go back to the pool, on a model. | `ownership_follows_the_heat_within_the_budget` |

The script [lean/hotshard](../../../tools/faults/lean/hotshard) stands in for the binary. It pins each node to one core, so that its Redis thread drives it,
and it starts one node with `--no-shards`.

```sh
HOTSHARD=$PWD/target/release/hotshard target/release/hotshard-faults run --program $PWD/tools/faults/lean/hotshard \
    tools/faults/lean/no-shards.toml healthy double-failure paused-owner
```

## Threads

loom tries every interleaving of a mailbox's threads, and those with up to three preemptions for the queue between callers and the node's thread.

```sh
cargo test -p hotshard-client --features loom --lib interleavings
```

No other test can run with that feature, so do not use `--all-features`. loom does not cover `Helm` or the sampling of hot keys.

## Fuzzing

`tools/fuzz/run SECONDS [TARGET...]` needs a nightly toolchain and `cargo install cargo-fuzz`. The targets are `handshake`, `verbs`, `peer`, `coordinator`, `batch`,
`redis` and `files`. `cargo run -p hotshard-fuzz --bin TARGET FILE` replays a finding on stable Rust.

The `redis` target covers the protocol's parser, but not the commands' arguments. The crate compiles that parser and the file readers by their paths, so a new
dependency of theirs must also go in `tools/fuzz/Cargo.toml`.

## The floor

[tools/model](../../../tools/model) searches every interleaving of a small case, with each rule and without it. The simulator checks the real words against every node's map.

```sh
cargo test -p hotshard-model                 # each rule, in a few seconds
cargo test -p hotshard-model -- --ignored    # every two and every three events together
```

## The feed

The simulator runs a ledger under its random faults, and compares the feed with what the clients were told. The fault scenario `ledger` does so on real processes, and then cuts the power of them all, dropping what they had not synced.

```sh
FEED_SEEDS=2000 cargo test --workspace --test simulate feed::
```

## The benchmark's conditions

| Condition | Default | Flag |
|---|---|---|
| Memory servers | One core each, with 10 µs of injected delay | `--delay-us` |
| Nodes | Two cores each, shared with the node's generator | `--node-cores`, `--nodes-sharing` |
| Separate stewards | None | `--stewards` |
| Cores in all | All that the command may use. If they are too few, each process stays on a pair of cores that it shares with others. | `--cores`, `--group-cores` |
| Calls to the library | `drive` on one core, and otherwise `pipeline`. `threads` and `tokio` make the plain calls. | `--caller` |
| Node memory | 20% of the data in all. Of more than 12 nodes, those that are to steward get four times as much as most others. | `--node-memory`, `--even-memory` |
| The pool | Live data fills 60% of it, or less in small runs. | `--memory` |
| Cleaning | Keys are overwritten until the cleaner is at work, and for up to 10 s more. | `--ageing` |
| Warm-up | A quarter of the duration, from 1 to 3 s | `--warm-up` |

## The benchmark across machines

| Flag | What it does |
|---|---|
| `--start-at UNIX_SECONDS` | Starts at that time instead. Keys that a late generator has not yet loaded then count as wrong answers. |
| `--kill-at SECONDS` | Reports on a kill that you make this far into the last run. Generator 0 must survive. Give `merge` the number of killed generators as `--lost`. |
| `--kill-for SECONDS` | Lets the last run go on for this long after the kill, so that it can cover a long repair. |
| `--read-back` | Reads and checks every key after the last run. With `--kill-at`, the last generator has no share in that, so kill that one. |

There is no shared ledger across machines. Every value's integrity and every budget's total are still checked, and each generator checks its reads
against its own writes. Order between machines is checked on a sample that includes hot keys.

The hosts' clocks need not agree for that. Before and after each run, a generator reads the clocks of the first three `--coordinators` or `--addresses`,
so give every generator those in the same order. `merge` calls a read stale only if it is so for every offset that those readings allow, and the report
gives the doubt that remains. It assumes that an offset stays within 0.5 ms of the readings' range. If no server was reached by all generators,
`merge` needs `--clock-skew-ms`.
