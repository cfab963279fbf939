# Keeping budgets spendable, and filling a new server

Date: 2027-01-06

## A load that fills the pool

Every write appends, so a pool that is full of live data cannot even take a spend. After a load that was too
large for 768 MiB, 2,132 of 3,000 pairs of a decrement and an overwrite got `OOM`.

| Option | Verdict |
|---|---|
| Let `load` stop early | Not built. Any other bulk writer would still do it. |
| Keep some free segments for small writes | Not built. Overwrites use them up, and spread their garbage too thinly to be worth cleaning. |
| Limit the live data, by the surveys alone | Not built. A load can fill a small pool between two surveys. |
| Limit the live data, and have stewards report growth a segment at a time | Chosen. |

The limit is nine tenths of the room above the reserve, which is the share up to which a segment is worth
cleaning. So some segment always is. At the limit the pool is `Crowded`: a write that adds a key or lengthens
a value gets `OOM`, and all others go on. The same load then stored 26,211 keys and not 26,775, and all 3,000
pairs succeeded.

At first the room left out one open segment for each member, though a steward keeps three. In a pool of 96 segments the limit then lay about where cleaning
becomes hopeless, and on a busy host 6 runs of 8 got `OOM` for a spend or an overwrite. With three for each steward, 0 of 8 did.

A server that is down still counts towards the limit. Otherwise a pool that is 60% live on three servers would refuse
new keys for as long as one is away. So a load during an outage can still fill the pool.

## A server that nobody reads

An added server got tables, but records only as keys were overwritten. Under a load of reads it stayed idle.

| Option | Verdict |
|---|---|
| Copy whole segments and change their extents in the map | Not built. It would move less and touch no index, but it is a new protocol between stewards and the map. |
| Let cleaning rounds empty segments elsewhere | Chosen. It adds only a choice of victims. |

The allocator gives an empty server only half as much again as its share, so that it does not take every append.
With twelve servers most moved records would then miss it. While it is being filled, it gets an extra copy of
every second new segment.

| Model: servers before, and live data | The new server's part of an even share | Records moved, against the least possible |
|---|---|---|
| 2, 20% | 1.01 | 1.5 |
| 3, 70% | 0.95 | 1.0 |
| 12, 10% | 0.81 | 1.8 |
| 12, 60% | 0.99 | 1.5 |

With real processes, 600 MB on three servers and no traffic, a fourth held its share after 10 s. An idle steward
moves about 31,000 records a second, so at the full size it would take ten minutes or more with no writes. That is
arithmetic. Under writes, the appends themselves fill it sooner.

At first the higher mark at which filling stops applied to every server. One that was filled then made the next
lightest look short, and rounds went on for no gain. It now applies only to the server that is being filled.
