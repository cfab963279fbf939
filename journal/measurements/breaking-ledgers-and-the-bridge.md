# Do named ledgers, the bridge and the new rules for stopping hold?

2027-01-10. An independent check ran real processes of 0.6.0, in a dev build on crowded cores. Most runs had three clients that
charged 64 budgets with `HS.SPEND`, and repeated each id until it was answered. Their record was then compared with the balances and with the feed. Each case ran once unless it says otherwise.

One bug was found and fixed. Three cases that earlier entries had left open all show on real processes.

## What held

| Case | What was seen |
|---|---|
| The README's quick start and power cut, word for word but without the Rust bidder | Every reply was as printed. Repeated ids gave their first replies after the restore. |
| Two power cuts of the pool, each with `accept-loss` and `restore` | None of 48,680 spends was lost or charged twice. |
| The same with the nodes too, and with every process, started again in a random order | 59 of 49,981 and 136 of 50,445 spends were lost, and the feed lacked as many. Those that could be dated were from the last 10 ms. None was charged twice. |
| A new cluster with `--ledger-prefix` and early clients: two ledgers, two parts, one wiped folder | Every spend and top-up got `DATALOSS` until its part was restored. |
| A dump loaded before the restore | It left the ledger's keys out. With `--ledger-keys` they were loaded, stayed closed to spends, and `restore` asked for `--replace`. |
| `tail --follow --cursor` through 27 kills of the ledger, nodes, coordinators and itself | It had each of 101,584 spends once. |
| The same with 7 and 8 rollbacks of the folder in place | No spend came twice. In the second run, which checked for it, no balance skipped a step without a `gap`. |
| An absent ledger while 1.2 GB overwrote 100 MB in a pool for 512 MB, with and without a server's death | No put was refused, and the slowest 50 took 0.3 s. The ledger was dropped after 160 MB, with a `gap`. |
| [The upgrade](../../docs/upgrading.md) from 0.5.0 under load, in four runs | None of 292,336 spends was lost or doubled, the feed had them all, and 20,000 other keys were intact. Three runs killed a node, a coordinator or a server around steps 3 to 5. |
| `upgrade --undo` that one coordinator missed, an undo after one had run 0.6.0, and step 5 done one process at a time | The folders with the undo were refused, the bridge served again, and no spend was lost. |
| A power cut of every process, after which a node stays away or all have new addresses | A plain `accept-loss` still waited after 20 s, as it now does for nodes that may hold an index. With `--give-up-down-servers` it ended at once, and the restore was right. |
| A dump just after `accept-loss`, with cached keys | It ended at once, with the 104 keys that could be read. |
| A whole cluster stopped in seven orders | Every process ended, at the latest on a second signal. Nodes needed one only after the pool had ended. |
| A node paused until evicted, while two or three coordinators restarted | It assumed a freeze, and an idle connection's first write got `TRYAGAIN`. No key expired early, and no id was forgotten. |

## One ledger counted as two

With `--ledgers 2`, one ledger was started with an empty folder, killed, and started with another at a new address, as a pod that crashes would be.
Its former life was still a member, so the prefix was opened before the other ledger had brought its values. A top-up made a budget of 70, and 3,200 spends were refused for lack of money.

A ledger now counts only if it has renewed its lease since the leader saw the last one join (`control/src/leader/ledgers/mod.rs`). The last one needs no renewal, so a single ledger opens its keys as soon as before.
Waiting out a lease would have delayed every `up`. The test is in `control/tests/cluster/ledgers.rs`, and failed before. On real processes the top-up is now refused.

Two smaller things were left:

- `--ledgers` counts for each prefix. With one ledger for each of two prefixes, `--ledgers 2` never opens them. `status` names the way out, and the manual now says which number is meant.
- While a prefix waits for its second ledger, the first does not scan. If the pool is lost in that time, `restore` needs `--stale`, although that ledger has every change.

## The three open cases

| Case | Does it show? | The assumption that it needs broken |
|---|---|---|
| [A late mend after identical damage](../bugs/tables/mend-outlives-a-lost-slot.md) | Yes, in 9 of 9 runs. 269 of 270 reads in the next 2 s gave the old budget. With other damage the second time, none did in 3 runs. | None, so it is a known issue. |
| [Two hosts with one server's address](../design/coordinators/rules-in-full.md#limits) | Yes, in 34 of 37 runs, and in the others it waited. The new side answered `DATALOSS` for the keys of its own node, which the old side served. It gave no old value. With no steward on that side, it answered only `TRYAGAIN` in 5 runs. Without the stand-ins it waited. | None that is listed, so it is a known issue. The operator must ignore two steps that say to make sure that the old hosts are off. |
| [Stale folders while the stamped servers are away](../bugs/coordinators/replace-serves-stale-map.md) | Yes, with four servers of which two were away. 107 of 400 keys gave old values, and 312 once those servers were back. | That one coordinator which stored a change still has it. |

**The late mend** needs a path that holds the steward's swap back, and new connections too, so that no sweep closes the old one. The heir mends the slot and changes the key, the slot is wiped again, and the swap finds the zeros that it expects.
Nothing compares the tables afterwards, since the old slot passes its check. A fix would have the heir leave damaged cells alone while `may_get_late_swaps` holds. That makes writes to such keys wait for the sweep, and was not built.

**The stale folders** were refused if the current folder was only away or emptied, and no node was served with two of three servers away. It takes both folders rolled back, and exactly half of the servers.
The hosts' stamps do not help, since they are not asked when all coordinators answer: with them in place, 66 keys gave old values. Comparing them at every start would close the case for folders that are rolled back without a reboot.
The promises had said only that the map is then lost, and now name the old values.
