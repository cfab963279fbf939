# A pause of 0.7 s disconnected a client that kept sending

Date: 2027-01-09

Found by an independent test of the Redis port.

## How it showed

A client that sent 20 `GET`s every 10 ms was closed after its node had been paused for 0.7 s.

## The cause

The limit was derived from the least time that a write needs. When that rose from 0.5 s to 1.1 s, the limit fell from 1.15 s to 0.55 s.

## The fix

The limit is 1.15 s again, for a connection whose socket the port has emptied since the pause. One that it has not caught up with in 1 s may still hold old writes, and is closed as before.

## The tests

`a_client_that_never_falls_silent_outlasts_a_pause_of_under_a_second`. It takes the place of a script that held with the fix, but whose pause a busy machine could stretch past the limit.

## The cost

It let [a held write apply late](late-write-after-short-pause.md), and that entry has the rule that replaced this one. The script is back, too.
