# Newcomers took the pool over with a log that the old majority had left behind

Date: 2027-01-07

## Who found it, and how it showed

It was left open by [the fix for a replaced majority](replaced-majority-returns.md), whose second tester also showed that copies of folders need no flag.
An operator takes two coordinators for dead and vouches for the third, or starts older copies of their folders elsewhere. The two still run, and have allocated segments that the third has not heard of.
The newcomers shut them out and serve from a map that lacks those segments, so acknowledged writes are lost.

## The cause

The era said who came last, and nothing said who knew more. So the newcomers always won.

## The fix

The [stamps](restart-with-one-down.md) now bound what the old majority has decided, and share a record with the era. One swap in each server checks that the stamp is not past the newcomers' log and raises
the era (`coordinator/src/takeover.rs`). After that the old ones can stamp nothing, and so commit nothing. If a stamp is past it, the newcomers stay in `asking` and say why, and the old ones go on undisturbed.

- The check comes before Raft starts. Otherwise the survivor would get a forked log with a higher term, and could overwrite the right one when the operator put it back.
- If the pool is out of reach, Raft must start anyway, because the log may be needed to say where the pool is. Then none of that side stamps anything until the check is done, since its stamps would hide the old ones'.
  It commits only what all have stored. Such a survivor stays in `asking` if it is put back among coordinators that have gone further.
- A newcomer that is vouched for is checked even if it is the only one, since it cannot know that those it leaves out are a minority.
- A majority whose folders are emptied in place has nobody to shut out. It too refuses a log that the stamps show to be behind, which it used to accept in silence.

Checking at every start was considered and dropped. A leader can die before it has synced an entry that a follower stamped, and if that follower's folder is then lost, a sound cluster would refuse for ever.

## The tests

`crates/coordinator/tests/processes/stamps.rs` has a running majority and a survivor that is vouched for, older copies, newcomers that reach the pool late, and a majority that tries to commit after it was replaced.

Two things changed in `majority.rs`. Its stage now has the survivor help to commit the last entry. And it used to wait until the replaced coordinators had had a leader for 1.5 s, which they can no longer elect.
It now watches them for 3 s after they have said why they serve no node.

## What it cost, and what is left

- If a majority's folders are gone for good and the survivor lacks even one stamped entry, the cluster refuses to serve, and the way out is a dump. It used to go on, and that was harmless if the entry was.
- If the old ones commit in the instant between the newcomers' look and their swap, both sides stop until the survivor is put back.
- If all the old coordinators run together, cut from the pool, their nodes carry their stamps and read the era. Only if no node does so within 45 ms can they commit on one another's word,
  which copies of all their folders would not see. After a pause they [first try the pool](woken-majority-outran-the-pool.md).
- Removing a server that in fact still runs beside the old majority undoes the guard, as before. No fix was found: the newcomers see just what they would if it were dead, and the old ones see a plain outage.
