# Slow clients, and probes

Date: 2027-01-08

## A limit on time guarded memory

A client that paused for 10 s inside a command was closed without a word. Clients that buffer a pipeline do pause there, whenever their buffer fills in the middle of a command,
and half of such a batch had then applied. The limit was meant to protect memory, which [a bound on bytes](redis-bytes.md) already did. So it is gone, with the one for unread replies.
Time now counts only against a client that has not authenticated, or while the node stops. Keepalives find dead ones.

## Saying why

An error can only follow a whole reply. The output therefore notes where a reply ends, once in 4 KiB. A connection that must make room keeps its bytes up to the next such end, and then the reason.
If that is over 2 MiB away it is closed at once, since those bytes are the room that is needed.

The client takes the reason for the reply to its next command, which may have applied. `ERR` would then be false, so the code is `UNKNOWN`. That promises that the writes are final, so it is held back for 1.8 s if any is under way.

## Probes

`valkey-cli --bigkeys` stopped at `READONLY`. We asked a lone Valkey 9.1 what clients and exporters ask, and answer as it does wherever that answer is true here. The test that compares with Valkey has each of them.
`WAIT 1` differs: it answers 1 at once, because an acknowledged write has its second copy. `CLIENT TRACKING on` is refused, since a client that believed it would serve stale values.
