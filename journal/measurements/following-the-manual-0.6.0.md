# Following the manual of 0.6.0 for the first time

Date: 2027-01-10

The manual had just been rewritten, and no test ran the README. So a model that had read nothing else of the project followed it, with a release build of 5bc1cf57.
The host had 32 cores and a load of 100 to 170, so this says nothing about time. [The trial of 0.4.0](following-the-manual.md) covered more kinds of outage.

## What worked as written

No answer was wrong. Each recipe ran once or twice, on at most 20,000 keys outside the benchmark.

| Recipe | What was seen |
|---|---|
| `cargo install`, the first commands, the Rust program and the power cut | The budget went on from 247,500, where it had been. |
| 17 files and folders in the shapes that spreadsheets and warehouses save, written for the trial | Each was loaded or refused with its cause. |
| A secret, an admin secret, Redis users and a rotation by SIGHUP | None of 493 increments failed meanwhile. |
| Adding, draining and removing processes; killing one server, all servers, all coordinators and every process | The budget was right afterwards. |
| From a Valkey Cluster of three primaries, and back | Both sides held the same 8,000 keys. |
| From 0.5.0 through the bridge | The count of 20,002 keys was unchanged, and a repeated id got its first reply. |
| `helm lint`, `helm template`, and `bench` with Valkey and `--network cloud` | They ran. |

The systemd units, the archive, TLS and a real Kubernetes were not tried.

## What differed

| What happened | Change |
|---|---|
| The manual said to watch for `asking`, `catching-up` and `serving`. `status` prints `starting`, `catching up` and `up`. | The manual uses those words. |
| While coordinators restarted, `status` showed 0 shards, a pool of 0 B and a blank version, as if all were lost. | It leaves out what that coordinator does not know. |
| `status` was said to list every process, but left out ledgers. | It lists them. |
| Deployment said to run `hotshard status`, which found no cluster. It did not say that `--nodes` is the coordinators' flag. | It gives the whole command, and names the flag's owner. |
| After every process had died, `accept-loss` waited for the dead nodes. The ledger's short recipe lacked that step. | The short recipe is gone, and the full one names the case. |
| The way back to a Valkey Cluster repeated `--verify` for each primary, so it failed until the last. The position to save came only after the cut-over's steps. | It verifies once, and the cut-over has that step. |
| `--key-column` was ignored for JSON Lines, and the error did not say so. | It does, and shows a `jq` command. |
| `up` printed "Its changes", and `dump` gave two reasons for keeping a file when a third applied. | Both are reworded. |
| The new `status` cannot reach a cluster that is still being upgraded. | The page says to use the bridge's. |
| Nothing on the benchmark's page explained `on time`, `shift` or `ns`, and its first example needed 32 cores. | One sentence does, and the example is small. |

## What is left

- While a cluster forms, `status` counts the memory servers that are up, but does not name the missing ones.
- `load` cannot add a prefix to keys, though warehouses export bare ids.
- The Helm chart has no admin secret.
- The one run of the demo failed 102,429 updates, nearly all within three seconds, while lookups went on and no node was evicted. The cause was not looked for.

## Tests of the README

A test reads the README's first commands, runs them against `up`, and compares each reply's numbers with the line's comment. A doctest compiles the Rust program.
Each failed when the README was altered on purpose, and the first passed 30 times in a row on the busy host.
The power cut's shell lines are still untested, because they need `jq`, and `cargo test` should need only Rust.
