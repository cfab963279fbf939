# Breaking users, reloads, handshakes and cluster clients

Date: 2027-01-10

An independent trial of the Redis port's [users](../design/redis/users.md), [handshakes](../design/redis/tls-handshakes.md) and
[cluster clients](../design/redis/cluster-clients.md), on real processes of a development build. The host was crowded, and each trial ran once.

## What held

| Trial | Result |
|---|---|
| Every command against Valkey's `ACL DRYRUN`, for users with each category, without each, and with seven kinds of key pattern | One rule was wider, as told below. A user who may only write is also refused `EXISTS`, `IFEQ` and the like. |
| `SCAN`, `AUTH`, `HELLO`, `RESET`, `MULTI` and the `HS.` commands in one pipeline that changes its user | Each page had only the keys of the user who asked for it. Nothing forbidden was read or written. |
| 23 ways to save an ACL file | Ten were read alike, and twelve were refused with the line or the cause. A password in decomposed Unicode is another password. |
| 20 SIGHUPs to a node, a coordinator, two memory servers and a ledger, 12 with a missing, empty, cut or mismatched file | No process ended. Four TLS clients, one of which connected anew each time, had no error in 17,778 transactions, and the counter was exact. |
| In the same run, with TLS 1.2 and 1.3: hellos sent a byte at a time, 80 garbled, 320 abandoned, and one that had to be sent again | The good ones were answered, and sessions resumed. |
| 900 unfinished handshakes on a port for 600 clients | A connected client went on. A new one got in after 10.3 s, when the others had timed out. |
| SIGTERM just after 550 hellos | The node left in 0.7 s. |
| redis-py, ioredis and valkey-glide as restricted users over TLS, with five nodes in network namespaces. Each node was stopped and started in turn, and then each was killed | 131,814 spends with ids, each repeated until answered. Every reply and every budget was exact. The longest wait was 0.6 s. |
| The same, with each node paused for 4 s | 67,439 spends, all exact. A client waits for its paused node, here for up to 4.2 s. |

Not tried: redis-rs with TLS or a user, and the packaged units under a running systemd.

## What was wrong

| Fault | Change |
|---|---|
| With `%R~* %W~budget:*`, a user could `INCR` a budget. Valkey wants one pattern with both rights, so a file that was brought along gave more than it had. | The rule is Valkey's. `crates/cli/tests/redis/rights.rs` compares random users. |
| `db=0` and `+select\|0`, which Valkey takes, and the second of which Redis 8.8's `ACL SAVE` wrote, refused the file. | Both are taken. A user without database 0 still refuses it, with the cause. |
| valkey-glide could not connect as the manual's example user, since `-@dangerous` takes `INFO` away. | The example has `+info`. |
| A PEM file that was cut short was described by a list of byte values. | It is described in words. |
| The packaged node had no `systemctl reload`, and systemd copies its password only at a start. | It has `ExecReload`, and the manual keeps changing credentials in files of a group. A unit that needed that group would not start on hosts that have none. |
| Hosts with only IPv6 names never formed a cluster, since the default address was `0.0.0.0`. | The default is `[::]` where that takes IPv4 too. A memory server does not know its name, so it could not choose by that. |
| A coordinator ignored a changed `--shards` in silence. | It logs a warning. To refuse would let one mistaken flag stop every coordinator. |
| No test was left for `nohup`, which still matters to `up`, `tail`, `dump` and `load`. None sent SIGHUP to a ledger. | Both are tested. |

An ACL file that is cut between two rules is valid, and may give more rights or close connections. The format has no mark for its end, so the manual says to rename a finished file into place.
