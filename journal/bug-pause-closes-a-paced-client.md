# A long pause closes a client that waits for its replies (open)

Date: 2027-01-07

Found by the fault scenario `sharer`.

## How it showed

After a node was paused, the scenario failed with 272 requests unanswered.

## The cause

Inferred, from the [fix for late writes](bug-late-write-after-pause.md): a node closes a connection that never falls silent after a long pause, since it cannot tell old commands from new. A client that sends again as soon as it gets replies is never silent.

## The fix

None yet.

## What lost

A draft held the replies until the backlog ended, so that such a client would fall silent. It changes when every connection writes and was never run, so it was left out.

## The test

`hotshard-faults run sharer` fails. CI does not run it.

## The cost

None yet.
