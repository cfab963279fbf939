# Fuzzing the parsers

Date: 2027-01-06

## The problem

The parsers had property tests, but nothing that follows coverage.

## Where the targets live

The usual fuzz folder is a workspace of its own, which no ordinary build compiles, so it rots. `tools/fuzz` is
a member instead. It depends on libFuzzer only under `cfg(fuzzing)`, so a stable toolchain lints it and runs
each target on a little noise. The Redis and file parsers are private to their crates, and are compiled into
it by path rather than made public.

## The first campaign

Each target ran on two cores of a busy host, with AddressSanitizer and overflow checks, on inputs of up to 64 KiB.

| Target | Seconds | Inputs | Edges covered | Failures |
|---|---|---|---|---|
| `handshake` | 187 | 8.2 million | 275 | 0 |
| `verbs` | 186 | 8.6 million | 239 | 0 |
| `peer` | 189 and 189 | 6.7 and 4.9 million | 2,198 | 0 |
| `coordinator` | 347 | 4.8 million | 5,035 | 0 |
| `batch` | 19 and 188 | 0.7 and 9.1 million | 1,900 | 1 in the first run, in the target |
| `redis` | 190 | 4.2 million | 544 | 0 |
| `files` | 181 and 180 | 93,000 and 158,000 | 4,737 | 0 |

The `batch` target asserted that noise is never a batch. libFuzzer sees the operands of comparisons, and
forged a checksum in 19 s. The target now takes that as a way in.

One real fault was found by reading, and shown with the `peer` target: a frame of 30,000 lists inside one another
overflowed the stack. Three minutes of fuzzing had missed it, since deeper nesting covers no new edge. A list
inside a list is now refused before it is read.

## What is left out

The targets stop at the parsers. They do not feed messages to a running node or coordinator, and do not reach
the arguments of Redis commands, which the front end's own tests mutate. `files` is slow, at 300 to 500 inputs a second.
