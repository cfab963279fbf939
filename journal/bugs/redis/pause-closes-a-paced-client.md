# A long pause closed a client that waits for its replies

Date: 2027-01-07

Found by the fault scenario `sharer`.

## How it showed

After a node was paused, the scenario failed with 272 requests unanswered.

## The cause

It came with the [fix for late writes](late-write-after-pause.md): a node closes a connection that never falls silent after a long pause, since it cannot tell old commands
from new. A client that sends again as soon as it gets replies is never silent.

## The fix

Such a connection's replies wait until it has been silent. A client that waits for them falls silent by itself, gets its `TRYAGAIN`s, and goes on.

The first version held all replies. A tester then had a pipeline with 160 MB of replies closed, since they took the room that its last commands needed. So only short replies wait while there are commands to take.

## The test

`a_client_that_sends_more_only_when_it_has_its_replies_outlasts_a_long_pause`, and the scenario `sharer`, which CI now runs.

## The cost

After a pause of over 1.15 s, a connection that had over 1 KiB waiting gets its replies about 1 s later. A client that keeps sending without its replies is still closed.
