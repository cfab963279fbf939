# Making bulk writes yield

> Partly replaced by [backlog](backlog.md), which says when bulk writes yield now.

Date: 2027-01-06

**The problem.** In `rewrite`, some bidders rewrite all features as fast as they can. Their writes shared one queue with the live updates at the origin, and
took whatever time the stewards had. Only 87% of the auctions were on time, and live updates failed.

## Knowing bulk work

Nothing in a put says that it is bulk. A caller that must say so would leave out `redis-cli --pipe` and every program written before.

| Sign | Verdict |
|---|---|
| Many writes in flight | Not enough. A bidder's live updates have several hundred in flight at 20 ms, and a rewrite may have only 512. |
| A high rate, or writes that come in lumps | Not built. Live writes come in lumps after every stall, and a bulk job's come evenly once it is paced. |
| The number in flight stays the same when writes are held back | Chosen. It is what makes holding them harmless. |

A caller with 64 in flight and few lookups is held on suspicion, since the first tenth of a second of a rewrite would otherwise break a p99. It is let go as soon as
its number grows by a quarter.

## Where they wait

They wait at the steward. Waiting at the origin would have needed a signal from every steward, since the node of a `load` sees no auctions, and a way to divide the
rate among origins. That was not built. The price is that a held write is already the steward's, and so shares its fate.

## The rate

All runs are of `hotshard bench` with `--nodes 10 --memory-servers 3 --cores 24 --keys 4M --duration 4 --ageing 1 --rate 2.1M`, in release builds on a 32-vCPU EPYC VM.
Four bidders rewrite with 4,096 in flight each. Each row is one run, and *strain* is the steward's busy share over its limit.

| Bulk writes a second for each steward | Rewritten a second | Auctions' p99, ms | On time | Updates' p99, ms | Failed updates |
|---|---|---|---|---|---|
| No limit | 285,000 | 289 | 87.27% | Over 2,000 | 11,608 |
| 100,000 × (1 − strain), limit 0.7 | 193,000 | 3.0 | 99.99% | 5.2 | 0 |
| 40,000 × (1 − strain), limit 0.7 | 109,000 | 7.3 | 99.02% | 25 | 0 |
| 100,000 × (1 − strain)², limit 0.6 (chosen, 6983022) | 82,000 | 2.6 | 99.98% | 4.5 | 0 |

The first three were a scratch switch on the first version. The third had a stall of half a second that we did not trace, and its other tenths of a second were at 2 to 5 ms.
Without a rewrite, the p99 at this rate was 1.6 to 2.4 ms in the same sittings. So a rewrite still adds about half a millisecond, and its start costs one spike of 6 or 7 ms.

## What went wrong

- **The port counted a write until the store finished it.** Replies leave in order, so that number wandered although the window was full, and only 73,000 of 400,000
  piped writes yielded. Counted until they are answered, all did.
- **Live updates were held for 287 ms on the Redis port.** A live connection was taken for bulk, its writes queued behind whole windows, and every later reply waited for them.
  The verdict was to be reviewed at the first reply, so it stood. It is now reviewed by the clock, and a write's patience is 250 µs for each that its caller has in flight.
  The same run (`--via redis --nodes 7 --generators 7 --rate 1M`, 3 s) then had an updates' p99 of 5.6 ms, against 5.0 with no rewrite.

## What is left

- `rewrite` has not passed at 2.1M. At 2f4868e, on a host that held the VM's cores up, two runs had a p99 of 3.9 and 6.0 ms, with 99.96% and 99.82% on time.
- Single calls such as `put` never yield, however many tasks make them, because nothing tells one task's from another's.
- Scans and dumps do not yield.
