# Of two large values whose keys shared a tag, one could never be read

Date: 2027-01-07

Found by a tester of damage in the pool.

## How it showed

With no fault, two keys with the same shard and tag each held 200 KiB. `GET` of one answered `TRYAGAIN` every time.

## The cause

A batch has an allowance of bytes, and each record that a key tried was charged to it, also when it was the other key's. A key that was put off named the size of one record, so the
next round's allowance never fitted both. Any second try of one key, such as after its record had moved, was charged twice in the same way.

## The fix

A key reads one record at a time, so it now pays once, for the largest that it tries. A key with several candidates asks for the largest of them first, so the size that it names when it is
put off is enough.

## What lost

Refunding the charge when a record turns out to be another key's would have passed the tester's case. It fails when the first candidate is small and the second large, since the key
is then put off twice.

## The test

`collisions::large_values_whose_keys_share_a_tag_are_all_read` in `crates/cli/tests/operations`, which fails without the fix. It finds two such keys through the library: with an allowance of zero,
an absent key is put off exactly when it shares a tag with a stored one.

## The cost

Four bytes for each key of a batch that has an allowance.
