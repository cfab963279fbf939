# Growing tables under traffic

Date: 2027-01-05

## The problem

Keys spread evenly, so all of a cluster's tables fill together and grow within seconds of each other. We loaded 4M
new keys at 300,000 a second into 20M, during `auction` at 5M/s on 10 + 3. The load alone left the p99 near 1 ms. While the
1,024 tables grew it was 5 to 26 ms.

Timing each part of a poll showed 2,190 bursts of over 0.4 ms in rebuilding, and 165 in everything else. A rebuild was paced
like a load, at 200 MiB/s, but inserting a page's slots took 58 µs of the 78 that this allows. The pace also made up for
lost time, so a long lap earned a long burst, which made the next lap longer.

## Options

One run of 16 s each, on a busy Zen 5 host. Times are in ms.

| Option | Run's p99 | Worst tenth of a second | Freezes over 10 ms, of 1,024 | Mean freeze |
|---|---|---|---|---|
| As it was (20d305b) | 9.7 | 26 | 85 | 5.3 |
| Prefetch the inserts, allocate the image page by page, and charge a copied page three times | 5.4 | 20 | 15 | 3.5 |
| The same inserts; a fifth of the pace, one step a lap, unless the table is urgent (06b72ba) | 2.1 | 15 | 0 | 2.4 |

On a quieter host, with a load of 200,000 a second, we had tried two others. A fifth of the pace for every rebuild gave
2.9 against 3.4, and smaller steps gave nothing. We took that for proof that the pace was not the cause, wrongly.

Timed in turn on a Zen 3 at 2.5M/s, the p99 was 10.8, 12.5 and 6.1 as it was, and 2.4, 2.0 and 2.1 with the last row (0e7efde).
Freezes over 10 ms fell from 112, 161 and 13 to none.

## The fixed gentle pace was wrong

The independent check inserted 400,000 keys a second into 64 shards on two nodes. Inserts now waited up to 1.6 s and 40 were
refused, where 20d305b's longest wait was 0.3 s. There were two causes. A fifth of the pace is simply too slow for such a load,
so the work was put off until tables were full. And all rebuilds shared one pace, newest first, so a gentle one could
starve one that had turned urgent.

## The choice

The pace follows the inserts: 2,400 bytes of rebuilding for each, which finishes a whole wave within 3% more fill, between a
fifth of the full pace and all of it. A table gets the full pace, on a budget of its own, if a write has found no slot in it,
it lacks a copy, or no lookups are coming. The oldest rebuild goes first. The check's load then waited at most 0.56 s in one run, with
no refusal. So a fast load buys its inserts with some of the auctions' latency, and [performance](../../measurements/figures-one-machine.md) has
the figure.

`--expected-keys` avoids all of it. Starting growth earlier, and at a different fill for each shard, would spread the
wave and allow a slower pace. That costs memory, and was not built.
