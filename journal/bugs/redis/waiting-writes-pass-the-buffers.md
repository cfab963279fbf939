# Long writes that waited for their turn were in no budget

Date: 2027-01-09

Found by an independent test of the Redis port.

## How it showed

300 connections that each pipelined 32 `SET`s of 500 KB grew a node by 1.5 GiB.

## The cause

Each connection's window holds 16 MiB of values, and nothing bounded their sum.

## The fix

Connections share 128 MiB for unfinished writes, as they share the room for replies. Each may always have one command, so its own results wake it. If single writes fill the buffers, long ones get `TRYAGAIN`. No connection is closed for its unfinished writes, since that would not free those that the node has.

## The tests

`crates/redis/src/tests/long_writes.rs`, and `tools/known-issues/cases/waiting_writes_pass_the_buffers.py`, in which the node grew by 517 MiB. The node and its links hold copies of what the port counts.

## The cost

The wait in the socket counts against a write, so the tails of many deep pipelines can be refused.
