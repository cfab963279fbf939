# What an update costs among crowded bidders

Date: 2027-01-09

The aims are 3 µs for a put in all, and under 1 µs for an increment. **Both are missed**, and this entry gains only about 1% of the node's time for an update.

## The profile

Ten bidders and three servers ran `auction` on 8 cores of a busy Xeon VM, with 4M keys, 1.5M lookups and 180,000 updates a second, in a pool that was 60% live. That has full shape's crowding. `perf` sampled the cores for 8 s.

The node's own functions, without the reader's, took 6.4 to 6.7 µs for each update, which includes what every poll costs. The steward had 3.1 to 3.3 of those. Puts and increments were not timed apart.
One profile divided as follows, by the function that a sample was in.

| Part | ns for an update, about |
|---|---|
| Taking, applying and publishing writes | 1,400 |
| The log, swaps and the inventory | 800 |
| The index and shards' state | 700 |
| The cleaner's own work | 500 |
| The origin | 500 |
| Copying each batch into two servers' frames | 190 |

We had hoped for a few large items. The hottest line of the node had 0.44% of all samples, and the next 0.23%. Most lines near the top are hints that wait for memory.

## Trials

One build had all three, and each was judged by its own functions. Builds ran in turn, and figures are ns for an update. The reader, which did not change, took 4,014, 4,013 and 3,783 before, and 4,040, 3,592 and 3,531 after.

| Change | Before | After | |
|---|---|---|---|
| An origin loads the bytes and the shards' rows of 32 writes before it sends them. The steward's name was a lone miss for each. | 483, 464, 461 | 400, 375, 380 | Kept |
| A decoded message has its write in a box, and so is smaller to move (50fe297c) | 224, 218, 200 | 237, 207, 206 | No gain |
| A review asks once whether a table is due (499f7dbe) | 102, 99, 107 | 86, 100, 90 | Within the noise |

## At full shape

Release builds ran in turn on a 32-core EPYC VM, with 20M keys, for 5 s at each rate. The newer has all changes up to b1c56894. The host withheld much CPU time in the first round. Nothing stands clear of the noise.

| Rate | p99 in ms, 6c4e3af1 | b1c56894 | ns of CPU for a lookup, 6c4e3af1 | b1c56894 |
|---|---|---|---|---|
| 4M | 11.46, 5.60, 5.25 | 9.73, 5.66, 5.44 | 5,412, 5,669, 5,747 | 5,505, 5,674, 5,769 |
| 5M | 9.09, 6.27, 6.30 | 9.54, 6.08, 6.46 | 4,758, 4,716, 4,768 | 4,753, 4,694, 4,760 |
| 6M | 20.73, 8.00, 7.17 | 14.27, 7.39, 7.93 | 4,090, 4,099, 4,146 | 4,160, 4,091, 4,171 |

## What is left

By arithmetic, the larger gains are in what is sent.

- At full shape each pair of nodes exchanges a frame every 10 ms, mostly for writes, and that is a frame for every four updates. Sending writes through a grid of relays would cut those to a third, for another hop and a new way for a write to be in doubt.
- Each put brings [over one relocation](steward-time.md#why-the-cleaner-moves-over-one-record-for-each-put), with its own append, swaps and publishing.
- A vectored send would spare the two copies of each batch, but a link would have to keep the batch until it has left.
