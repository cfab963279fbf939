# Shedding whole auctions

> Replaced by [own-queues](own-queues.md).

Date: 2027-01-06

## The problem

Offered 8M lookups/s, 40 + 12 answered 3% of its auctions on time. Each node could have 8,192 lookups under way, which with 40 nodes is about 100 ms of queue.
The stewards worked at full speed on answers that came too late.

## The design

The origin is the only place where a whole auction can be refused before it has cost anything. It keeps a window on its lookups under way, and steers it by how long
replies queue: at the slowest steward, and in the pool. The target is a third of the batches' own time, so a caller that can wait is not refused.

| Question | Choice | Why |
|---|---|---|
| A window, or a share of arrivals? | A window | A share and a queue are two integrators in a row, and swing. A window follows the replies by itself. Not compared by measurement. |
| Time whole batches, or replies? | Replies | A dead steward makes most batches late, and refusing them would only lose the other stewards' answers. |
| When does it begin? | After 30 ms over the target | One stall of a host would otherwise refuse auctions for several round trips after it. |
| Writes | Refused in the same proportion | They are half of a steward's work. See below. |

## Runs

The figure is what was answered whole and on time while twice the rate was offered, as a share of the rate. Each cell is one run with an excess of 2 s.

| Version | 5 + 2 at 1.8M, Zen 5, 8 ms | 40 + 12 at 3.5M, Zen 3, 40 ms | 10 + 3 at 3.5M, Zen 3, 8 ms |
|---|---|---|---|
| No shedding | 75%, 93%, 105%, with 1.4 to 1.7 times the usual share of updates | | |
| Writes wait for their share (380673e) | 76%. From 1 s after the excess, 11% of auctions were still missed | | |
| Writes are refused (53b43ae) | 145%, 136%, with 1.1 times the updates | 38% | 150% |
| And the window is left alone while the queues drain (6c080a7) | | 183%, calm after 0.4 s | |

The two runs at 40 + 12 were in different sittings, and the host was busier in the first. So the last row's gain by itself is not known.
A small cluster did fairly well with no shedding, because a node whose own steward is behind starts fewer jobs. Thirty of 40 nodes have no steward to tell them.

## What went wrong

- Making writes wait seemed kinder than refusing them. But they gathered a backlog of 250 ms, whose release set the shedding off again.
- The target first came from the most hurried batch. A caller that passes what is left of its time makes that tiny. It is now a harmonic mean.
- The simulator found a put that was refused with no overload, on a network that lost 30% of its datagrams. Waiting for a repeat had counted as queueing.
  Such round trips are now left out, and a node with only a few writes under way refuses none.
- On a crowded host, three fault scenarios then had up to 45 writes refused with no overload: reads with 2 ms had set the window going in a stall. Writes are now refused
  only once the window has worked for 250 ms without falling to its least. A stall drives it there at once, since refusing does not help.

## Bulk writes that starved

At first the origin also started no bulk write while it had a window. On a busy host, batches with 2 ms keep the window there with no overload at all. A bulk job's
writes then waited out their time and were refused. The scenario `full-pool` showed it: at f8acdee, three runs of three had not filled the pool after 120 s.
We first suspected the limit on live data, but those runs never reached it.

Bulk writes now yield only at their stewards, where their patience bounds the wait. Two runs of each build went on at the same time, on 16 cores with 12 spinning processes and compilers:

| Build | First fill, s | Whole scenario, s | Bulk writes refused |
|---|---|---|---|
| Held at the origin (a05d1e7) | 52, 60 | 111, 113 | 784, 1,379 |
| Not held | 24, 24 | 80, 81 | 5, 17 |

A fill still takes that long there because a job that yields is sure of only about 4,000 writes a second. A real overload beside a bulk job was not measured with either build.
