# TLS handshakes on a thread of their own

Date: 2027-01-10

## The problem

After a deployment, 1,000 clients connect at once. The port's one thread signed for each, and a connected client's `HS.MGET` with a deadline of 5 ms waited behind them all.

## Options

| Option | Verdict |
|---|---|
| One handshake in each turn | Not built. Every turn of the storm would still take a signature, which is several milliseconds with RSA-4096. |
| Another thread accepts, and hands over finished sessions | Not built. A client sends its first commands with its last message of the handshake. Those could then wait out a pause where the rules against late writes do not see them. |
| Another thread answers only the hello | Chosen. No command can come before that answer, and the socket, its time limit and its count stay where they were. |

## Result

The slowest `HS.MGET` during the storm, in one run each, with a development build on four cores of a busy host:

| Key | Before | After |
|---|---|---|
| RSA-2048 | 620 ms | 27 ms |
| RSA-4096 | 1,721 ms, and a `SET` failed | 24 ms |

What is left was not traced. The port's thread still reads each hello and writes each answer.
