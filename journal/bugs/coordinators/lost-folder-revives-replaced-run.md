# A lost folder let a replaced coordinator count again

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators found it. Coordinator 1 is behind a floating address, is cut off, and is replaced while 0 and 2 answer. Later 2 restarts with an empty or older folder,
cut from the others, and the address leads it to the old 1. Both pairs led and acknowledged writes, and each read only its own.

## The cause

A claim that all the others had met raised no era, so only their folders recorded it. Coordinator 2 forgot it with its folder, and the stamps showed nothing that the old 1 lacked.

## The fix

Every claim now begins an era (`coordinator/src/seat.rs`). If the pool answers, the run marks it before it counts. It need not wait for old leases, since the others have already stopped confirming its predecessor.
Nor does it compare the stamps with a log, which under load would always be a little behind them.

If the pool does not answer, the claim is passed on as one without an era. The first coordinator that reads more than half of the servers, and finds no later era or entry there, begins one.
Having the run wait for the pool was considered. But with the pool dead, the others need its word to change the map.

## The test

`a_folder_that_is_lost_does_not_let_a_replaced_run_count_again` in `crates/coordinator/tests/processes/stamps/seats.rs`, with a replacement that reaches the pool and one that does not.

## What it cost, and what is left

A restart after a reboot takes two rounds of visits to the pool and two more writes of the folder. A server that drops packets makes each round last 1 s. A claim has one more field.
While no coordinator reaches the pool, only the folders record the claim.
