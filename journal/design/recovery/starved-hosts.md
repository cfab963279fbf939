# Evictions on starved hosts

Date: 2027-01-06

**The question.** On an overloaded host, [live nodes were evicted](../placement/group.md#what-went-wrong). Does the rule take a starved observer's word against a healthy node,
and should it wait longer for a node that is starved itself?

CPU hogs gave runs that differed too much to compare: 0 evictions in seven runs and 21 in an eighth. So we stopped and resumed three processes of a real cluster of eight nodes, each
for random spans with a mean of 150 ms, and with 50 ms between them. Clients offered 10,000 requests a second to five nodes that were never stopped. Each run took 40 s.

| Stopped in turn | Evictions in each run | Of nodes that were never stopped | Requests served a second | Longest request |
|---|---|---|---|---|
| All three coordinators | 0, 0 | 0 | 7,100, 6,600 | 1.3 s |
| All three memory servers | 0 | 0 | 430 | 1.8 s |
| Three nodes | 27, 27, 26 | 0 in the run that we checked | 1,390, 1,350, 1,360 | 0.75 s |
| Three nodes, with more patience (9177f1d) | 3, 3, 3 | 0 in the two that we checked | 870, 720, 710 | 1.1 s |

So the rule does tell a starved observer from a dead peer. Every eviction was of a node that had let its lease run out.

The trial let a node be silent for four times its longest recent stall, up to 1 s, for as long as its link stayed open. That slowed the detection of neither a killed process
nor a node that had been healthy. It spared nine evictions in ten, but clients got little more than half as much, and waited longer. A node without a lease serves
nothing, and eviction takes its shards away for a while. We removed the trial in 7758581.

A stopped process is only one kind of starvation. The three evictions for a cut peer that we once saw at 40 nodes did not come back in these runs, and remain unexplained.
