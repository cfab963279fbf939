# The feed said what was asked, and not what happened

Date: 2027-01-09

Found by independent tests of the ledger.

## How it showed

`HPEXPIRE NX` named fields that it had left alone, `HGETDEL` was an expiry in 1970, and `hexpire` lacked its key's expiry. Pipelined `SET`s were missing, and pipelined `DECRBY`s were summed.

## The cause

A note was made from the request before it applied. The Redis port also folded the writes of one key, which an earlier change replaced by lists.

## The fix

The code that changes fields adds the effect to the note, and lines show that. Fields that keep or bring their own expiry, as with `HSETEX KEEPTTL` and `load`, have it in `field_expires_at_ms`.

The first draft replaced the request in the note. It was dropped before it ran, since the simulator pairs each note with a client's request.

## The test

`feed::replaying_the_feed_gives_the_values_and_expiries_of_the_store` replays every pair of 22 commands. `ledger::each_pipelined_write_of_one_key_has_its_own_line` covers pipelines.

## The cost

A note of such a write has its fields twice. Changes that 0.4.0 stored keep their old lines.
