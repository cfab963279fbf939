# Racks and sides

Date: 2027-01-08

## The problem

Killing 4 of 12 memory servers and 2 nodes, as one rack's power cut would, lost 27% of the keys. The allocator knew only that two replicas need two servers.

Readers also want to send frames to half of the servers only. That needs one replica of everything on each *side*. Sides were even and odd ids, for segments alone, and only while the two were equal in number.
A restart gives a server a new id, so one restart could end them.

## One notion: the domain

Each server's row has a domain, which is its rack or else itself. "Two servers" became "two domains" in the allocator, in the one function that counts pairs of blocks, and in the test of whether
replicas need repair. That last change is all that labelling needs: replicas in one rack look to the cleaner and to stewards like those on a draining server.

| Option | Why not |
|---|---|
| Racks as a preference in the allocator, with room counted as before | The cleaner would see room that no legal pair can use, and start too late. Pairs in one rack would then appear in a healthy pool. |
| Racks as a rule with no exception | With one rack left no write could commit. And the first server of a returning rack would cut the pool's room to its own. |
| The leader moves misplaced tables, as it does to spread them | That takes two new runs for each table, and does not clear sites for large ones. Repair takes one run, and does. |
| A rule, which the map waives when it cannot be met | Chosen. |

All three were rejected on paper. The leader waives racks when only one is usable, and ends that when the live data fits again.
It also begins one when something needs repair and the live data has 95% of the racks' room. Growth stops at 90%, so a healthy pool never gets there, and unequal racks make it crowded instead.

## How a label arrives

The server writes its rack into its region, and the probe reads it, so the links did not change. It is logged in the entry that adds the server, and so before anything lies there.
A server of an older release cannot be restarted without a repair, so `hotshard label` writes the map directly.

## Sides

A local search halves the pool and each rack by bytes, turning one server or two at a time, the newest first. A server that replaces another so takes its side, and no other moves.
Halving each rack makes a side span the racks, and leaves every server partners that differ in both.

The figures are from the coordinators' model, and count segments and tables with both replicas on one side.

| Pool | Pairs on one side |
|---|---|
| 12 servers in 3 racks, 65% full, after 30 s of overwrites | 0 of 594 |
| 8 in 2 racks, 6 in 2, 6 in 6, and 4 in racks of 2, 1 and 1 | 0 in each |
| 11 servers and then a twelfth, with sides only while they are equal in number | 271 to 279 of 736 |
| The same, with sides at all times | 82 to 85 |
| 12 in 3 racks, after one was away under overwrites, with such pairs moved afterwards | 0 of 822 |

## Under faults

Three runs of each scenario, on four cores of a busy machine, had no wrong answer and no `UNKNOWN`.

| Scenario | Longest request | Recovery |
|---|---|---|
| `rack-lost`: 2 of 6 servers, with nodes and a coordinator | 549 to 627 ms | 559 to 754 ms |
| `heavy-rack-lost`: 4 of 12, killed and then paused | 622 to 689 ms | 645 to 813 ms |

## What failed

- At first the state waived racks by itself, in the very entry that left one usable, so that no allocation waited. The simulator failed seeds 2070 and 2288 with `--racks`. A rack had died, and before the map knew,
  the others were called down or drained. New segments then went to two dead servers, and counted as lost. Now two servers of the last rack must answer first, which takes one probe.
  That failed seed 5235, in which only the nodes reached one of the two, so that writes never went on. After 500 ms the nodes' word counts too.
- At first an odd pool let the smaller side run two turns ahead, as an even one does. Filling a thirteenth server then moved 2.11 times the least, against 1.84 without sides. With no slack for an uneven pool it is 1.84 again.
- Three servers gain nothing from sides, since each pair of them shares a third in any even filling. The preference only spread their first tables less evenly, so it is off there.
- Moving lopsided segments goes on only while each round leaves fewer. The first version also judged the rounds that fill a new server, which make some, and stopped with 31 of 736 left.
- The leader's spreading of records aimed at each server's share of the memory. In a rack with over half of it that cannot be reached, so the share is now capped by domain.

## Not done

A steward keeps a spare segment that avoids any one server, but not one that avoids each rack. Its tables wait for the map to call the rack's servers down in any case.
