# Open transactions took five times the port's buffers

Date: 2027-01-09

## How it showed

An independent test of the clients sent `MULTI` and 9,000 short commands on each of 800 connections. The node grew by 2,462 MiB, counted 20 MiB of buffers, and closed nobody.

## The cause

One count served both for the limit of 1.25 MiB and for the buffers. It had only the arguments, which are 3 bytes for a command whose step and reply take hundreds.

## The fix

`Transaction::bytes` adds the room of the steps and the replies. In three runs of that test the node grew by 488 to 526 MiB, and closed 669 connections.
That is also the cost: such clients are now closed, as the manual says.

That first fix still took the arguments' length for what a step points to. An independent test of it sent `HSET`s of 400 short fields, and grew a node by 1.3 GiB while it counted 499 MiB.
A step now counts its encoded fields twice, since their list grows by doubling.

## The test

`an_open_transaction_counts_with_the_memory_of_its_steps` and `an_open_transaction_counts_the_framing_of_its_fields`, in the port's own tests.

## What is left

A later test of the clients found that the values of writes which wait for their turn are bounded only for each connection. `tools/known-issues/cases/waiting_writes_pass_the_buffers.py` shows it.
