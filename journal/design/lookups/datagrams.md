# Datagrams between nodes

> Replaced by [transport](transport.md). All frames now take TCP.

Date: 2027-01-06

## The problem

At 40 + 12, three of four frames are between nodes, and most are under 1,400 bytes. An earlier trial put a datagram at 60% of a frame's cost on a stream (cores.md).

## Options

| Option | Verdict |
|---|---|
| QUIC | Not built or timed. Its acknowledgements are packets of their own, and a session already numbers and repeats frames, so it would be a second reliable layer under the first. |
| Datagrams only, with fragments, timers and congestion control of our own | Not built. Values of 1 MiB would need all that TCP has. |
| **Datagrams beside the stream** | Chosen. |

A short frame leaves as a datagram. Whenever the stream is written to, it first gets every unconfirmed frame that it has not carried. So it never has a gap, one write mends any loss, and a receiver
simply drops a datagram that comes early. Bursts, large frames and networks that block UDP fall to the stream with no special case. `ring` seals each datagram under keys from the link's handshake,
and `nix` gives `sendmmsg` and `recvmmsg`.

## What it gained by itself

`auction` on one Zen 3 machine, one short run for each cell, p50 / p99 in ms (4ceebeb, 36fd2b3, 4e07466).

| Shape | Streams | Datagrams |
|---|---|---|
| 40 + 12, 1M | 9.8 / 25 | 7.4 / 18 |
| 40 + 12, 3M | 25 / 183 | 17 / about 90 |
| 40 + 12 with 13 stewards and rests, 2M | 7.6 / 13.9, 24.8 cores | 8.2 / 15.4, 22.3 cores |
| The same, 4M | 12 / 51 | 12 / 29 |
| 10 + 3, 600k | 0.98 / 1.64, 12.5 cores | 1.01 / 1.86, 12.6 cores |

That is a tenth to a quarter at full shape and nothing at quarter scale, far from the 40% that the trial promised. The wake and the cold caches cost the same either way. We kept them because the
gain grows with the links. [Separate machines](../../measurements/separate-machines.md) has a real network.

## What went wrong

- A frame with no messages can carry a pair lease, and as a datagram it could overtake a lost invalidation. It now names the last frame before it, and its lease counts only once that has come (`Rule::LeaseInOrder`).
- The property test's first run found a frame that was never confirmed. Its sender had repeated it on the stream and stopped watching, and the confirmation was a datagram that was lost. A bare confirmation of a streamed frame now takes the stream.
- Datagrams could have kept a link looking alive whose stream had stalled. They count as a sign of life only while nothing waits on the stream.
