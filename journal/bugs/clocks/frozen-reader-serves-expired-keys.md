# A thawed reader served another node's expired key

Date: 2027-01-07

Found by the simulator, at seed 411 after a change of timing.

## How it showed

A node that had been frozen but not evicted served a key 2.3 s after its expiry. The [earlier fix](frozen-nodes-serve-expired-keys.md#what-is-left) had named this gap.

## The cause

A steward gives out a slot, and the reader judges the record's expiry by its own wall clock. A reader takes up to 70 ms to notice that its clocks stood still.

## The fix

Each frame between nodes carries the time by which its sender judges expiry. Every read has a frame from the key's steward, who had a proof of the time. The reader and its fetchers leave a key to the steward if it has expired by the latest such time. Only the steward ends a key's life, so a time that is too late costs a round trip and nothing else.

## What lost

The frame already had the sender's wall clock. But one node with a fast clock would then have sent every read of a key with an expiry to its steward.

## The test

`a_frozen_reader_serves_no_expired_key_of_another_node` and `sabotage::peers_time` in the simulator. Our first script caught nothing in several minutes, since stewards had deleted the keys by then. It now leaves them one server, so they cannot.

## The cost

Each frame between nodes is 8 bytes longer.
