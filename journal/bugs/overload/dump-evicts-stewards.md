# A dump got healthy stewards evicted

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

With 256 open files and `--parallel 14`, about one dump in ten ran out of files, and one or two of three stewards were evicted. A default dump from a host that could reach only
one steward evicted the other two.

## The cause

Each stream joins as a node without shards. Between such a node and a steward, the group keeps the former, because a bidder's callers cannot move. So streams that missed a steward
pushed it out, and streams that missed a memory server could have it given up. The streams also dialled one another, which took 18,692 files at 128 streams, and `dump` did not raise its limit.

## The fix

A stream says in its reports that it is a guest. Guests take no part in choosing the group or the servers, and are only told apart as in it or not. A guest dials no node that
cannot have shards. `dump` and `load` raise their limit on open files as the servers do.

## What lost

Telling guests by a memory budget of zero would have needed no new field, but a bidder may have that too. The mark is not in the application to join, because that is stored in the log.

## The test

`neither_stewards_nor_servers_give_way_to_the_streams_of_a_dump` runs the same cuts for guests and for bidders. The bidders' half is the old behaviour: two evictions, or a server given up.

## The cost

A dump that cannot reach a steward fails after 30 s, where it used to succeed at that steward's expense. `Tuning` has one more field.
