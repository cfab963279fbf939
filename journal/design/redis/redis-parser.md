# Parsing Redis commands: `redis-protocol` or a parser of our own

Date: 2027-01-05

## The problem

One thread parses every command of a node's Redis clients. It also has to refuse an oversized command
from its announced length, before the bytes arrive, and accept inline commands.

## The options

`redis-protocol` 6.0.0, through `decode_range`, its decoder that does not copy, against
`crates/redis/src/resp/parse.rs`. Each figure is the time for one command, in three runs on a shared
32-core Xeon VM that was also compiling:

```sh
cargo test --release -p hotshard-redis --lib speed_beside -- --ignored --nocapture
```

| Command | Own parser | `redis-protocol` |
|---|---|---|
| `GET` | 38, 23, 22 ns | 115, 81, 81 ns |
| `SET` of 375 bytes | 38, 38, 38 ns | 128, 103, 102 ns |
| `MGET` of 20 keys | 221, 215, 215 ns | 497, 495, 496 ns |
| `MGET` of 10,000 keys, arriving 1,460 bytes at a time | 95, 95, 102 µs | 20.4, 20.4, 20.4 ms |

## The choice

Our own, for the last row. On an auction's `MGET` the library would cost 14 ns more for each key, which
alone would not justify a parser. But it keeps no state between calls, so it starts a command again at
each read, and the time grows with the square of the command's length. One legal command from a slow
link would take 20 ms of the thread that serves 2 ms auctions.

For the same reason it cannot say how long an unfinished command claims to be, so the limits would have
needed a second parser in front of it. That version was not built: the library was measured on its own
and was never wired into the front end.

It stays as the reference in the tests. Commands that it encodes must parse back to the same words, and
on 100,000 damaged streams, whatever array our parser accepts first, it must read the same way.
