# `accept-loss` said that nothing was lost when everything was

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

The nodes died and the memory servers restarted. `accept-loss`, run at once, said "Nothing is lost." after 0.6 s. With the nodes back, every key answered `DATALOSS`.

## The cause

The leader answered from its map, and doubted a server only if a probe failed and a node complained. With no nodes the servers counted as up for 800 ms more, and the
command's second look came after 500 ms. Success rested on the absence of bad news.

## The fix

Success now rests on good news. Each request says how long the command has run, and the leader is done only if every server that is up has answered, with the incarnation in the
map, a probe that began within that time. The leader keeps nothing for this, so it holds across an election. The second look is gone.

## What lost

A longer pause between the two looks would have passed the tester's case, and failed on the next slow timer.

## The test

`operators::nothing_is_lost_only_if_the_servers_have_answered_since_the_question` in `crates/control/tests/cluster`, which fails without the fix.

## The cost

None in time: a probe comes every 200 ms, where the second look took 500. A leader that cannot reach a server that the nodes use now makes the command wait and fail, and it names the server.
