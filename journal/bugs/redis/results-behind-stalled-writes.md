# Results behind stalled writes could take all of the port's buffers

Date: 2027-01-07

The developer who bounded [stalled lookups](../overload/stalled-large-batches.md) saw it in the code. Replies leave in order, so the values of an `MGET` stay in memory
while a `SET` before it waits for a dead steward. Nothing counted them against the bound on stalled lookups.

## Cause

They did count in the port's 256 MiB, so memory stayed within its documented bound. But each connection could take half of what was free, so a crowd of them left other clients
16 KiB each until the writes ended. Stalled lookups are ended early for that reason. A write that may have applied cannot be.

## The fix that was undone

What cannot be taken back is not handed out. A job behind an unfinished write of its connection gets none of the last half of the budget, neither as an allowance nor as a loan.
It starts when the write has ended. Each connection still has its 16 KiB.

The test is `results_behind_stalled_writes_leave_half_of_the_buffers_to_other_clients` in the port's tests, for `MGET` and for `HS.MGET`, which borrows. It was not tried on a real cluster.

## What it cost

While over half of the budget is in use, a pipeline's large reads wait for its earlier writes. Behind a stalled write they can then miss their own deadlines.
This half and the 128 MiB of stalled lookups are counted apart. If results behind writes fill theirs first, both together can still use up the budget.

## Why it was undone

A tester of that fix ran two slow readers of 1 MB values, with no fault. They held half of the budget, so another client's plain pipeline of `SET` and `GET` ran one step at a time, and 38 to 62% of its `SET`s got `TRYAGAIN`.
That takes less than the old bug does, which needs a crowd of connections behind stalled writes. So that fix was taken out.

## The second fix

Only the bytes that lie behind an unfinished write count against the half (`schedule/behind.rs`), so slow readers take none of it. Connections share it as they share the whole: each may take more only while it holds less than is free.
Spare allowances and loans come out of it in the same way, or many small pipelines would fill it with room that they never use.

The first test now passes. `reads_behind_a_write_start_at_once_beside_clients_that_hold_half_of_the_buffers` covers the tester's case. Neither was tried on a real cluster.

The cost: one connection's results behind its writes get at most 64 MiB, and while a crowd fills the half, other pipelines' large reads wait for their earlier writes.
This half and the 128 MiB of stalled lookups are still counted apart, so both together can use up the budget.
