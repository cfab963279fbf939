# With one server in reach, later writes to a key end as `UNKNOWN` (open)

Date: 2027-01-10

## Who found it, and how it showed

An independent test of paused servers found it, and 0.4.0 has it too. All servers but one are paused for 4 s under a stream of spends on 12 keys.
Of about 3,700 writes that were sent 0.5 s or more into the pauses, 325 to 618 ended as `UNKNOWN`, where `TRYAGAIN` is promised. Nothing was lost, and no value was wrong.

## The likely cause

It was read, and not proved. Later writes queue behind their key's change, which cannot commit (`Wait::Publish` in `steward/write/mod.rs`).
`refuse_hopeless` looks at such a queue only in an overload or while the pool has a backlog. If the steward starts over, its queued writes get no reply either.

## What was tried

Four variants, of which bce87578 has the last. It was undone. The counts are of the finder's script, with two servers and with three.

| The steward | `UNKNOWN` replies |
|---|---|
| Refuses due writes while the map has under two servers, and sends the rest back as it starts over | 150, 103 |
| The same, but refuses the rest | 88, 172 |
| Refuses the writes behind a change once that is overdue and no two servers answer | 287, 365 |
| The same once the change is 0.9 s old | 253 and 315 |

A trace of the last showed that the likely cause is real, and that the variant empties those queues. The replies that remained were spread over most keys, and nearly all came from the two nodes that had started over.
So there seems to be a second cause: a node that begins a new life gives up every write that it has sent as an *origin*, and refused writes keep being sent again until then.
A fix would also have that node stop sending, and wait for its replies, before it starts over. That was not tried.

## The test

The case `unknown_behind_a_stranded_write`, which is expected to fail.
