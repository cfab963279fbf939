# Lists come back beside the passes

Date: 2027-01-10

## The problem

On [75 machines with a billion keys](../../measurements/the-whole-rate.md#the-kill-again-with-bounded-walks), the pool was `Tight` for 46 s after a kill. Before it, nothing was freed for a minute with no fault at all.
The status samples, taken apart by steward, show three kinds of walk. In each, a steward owed *every* victim until it was done.

| Walk | Who | Pages | Seconds |
|---|---|---|---|
| A victim had no list, so the whole inventory was cleared and counted anew | About 20 stewards whose index filled their memory, each now and then | 200,000 | 6 to 15 |
| Shards had left, so a twelfth of the inventory was surplus, with the same result | Most stewards that gave many shards away | Their whole index | 6 to 12 |
| Shards had come | Heirs | 9,000 for most | Under 3, but 15 for one that a late node's relief gave 152 shards |

Some steward was nearly always in one of the first two. Surveys wait for such walks too, and with no fresh survey no victim is queued. Nothing was relocated in the 45 s in which 5,605 shards moved, which fits that.
So only about 1% of the pool was free above the reserve at the kill, and rebuilding the 1,004 stale tables takes 1.3% by itself.

**Neither of the first two walks had to hold anything up.** The inventory that they threw away was a good upper bound.

## What changed

A *relisting* walks the index beside the passes, and changes no count. Passes leave out the victims that lack their lists, and report the others as usual.

- At its start, those victims get empty lists, as do the sparsest other segments that fit. From then on they get every record that is counted or published, and the walk adds the older ones.
- It sums what it meets in each segment. What the inventory has beyond that is surplus, which surveys leave out. An exact survey still has all counted anew, and so does the first answer to a survey while no victim is queued.
- A drain or a relief gives each shard to the node with the least to read, in steps of 64 MiB. In a test, the emptiest node gets none while it has more to read than the others.

### Why no live record is missed

A pass still names only victims whose lists are whole, and the leader's rule is untouched. A new list is whole once every shard that was counted at the start has been walked, has left, or has begun to be counted anew.

- **Deaths are not recorded during the walk.** A slot may move behind the walk with no new record, which is told as a birth and a death. They would cancel, and the walk would never meet the record. An entry too many only costs a read.
- **Such a list never lowers a count.** It may have a record twice, or a dead one.
- **A shard whose slots may come back unpublished** is counted anew before any further pass, as before.

A property test fails without the first rule. A simulated script with moves, restarts and damage loses data at its first seed if the walk does not wait for the pages that it has asked for.

## What it gains

**It has not been shown to cure the `Tight` at size.** These are what one machine could show.

| | Before | After |
|---|---|---|
| A victim in which a steward has nothing, beside one with no list, in a test with 1,024 pages | Waits for the walk | Reported within 5 ms |
| The inventory's ns for each record walked, with 30M records and 44 MiB for lists, on a crowded Xeon | 83, 68, 65, 53 | 29, 30, 23, 31 |
| `ycsb-a` at 1M, the updates' p99 in ms | 124, 73. 96, 140. 97, 58 | 40, 83. 71, 115. 60, 75 |
| The same, the lookups' p99 | 3.6, 2.5. 3.4, 4.6. 3.6, 2.2 | 1.7, 2.8. 1.9, 4.1. 2.0, 2.9 |

`ycsb-a` ran for 3 s at quarter scale with 4M keys, twice on each cluster, on 32 AMD EPYC vCPUs that waited 0.7 to 5 s for the host in each group. The first run of each cluster gained, and the second did not.
Commit 88c8297e has the switch and `trials.sh`. Its kill with 24M tiny keys showed nothing, since the lists fitted in all runs but one. No update failed there either way.

Kills with 4M tiny keys and too little memory for lists ran only on a very crowded host, with a dev build, and are noise. Of 3.2M updates, 0, 0, 37,000, 458,000 and 889,000 failed before, and 0, 348, 7,700, 67,000 and 103,000 after.
Two other pairs on that host were worse after: 2.6M failed against 1.2M with 6M keys, and 3,980 against none in `ycsb-a`.

### A test at its edge

At first that answer kept its surplus too. With other changes of the day, `no_put_lacks_room_while_a_steward_is_paused_for_a_third_of_the_time` then failed, so we restored the count there, and it passes.
**That is no cure.** Of 23 pairs of seeds, the script has a short `Tight` in 3 with the old walks, in 3 with the relisting, and in 2 with that count in every pass that has no victims.
So at 75% live, a steward that pauses for 300 ms can still stop the others' puts now and then. We did not find why. The head start is then only a second of writes and the queue's room, which is the first thing to look at.

## What failed: a bound on what is moved but not freed

We had blamed the burst of relocations for filling the pool. The leader parks overdue victims and queues others, which does not help when one heir owes them all.
The coordinators' model shows that: with an heir that counts for 8 s, the queue grows from 86 to 459 victims and is then withdrawn.

These are seconds with no room, in one seed each. Pairs are of the 20 s before and after a node and a server die.

| Rule | One heir counts for 8 s | Four stewards' passes wait 1 s | They wait 2 s | Four heirs count for 5 s |
|---|---|---|---|---|
| **None, as kept** | 4.6 | 0, 0 | 1.4, 9.0 | 0, 1.9 |
| Only single probes are queued while an overdue batch is whole (fe55a168) | 2.6 | 8.6, 20 | 10, 20 | 0, 1.2 |
| Such a batch counts against the queue's bound (04c8186f) | 3.3 | 0, 3.8 | 5.0, 18 | 0, 0.6 |
| The first rule, from twice the time that freeing lately took (029140fc) | 4.7 | 0, 0 | 1.6, 9.3 | 0, 1.2 |
| A shortage queues nothing in the lower half of the reserve (029140fc) | 5.0 | 0, 0 | 2.0, 9.2 | 0, 1.7 |

The first rule passed the test that it was written for and the older one, and would have stopped puts for good beside a few distant stewards. **A steward that pays late needs a deep queue, and until it pays it looks like one that does not pay.**
The last rule avoids the withdrawal, but gains nothing by that.

## What limits each target

| Target | Now | What limits it |
|---|---|---|
| A kill at full shape, at 80% of the passing rate: no update fails, and under 1% of auctions miss 40 ms in 2 s | Met in two runs of 8 s at 4M with 20M keys: none of 3.7M updates failed, and 0.09% and 0.06% missed. It was met before this change too, in one run. | |
| No auction fails after that | Missed: 0.7% and 0.02% missed during the repair, and 0.02% before this change | Probably the cores, with 23 of 32 busy and one relocation for each put. We did not trace the late auctions. |
| A rack's loss: nothing fails after 2 s | Not shown. On saturated cores 48% and 53% of the puts failed with a dev build. A release build from before this change failed 3%, 26% and none. | The pool that is left is about 70% live, so a put needs about two relocations. It has no run on a quiet machine. |
| A kill at size | Not run with this change | See below. |

- **An heir still owes every victim until it has counted.** In the model, room that lasts 6.5 s is gone after 3.5 s of that. Its giver's inventory could tell it which victims to let go of, but a dead steward's could not.
- **A victim that lacks a list waits for up to two walks,** and once shards have moved most victims have records of several stewards. Lists are kept by a steward's own bytes in a segment, where all stewards' would foretell the victims better.
- **An exact survey still clears the inventory** of every steward that has given a shard away.
- **The leader goes over the whole map for each status** while anything is short of a replica. That is probably why such passes took half of its thread during a drain with 65,536 shards.
