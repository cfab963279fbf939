# One long hash made a whole dump unloadable

Date: 2027-01-09

Found by an independent test of the file tools.

## How it showed

`load` refused a dump with "a value is at most 1 MiB", and a JSON dump with "it is over 8 MiB long".

## The cause

A steward puts a mark of 10 bytes before a hash whose fields expire, and that counted when the hash came back. In JSON a byte can take six, and an expiring field's name comes twice.

## The fix

The limit does not count that mark, in a file or in any write, so older dumps load too. A line may have 13 MiB.

## The test

`files::dumps_of_the_longest_hashes_and_of_nothing_load`.

## The cost

None.
