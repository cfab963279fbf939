# A steward that was frozen with its witnesses applied writes after `UNKNOWN` (partly open)

> Replaced by [one-running-clock](../../design/clocks/one-running-clock.md): what was left is now a stated assumption.

Date: 2027-01-08

The fixes for [a frozen steward](frozen-steward-applies-after-unknown.md) and [restarted coordinators](restarted-coordinators-hide-a-freeze.md) left this, with no test and a weaker promise.

## How it showed

In the simulator, a steward is frozen with its clock for 700 ms, together with every memory server and coordinator. Writes to it end as `UNKNOWN`, a read finds the old value, and they then apply. It was not tried on real processes.

## The cause

A limit is a moment on the steward's clock, and the steward learnt of a freeze only from third parties' clocks.

## The fix

An origin sets a limit by the least that the steward's clock can show. Each frame now carries that reckoning, and its receiver puts its clock forward to it before it reads the frame's messages.
So whatever the origin asks after an `UNKNOWN` finds the write past its limit, and no third clock has a part in that. Another node that ran on has nearly the same reckoning: it lags by a fifth of the time
by which its last news of the steward is older. The margin for that is the pair lease, 100 ms.

## The tests

`unknown_is_final_at_running_nodes_whoever_was_frozen_with_the_steward` with `sabotage::assumed_clock`. The new rule hid the one that `sabotage::proof_for_writes` tests, so that test runs without the new rule, both with and without its own.
At first one switch covered both rules, which a checker found would have passed with the proof removed.

## The cost

Each frame between nodes is 8 bytes longer, which was not measured. A freeze that both a peer and a witness show counts nearly twice, which only brings limits forward.

## What is left

A read through a node that was frozen too, such as the steward itself, or that was cut off from the steward, can still miss such a write. That needs the steward to hear no host that ran on, the origin included, before it answers.
`unknown_is_final_at_a_steward_that_was_frozen_with_all_witnesses` shows it, and is expected to fail.

Such a steward sees just what it would see had no time passed, so only the origin's word can help. Each write would have to wait for a round trip to its origin. So would each read of a key with a write under way,
and each voucher for all origins with writes in pooled shards. A slow or dead origin would then hold up other nodes' lookups, which are promised 10 ms while a node is down, or have its writes refused whenever the key is read.
That is possible, but was not built: there was no time to test it against the promises on time.

## What lost

| Option | Why not |
|---|---|
| Count a bulk write that yields as under way | Built, and taken out: with the fix above, our script did not fail without it. So for readers that were frozen too, frozen coordinators may still be enough while one yields. |
| Treat peers as witnesses | The clock in a frame is the mended one, so each correction would look like a freeze to the others. A lower bound cannot feed back. |
| Add what peers show to the witnesses' sum | A peer shows four fifths of a freeze. The rest could be too small to be reported to the wall clock, and keys would expire late. |
| The origin raises a fence in the pool | The servers that would hold it are frozen, and answer the steward first. |
