# One transport: TCP, with BBR where packets are lost

Date: 2027-01-10

## The problem

Every link had Reno, and short frames between nodes left as [datagrams](datagrams.md), which had a window of 64 KB and no congestion control. Both were chosen on loopback.
With a round trip of 2 ms and 0.5% loss, a quarter of the auctions failed at a third of a node's share of the load. Reno halves its window at each loss, so a link carries about 1.2 packets a round trip over the root of the loss rate.
That is 28 MB/s at 0.1% and 12 at 0.5%. At the target a bidder needs 58 MB/s from each of six servers.

Every link is also to be encrypted, and a memory server's one core is the store's limit. So the cost of each option for a server counts too.

All trials ran on [the emulated network](../testing/emulated-network.md). Their code is in 184e3bf0, under tools/transport-trials.

## One link by itself

A request of 600 bytes left every 500 µs, and each had a reply of 20 KB, which is 40 MB/s. The round trip was 2 ms, and 12 at p99. Each cell is one run of 12 s on a busy machine, as p50 / p99 in ms.
The CPU time is the sending thread's, for each exchange at 0.1% loss. QUIC is quinn-proto with segmentation offload, and includes its encryption.

| Transport | 0.1% loss | 0.5% loss | Server's µs |
|---|---|---|---|
| TCP, Reno | 55% carried | 25% carried | |
| TCP, cubic | 54% carried | 22% carried | |
| QUIC, cubic | 52% carried | 24% carried | |
| TCP, Reno, four connections | 2.6 / 16 | 485 / 852 | 12 |
| TCP, BBR | 2.5 / 125 | 3.3 / 70 | 13 |
| TCP, BBR, four connections | 2.5 / 19 | 2.6 / 31 | 14 |
| QUIC, BBR | 2.7 / 102 | 3.1 / 107 | 66 |

- **QUIC is out.** It took five times TCP's time on a server, though the emulator bears part of TCP's. Over the kernel's bridge, where the server pays for all, it took 29 to 56 µs more for 20 KB and 115 more for 100 KB, in three runs.
  Also, quinn's BBR overfilled the link's queue (1,264 packets dropped, against none). Memory servers of 0.5.0 would also need TCP beside it.
- **More connections are out.** Four cure 0.1% and not 0.5%, and verbs must run in order, which they do only on one.
- **BBR carries the load, with a long tail.** Two causes follow from how it works, though we did not trace them. Every 10 s it sends four packets a round trip for 200 ms, to time an empty path.
  And once it has settled on the rate that a link usually needs, it sends what a pause has held up only a little faster than that.

BBR cannot be told to do neither, and it cannot run without pacing. But a process may replace it by Reno and take it again, which starts it afresh. It then paces at nearly three times the measured rate, and its 10 s begin again.
These are the p99s of two runs of 22 s each.

| BBR starts afresh | 0.1% loss | 0.5% loss | Dropped in 6 s on a link of a third of the rate |
|---|---|---|---|
| Never | 15, 18 | 99, 77 | 0 |
| Every 4 s | 20, 15 | 51, 81 | 0 |
| **Every second** | 16, 158 | 18, 41 | 46 |
| Every 250 ms | 14, 16 | 20, 162 | 343 |

On one link that is far from clear, and the two runs near 160 ms are not explained. The store, whose processes also pause, showed it plainly.

## The store on a cloud's network

`auction` with 4 bidders, 3 servers and 500,000 keys on 8 cores, one run of 8 s for each cell, as p50 / p99 in ms. The store is otherwise 0.5.0.

| Links | Load, keys a second | 100,000 lookups a second | 500,000 |
|---|---|---|---|
| Reno and datagrams | 152,000 | 11 / 65 | 102 / failed, with 11% unanswered |
| BBR and datagrams | 300,000 | 8.5 / 103 | 18 / 147 |
| BBR | 317,000 | 9.0 / 80 | 15 / 168 |
| BBR, time-outs from 20 ms | 290,000 | 8.7 / 84 | 22 / 185 |
| The same, afresh every 20 ms | 266,000 | 8.6 / 56 | 19 / 140 |
| Every 100 ms | 330,000 | 8.3 / 51 | 18 / 104 |
| **Every second** | 333,000 | **8.1 / 49** | **14 / 82** |
| Reno with no loss at all, as the limit | | 7.8 / 51 | 14 / 84 |

So with a restart each second, the loss costs nothing that we can see. Our guess that more restarts would be better still was wrong.

The shorter time-out shows only on a link with little traffic. With one small exchange every 10 ms and 1% loss, BBR's p99 was 143 ms with the usual 200 ms, 17 with 20 ms and 15 with 8 ms. Reno's was 15 with each.
We took 20 ms, since delayed acknowledgements must fit within it.

## The store on loopback

40 bidders and 12 servers with 4M keys on a quiet 32-vCPU AMD EPYC, 4 s a rate, three rounds in turn. The host disturbed the first round.

| Links | p99 at 1M | Cores | p99 at 5M | Cores | Completed of 9M | p99 |
|---|---|---|---|---|---|---|
| Reno and datagrams | 7.6, 3.8, 3.8 | 19.9, 21.4, 21.4 | 8.0, 6.9, 6.1 | 23.8, 22.7, 23.4 | 81.4, 98.6, 99.0% | failed, 750, 750 |
| Reno | 4.5, 3.9, 3.9 | 21.3, 21.5, 21.8 | 8.4, 6.4, 6.8 | 23.7, 22.7, 23.8 | 98.1, 98.5, 98.5% | 852, 893, 774 |
| BBR, afresh each second | 4.4, 3.9, 3.9 | 21.5, 21.3, 21.3 | 8.6, 6.4, 6.8 | 24.0, 23.3, 23.4 | 99.5, 99.6, 100% | 266, 239, 187 |

With 10 bidders and 3 servers, where the limit is 2 ms, in two rounds of 3 s a rate:

| Links | p99 at 1M | Cores | p99 at 4M | Cores |
|---|---|---|---|---|
| Reno and datagrams | 1.5, 1.5 | 8.0, 8.0 | 1.7, 1.7 | 11.9, 12.1 |
| Reno | 1.4, 1.5 | 7.7, 8.1 | 1.8, 1.8 | 11.9, 12.0 |
| BBR, afresh each second | 1.5, 1.5 | 8.4, 8.2 | 2.3, 1.8 | 12.3, 12.1 |

**Datagrams gain at most 0.1 ms.** They saved a tenth when three frames in four went between nodes. Readers now use the pool's tables, and most frames go to the servers.

## What was chosen

- Every link is one TCP connection. Datagrams are deleted, with their sealing, probes, loss timers and two flags of the frame's head.
- A link has Reno until it has lost a packet, and BBR from then on, started afresh each second (`link/src/congestion.rs`). It looks every 100 ms, and a needless repeat does not count as a loss.
- Time-outs begin at 20 ms where the kernel allows that, and the first few do not double on a link with few packets under way.

BBR on all links would be simpler, and did no worse at 40 bidders. But with 10 it took about 3% more CPU time and once missed the limit, so a clean link keeps Reno.

With that, the case that began this holds. In three runs at 0.5% loss no request failed, and the auctions' p50 was 7.1, 7.1 and 8.1 ms, where it had been 350.
On links of 100 Mbit/s that writers keep full, with no distance, the choice makes no difference: in two runs of 6 s BBR served 18,700 and 17,100 requests, and Reno 17,900 and 17,700. Each had about 5,000 packets dropped.

A memory server of 0.5.0 keeps Reno for its replies, so it is as slow as before under loss until it is replaced. So is a host that does not allow BBR, and so are the Redis port's own connections, which are meant for loopback.

## Where encryption goes

[Encrypted links](../operations/encrypted-links.md) says what was built. This was the estimate before that.

rustls with AES-128-GCM from aws-lc, with no sockets, on a Xeon with VAES. Each is the median of 20,000, from the quieter of two runs.

| Bytes in a frame | 100 | 600 | 2,000 | 20,000 | 100,000 |
|---|---|---|---|---|---|
| µs to seal | 0.25 | 0.31 | 0.45 | 2.9 | 14 |
| µs to open | 0.27 | 0.36 | 0.48 | 3.6 | 17 |

That is 0.25 µs a frame and 0.14 ns a byte, with the copies. A server would pay about 0.5 µs beside the 11 that an exchange costs it now, and 80 ns for each lookup's 555 bytes, which is a sixth of its 480 ns.
So TLS on these connections costs about a tenth of what QUIC would add.
