# A first use, and a review of the style

Date: 2027-01-06

Hashes, caps and the restore in place had tests, but nobody had followed the README from an empty folder. That was done on commit 4f03ca2,
with `cargo install` and with the archive, on a 32-core virtual machine whose load was between 30 and 100. Then the code that had changed since
0.1.0 was read for its style.

## Where the first use stumbled

| What happened | Cause | Change |
|---|---|---|
| With only the archive, the README's bidder could not be built. | The archive had no library. Its links to the journal and the code were dead too. | It holds the source, laid out as in the repository. |
| The new archive and binary called themselves 0.1.0. | The version had not been raised. | It is 0.2.0. |
| Memory servers that were started right after `kill -9` ended with "Address already in use", in 3 of 3 tries. | The kernel frees a process's memory before it closes its sockets. The README's recipe escaped only by the time that `jq` takes, and threw the message away. | Every role waits up to 10 s for its ports, and the recipe keeps the logs. |
| Restarted servers took 8 to 10 s to take 1 GiB each, and `accept-loss` waited for 8 s. | A server answers only once it has its region. | It waits for 120 s, and says why. |
| `budget:1, 250000` was loaded with its space and no note, and a hash's `31.0` too. | Only unpadded strings were looked at. | Both get the note. |
| On two busy cores the demo ran at 1,250 lookups a second. | It halved its rate four times, though the p99 went from 2.85 ms to 3.20. | If no rate passes, it takes the one that did best. |
| A pool with no server up raised the alert for a pool that is filling. | The rule divided by zero. | It needs a pool. |

Two other ways to wait were considered and not built. A retry inside each bind would have touched four crates and delayed the library's
`Store::join`. An `accept-loss` that waits only while the server's port is open would wait for ever on a paused server, and needs a route to it.

## What held

- Feast, valkey-glide and redis_exporter worked unmodified. A real Prometheus scraped all nine processes and an embedded node, and raised the alert for unreadable data.
- `top` listed a key that a copy answered 740,000 times a second.
- An embedded node said `NoPool`, then `DataLost`, and then nothing, as the pool was killed, restarted and accepted. It said `OtherCluster` once the cluster was replaced.
- `systemd-analyze verify` accepts the units. Their command lines ran with the packaged files as 12 memory servers, 5 coordinators and 3 nodes,
  with smaller sizes and an address each. Nothing ran under systemd itself, so `DynamicUser` and `LoadCredential` are untried.
- Four sample files were written again in 167 ways, as spreadsheets and editors save them. Beside the two cases above, each was read rightly
  or refused with its line and cause. Values with decomposed accents are stored as written, which is intended.

## The review

It covered the changed lines of the product's crates and most of the benchmark's. The other tools, the tests and the end of the steward's write path
were only searched, for repeated code, long functions and comments that tell history.

| Finding | What was done |
|---|---|
| *Copy* meant both a replica and a hot key's value, even on one screen of `top`. | The code and its messages say *replica*. |
| `hosts.rs` held the generator, its file and the merge, and the coordinator's command held the cluster's metrics. | Both are split. |
| A node's `--prefault`, `--no-shards` and `--gather-us`, and a coordinator's `--vouch` and `--policy`, did not say why they are off. | Each has its note. |
| Three comments in the planner told of past runs, and *lane* and *lap* had outlived what they named. | They are rewritten. |
| A search found 20 pairs of places that share six lines. They are tables, signatures, lists of fields, tests, or the history checker's own model. | They stay. |
| A memory server still accepts `--coordinators` and `--advertise`, and ignores them. | They stay, because 0.1.0's configuration files would otherwise fail, and nobody would gain. |
| *Census*, *budget*, *round* and *survey* each name two or three things in different crates. | They stay, since each is defined where it is used. |
