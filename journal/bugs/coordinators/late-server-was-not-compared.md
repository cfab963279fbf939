# Coordinators that waited for the last servers did not compare their stamps, and served a stale map

Date: 2027-01-10

## Who found it, and how it showed

An independent test of the coordinators found it. A cut leaves the coordinators with two of five servers, and they go on. Copies of their folders start beside the other three, and wait for the two.
The originals acknowledge 200 writes, and the cut heals. The copies then took over: 64 to 90 of the keys answered `DATALOSS`, and 1 or 2 were absent, in 3 of 3 runs.
Hosts that all rebooted with older folders did the same, in 2 of 2.

## The cause

The fix for [copies beside running originals](copies-beside-running-originals.md) made such coordinators wait for every server, but only to mark the era.
The comparison of the stamps with the log still ended on a majority, and the servers that came later were marked whatever entry they showed.

## The fix

The comparison needs the same servers as the mark (`takeover.rs`, `stamps/visit.rs`). Until they answer, the takeover stays pending and marks nothing, so a refusal leaves the originals serving.

In the first of the tester's scripts, the copies are now refused and the originals keep all 200 values. In the second, the coordinators serve no node.

## The tests

The two tests `stamps::seats::copies_*_are_refused_by_the_last_server_to_answer` failed before the fix.

## What it cost

While coordinators that have all rebooted or moved wait for a server, they refuse `remove` for it. A stand-in or `--vouch` ends the wait, as before.

The same test found that a plain `remove` ended that wait, so that both sides served. It had the same cause, since only a pending takeover refuses it. Its script now gets the refusal, with and without `--lose-data`.

## A fault of the fix, which is open

A second independent test found that a stand-in no longer ended the wait once one of the moved coordinators had died, in 3 of 3 runs. In a pending takeover, the entry that puts the stand-in into the map needs every coordinator.
We let the takeover end without that entry, if another process had answered at the socket of each server that was unread (46bdbfce). A third test showed that this lost acknowledged writes, in 4 of 4 runs:
a server stayed marked as gone, so a later round counted it without having read the stamp of its successor, which the original coordinators were using.
That is undone. Counting only what the same round has read should be safe, but was not tried. Until then such a wait needs the third coordinator, or `--vouch`.
`stamps::seats::two_of_three_that_have_moved_go_on_with_a_stand_in` is expected to fail.
