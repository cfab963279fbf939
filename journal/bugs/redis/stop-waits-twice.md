# A stop waited twice for a client that did not read

Date: 2027-01-09

Found by an independent test of the Redis port.

## How it showed

A node took 21 s to stop, when a client had stopped reading with a write behind its reads.

## The cause

After 10 s the client is cut off, and its last reply is held until its writes are final. Holding it counted as progress, which began another 10 s.

## The fix

In a stop, the hold of a connection that is cut off is no progress. It closes once its writes are final.

## The tests

`tools/known-issues/cases/stop_waits_twice.py`, in which the stop took 11.1 s.

## The cost

None is known.
