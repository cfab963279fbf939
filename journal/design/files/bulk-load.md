# Loading a million keys a second, after checking the whole file

> Partly replaced by [parallel-parsing](parallel-parsing.md). A checked file is now parsed on several threads too.

Date: 2027-01-05

A load has two aims that pull apart. It should store 1M keys a second on 10 nodes and 3 memory
servers. And a file with a fault on its last line should change nothing, which means reading it twice.

All figures are for 3M keys of 375 bytes on a 32-core Xeon VM that other jobs kept at a load average
of 17 to 31. They are noisy, so every run is listed. Rates are in millions of keys a second.

## Through the library or the Redis ports

| Way in | Runs |
|---|---|
| Four embedded nodes, reading CSV once | 1.87, 2.18, 0.73 |
| `redis-cli --pipe` into four nodes, from files already in RESP | 2.19, 0.86, 1.55 |

Speed did not decide it. The library won on reach: in the usual deployment the Redis ports are on
loopback, and a bidder that embeds the library has none. It also puts no forwarding work on a
serving node. The price is that the loader is a member, which the nodes must be able to dial.

A member with no memory budget was at first still dealt pooled shards. Five loads and three dumps
on an idle cluster made 1,513 moves, so such a member is now never a steward.

One stream gave 0.71, 0.79 and 0.70 where four gave 0.49, 1.09 and 1.16, both with the check.

## The parser

The first reader (e48f837, "Add the hotshard command") wrapped `csv-core`. That library is lenient:
after a stray quote it joins the following rows into one value and reports nothing, so the wrapper
walked each record again to check its quotes. `read_record` was 57% of a pass, and two passes left
almost nothing over 1M keys a second before a key was stored.

720947b, "Split CSV with memchr", replaced it with a strict splitter of about the wrapper's own
size. A property test reads back what the `csv` crate writes.

| One pass, alternating | Runs |
|---|---|
| `csv-core` | 2.19, 2.26, 2.36 |
| `memchr` | 5.63, 5.67, 5.20 |

## A wrong guess: that parsing was the whole cost

JSON Lines parsed at 2.2M a second, yet loaded at 0.32 to 0.51. The profile showed the reading thread
in the allocator, collecting keys and values that the streams had freed on other cores. 14aa017, "Hand
rows to the streams in one buffer", has the parser lend each row and the stream make its own copy.

| Whole load, alternating | Before | After |
|---|---|---|
| CSV | 0.45, 0.89, 0.89 | 1.74, 1.89, 0.57 |
| JSON Lines | 0.33, 0.45, 0.47 | 0.60, 0.94, 0.24 |

A profile of one slow run had the memory servers mostly zeroing fresh pages. With `--prefault`, three
CSV loads in a row gave 1.57, 1.72 and 1.61.

## Checking JSON Lines in parts

JSON Lines with the check was at the target and no more (0.68, 1.07, 1.06): two passes of `serde_json`
on one thread allow about 1.1M a second. The largest cost in a pass, 29%, is the parser's scan of
strings, so there was no slow step to remove. The check now cuts the file at line ends and gives each
part a thread. If any part fails, the file is read again in order, which gets the line number right for
free. At a load average of 50, one thread checked the file in 1.3 to 1.4 s, and the threads added 0.2
to 0.4 s to a load. CSV cannot be cut this way, since a quoted field may hold a line break.
