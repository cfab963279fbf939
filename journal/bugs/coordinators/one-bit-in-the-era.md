# One flipped bit in one memory server stopped every coordinator

Date: 2027-01-07

## Who found it, and how it showed

A tester of the core flipped one bit of the era in one of three servers. Within 3 s every coordinator said that others had taken over, and every key answered `TRYAGAIN`.
Restarting that server did not end it. No release had the era.

## The cause

The era was a bare word. Any one server's word was believed, and the highest was remembered for as long as the process ran.

## The fix

The era is part of the [stamp](restart-with-one-down.md), which has a checksum. A damaged stamp neither shuts anyone out nor assures anyone, and a coordinator that serves writes it again from
what the other servers show. Asking a majority of the servers would also have outvoted the bit, but then one server could no longer tell a replaced group the truth.

A server that the map knows is now also visited whatever its claim word says. The same tester flipped the claim, a fence and the word for leaving, and those cost at most one eviction.

## The tests

`stamps::a_damaged_stamp_shuts_nobody_out_and_is_mended` flips that bit under real processes, and `no_flipped_bit_is_believed` tries every bit.

## What it cost

32 more bytes in the unused part of each region's head.
