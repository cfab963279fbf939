# The final check of 0.5.0

Date: 2027-01-10

This is the check of c6bb9ea7, and [its last section](#after-the-later-fixes) that of the fixes after it. Some checks ran on 16420eda, which differs only by the coordinators' [undone fix for stand-ins](../bugs/coordinators/late-server-was-not-compared.md).
The checks shared 32 virtual CPUs with one another, each on cores of its own. Every independent test of this release's last fixes [still found bugs](../../README.md#known-issues), apart from the record below.

| Check | Commit | Result |
|---|---|---|
| 20,000 simulator seeds: 8,000 plain, and 12,000 over nine sets of flags | 16420eda | Three failed. One gave [a stale read after damage to both tables](../bugs/tables/mend-outlives-a-lost-slot.md), and two [a refusal beside a slow server](../bugs/overload/refusals-beside-a-needed-slow-server.md). |
| An independent record of requests | 16420eda | No answer was wrong. [See below](#the-record). |
| `soak`, on 8 cores | 16420eda | It passed, with 21.2M operations and no `UNKNOWN`. The host withheld 307 s. |
| The 18 other scenarios that CI leaves out, on 10 or 19 cores | c6bb9ea7 | Every history was right. 13 passed, and three showed their known issues. `heavy-repair` had a p99 of 13.2 ms against 10, with half of its keys late. In `late-stewards` a request took 2.23 s, which was not traced. |
| The 224 scripts of old bugs, on 3 cores each | a34a0eed | 216 held, four showed a bug, and four could not set their case up. [See below](#the-scripts-of-old-bugs). |

## The record

It has 23 runs, with 230 episodes of 40 kinds of fault and 20 restores. The Redis port gave 15.6M answers and the library 7.7M, and the feed had 1.6M lines. All of 2,447 sampled writes were in two servers' memory. The checker caught all 42 faults that were planted in a record.

| Its reports | Why |
|---|---|
| 1,308 ids answered `DATALOSS` after a restore | The loss came within a minute of the ledger's start, so [ids may have been missing](../bugs/recovery/restore-lacks-ids-of-deleted-keys.md). All of such a key's ids are refused, even those that the ledger has. |
| 59 stalls of up to 3.2 s | One of only two servers was away, so no write could commit. |
| 3 writes ended as `UNKNOWN` | They were sent during that outage. It is [a known issue](../bugs/writes/unknown-behind-a-stranded-write.md). |
| One cluster stayed unhealthy | The harness had run `accept-loss` and no `restore`. |

It did not check limits under 100 ms, ids older than 52 s, floats, TLS, upgrades, `load`, a power cut under load or running out of descriptors.

## The scripts of old bugs

Three of the four bugs are known issues: `TRYAGAIN` after the upgrade of a full pool, transactions that charge over 10,000 fields, and `EXISTS` of a charged hash.
In the fourth, a dump of large values over slow links got a healthy server marked down. On five cores and c6bb9ea7 it got none marked down, though 3 of 11 puts were refused. We did not trace it.

Two scripts need an image with systemd, which this machine lacked, and one needs four cores and held with five. The last spends just after a restore from a ledger that had just begun, which is now refused. With a wait of 75 s it held.
We ran 30 scripts again on c6bb9ea7, most of them about coordinators, and all but that one held.

All 224 then ran on c6bb9ea7, with four cores each, and 217 held. The same three known issues showed, the same three could not be set up, and one found [a new bug in `load`](../bugs/files/load-after-a-loss-that-mended-itself.md).
From a fresh clone, the demo passed its limits with every answer right.

## What the fixes cost

These are plain builds, in turn with 74cf025f, from which the fixes began. The machine had 32 virtual CPUs of an AMD EPYC and ran nothing else, but its host had other guests.

```sh
hotshard bench auction --nodes 40 --memory-servers 12 --cores 32 --even-memory --keys 20M --warm-up 2 --ageing 10 --duration 40 --rate 6M
```

A cell has every run in order. Times are in milliseconds, and "waited" is the seconds for which the CPUs, summed, waited for the host. No answer was wrong.

| Commit | Run | Passed | p50 | p99 | After a shift | p99 of updates | Cores used | Waited |
|---|---|---|---|---|---|---|---|---|
| 74cf025f | 4M for 12 s | 2 of 3 | 4.61, 3.20, 2.98 | 13.1, 6.01, 4.99 | 9.28, 5.86, 5.31 | 38.9, 29.7, 26.9 | 21.4, 22.8, 22.7 | 166, 28, 3 |
| 3378c6c9 | 4M for 12 s | 2 of 3 | 4.08, 3.02, 3.13 | 10.4, 5.21, 5.34 | 6.94, 5.34, 5.54 | 34.8, 28.0, 28.8 | 22.0, 22.9, 22.7 | 117, 5, 5 |
| 74cf025f | Then 6M for 12 s | 2 of 3 | 7.36, 4.03, 3.76 | 27.0, 8.89, 7.36 | 31.7, 9.86, 7.58 | 61.4, 34.6, 33.0 | 24.8, 24.8, 24.7 | As above |
| 3378c6c9 | Then 6M for 12 s | 2 of 3 | 5.44, 3.94, 3.89 | 19.7, 7.65, 7.62 | 17.3, 7.81, 7.13 | 49.7, 33.0, 33.3 | 25.4, 24.9, 24.8 | As above |
| 74cf025f | 6M for 40 s | 1 of 3 | 5.38, 4.86, 3.74 | 725, 285, 7.33 | 532, 30.6, 7.74 | 750, 315, 33.3 | 25.8, 25.9, 24.8 | 100, 22, 1 |
| c6bb9ea7 | 6M for 40 s | 1 of 3 | 901, 3.97, 3.65 | 2007, 10.5, 7.07 | 2007, 12.9, 7.55 | 2007, 36.9, 33.0 | 30.9, 25.0, 24.8 | 6, 1, 1 |
| 74cf025f | The same, again | 0 of 3 | 5.25, 4.61, 4.32 | 27.3, 23.0, 11.8 | 42.5, 47.1, 12.7 | 61.4, 56.6, 38.1 | 25.0, 25.1, 25.3 | 70, 49, 9 |
| c6bb9ea7 | The same, again | 0 of 3 | 5.54, 4.45, 3.84 | 47.6, 15.9, 8.89 | 42.5, 23.4, 12.5 | 84.5, 44.5, 34.8 | 25.4, 25.2, 24.6 | 85, 19, 9 |

The runs on a quiet host show no cost. But **one run of c6bb9ea7 was overloaded throughout**, with 99% of its auctions over 10 ms, although it hardly waited for the host. We do not know why.
The old commit's runs before and after it had p99s of 725 and 285 ms. We repeated the comparison because of that run, and it did not come again.

## After the later fixes

CI then failed on two tests. [One was wrong](../bugs/lookups/tests-damaged-an-unread-replica.md), and the other [probably showed a race in `restore`](../bugs/recovery/replace-leaves-other-values.md). More fixes followed, and the product's last change is e47f21a0.
Their cost in speed was not measured, and `soak` and the other long scenarios were not run again.

| Check | Commit | Result |
|---|---|---|
| 8,300 simulator seeds over ten sets of flags | 545ead58 | Five failed, as they did before these fixes. One expired a key early, which e47f21a0 mends, and four waited after a loss in an upgrade, which is a known issue. |
| 2,000 other seeds over five sets of flags | e47f21a0 | One failed, with the known late regrouping under cuts. |
| An independent record of requests and of two ledgers' feeds | e47f21a0 | No answer was wrong, and no feed had a gap, in 10 runs with 4.3M operations and 140 episodes of faults. It had no loss of two servers and no restore. The checker caught all 16 planted errors. |
| The 224 scripts of old bugs, on 4 cores each | e47f21a0 | 218 held. The same three known issues showed, and the same three could not be set up. |
