# Measurements

These entries hold the figures of whole builds, and the checks of the promises.

| Entry | Date | Subject |
|---|---|---|
| [figures-one-machine](figures-one-machine.md) | 2027-01-06 | Rates, shifts and failures with 10 bidders on one machine. Replaced by [figures-paced-rounds](figures-paced-rounds.md). |
| [figures-valkey](figures-valkey.md) | 2027-01-06 | The same against Valkey Cluster. Replaced by [figures-paced-rounds](figures-paced-rounds.md). |
| [figures-many-machines](figures-many-machines.md) | 2027-01-05 | Up to 40 nodes and 12 memory servers on separate machines. Replaced by [separate-machines](separate-machines.md) and [two-hundred-million-keys](two-hundred-million-keys.md). |
| [figures-operations](figures-operations.md) | 2027-01-05 | The time of each operation. |
| [figures-faults](figures-faults.md) | 2027-01-06 | Stalls and errors in each fault scenario. Replaced by [promise-check-shedding](promise-check-shedding.md). |
| [figures-parts](figures-parts.md) | 2027-01-06 | Cleaning, coordinators, a memory server, loads and dumps, each by itself. |
| [valkey](valkey.md) | 2027-01-05 | How the comparison with Valkey Cluster was made fair. |
| [scale](scale.md) | 2027-01-05 | What many machines on a slow network showed. |
| [roofline](roofline.md) | 2027-01-06 | What a lookup must cost with 40 bidders, and what it does cost. |
| [figures-paced-rounds](figures-paced-rounds.md) | 2027-01-06 | Rates against Valkey Cluster and 0.1.0, before the work on 40 bidders. Replaced by [forty-bidders](../design/lookups/forty-bidders.md) and [cost-of-the-fixes](cost-of-the-fixes.md). |
| [separate-machines](separate-machines.md) | 2027-01-06 | Those changes, measured on 52 machines. |
| [four-billion-keys](four-billion-keys.md) | 2027-01-06 | The full key count on 81 machines, and what limits a load and a repair. |
| [two-hundred-million-keys](two-hundred-million-keys.md) | 2027-01-06 | Rates, a double failure and a profile on 53 machines, against Valkey Cluster. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | 2027-01-07 | What the fixes cost. |
| [promise-check-2027-01](promise-check-2027-01.md) | 2027-01-06 | Whether the promises hold under heavy load and at 40 nodes. Replaced by [promise-check-last-fixes](promise-check-last-fixes.md). |
| [promise-check-shedding](promise-check-shedding.md) | 2027-01-06 | Whether they still hold with shedding, bulk writes and tables that shrink. Replaced by [promise-check-last-fixes](promise-check-last-fixes.md). |
| [promise-check-last-fixes](promise-check-last-fixes.md) | 2027-01-08 | Whether they hold after the fixes since 0.2.0. |
| [promise-check-storage](promise-check-storage.md) | 2027-01-08 | Whether they hold with the inventory, twins and the ledger, and four wrong answers after `restore`. |
| [breaking-the-fixes-for-silent-loss](breaking-the-fixes-for-silent-loss.md) | 2027-01-08 | Whether bequests, ids with a kind, missing values and readiness hold. |
| [breaking-the-new-protocol](breaking-the-new-protocol.md) | 2027-01-08 | Whether finality, floors, watermarks, racks and late parts hold together. |
| [breaking-the-bypass](breaking-the-bypass.md) | 2027-01-08 | Whether the bypass, results before a replay, and expiry after a short freeze hold. |
| [breaking-the-reader](breaking-the-reader.md) | 2027-01-08 | Whether the promises hold with the reader and the batch path, on each route and through the library. |
| [breaking-the-last-repairs](breaking-the-last-repairs.md) | 2027-01-08 | Whether five late fixes, the ageing of ids, field expiry and a restore under load hold. |
| [figures-release-2](figures-release-2.md) | 2027-01-08 | Release 0.2.0 against Valkey Cluster, with 40 bidders and with 10. Replaced by [figures-with-the-reader](figures-with-the-reader.md). |
| [breaking-the-write-path](breaking-the-write-path.md) | 2027-01-08 | Whether reading a log before its fence, the sliced write path, the deferred inventory and the changed tests hold. |
| [reading-the-late-changes](reading-the-late-changes.md) | 2027-01-08 | Whether the last changes to the port, failover, admission and cleaning hold, by reading alone. |
| [figures-with-the-reader](figures-with-the-reader.md) | 2027-01-08 | Short runs against 0.3.0 and Valkey Cluster with 40 bidders, and alone with 10. Replaced by [figures-release-4](figures-release-4.md). |
| [ledger-lag](ledger-lag.md) | 2027-01-08 | At 520,000 spends a second a ledger is short of CPU on a shared core, keeps up on one of its own, and costs `auction-ids` little. |
| [seeds-and-excuses](seeds-and-excuses.md) | 2027-01-08 | Which seeds still fail, and where the simulator excuses more than the promises allow. |
| [a-billion-keys](a-billion-keys.md) | 2027-01-08 | A miss of the target rate on 73 machines, against Valkey Cluster, and five faults that only a network showed. |
| [following-the-manual](following-the-manual.md) | 2027-01-08 | Whether each recipe works as written, and whether the scripts of old bugs still hold. |
| [following-the-manual-0.6.0](following-the-manual-0.6.0.md) | 2027-01-10 | Where a reader who knows only Redis trips over the manual of 0.6.0, and which tests now read the README. |
| [operations-and-load](operations-and-load.md) | 2027-01-08 | Every operation beside Valkey, and the rate of one `load`. Partly replaced by [loads-that-announce-their-size](../design/tables/loads-that-announce-their-size.md). |
| [promise-check-money](promise-check-money.md) | 2027-01-08 | Whether spends, caps, expiry and the feed agree with the clients' record through faults. |
| [cleaning-for-minutes](cleaning-for-minutes.md) | 2027-01-08 | What cleaning costs in the steady state, and whether anything builds up. |
| [routes-callers-and-workloads](routes-callers-and-workloads.md) | 2027-01-08 | Where each route wins, plain calls against a pipeline, and the other workloads against 8d0e52a. |
| [figures-release-4](figures-release-4.md) | 2027-01-08 | Runs of full length for 0.4.0 against Valkey Cluster, beside 0.3.0, the first version and the model. Replaced by [figures-release-4-guided](figures-release-4-guided.md). |
| [figures-release-4-again](figures-release-4-again.md) | 2027-01-09 | Full shape on the last code of 0.4.0: the library and the port pass 5M, and Valkey Cluster fails 3.5M. Replaced by [figures-release-4-guided](figures-release-4-guided.md). |
| [final-check-0.4.0](final-check-0.4.0.md) | 2027-01-08 | Every scenario, the seeds and the promises on the last code. |
| [final-check-0.5.0](final-check-0.5.0.md) | 2027-01-10 | The checks of the last code of 0.5.0, and what its fixes cost. |
| [margins-of-the-scenarios](margins-of-the-scenarios.md) | 2027-01-08 | Which fault scenarios come nearest to their limits on time, and what gave them slack. |
| [breaking-early-rounds-and-upgrades](breaking-early-rounds-and-upgrades.md) | 2027-01-09 | Whether early ends of cleaning rounds, the held reader and cleaning in an upgrade hold, and the last promise check. |
| [breaking-disputes](breaking-disputes.md) | 2027-01-09 | Whether disputed slots, a crowded pool, announced loads and the last changes hold, two wrong answers in an upgrade, and a check of the promises that is kept. |
| [breaking-stale-cells-and-ousting](breaking-stale-cells-and-ousting.md) | 2027-01-09 | Four more wrong answers in an upgrade, all fixed, and the check of the promises after the last changes. |
| [figures-release-4-guided](figures-release-4-guided.md) | 2027-01-09 | The guided build of 0.4.0: with 40 bidders the library passes 7M, the port 6M and Valkey Cluster 3.5M. |
| [figures-release-4-last](figures-release-4-last.md) | 2027-01-09 | The last commit of 0.4.0: the library passes 7M in only one run of three, the port passes 6M and Valkey Cluster 3.5M, and requests fail just after a kill. |
| [breaking-the-ceiling-and-the-planner](breaking-the-ceiling-and-the-planner.md) | 2027-01-09 | Whether the ceiling on the period and ownership at any rate hold under faults, repair on thin links, and the check of the promises after them. |
| [checking-the-waking-runner](checking-the-waking-runner.md) | 2027-01-09 | Whether the fault runner is as strict with its cores kept awake. It caught both sabotaged stores, but excuses more of `short_ms` on a busy host. |
| [counts-of-the-scenarios](counts-of-the-scenarios.md) | 2027-01-09 | How often each of the thin scenarios passed, and which limits are marked as known issues. |
| [checking-the-changed-tests](checking-the-changed-tests.md) | 2027-01-09 | An independent reading of the changes to tests since 0.4.0, with those that became weaker. |
| [checking-the-changed-tests-again](checking-the-changed-tests-again.md) | 2027-01-10 | The same for the next fixes, with the new tests that may fail on a slow host. |
| [checking-the-last-changed-tests](checking-the-last-changed-tests.md) | 2027-01-10 | The same for the last fixes. |
| [where-the-time-goes](where-the-time-goes.md) | 2027-01-10 | The main job beside its limit: the phases, the shares of time, and why the slowest were slowest. |
| [ledger-scan-and-rate](ledger-scan-and-rate.md) | 2027-01-10 | Why a ledger's scan was slow, and how many changes a second it can store and fold. |
| [first-run-with-credit](first-run-with-credit.md) | 2027-01-10 | Whether the new flow control ends the collapse on separate machines, and what limits the store there now. |
| [breaking-ledgers-and-the-bridge](breaking-ledgers-and-the-bridge.md) | 2027-01-10 | Whether named ledgers, power cuts, `tail` and the upgrade hold on real processes, one ledger that counted as two, and three open cases that all show. |
| [checking-the-tests-of-0.6.0](checking-the-tests-of-0.6.0.md) | 2027-01-10 | An independent reading of the changes to tests since 0.5.0, with those that became weaker. |
| [breaking-credit-grace-and-victims](breaking-credit-grace-and-victims.md) | 2027-01-10 | Whether the promises hold with credit, grace, shared reads and the queue of victims, and what grace costs. |
| [time-on-real-networks](time-on-real-networks.md) | 2027-01-10 | Where the time of 0.5.0 and of Valkey goes on 73 machines and on an emulated cloud, and what the first changes gained. |
| [calm-on-loopback](calm-on-loopback.md) | 2027-01-10 | The changes for real networks, timed on loopback in turn with 0.5.0 and Valkey. |
| [refusals-on-crowded-hosts](refusals-on-crowded-hosts.md) | 2027-01-10 | Which rule refused updates on separate machines, what the windows were, and what two round trips allow on a noisy network. |
| [breaking-the-redis-port](breaking-the-redis-port.md) | 2027-01-10 | Whether users, reloads, TLS handshakes and cluster clients hold on real processes, and one right that was wider than in Valkey. |
| [breaking-patches](breaking-patches.md) | 2027-01-10 | Whether patched hashes keep the promises on real programs, how one that outgrew its base stopped all writes, and how a moved patch kept expired fields' room. |
| [where-full-shape-goes](where-full-shape-goes.md) | 2027-01-10 | The cores of 40 bidders by layer, beside 0.5.0 and the model, and the rates that pass after the changes to wakes. |
| [second-run-with-credit](second-run-with-credit.md) | 2027-01-10 | On 75 machines the judge is calm, but updates are still refused from 8M lookups a second. |
| [breaking-expiry-and-tables](breaking-expiry-and-tables.md) | 2027-01-10 | Whether mass expiry, narrow homes, small first tables and placeholders hold on real processes, and what a brief step of all clocks cost. |
| [breaking-the-detached-reader](breaking-the-detached-reader.md) | 2027-01-10 | Whether the promises hold while readers are detached, change threads or stall, three small faults, and how fast the judge is after noise. |
| [breaking-windows-and-reserves](breaking-windows-and-reserves.md) | 2027-01-10 | Whether full pools wedge with the smaller reserve, and why links that narrow ended writes as `UNKNOWN`. |
| [two-threads-and-narrow-homes-on-loopback](two-threads-and-narrow-homes-on-loopback.md) | 2027-01-10 | With 40 bidders the new build passes 4M, 0.5.0 passes 6M and Valkey 3.5M. It also has an overload, a kill, quarter scale and the pool slice. |
| [the-whole-rate](the-whole-rate.md) | 2027-01-10 | 40 bidders and a billion keys at 25M lookups a second, beside Valkey. |
| [a-tenth-of-the-data](a-tenth-of-the-data.md) | 2027-01-10 | Each step of the run with 4 billion keys, rehearsed with 4 bidders. |
| [the-whole-data](the-whole-data.md) | 2027-01-10 | 4 billion keys of 375 bytes load in 31 minutes on 200 machines, and serve 7.4M lookups a second. |
| [a-stewards-ceiling](a-stewards-ceiling.md) | 2027-01-10 | What writes waited for on 75 machines: three traps, and no common ceiling. |
| [what-requests-cost](what-requests-cost.md) | 2027-01-10 | Each workload and caller beside Valkey, a put beside its floor, savings that did not show, and what holds `ycsb-a`. |
| [breaking-decisions-and-upgrades](breaking-decisions-and-upgrades.md) | 2027-01-10 | Whether the map survives failing leaders and mixed releases, why large entries never arrived, and why an upgrade waited for a dead host. |
| [breaking-encryption](breaking-encryption.md) | 2027-01-10 | Rotations beside pauses and kills. Nothing was found. |
| [breaking-cleaning-and-ceilings](breaking-cleaning-and-ceilings.md) | 2027-01-10 | Whether short memory, moves and lost servers leave records in freed victims, and why an outage called reserves. |
| [full-shape-with-a-lower-ceiling](full-shape-with-a-lower-ceiling.md) | 2027-01-10 | 40 bidders beside 0.5.0 and Valkey, the steps of an auction, and what stands in the way. |
| [breaking-sync-and-sets](breaking-sync-and-sets.md) | 2027-01-10 | Four ways in which `sync` succeeded for a copy that differed or would, why it was slow, and what held. |
| [breaking-patience](breaking-patience.md) | 2027-01-10 | Whether aged writes, a lease for each claim and a Redis port that drives its node keep the promises, and how often a double failure on noisy links gives `UNKNOWN`. |
| [sets-rate-limits-and-sync](sets-rate-limits-and-sync.md) | 2027-01-10 | The new commands and `sync` beside Valkey. `SISMEMBER` on large sets is the worst gap. |
| [breaking-the-cutoff-after-a-leap](breaking-the-cutoff-after-a-leap.md) | 2027-01-10 | Whether stepped and wrong wall clocks now cost writes, and the late dating seen once on real processes. |
| [what-limits-lookups](what-limits-lookups.md) | 2027-01-10 | Why tasks pass less than a pipeline, a profile of all processes, the standby's timer, the guided build's training, and what limits each aim. |
| [where-writes-stand](where-writes-stand.md) | 2027-01-10 | Four workloads and a hot rate limit beside Valkey, why rare lookups slowed lone writes, and a rack's loss. |
| [breaking-bundles-and-indexes](breaking-bundles-and-indexes.md) | 2027-01-10 | Whether a ledger with bundles restores every key, why a patched hash got no index, and what the new pacing costs dense writes. |
| [promise-check-0.6.0](promise-check-0.6.0.md) | 2027-01-10 | Each promise against a record of requests, through the library and the Redis port and on the cloud network, and what the checker can and cannot catch. |
| [where-real-networks-stand](where-real-networks-stand.md) | 2027-01-10 | Full and noisy links on real processes, beside Valkey and in the simulator, and which aims are still missed. |
| [breaking-the-request-path](breaking-the-request-path.md) | 2027-01-10 | Faults against the look ahead, the refusal of old writes and the standby's timer, why pipes pass for live on a busy host, and what less pacing costs on full links. |
| [breaking-the-relisting](breaking-the-relisting.md) | 2027-01-10 | Whether lists that come back beside the passes have every live record, and what stopped the updates of one demo. |
| [final-check-0.6.0](final-check-0.6.0.md) | 2027-01-10 | The record, every scenario, 20,000 seeds and the scripts of old bugs on the release. No answer was wrong, and late stewards now stop puts for longer than in 0.5.0. |
| [figures-0.6.0](figures-0.6.0.md) | 2027-01-10 | The release beside 0.5.0, Valkey and the first version: every run, and where the time goes. |
