# `top` took a whole core for ever once its terminal had closed

Date: 2027-01-09

Found by an independent test of the operator's tools.

## How it showed

After a hang-up, as when ssh drops, `top` ran on at 99% of a core and ignored SIGTERM.

## The cause

The terminal library's wait for a key never returns once the terminal has closed, and the same thread watched for signals.

## The fix

Keys are read on a thread of their own. The main thread ends on a signal, or when its output is no longer a terminal.

## The test

`watching::top_ends_when_its_terminal_closes` in `crates/cli/tests/operations`.

## The cost

One more thread.
