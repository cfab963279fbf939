# With one server in reach, later writes to a key end as `UNKNOWN` (open)

Date: 2027-01-10

## Who found it, and how it showed

An independent test of paused servers found it, and 0.4.0 has it too. All servers but one are paused for 4 s under a stream of spends on 12 keys.
Of about 3,700 writes that were sent 0.5 s or more into the pauses, 325 to 618 ended as `UNKNOWN`, where `TRYAGAIN` is promised. Nothing was lost, and no value was wrong.

## The likely cause

It was read, and not proved. Later writes queue behind their key's change, which cannot commit (`Wait::Publish` in `steward/write/mod.rs`).
`refuse_hopeless` looks at such a queue only in an overload or while the pool has a backlog. If the steward starts over, its queued writes get no reply either.

## What was tried

Nothing. A fix would refuse every write that is not yet logged while fewer than two servers are usable, and before the steward starts over.

## The test

The case `unknown_behind_a_stranded_write`, which is expected to fail.
