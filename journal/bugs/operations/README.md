# Bugs: operations

These bugs are about building, running, watching and upgrading a cluster. The [design](../../design/operations/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [accept-loss-says-start-them](accept-loss-says-start-them.md) | 2027-01-08 | `accept-loss` said to start memory servers that were running. |
| [add-did-not-cancel-a-drain](add-did-not-cancel-a-drain.md) | 2027-01-09 | `add` did not cancel a drain that `drain` still waited for. |
| [add-of-a-dead-server](add-of-a-dead-server.md) | 2027-01-07 | `add` reported success for a dead server. |
| [add-refused-on-an-old-probe](add-refused-on-an-old-probe.md) | 2027-01-08 | `add` said that a server which had just restarted had to be restarted. |
| [check-passes-with-a-dead-node](check-passes-with-a-dead-node.md) | 2027-01-09 | `status --check` passed with a node that was dead, evicted or still starting. |
| [damage-leaves-health-good](damage-leaves-health-good.md) | 2027-01-09 | `DATALOSS` from damage left `/health` at 200. |
| [drain-says-empty](drain-says-empty.md) | 2027-01-07 | `drain` called a server empty that had only restarted. |
| [failed-add-stays](failed-add-stays.md) | 2027-01-07 | An `add` that failed stayed in force. |
| [flag-does-not-override](flag-does-not-override.md) | 2027-01-07 | Some typed flags did not override the settings file. |
| [folder-readable-by-all](folder-readable-by-all.md) | 2027-01-07 | A coordinator's folder could be read by every user. |
| [health-without-leader](health-without-leader.md) | 2027-01-07 | The last coordinator of three said that it was healthy. |
| [ipv6-advertise-listened-on-ipv4](ipv6-advertise-listened-on-ipv4.md) | 2027-01-09 | A node that advertised an IPv6 address listened only on IPv4. |
| [node-exits-before-names-resolve](node-exits-before-names-resolve.md) | 2027-01-09 | A node exited if the coordinators' names did not resolve yet. |
| [node-joins-wrong-cluster](node-joins-wrong-cluster.md) | 2027-01-07 | One wrong address of three made a node join another cluster. |
| [node-quits-in-mid-hand-over](node-quits-in-mid-hand-over.md) | 2027-01-09 | A node that had waited for an heir quit in the middle of its hand-over. |
| [remove-loses-last-replicas](remove-loses-last-replicas.md) | 2027-01-07 | `remove` gave up last replicas without being told to. |
| [removed-server-never-stops](removed-server-never-stops.md) | 2027-01-07 | A server that was removed while away never stopped. |
| [series-came-twice](series-came-twice.md) | 2027-01-09 | `/metrics` had a series twice after a node restarted. |
| [status-lags](status-lags.md) | 2027-01-07 | `status` stayed healthy for a second after most servers had crashed. |
| [top-outlived-its-terminal](top-outlived-its-terminal.md) | 2027-01-09 | `top` took a whole core for ever once its terminal had closed. |
| [two-addresses](two-addresses.md) | 2027-01-07 | A server with two addresses stayed down after one restart. |
| [two-coordinators-drained](two-coordinators-drained.md) | 2027-01-07 | Two of three coordinators were both called safe to stop. |
| [typed-list-added-to-the-file](typed-list-added-to-the-file.md) | 2027-01-09 | A typed `--prefix` was added to those of the settings file. |
| [units-started-too-soon](units-started-too-soon.md) | 2027-01-09 | A systemd unit counted as started before its process was ready. |
| [unraised-formats](unraised-formats.md) | 2027-01-09 | Formats and steps had changed since 0.4.0 under its versions, so its folders would not have opened. |
| [healthy-with-no-leases](healthy-with-no-leases.md) | 2027-01-10 | `status` said healthy while no node had a lease. |
| [rack-claim-ignores-cuts](rack-claim-ignores-cuts.md) | 2027-01-10 | `survives_rack_loss` ignored cuts between coordinators, and nodes that were left out. |
| [rollback-stops-a-second-server](rollback-stops-a-second-server.md) | 2027-01-10 | A rollback under Kubernetes stopped a second memory server. |
