# A pending takeover never reads an empty server that comes back (open)

Date: 2027-01-10

An independent test of the operator's tools found it.

## How it shows

A server with no segments is paused while all coordinators move or reboot. One coordinator dies, and the server resumes. The other two served nothing for 30 s, in three of three runs. Starting the third ended it in 4 s. No answer was wrong.

## The cause

This is from reading. The fork marks the server down, and one that is down and holds nothing is no longer visited, though the takeover waits for it. The entry that would mark it up needs every coordinator.
46bdbfce went on visiting such a server, and that went when [its other half was undone](late-server-was-not-compared.md#a-fault-of-the-fix-which-is-open).

## The fix

None was tried. Putting back only that half, in `lineup::follow_pool`, looks safe. But so did the half that lost writes, and this wait ends with the third coordinator.

## The test

`stamps::seats::two_of_three_that_have_moved_go_on_when_an_empty_server_is_back` is expected to fail, and did in 32 of 32 runs.
