# Stalled batches of large values keep healthy shards' large values from being read (open)

Date: 2027-01-07

Found by a tester of the fixes for stalled shards.

## How it showed

A steward was killed, and 150 connections each sent one `MGET` of 60 values of 20 KB. Until the recovery, another client's `HS.MGET` of one healthy key of 20 KB got `TRYAGAIN`. Values of 8 KB were served.
One stalled `HS.MGET` of 120 MB likewise held every other batch of its node to 1 MiB.

## The cause

[Setting stalled jobs aside](bug-stalled-reads-fill-the-window.md) frees their place, but not their bytes. They keep their allowances in the port's budget, and their values in the node's bound on large reads.

## The fix

None yet. When bytes run short, the batches that only wait for a silent steward should be refused first, as they are when their number runs short.

## The test

The case `stalled_large_batches_block_healthy_keys`.

## The cost

None yet.
