# Coordinators that were cut from the pool went on granting leases beside their copies

Date: 2027-01-10

## Who found it, and how it showed

A reading of the [rules for coordinators](../../design/coordinators/rules-in-full.md) found it. All coordinators and a node are cut from the pool, and copies of all the folders are started beside the pool.
A new node overwrites 16 keys. The node that was cut off still gave all 16 old values, in 3 of 3 runs.

## The cause

A coordinator granted leases on the word of all the others, with no look at the pool. That shows that no majority has been replaced. It does not show that all have not.

## The fix

The two sides must meet in a memory server, so each now has a quorum of them (`coordinator/src/era.rs`).

- A lease needs half of the servers within 2.4 s, or one server and the word of all the others. That one must have counted when half were last read, since copies may not know of a later one.
- Coordinators of which none is an heir must mark every server that counts, unless one is vouched for. A server that goes down meanwhile still counts, even if their map has it empty.

Coordinators without a server keep their members and send them the map, so no last index is lost.

## What was tried

Commit `7a83b5f9` asked half of the pool for every lease. It passed the case, and was replaced for two reasons, both found by reading.
With two of three servers away, it would have stopped the reads that the third can answer. And a side with two of five servers could leave out one that was down and empty, and so have half again.

The fix itself had two faults at first. A lone server counted only if it had itself been read before. And an upgrade from 0.2.0, which made no claims, could have waited for a server that was away. Both were found by reading.

The originals' new test failed in 6 of 40 runs, and the first of those faults was wrongly blamed. It healed the link to a fixed server, which at times was the empty one, and so did not count. It now picks one with data, and passed 30 of 30 runs.
That leaves a pool of two, so only a unit test in `era.rs` is aimed at a lone server that is under half.

## The tests

The case `copies_beside_running_coordinators` held in 3 of 3 runs. It used to read one key, which often missed the bug.
`stamps::all_that_are_cut_from_the_pool_grant_no_lease_until_one_server_answers` has the originals' side, and the two tests `stamps::seats::copies_*_need_every_server_or_the_operators_word` have the copies'.

## What it cost

- While no server answers, nodes lose their leases after about 3 s, so they stop serving what they have cached.
- If every coordinator's host reboots or is replaced while a server that holds data is away, they wait for that server, a stand-in or `--vouch`.
- Each coordinator reads the stamps twice a second, where it did every 2 s.

## What cannot be fixed

A process at a server's IP address and port is taken as proof that the server is gone. If two hosts have that address on either side of a cut, each side sees just what it would see after a restart of that server, which it must survive unaided.
Nothing that either can read tells the two apart.
