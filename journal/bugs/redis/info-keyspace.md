# `INFO keyspace` gave an old count or zero

Date: 2027-01-07

Found by a tester of the Redis port.

## How it showed

While no count could end, `INFO keyspace` gave 100 for 1,000 keys on one node and an empty store on another, with no error.

## The cause

Every failed count was replaced by the last one, or by zero, even when the section had been asked for by name.

## The fix

`INFO keyspace`, `INFO all` and `INFO everything` fail when their count does. Plain `INFO` must keep working, since clients send it to see whether a server is ready. It may give the last
count, as documented, and with none it leaves the section out, because an empty section means no keys.

## The test

`counting::a_count_that_fails_is_never_shown_as_fresh_or_as_zero` in `crates/redis/src/tests`, which fails without the fix.

## The cost

A monitor that sends `INFO all` gets `TRYAGAIN` while any shard is not served.
