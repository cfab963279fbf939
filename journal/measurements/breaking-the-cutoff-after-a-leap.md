# Breaking the cutoff after a leap

Date: 2027-01-10

Someone who did not write [the change](../bugs/clocks/write-dated-after-its-end.md) read it, and ran the tests' build on four cores of a crowded machine. It gave no wrong answer, and no refusal could be put down to it.

## The worry

Each leap makes every earlier write overdue. A node with a wrong clock may switch between its own time and the coordinators' with each grant, and each switch is a leap. Writes might then be sent back until they are refused, above all where they queue.

## Steps of wall clocks

Three nodes, three servers and three coordinators ran with `clocks.c`. Nine clients sent pipelines of 100 `INCR` and 10 `SET PX`, and read through another node. Each reply was checked: a counter's exact value, no write after its `TRYAGAIN`, and no early expiry. Late expiry was a fault only where all wall clocks were right.

| Case | Result |
|---|---|
| One node steps 300 ms ahead or back twice a second, or 2 s to and fro every 50 ms. One coordinator steps to and fro. | No error. The longest pipeline took 70 ms. |
| One node is 5 s ahead or behind, and the others are 4 to 15 ms off, at the edge of the grants' bounds. A node and a coordinator are both 5 s ahead. | No error. The longest took 130 ms. Some keys expired late, which is allowed. |
| One node gains 20 ms every 20 ms. | No error. Seven reads missed a key just before its expiry, by 15 to 17 ms in the three that were printed. Two runs of an older build had seven and one. So small a step is probably within the grants' bounds, and the promises allow that. |
| Five of these cases with servers of 300 KiB/s | 27 to 48% of writes got `TRYAGAIN`, and 53% with right clocks. None got `UNKNOWN`, and the longest pipeline took 1.29 s. |
| A node and all coordinators are frozen for 0.3 to 2.3 s, and wake with the right wall time. | No wrong answer in 1.2 million writes. 559 got `UNKNOWN` and 4,208 `TRYAGAIN`. An older build had 473 and 2,780, with other random lengths. |
| 40 s of mixed commands with steps of up to a day, freezes, kills and clocks 9% off | All 1.4 million operations were linearizable, and two got `UNKNOWN`. |

The first three rows come from runs of 6 s, which with two controls had 3.5 million writes. Each case ran once, and some again with servers that answer 2 to 6 ms late.

## The bug itself, on real processes

A steward and the coordinators were frozen for 2.9 s under writes from other nodes. On waking, it heard the coordinators 60 ms before the pool and 80 ms before the nodes. `PTTL` then showed when each write that had ended as `UNKNOWN` was dated.

| Build | Freezes | `UNKNOWN` | Dated after their end |
|---|---|---|---|
| Just before the change | 39 | 972 | 1 |
| With it | 39 | 1,496 | 0 |

So the bug was real outside the simulator. But one hit is too few to show that it is gone, and the evidence for that remains the simulator's script.

## Not tried

Long round trips between nodes, where a write that is sent back loses more, and the library's own callers.

## The changed tests

Random plans with both freezes and expiry now run with the new rule, which can hide another rule about freezes there. Plans without expiry run as before, and 15 more turns of seeds were added to them. No limit or seed changed.
