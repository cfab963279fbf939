# A consumer that died lost the lines in its pipe

Date: 2027-01-10

Found by an independent test of the operator's tools.

## How it showed

The consumer of `tail --cursor --follow` was killed, and both were started again. It never got 331 of 401 spends, and no gap said so.

## The cause

`tail` saved the cursor once its write had returned. A pipe takes 64 KiB that nobody has read.

## The fix

With a cursor, `tail` waits until its pipe is empty. If the reader ends first, the cursor stays where it was.
A second independent test lost 392 of 402 lines through a pair of sockets, which some runtimes give a child for its output. Those are now waited for too.

## What cannot be fixed in `tail`

A pipe does not tell whether its reader has stored what it read, so a consumer that dies can still lose its own buffer. The manual gives two ways that are safe.

## The test

`feed::the_cursor_passes_no_line_that_a_dead_consumer_left_in_the_pipe`, which failed before the fix.

## The cost

A program that waits for `tail --cursor` to end before it reads the pipe now waits for ever. It already did with over 64 KiB of lines.
