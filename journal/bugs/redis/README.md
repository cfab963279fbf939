# Bugs: redis

These bugs are about the Redis port. The [design](../../design/redis/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [costly-commands-stall-port](costly-commands-stall-port.md) | 2027-01-07 | One `SCAN` pattern, or some `HMGET`s, stalled the Redis port. |
| [getex-takes-the-budget](getex-takes-the-budget.md) | 2027-01-07 | Stalled `GETEX`s took all the room for replies. |
| [idle-connections-keep-memory](idle-connections-keep-memory.md) | 2027-01-07 | Idle connections kept gigabytes. |
| [info-keyspace](info-keyspace.md) | 2027-01-07 | `INFO keyspace` gave an old count or zero. |
| [inline-before-auth](inline-before-auth.md) | 2027-01-07 | Inline commands escaped the limits before `AUTH`. |
| [large-puts-refused-early](large-puts-refused-early.md) | 2027-01-07 | Large puts in a pipeline were refused without waiting their turn. |
| [late-write-after-pause](late-write-after-pause.md) | 2027-01-07 | A pipeline's tail applied long after its node's pause. |
| [pause-closes-a-paced-client](pause-closes-a-paced-client.md) | 2027-01-07 | A long pause closed a client that waits for its replies. |
| [results-behind-stalled-writes](results-behind-stalled-writes.md) | 2027-01-07 | Results behind stalled writes could take all of the port's buffers. |
| [slow-reader-closed](slow-reader-closed.md) | 2027-01-07 | A client that read slowly but steadily was closed. |
| [stalled-key-costs-hs-mget](stalled-key-costs-hs-mget.md) | 2027-01-07 | One stalled key cost `HS.MGET` its healthy keys. |
| [stop-drops-replies](stop-drops-replies.md) | 2027-01-07 | A node that was asked to stop dropped replies. |
| [merged-writes-miss-the-feed](merged-writes-miss-the-feed.md) | 2027-01-08 | Pipelined increments and puts of one key were missing from the ledger's feed. |
| [live-writes-taken-for-bulk](live-writes-taken-for-bulk.md) | 2027-01-09 | Live writes that had once filled the window were taken for bulk, and fell 20 s behind. |
| [a-backlog-taken-for-a-pipe](a-backlog-taken-for-a-pipe.md) | 2027-01-10 | A client that began with a backlog was taken for a pipe, and never caught up. |
| [open-transactions-pass-the-buffers](open-transactions-pass-the-buffers.md) | 2027-01-09 | Open transactions counted only their arguments, and grew a node by 2.4 GiB. |
| [waiting-writes-pass-the-buffers](waiting-writes-pass-the-buffers.md) | 2027-01-09 | Long writes that waited for their turn were in no budget. |
| [short-pause-disconnects](short-pause-disconnects.md) | 2027-01-09 | A pause of 0.7 s disconnected a client that kept sending. |
| [stop-waits-twice](stop-waits-twice.md) | 2027-01-09 | A stop waited twice for a client that did not read. |
| [full-tls-port-gives-no-reason](full-tls-port-gives-no-reason.md) | 2027-01-09 | A full TLS port closed clients with no reason. |
| [late-write-after-short-pause](late-write-after-short-pause.md) | 2027-01-10 | A write that a proxy held back applied late after a pause of 1 s. |
| [reads-end-as-unknown](reads-end-as-unknown.md) | 2027-01-10 | A transaction that only read could end as `UNKNOWN`. |
| [small-transactions-refused](small-transactions-refused.md) | 2027-01-10 | `EXEC` refused two `HTTL`s or `HSCAN`s of a long hash. |
| [write-resent-after-a-freeze](write-resent-after-a-freeze.md) | 2027-01-10 | A write that TCP sent again after a freeze applied seconds late. |
| [scans-in-a-pipeline-are-refused](scans-in-a-pipeline-are-refused.md) | 2027-01-10 | A pipeline of writes and scans of one long hash is refused on an idle cluster (open). |
| [merged-writes-outgrow-their-notes](merged-writes-outgrow-their-notes.md) | 2027-01-10 | A pipeline of changes to fields left gaps in the feed, in place of its spends and of other clients'. |
| [probe-passes-for-a-full-socket](probe-passes-for-a-full-socket.md) | 2027-01-10 | A repeated segment made a short pause close connections. |
