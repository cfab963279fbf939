# Fields that expire, and budgets in fields

Date: 2027-01-08

A user joins each audience segment for a time of its own. With only keys that expire, a job had to read each profile and delete the old fields, and it lost
any renewal that came between its read and its delete. A campaign's total and daily budgets had a like problem. They were charged by two spends and a refund,
and other bidders saw the budgets in between.

## Where a field's time lies

A key's expiry already had a rule that holds under skewed and frozen clocks. No reader calls a key expired. It leaves the key to its steward, which logs the delete before it answers.
We wanted fields to use that rule, and to add none.

| Option | Why not, or why |
|---|---|
| Readers leave expired fields out | A reader whose clock is behind shows a field that another has left out. |
| A key for each field | A profile would take many lookups, and be no linearizable value ([hashes](hashes.md)). |
| The earliest time in the record's head | It was our first plan. But the head's time is also what `TTL`, copies, scans and dumps report, so the key's own time would need a second place in each message and struct. |
| **The earliest time at the start of the value** | A value travels unchanged through copies, caches, relocations, scans and dumps. Only `Record::first_expiry` had to learn of it. |

A mark is a length in a spelling that no encoder writes, `80 00`, so old hashes need no flag and no conversion. A hash with no times costs a reader one comparison of two bytes.
A time takes 10 bytes.

Each expiry stores the hash again. That is at most one more record for each write that set a time, so we did not round timers to gather them.
While a hash is being changed, its times lie apart from its bytes. Otherwise a transaction that gave a large field a time and took it away 5,000 times would copy it 10,000 times.

Two places took "expired" to mean "gone", and were found by reading:

- While the log has no room, a key is called expired once the map says that its time has passed for all. That test looked at one time. It now asks whether anything lies between the map's time and the steward's.
- In a full pool a delete may use the last room, since it stores nothing. What is left of a hash is stored, so it now waits unless the cleaner keeps room for a record.

## A reply with several numbers

An id keeps its first reply in 29 bytes, with room for one number. Records, chunks and filters all rely on that size.

| Option | Why not, or why |
|---|---|
| Answer a repeat with the present values | It is not the first reply, and a client that paces by it would be misled. |
| Entries of any length | Chunks, filters, searches and the ration would all change. |
| **An entry for each field, under consecutive ids** | Nothing below the key's state changes. Two fields cost two ids. |

The command's own id comes last. A chunk's last id stays in the record, and so outlives the others. Had a part outlived the command's own id,
a new charge with that id would have shared it, and its repeat could have got the old number.

`HS.INCRBY ... MAX` answers with a pair, as a spend does. The sum alone cannot say whether this call reached the cap or found it reached.

## HSCAN

A hash is read whole to check its sum, so pages would read it again for each. `HSCAN` gives it all at once, as Valkey does for a small hash.
