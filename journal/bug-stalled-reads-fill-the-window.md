# Reads that waited for a dead node kept other shards' keys from starting

Date: 2027-01-07

Found by testers of histories and of the library.

## How it showed

A node served 400,000 keys a second as plain `MGET`s, and another node was killed. From 0.1 s later until the recovery, 40 to 75% of the `HS.MGET`s for healthy shards alone got `TRYAGAIN`.
Through the library, no auction had any answer for 270 to 390 ms.

## The cause

A job keeps its whole weight until its last key is answered, and nothing starts once 65,536 is under way. Every batch has a key of the dead node, so that took 160 ms.

## The fix

Once more is under way than the window, the node looks every 5 ms for jobs whose open keys all belong to stewards that are silent or evicted. It sets those aside, where they go on
waiting but count against a bound of their own. Past that bound they are refused, and the healthy jobs are not. Writes are treated alike.

## What lost

Counting only a batch's open keys would have given three times the room and no more. Setting aside every old job, whatever it waits for, would have lifted the bound under overload, which is where it is needed.

## The test

`jobs_that_wait_for_a_dead_steward_keep_no_others_from_starting` and `past_a_bound_they_are_refused` in `origin/stalled.rs`.

## The cost

While a steward is silent, a node may hold twice as many jobs as before. Jobs that wait for two memory servers that are away are not set aside.
