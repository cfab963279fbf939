# A paused load stored rows twice

Date: 2027-01-09

Found by an independent test of the file tools.

## How it showed

A load of 150,000 budgets was paused for 1 s while a client spent from those that it had stored. It ended with success, and 6,187 of 10,000 budgets were whole again.

## The cause

A paused load is evicted, so its writes in flight end as unknown. It took that for a refusal, and sent the same puts again.

## The fix

A row whose write ends as unknown only reads its key from then on. If the key is as the row would have left it, the row is done. Otherwise the load goes on with the other rows, lists the key in a file, and fails.
The comparison with a live key is now a plain read before the write, so it can be repeated.

| Other ways, none of them built | Why not |
|---|---|
| Send again if the key is absent, or has its former value | A client may have deleted it, or spent it down to that value. |
| An id on each put | Every record would carry it and be rewritten to shed it, and a pause may outlast ids. |
| Stewards remember a load's replies across its eviction | It would settle more rows, but not those of a steward that died. It needs a new message. |

## The test

`paused_load` in `crates/cli/tests/operations`, and the tests in `transfer/effect.rs`.

## The cost

A load that is paused or cut off, or meets a failover of over 1.8 s, can now fail although no client wrote its keys.
