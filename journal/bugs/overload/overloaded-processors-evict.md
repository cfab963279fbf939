# An overload of the processors gets healthy nodes evicted (open)

Date: 2027-01-07

A tester of histories and overload ran eight stewards and everything else on two cores, under deep pipelines of small writes. Six to nine nodes were evicted because they stopped renewing,
and tens of thousands of writes ended as `UNKNOWN`. `tools/known-issues/cases/overloaded_processors_evict.py` has the steps.

The likely cause is that a lease is renewed by the thread that does the work, and a busy thread gets no core for 500 ms. A sleeping thread on the same cores woke within 50 ms.

No fix was tried. The [bounds on the links](overload-marks-servers-down.md) do not bear on it. A thread that only renews would be scheduled in time, but must stop renewing
when the working thread is stuck, or a hung node would keep its shards. It would need a limit of its own, and the writes that wait meanwhile would still end as `UNKNOWN`.

## It has become rarer

On ed13693b the case gave no `UNKNOWN` and no eviction in eight runs, nor in one on a single core. One run of 0.2.0 gave 4,176 `UNKNOWN`. We did not look for the change that helped.
With 24 nodes on the two cores, one run gave 271 `UNKNOWN` and no eviction, so the issue stays open.

## A trace

Date: 2027-01-09

We ran the case with 16 and 24 nodes on two cores, in a build with debug assertions. It logged the parts of each long turn, each steward's lines, and the reply that came after each `UNKNOWN`.
The flood's 600 threads shared those two cores and two more, and the host was busy.

**Evictions.** Our guess was that the thread waits a whole lease for a core before its turn. In the first three runs, no pause between two turns was over 100 ms. But one turn took 880 ms, for 16 ms of CPU time, and the lease is renewed only near a turn's end.
The longest part was as a rule the intake of a burst of writes, which no budget covers. A profile has the node's thread clearing fresh pages then, and the tables of jobs double in that part.

**`UNKNOWN` with no eviction.** In one run 362 late replies came, and 352 of them were refusals. A steward got three turns in 250 ms, so its lines were about a second long. Only the line for the log had a bound in time.
The inbox had none, and neither had the key queues that wait for the thread. So nobody told the origins of an overload, and they sent writes again that had only 600 to 900 ms left.

## Four changes

1. In a long turn the working thread repeats its last renewal every 125 ms, between pieces of its work, until that renewal is 1 s old.
   The bytes are the same, so it is no more than a late duplicate: it proves nothing, and the node's own lease gets no longer. A thread that is dead, paused or stuck sends none, and is evicted 500 ms after its last word, as before.
2. A steward that is behind sheds the writes that have waited 250 ms in its inbox since their proof.
3. It does the same when its ready key queues have waited that long. We had expected the inbox to be enough, but a turn takes 1,024 writes from there and runs only 256 queues, so the line moved on.
4. A saturated origin sends no write that has under 1 s left.

They were switched on one after another in one build, in four rounds with 24 nodes and 40,000 keys:

| Changes | Evictions | `UNKNOWN` | Writes acknowledged, thousands |
|---|---|---|---|
| None | 2, 0, 0, 3 | 6,626, 0, 260, 3,448 | 141, 168, 88, 109 |
| 1 | 1, 0, 0, 0 | 11,640, 419, 6,253, 52 | 110, 147, 130, 213 |
| 1 and 2 | 1, 0, 0, 0 | 7,807, 78, 1,887, 721 | 107, 217, 179, 148 |
| 1 to 3 | 0, 0, 0, 1 | 518, 0, 962, 4,652 | 334, 255, 174, 160 |
| All | 0, 0, 0, 1 | 5, 0, 887, 2,143 | 334, 186, 157, 166 |

The runs of one row differ more than the rows do, so these figures show a direction and no more. Three earlier runs of changes 1 to 3 gave 340, 2,316 and 2,904 `UNKNOWN`, and no eviction although their longest turns took 641 to 793 ms.
The first change alone may add to `UNKNOWN`, since a recovery would have told the origins what became of their writes.

It could also keep a node that other programs starve. So we put one of four nodes at nice 19 on a core with one, two or three busy loops, once each, and watched the other nodes' clients:

| Changes | Evictions | `UNKNOWN` | Longest time without an answer for a key, s |
|---|---|---|---|
| None | 0, 1, 2 | 622, 5,226, 0 | 5.7, 3.6, 1.8 |
| All | 0, 0, 1 | 0, 550, 0 | 4.7, 3.1, 1.7 |

That is no worse. But both builds show that a node with a sliver of a core costs more than a dead one.
Since 2027-01-09 the scenario `starved-node` shows that: sweeps of all shards took 2.2 and 2.7 s. With lighter loads they took 0.7 to 1.8 s, and stayed slow for up to 4 s.
By the code, the leader is slow to find such a node late because its long turns excuse its round trips, and a turn is timed by the clock and not by its CPU time. That was not changed.

| Not built | Why |
|---|---|
| A thread that only renews | To detect a stuck node as soon as now, it may speak only when the working thread has just run. That thread can then speak for itself. |
| A bound on a turn's intake | With turns of 100 ms, what is left over would wait past its deadline where nothing ends it. |

## On an idle machine

We then ran e29d79b6 and 78cf7cc5 in turn, three times, on an idle EPYC VM with 32 cores. Each run had four such clusters of 24 nodes, each with its flood on four cores of its own. The vCPUs waited 0.02 to 0.04 s in a run.

| Run | `UNKNOWN` before | After | Evictions before | After |
|---|---|---|---|---|
| 1 | 8,237, 378, 4,475, 1,451 | 0, 1, 0, 2 | 3, 0, 3, 3 | 0 |
| 2 | 15, 0, 12, 1,803 | 0, 0, 2, 0 | 0 | 0 |
| 3 | 0, 52, 5, 1,907 | 0, 0, 0, 0 | 0 | 0 |

The old build's first run was also the machine's first, and probably paid for memory that the host had yet to back. So this shows nothing about evictions, and only the other two runs compare fairly.
A cluster acknowledged 226,000 to 466,000 writes before, and 180,000 to 388,000 after.

## What is left

The issue stays open. One piece of work can still take a lease, when a few page faults use up the thread's share of a core. A logged write needs several turns and cannot be refused any more.
With 36 nodes and twice the pipelines, changes 1 to 3 left turns of 1.65 s, two evictions and 12,613 `UNKNOWN`. We would next try tables of jobs that grow in small steps.

## With credit and grace

Date: 2027-01-10

It still shows. A build with debug assertions ran on a host that was busy with other work. Eight nodes gave 1,617 `UNKNOWN` and one eviction. Three runs with 24 nodes gave 18, 167 and 5,234 `UNKNOWN`, and 0, 0 and 8 evictions.
No earlier build ran beside it, so this does not say whether it is better or worse. [Grace](../../design/recovery/signs-of-life.md) does not bear on it, since a node's own stalls earn none.
