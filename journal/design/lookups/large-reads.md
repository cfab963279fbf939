# Admitting reads by their bytes

Date: 2027-01-06

## The problem

Lookups were admitted by count, since their size is not known until the slot comes. One connection that pipelined 2,000 `GET`s of 1 MiB
stalled its node for 3 to 6 s and took gigabytes. Bytes pile up in four places: on the links to the pool, in unfinished batches, in a
steward's session when the values are cached, and in the Redis port's replies.

## Options

| Option | Verdict |
|---|---|
| Weigh a job by the sizes that its caller got last time | A first burst passes unweighed. Not built. |
| Never cache or copy values over 64 KiB | A hot large key would then fill two memory servers' links. Not built. |
| Oldest batch first, at a second gate | One long batch would hold up every other client's large value. Not built. |
| **A second gate at which batches take turns** | Chosen. |

Records of 4 KiB or more wait at that gate. At most 3 MiB of them are on the links, so a small read waits behind little. Past 64 MiB in
unfinished batches only the oldest goes on, so one always ends. A steward with 1 MiB unconfirmed sends slots in place of values.

## What went wrong

The gate alone was not enough. With it, the same test still peaked at 1,021 MiB and a bystander on that node waited 1,392 ms, because the port
had made one batch of the whole pipeline and the oldest batch is never held back. With the port's own allowance for each batch, three runs peaked at
398 to 480 MiB, and the bystander's worst wait was 18 to 138 ms.
