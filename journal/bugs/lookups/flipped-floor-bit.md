# One flipped bit in a floor word ended direct reads

Date: 2027-01-09

An independent test of reads and damage found it.

## How it showed

Bit 40 of one server's floor word was flipped. Fifteen seconds later all of 5,000 lookups went to stewards, and nothing said so.

## The cause

The word has no check and only rose, and no lookup passes a word above its map's version.

## The fix

A node that keeps seeing such a word reports it. If the map has not reached that version, it marks that value as false for that server. Any member then swaps it for its own map's version, and logs that (`node/src/fencing/floor.rs`).

To lower the word with no mark would be unsafe. Another node, with a newer map, may just have taken the high word for a raised one. With the mark, all who relied on the value did so for versions before the mark, and each mend writes a later one.
The mark stays as long as its server, since a late swap could otherwise meet the same value once that is true.

The first version, in b1f88e9d, looked only when a lookup had met the word. The script that found the bug still showed it, since its lookups all came in the first second after a rest. So each node now also reads the words every 8 s.

## The test

`a_floor_word_that_damage_has_raised_is_mended` in `crates/cli/tests/operations/damage.rs`. The model of the floor has no damage, so the argument above is not searched.

## What it costs, and what it does not cover

Lookups go to stewards for about 1.5 s after the word is first seen. A word that damage has lowered is not noticed.
