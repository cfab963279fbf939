# Signs of life outlast a full link

Date: 2027-01-10

**The problem.** With ports of 100 Mbit/s and no fault, a load got 15 or more healthy nodes evicted. In [the simulator](../testing/simulated-network.md), 16 seeds with full links had 43 evictions and 48 stale tables.
TCP answers a lost packet with 200 ms of silence, and a second loss with 400 more. A lease lasts 500 ms, and only a whole frame counted as a sign of life.
Longer limits for all would break the promise of a failover in 2 s, and [a trial](starved-hosts.md) had shown that patience with starved nodes halves the throughput.

## Options

| Option | Verdict |
|---|---|
| Heartbeats as datagrams, each a trial of its own | Not built. UDP may be blocked, running memory servers have none, and datagrams were being removed. |
| A second connection as a probe | Not built. Its opening waits a second after one loss, and its handshake is 12 KiB each way through the same port. |
| Peers vouch for a node that the coordinators miss, as in SWIM | Not built. Their reports take 400 to 500 ms, so every real failover would wait for them. |
| More patience when round trips show a standing queue | Not built. A shallow buffer drops with no queue, and busy processors show one with no loss. |
| More patience after silences that ended by themselves | Built. It is an accrual detector with Lifeguard's local health, and a network that loses nothing gets no patience at all. |
| Shorter time-outs in the kernel | [Built too](../lookups/transport.md). Only Linux 6.15 has them, so the simulator keeps 200 ms. |

## What was built

1. **Any byte is a sign of life.** The driver tells the node of a part of a frame. A node answers a peer whose frame is still coming. For a long frame to a memory server, it asks the kernel how much has been acknowledged.
2. **Grace** (`channel/liveness.rs`). A silence of 100 ms or more that ends by itself is a lull. Two on one link give that link twice the shorter as grace, and lulls on two links give it to all of a node's links. Its renewals carry that figure.
3. **The bound is 600 ms,** which is what the 2 s leave. It covers two time-outs in a row, and not three. A node whose link is closed has none, so a killed process is evicted as soon as before.
4. **Leases have a thread of their own** (`control/src/grantor.rs`). The grantor learns of members only after the watch over the era has learnt of the pool. Otherwise a coordinator that had just caught up could grant a lease before it knew that there was a pool to ask.

The leader's probes and Raft's heartbeats were left as they are. A failed probe marks no server down while the nodes hear it, and a pre-vote fails while one follower hears the leader.

## What each step gained

These are seeds 0 to 15 with no fault. Each row has the changes above it.

| Build | Full links: evictions, stale tables | Puts a second | One port of 0.8 to 3.2 Mbit/s: evictions, stale tables | Puts a second |
|---|---|---|---|---|
| 0.5.0 | 43, 48 | 1,189 | 49, 56 | 601 |
| The hedges' budget, parts of frames, and grace | 0, 0 | 2,431 | 15, 0 | 1,386 |
| Credit, the new judge, and time-outs that do not double on thin streams | 0, 0 | 2,602 | 8, 0 | 1,902 |

The steps of the second row were not measured apart, but each has a test that fails without it. A stall of 700 ms evicts a node in 8 of 8 seeds, and in none if its links stalled for 350 ms 3 s before.

## What failed

- **Parts of frames alone still evicted the receiver.** It heard the sender, and so had no reason to ping. The sender heard nothing for the whole second of its frame.
- **Grace before a relay is called** was meant to spare a full port the copies. On a port of 3 Mbit/s it gave 4 evictions in 12 seeds against 2, and was taken out. The relays had [a worse fault](../../bugs/overload/relays-flood-a-full-port.md).
- **The narrowest ports still evict.** Under 3 Mbit/s a queue of 40 ms holds one jumbo packet, so small packets shut out all large ones for seconds. No limit within 2 s can tell that from a cut.
  The plan with one narrow link now has 8 to 20 Mbit/s, and `--links narrow --mbit 30` shows the old case.

## The cost

A node that falls silent, or is cut from a peer or a server, within 4 s of two lulls is dealt with up to 600 ms later.

## Sweeps

The aim was 10,000 seeds with no eviction, stale table or bounce. The machine was too busy for that many, so the aim is not shown. All had time-outs of 200 ms, and each row ran on the main line of its hour.

| Plans | Seeds | Failed | How |
|---|---|---|---|
| Full links for 3 s, while there were still datagrams | 150 | 2 | `UNKNOWN` and two evictions, with eight nodes, ports of 8 Mbit/s and jumbo packets |
| Full links for 2 s | 600 | 0 | |
| The cloud network for 2 s | 400 | 0 | It had 73 moves, and 2.6 hedges for 100 verbs. |
| One narrow link for 2 s | About 170 | 2 | A shard moved twice. In the seed that we traced, it went to the narrow node just after its port narrowed, and left a second later. |
| The usual faults on the cloud network | 3,000 | 8 | `TRYAGAIN` in the first seconds, mostly while a pool that is too small was filled. No answer was wrong. |

On real programs with eight ports of 100 Mbit/s, one run stored 211,000 puts a second with no move and no eviction. Release 0.5.0 stored 24,000 to 75,000.
