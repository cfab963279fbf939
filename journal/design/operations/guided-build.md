# A profile-guided release

Date: 2027-01-05

## The problem

The profile of a loaded node is flat ([speed](../lookups/speed.md)): no function of ours has over 5%, so there was nothing left to tune by hand. One trial of a
profile-guided build had cut the nodes' busy time by a fifth, but the plain build always ran first, on a host whose speed wandered.

## Measuring on a busy host

Runs in turn decided nothing. The same binary's busy time for a lookup varied from 880 to 1,790 ns within two minutes, as the host's other guests came and went.
So both builds ran at the same time, each on 16 of the 32 cores, and changed halves after each round. Both then see the same neighbours.

## Options

3M keys, the cleaner at work, 3 s a run. Each figure is one round: all nodes' busy time for a lookup in ns, and the p50 in ms. `steady` is not among the training runs.

| Case | Plain | Guided |
|---|---|---|
| `steady`, library, 6 + 6 nodes, 3M | 1,404, 1,410, 1,513, 1,412 | 1,240, 1,201, 1,179, 1,431 |
| The same at 4.5M: p50 | 4.0, 26, 3.6, 2.3 | 12, 0.89, 1.04, 2.2 |
| `auction`, Redis port, 4 + 4 nodes, 2M | 1,628, 1,599, 1,498, 1,694 | 1,457, 1,477, 1,662, 1,507 |
| The same at 3.5M: p50 | 1.33, 1.32, 0.72, 1.24 | 0.72, 0.77, 0.75, 0.72 |
| The generator alone, against Valkey at 2.5M: its ns a lookup | 811, 757, 744, 671 | 780, 716, 714, 695 |

The guided build won three rounds of four in each row. The last row matters for fairness: Valkey is not in the training, and its generator is no slower.

In turn on a steadier 32-core machine, 95dcf04 plain against f067bfe guided, `auction` with 10 + 10 nodes and 4M keys:

| | Plain | Guided |
|---|---|---|
| Busy ns a lookup at 5M | 1,988, 1,662, 1,604 | 1,388, 1,474, 1,373 |
| p50 and p99 there | 2.2, 251; 1.46, 6.9; 1.41, 3.0 | 1.31, 3.0; 1.37, 3.7; 1.15, 2.4 |
| Million lookups/s completed of 11M | 7.2, 6.6, 6.8 | 7.0, 6.9, 7.2 |

So it saves a sixth below saturation, and next to nothing with a backlog, where the profile is mostly first touches of cold memory.

| Also tried | Outcome |
|---|---|
| Guided, with fat LTO and one code unit | A median of 1,250 ns against 1,254 in six rounds at 3M, and 11 minutes to build in place of 3. Not kept. |
| A profile kept in the repository, so that `cargo install` uses it | Not built. It holds for one compiler version and goes stale with each change. |

## The choice

`packaging/release` builds with a fresh profile, and the figures use that binary. `cargo install` stays plain, since the profile needs `llvm-tools` and
a cluster on the build machine. The library is compiled into its user's program, so a bidder gains only if that is built the same way.

## What went wrong

- **The first profile had no counts for the node.** The benchmark kills its processes, so only the driver wrote its own. Nothing warned of it, but
  `llvm-profdata show --topn` listed no function of the node. Counts now go straight into mapped files.
- **Mapped files were then refused as truncated,** because they have no room for value profiles. Those are switched off.
