# A survey of a very large pool closed its link

Date: 2027-01-07

Found by a tester who read the code.

## How it showed

It never showed in a running cluster. A survey names every segment in which its steward found live data, so past about a million segments it is over 8 MiB. A pool may have four million.

## The cause

Coordinators took at most 8 MiB in a frame from a node. A survey goes to all of them at once, so each cleaning round would have closed all the links on which the node renews its lease.

## The fix

They take 256 MiB, as nodes do from them.

## The test

`a_survey_of_the_largest_pool_does_not_close_its_link`, against a real coordinator. Without the fix its connection is reset.

## The cost

A coordinator can hold a longer frame for each node. The largest survey is about 30 MB, and renewals wait behind it; we have not run a pool of that size.
