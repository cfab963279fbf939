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

## A fault of the fix

A second independent test found that a stand-in no longer ended the wait once one of the moved coordinators had died, in 3 of 3 runs. In a pending takeover, the entry that puts the stand-in into the map needs every coordinator.
The takeover now ends without that entry, if another process answers at the socket of each server that is unread. Serving still waits until the map has the stand-in and that is marked.
The test is `stamps::seats::two_of_three_that_have_moved_go_on_with_a_stand_in`. It failed on the first try, because its dead server held nothing and so was no longer visited. A pending takeover now goes on visiting such a server.
