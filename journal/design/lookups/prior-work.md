# Prior work

Date: 2027-01-05

What earlier systems offer on the three things that this store stands on: index proxying, ranking by
heat, and cache coherence that does not cost a message for each write. Every figure here is its
authors' own. None was measured by this project.

## What was read

Only FlexKV could be read at length. For the others, the papers themselves could not be opened.

| Work | Opened | Not opened |
|---|---|---|
| FlexKV (Hu, Shen, Yang, [arXiv 2512.16148](https://arxiv.org/abs/2512.16148)) | The abstract, and a text conversion from the end of §3.1 to the start of §5.4 | The figures, §1, §2 and the rest |
| FUSEE (Shen and others, FAST 2023) | [The abstract](https://www.usenix.org/conference/fast23/presentation/shen), and what FlexKV says of it | The paper |
| RACE (Zuo and others, ATC 2021) | [The abstract](https://www.usenix.org/conference/atc21/presentation/zuo), and the start of [a reader's notes](https://www.grayxu.cn/2021/07/27/RACE/) | The paper |
| DINOMO (Lee and others, PVLDB 15(13)) | [The abstract](https://soujanyaponnapalli.github.io/vldb/dinomo), [the README](https://github.com/utsaslab/dinomo), and what FlexKV says of it | The paper |
| ccKVS (EuroSys 2018) | [The authors' README](https://github.com/icsa-caps/ccKVS) | The paper |
| NetCache (Jin and others, SOSP 2017) | The abstract, the start of [the first author's post](https://onfstaging1.opennetworking.org/news-and-events/blog/netcache-balancing-key-value-stores-with-fast-in-network-caching/), and [a reader's notes](http://danielsuo.com/notes/systems/2017-sosp/netcache.html) | The paper |
| Leases (Gray and Cheriton, 1989) | [The abstract](http://i.stanford.edu/TR/CS-TR-90-1298.html), and excerpts of three readers' notes, which agree on the formula below | The paper |
| Slicer (Adya and others, OSDI 2016) | [The abstract](https://www.usenix.org/conference/osdi16/technical-sessions/presentation/adya), and two other projects' accounts of its §4.4.1, which agree | The paper |

## Index proxying

**RACE** and **FUSEE** keep the whole index in the pool and have every client work on it with one-sided
verbs. RACE does so without locks, in an extendible table whose keys each have two candidate places.
FUSEE adds replication driven by the clients, and logs operations so that a crashed client's damage
can be repaired. Nobody owns anything, so nothing has to move. The price is a remote
compare-and-swap on each index copy for each write, and FlexKV finds that this is what saturates the
memory nodes.

**DINOMO** goes the other way: each key has one owning compute node, which can then cache it with no
coherence protocol. FlexKV tried that scheme inside its own system, and forwarding whole requests cost
24.9% of the throughput.

**FlexKV** stands between them, and is where index proxying comes from. The index is cut into 8,192
partitions. A hot one is loaded by a compute node, its proxy, and a cold one is still used one-sided.
Only the index step goes to the proxy: it returns the candidate slots, and the client reads the record
from the pool itself. On 20 compute and 3 memory machines with RDMA, it reports 1.31 to 2.31 times the
next best system on YCSB A to D.

Taken here: owned and pooled shards, and a cold lookup in which the owner returns slots and the asker
reads the record. Three things were not taken:

- A FlexKV proxy writes each slot to the pool before it commits, which is why losing a proxy loses
  nothing. Here the log's records are the durable state and the index is written back later, so an
  owner's death needs a recovery.
- FlexKV assumes a reliable network and learns of failures from a membership service. The sections
  read describe nothing that stops a proxy that is cut off or paused from answering, or its late write
  from landing. This store must survive both, hence leases and fence words.
- In FlexKV, a write to a key that is already being written fails at once. A hot budget is written by
  every bidder all the time, so here the steward orders such writes.

## Ranking by heat

**FlexKV** counts accesses for each partition. Once a second a manager sorts the P partitions and cuts
the list into R = P/C ranks for C nodes, and each node gets one partition of each rank. It reassigns
when the partitions' changes of rank add up to a quarter of what a random shuffle would give, which is
C(R²−1)/3. A reassignment pauses the affected partitions and clears the caches, and takes 3 to 5 ms
with 64 MB of memory on each node. The share of the index to offload is found by hill climbing in steps
of 10% a second. In the paper's own trace that took 7 s from a change of workload to the new setting.

Two things follow for a hot set that moves every 10 s. The climb would spend most of each period
searching. And the trigger looks at order, not load: when partitions are about equally busy, noise
reorders them although no move would help, while a handful that turn very hot barely change the sum.
That is an inference from the formula, not a result in the paper.

**Slicer** asks instead what a move buys. It repeatedly takes the move from the busiest to the idlest
server that removes the most imbalance for the keys that it displaces, and stops at a budget of 9% of
the keys in a round. Its decisions stay off the request path. The planner here follows that shape, gain
against cost within a budget, and keeps FlexKV's rule as a policy to compare with.

No move helps when the heat is on one key. **NetCache** and **ccKVS** both answer that with a small
cache of the hottest keys in front of the owners: in a switch, or the same cache on every node.
NetCache's point is that such a cache is there to even out the load, so it pays with a hit rate under
50%. It finds hot keys with a count-min sketch. Hence two remedies here: copies for hot keys, and moves
for the load that is left.

## Coherence

**ccKVS** keeps its caches linearizable with two broadcasts for each write to a cached key, first
invalidations and then the new value. At 40 nodes that is the invalidation storm which this store has
to avoid.

**FlexKV** sends invalidations only to the nodes that hold a copy, which the proxy lists in a 32-bit map
for each key, and lets a key be copied only while it has under one write for four reads. Readers report
the hits that the proxy did not see. What it calls aggregation is that this bookkeeping rides on index
requests that are sent anyway. It does not describe gathering the invalidations of several writes into
one message: each write sends its own, and commits after them. When a node fails, all others clear
their caches.

**Gray and Cheriton** supply what the others lack, a way past a holder that does not answer. A copy is
good for a term, and a write waits for each holder's approval or for its term to end, so a failure costs
time and never correctness. No new lease is given while a write waits. Their model also says when a
copy pays: with S holders that each read R and write W times a second, only if 2R/(SW) exceeds 1. With
40 holders of a key that all write a tenth as often as they read, it is 0.5.

Taken here: a list of sharers and a choice for each key, from FlexKV; leases, and a write that waits
for them, from Gray and Cheriton. None of the material read describes batched invalidation. It is safe
here for the reason that unbatched invalidation is safe in FlexKV: a write becomes visible only after
its copies are gone, so a batch delays the write and cannot expose a stale read.
