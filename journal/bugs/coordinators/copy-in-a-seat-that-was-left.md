# A copy that passed for an heir let both sides of a cut serve

Date: 2027-01-10

## Who found it, and how it showed

A reading of the fix for [copies beside running originals](copies-beside-running-originals.md) found it. The coordinators and a node are cut from two of three servers, and go on with the third.
One coordinator stops, and copies of all folders start beside the two servers, one of them at the socket that was left. The stopped one moves, or later gets its socket back.
A new node overwrites 16 keys, and the node that was cut off still gave all 16 old values. That was so in 3 of 3 runs with a move, and in the one run with a return.

## The cause

Copies need not mark every server if one of them is an heir, because the originals then cannot all be running. But they can: an original that has moved or come back confirms the others again, and one server was then enough for their leases.

## The fix

One server counts only if every other coordinator [has kept its seat](restarts-with-one-server-left.md) since half of the servers were last read, and half have an era that is as late as every claim (`era::no_seat_was_free`).
The copies cannot be asked for more instead. To them, this looks like the reboot of two hosts while a server is away.

The first plan checked only the claims. It would have missed the return, in which no claim changes.

## The test

The case `copy_in_a_seat_that_was_left` has both orders. It gave 16 old values in each before the fix, and none after.

## What it cost

If a coordinator moves, or its host reboots, while more than half of the servers are away, no lease is granted until half answer again. Reads from the remaining servers used to go on.
