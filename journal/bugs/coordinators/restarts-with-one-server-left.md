# With under half of the servers, a coordinator that restarted granted no lease

Date: 2027-01-10

## Who found it, and how it showed

An independent test of the coordinators found it. Two of three servers are paused, and reads go on from the third. The coordinators restart in turn, in place.
After the second, every read got `TRYAGAIN` until the servers were back, in 2 of 2 runs. Release 0.4.0 went on. `status` said that no server answered.

## The cause

A lone server is [enough for a lease](copies-beside-running-originals.md) only if it counted when half were last read. Those servers, the *anchors*, were known only to the run that had read them.
The first fix for [a copy in a seat that was left](copy-in-a-seat-that-was-left.md) made it worse, since any restart then ended the others' leases too.

## The fix

Each run writes its name into the seat's [mark](stale-stamp-on-the-host.md) before it answers anyone, and tells the others the name that it found. If that is the run that they last heard, nobody else had the seat, and their anchors hold.
They pass those on with the roll call, and a run that has yet to read half of the servers takes them (`era::adopt_anchors`). `status` now says that too few servers answer.

Storing the anchors in the folder would not do. An older copy has older ones, and neither shows who had the seat meanwhile.

## The test

The case `restarts_with_one_server_left`. `copy_in_a_seat_that_was_left` shows that a stranger in the seat still ends the leases.

## What it cost, and what is left

A roll call's answer has two more fields. Leases still need half of the servers once, after a move or a reboot, after all coordinators restart together, or after a run that ended before the others had heard it.
