# Can one of the last changes lose a write or give a wrong answer?

2027-01-08, at 6417cacd. The check was made independently of the changes, and found no hole.
It was **only a reading**. A comparison with Valkey was prepared, but got no cores before timed scenarios took the machine.

[Breaking the write path](breaking-the-write-path.md#later-changes) has runs for cfe0e5e6, f1c1ecfa, 59b61a15, 374af453, 51ba461a, 8c0593d8, 8b63c9a5, d0a9995a, 9bc099ff and 29a53560.
A second reading of those agrees with it. The table has the others.

| Change | What was looked for | Why it holds |
|---|---|---|
| 365faafa, no digest for an answer of the same version | A length's digest that lets an older value follow a newer one | Equal versions were in order already. An answer of any other version gets its own digest. |
| 464e67ec, old writes before a rebuild's freeze | A repair that is put off for good, or a write that the draft misses | Only writes from before a fixed moment count, each until its limit. The draft follows changes meanwhile. |
| 03d3007a, short rounds only with lag | An overflow at the first poll, or a rule that rests on saturation | Moments subtract to zero at least. Saturation only paces, and refuses unsent writes. |
| 0e228e22, later second appends | An append that waits for a dead server | A broken link counts at once, and the new condition on silence holds after 200 ms. |
| ad9c6c0f, bytes from before the fence | An old end or footer that survives | The bytes stop at the old footer's end, and a footer's reply that is still on its way is dropped. |
| a2e03ef8, positions from a rebuild | A stray slot that now passes | A position outside the key's buckets counts as no evidence, like a batch that is older than the tables. |
| f00c5315, no admission before the map | A node that never joins | It asks again, and a silent node loses its turn for the map after 1 s. |
| 5759dc3e, 10ed2ea8, 3008ac2c, 8c40b7bf, e7a90184 | A changed condition for an answer | They change only shedding, prefetching, routes, memory shares and heat. |

## Changed tests since 2085b6ab

| Test | Verdict |
|---|---|
| Cleaning on the slowest links (0e228e22) | Stricter: the same eight seeds, of which none may fail where four could |
| `ChunksSinceMove` (336d2b69) | As strict. A run must still fail without the rule and pass with it. The old script still runs 12 seeds with the rule. |
| A paused reader in a move | Stricter: 12 readers shut out, where 6 did |
| A log that was read ahead | Stricter: its 18 runs stay, and 18 are added |
| The Redis port's fake store | It forgets the ids of a refused list. No assertion changed. |
| The coordinators' model | It samples lookups as nodes do, and a fully busy node now reports a refused write. No assertion changed, but the older tests of reserves now get such refusals. |

## Costs that were seen, and not measured

- A pipelined read that joins a list of writes gets `TRYAGAIN` if that list is refused or its fate is unknown. As a lookup, it could have been answered.
- While its rebuild yields, a shard keeps a single table for longer, by at most the time that one write may wait.
