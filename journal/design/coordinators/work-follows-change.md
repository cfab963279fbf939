# The leader's work at full size

Date: 2027-01-10

**The problem.** A new cluster with 65,536 shards and 32 memory servers never formed. On 73 machines, the leader's thread was two thirds busy.

## Forming

Each status placed every table, to say whether they fit, and each placement counted primaries over every pair of servers. That ran each second on the thread that granted leases.

| Change | 32 servers | 64 servers | Longest step with 200 servers |
|---|---|---|---|
| None | Not in 60 s | Not in 60 s | |
| A status places nothing, and primaries are counted as they change | First put after 4 s | After 9 s | 5.2 s |
| A steward's tables are placed in runs, with about 12 choices for each server | | | 0.3 s |

The status still says when the tables do not fit, since every coordinator remembers that the step failed. A bound by arithmetic was the other way. It is sure only if the tables take under half of the pool, since the choice of pairs is greedy.

## Running

`cargo run --release -p hotshard-control --example full_size -- NODES TERABYTES SERVERS` drives the real logic with model nodes. These are percent of a core, with 65,536 shards and 120,000 segments, each from one run on a busy machine.

| 40 nodes, 12 servers | Before | After |
|---|---|---|
| The leader, idle | 12.5 | 3.5 |
| The leader, while traffic begins and reserves are called | 18.8 | 13.3 |
| One status, idle | 11 ms | 0.5 ms |

| What was found | Change |
|---|---|
| The planner went over all shards five times in a turn, with several lookups for each. | It makes one pass beside that for the heat. With no load and no change it takes a turn a second. |
| Questions about servers that are down went over every pair of servers, many times a tick. | The census has an index by server. |
| Each status went over every segment and shard. | It does so only while something lacks a replica. |
| Each entry of the log drew the floor's circles anew, which was a quarter of the time for applying it with 200 servers. | They are drawn when a server has changed. |
| The group and the watch over servers each looked at every member for every server, a hundred times a second. | They look only at servers that someone misses. |
| A new segment built several maps of the servers. | It walks them in order. |

With 200 servers the leader still took 21% idle and 67% at the peak, and with 400 members 48% idle. That was before the census served the cleaner, and before the changes to circles and to the group.

## What is left

- Under load the planner still goes over all shards ten times a second, and stewards report every shard that had a request. Reporting a total and the hottest shards would end both.
- A new segment takes several passes over the servers, and so does each tick of the leader's probes for each server.
- A steward reviews all its shards in one turn, which is milliseconds with 10,000.
- An idle member's cost is its heartbeats and timers, which this did not touch.

## The circle of files

The cleaner, the planner and repair took their view of the cluster from the leader, which owns them, and that view took the stock and the list of moves from them. Moving the view alone left a circle of 41 files.
It ended once the stock, the reports and the list of moves had files of their own below it.
