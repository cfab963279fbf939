# Do stale cells, ousting and the last changes of 0.4.0 give a wrong answer?

Date: 2027-01-09

A model that had written none of the code ran dev builds as real processes, and checked what clients got back.
It found four wrong answers in upgrades, which [were all fixed](../design/tables/disputed-slots.md#strays-from-an-outgrown-table). On e447b085 it found no loss and no wrong answer.

The scripts are in `tools/known-issues/promise-check` of commit 4bec7832.

## Damage to one former table

`outgrown.py` fills a pool of 0.2.0 or 0.3.0, damages one server's tables, upgrades, accepts the loss and loads the saved file. It reads every key at each step.
The tables had grown, shrunk or kept their size, in one shard or three, and some pools were cleaned.
They got stale cells of deleted or overwritten keys, other shards' cells, or a whole earlier table.

| Damage | Argument | Runs with a wrong answer | Fix | Since the fix |
|---|---|---|---|---|
| Stale cells with no further aim | Many | None of 89, on a151bc9e and 6734fe9d | | None of 4 |
| A key of 0.2.0 at version 4,096 gets its cell of version 1. | `hot:over:16` | 3 of 3 gave the old value unasked. | 6734fe9d | None of 6 |
| Three made-up cells pass the check and face zeros of 0.2.0, and six others are rolled back. | `lag:ghost:0` | 3 of 4 gave three old values and three deleted keys after the acceptance. | 493631bd | None of 5 |
| Keys were deleted and stored again with the same values, and get their first cells, beside strays. | `grow:reborn:0` | 4 of 4 brought 19 to 27 deleted keys back unasked. | 493631bd | None of 7 |
| Strays from the present table and an outgrown one share a bucket, and the steward restarts. | `grow:pair:2` | 2 of 4 brought 19 and 28 back unasked. | 493631bd | None of 9 |
| A table grows in a flood, and strays keep their old positions. | `rush:inplace:0` | Not tried before | | None of 20 |

All four were found by reading the rules, and none by the damage with no aim. The last row, and 13 other runs since a fix, used a working build from just before 493631bd.

- The last row aims at a batch that was logged during a rebuild. Nothing shows that it reached that case, which stays open by reading.
- The history `lag` was meant to leave the tables behind their logs. In two looks they were not, so that case is untested.
- The saved file can hold a replaced value. Loading it unread gave 117 of 287 given-up keys their older values in one run. The manual warns of that.

## The other changes

| Commits | How | What was seen |
|---|---|---|
| 047b024a: ousting | In a small, busy pool a node is paused or cut off for 0.7 to 1.8 s, and its late writes then arrive. At times a second steward stalls, or a server sleeps through it. | No wrong answer. Nothing shows how often a late write met memory that was in use again. |
| 082c160a, 396fda2b, 78cf7cc5: starved nodes | Up to four nodes run for 0.5 ms in every 30 to 300, and one may be cut off meanwhile. | No wrong answer. Repeated renewals and shed writes were not counted. |
| 346ba9d4: waking tasks | A third of the library's connections await each call as a task, which is polled only when woken. | No lost wake |
| 89cfc0cb, 0de7033a: live writes on the port | Four connections send steadily to 1 to 3,000 keys each, with bursts of 4,000 commands, while processes pause and die. | In 10 runs, 3.1M replies were all in their keys' order. |
| c3791237, 29906884, 9a1cdffe | Only the recorded runs, none of which has long links | No `OOM` for a spend in a crowded pool that remembers ids for 120 s |

**A node that pauses for 0.6 s disconnects its busy Redis clients.** That cut four of those 10 runs short. The manual said that it takes 1.15 s, but `LONGEST_WAIT` is 0.55 s.
3b35fe36 does the same, but 0.3.0 kept its client through such a pause in one run. A pause of 0.5 s closed nothing. The manual is corrected, and the product is unchanged. The last four runs paused the clients' node for at most 0.3 s.

## The promises

`final` is [the earlier recorder](breaking-disputes.md#the-recorder) with the first three rows above added. It ran on e447b085 with seed 480797, on 12 cores.
Its eight recorded runs cover both routes, the port and the library, and it plays 13 scenarios of the fault runner.

| What the design or [the manual](../../docs/promises.md) promises | Evidence | Held |
|---|---|---|
| Each key is linearizable, and no read is older than an acknowledged write. | 1,449,000 reads and 551,000 writes, through 597 moves and 76 evictions | Yes |
| A node that is paused or cut off serves nothing stale. | 35,838 answered reads that were sent to such nodes | Yes |
| A write survives a node, a server and a coordinator together. | 88 episodes, and 123,012 keys read again | Yes |
| A refused write never applies, and `UNKNOWN` is final. | 1,836 refused and 581 in doubt | Yes |
| An id gives its first reply, and no budget is overdrawn. | 53,646 repeats, 185,748 taken and 88,608 declined | Yes |
| Expiry and deletes are for good, and a scan has every lasting key. | 89,133 reads and 200 scans | Yes |
| The feed has each change once, and `restore` brings back balances and ids. | 84,318 lines and 3 power cuts | Yes |
| Lost or damaged data is never absent or old. | 3 episodes with a blanked replica, and two servers lost | Yes |
| A request ends within 2 s, and shards serve again within 2 s, after a rack's loss too. | At most 1,810 ms, and recoveries of 701 and 708 ms | Yes |
| A rolling restart or one cut link gives no error, and coordinators may lose a folder. | The runner's scenarios | Yes |
| Overload gives `TRYAGAIN`, and other keys meet 10 ms while a node or server is down. | The runner's scenarios | Yes |

One recorded run, `owner`, failed because a memory server ended. The script had paused it, and yet it woke and logged a request to stop, just as the shell that had started the script exited.
So the signals came from outside the store, though we did not trace their sender. Its record had no wrong answer, but its closing checks did not run.
It was then run in the foreground with that seed and the next two. All three passed, with 56 episodes, 1,240,000 reads and 542,000 writes.

Not checked: wrong or frozen clocks, slow disks, late parts, dumps, malformed bytes, access control, 30 minutes of faults, the planner's choices and full scale.

The known bugs of 0.3.0 that lost data or gave wrong answers were each run three times on e447b085, with [the same adaptations](breaking-disputes.md#a-second-attack).

| Bug | All three times |
|---|---|
| An overwritten slot | The value with both servers up, and `TRYAGAIN` with the other paused |
| A lone table of 0.2.0 | `DATALOSS` |
| A drain that lets a last index go | The control plane's and the simulator's tests passed. |
| A refund with its spend's id, and a null in a CSV file | Refused |
| Servers restarted in turn by `/ready` | All of 1,000 keys were read. |
| A write after `UNKNOWN` in a freeze | 3 tests passed within the stated assumption, and the one beyond it fails as expected. |

## Changed tests

Since 3b35fe36, no fault scenario or benchmark check has changed, and no test has been removed.

| Change | Verdict |
|---|---|
| `sabotage::forward_only` and `whole_circle` run with no sweep (85332e38) | As strict. Before and after, they catch the same failures at the same moments, in runs 1 and 242. Those runs must still pass with the rule. |
| The unit tests of `undamaged` name the flawed table | They follow the new rule, which decides less. Two new tests cover a table with no flaw. |
| The test of a later emptied cell | Stricter. It tries a lost cell too. |
