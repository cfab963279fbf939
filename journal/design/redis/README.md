# Design: redis

These decisions are about the Redis port. The [bugs](../../bugs/redis/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [redis-parser](redis-parser.md) | 2027-01-05 | Why the Redis port has a parser of its own. |
| [redis-pipelining](redis-pipelining.md) | 2027-01-05 | How a pipeline's commands run at the same time. Partly replaced by [redis-read-order](redis-read-order.md) and [hashes](../writes/hashes.md). |
| [redis-read-order](redis-read-order.md) | 2027-01-06 | How pipelined reads of one key stay in order. Partly replaced by [redis-versions](redis-versions.md). |
| [redis-parts](redis-parts.md) | 2027-01-06 | Why a large `MSET` ended as `UNKNOWN` with no fault, and how merged puts lost a value. |
| [redis-bytes](redis-bytes.md) | 2027-01-06 | How the bytes that the Redis port holds are bounded. |
| [redis-versions](redis-versions.md) | 2027-01-08 | What the port costs for each key, and how versions spare it a second lookup. Partly replaced by [beside-valkey](beside-valkey.md). |
| [beside-valkey](beside-valkey.md) | 2027-01-08 | What kept `auction` through the port behind Valkey Cluster, and how to split the cores. |
| [lone-commands](lone-commands.md) | 2027-01-08 | The wake-ups that a client who waits for each reply paid for. |
| [slow-clients](slow-clients.md) | 2027-01-08 | When a slow client is closed, how it is told, and what probes are answered. |
| [reads-in-line](reads-in-line.md) | 2027-01-08 | Why a pipeline that read and wrote one key took a round trip for each command. |
| [cluster-clients](cluster-clients.md) | 2027-01-10 | What a node tells cluster clients, so that they outlive it. |
| [users](users.md) | 2027-01-10 | Where the users of the Redis port differ from those of Valkey. |
| [a-busy-port-runs-its-node](a-busy-port-runs-its-node.md) | 2027-01-10 | What one thread for the port and its node gains under load, and what it costs a few waiting clients. |
| [tls-handshakes](tls-handshakes.md) | 2027-01-10 | Why another thread answers the hello of a TLS client. |
| [slow-log](slow-log.md) | 2027-01-10 | How the slow log learns whom a command waited for, at no cost to prompt ones. |
