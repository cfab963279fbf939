# One budget for hedges

Date: 2027-01-10

**The problem.** On 73 machines, hedged reads rose from 104,000 a second at 8M lookups to 860,000 at 14M and 2.2M at 25M. They added to the overload that caused them.

There were five ways to ask twice, and three limits:

| What was repeated | After | Limit |
|---|---|---|
| The reader's reads on a stuck server | Twice the mean round trip | 1 byte in 32 |
| The same | 10 ms of silence | None |
| The reader's questions to an owner | Four times the least round trip and a slack | None |
| Other reads of segments | Twice the mean round trip | Another 1 byte in 32 |
| Appends | Eight times the usual queue | 1 MB a second |

A bare ping between those machines had a p99 of 14 to 73 ms, so 10 ms of silence was nothing unusual.

## What was built

- **One token bucket** (`channel/budget.rs`). Traffic earns a 32nd of its weight, which is its bytes and 256 for each verb. Every repeat pays.
- **The wait follows the link** (`channel/pool/tail.rs`). A hedge waits for about the 97th percentile of that link's round trips. A server counts as gone after four times that, within 10 and 100 ms, and only then are its reads moved beyond the budget.
- **New reads still avoid a server after 2 to 5 ms,** and an owner as soon as before. That sends nothing twice, so it needs no budget.

RFC 6298's mean and deviation were the first idea for the wait. But one pause of 500 ms would throw them off for many round trips, and the next pause would then not be hedged. The percentile moves by an eighth for one pause.

## What each step gained

The simulator ran three bidders at 1,500 auctions a second each, on the cloud network with ports of 100 Mbit/s, which is an overload.

| Build | Hedges for 100 verbs |
|---|---|
| 0.5.0 | 8.7 |
| The bucket for servers, with 2 MB, and the waits | 7.9 |
| Owners too | 7.9, in a run of half the length |
| The bucket's size follows the traffic | Under 5, which a test asserts |

**Two wrong guesses.** We took the 10 ms for the main cause. In this overload 77% of the repeats were of questions to owners: late servers sent the reader to the owners, whose answers came through the same full port.
And a bucket of fixed size, which a busy node needs for what is under way on one link, was seconds' worth of hedges for a slow one.

A 25th was tried first. With the bucket and the servers that were gone, that came to 5.07% of the verbs in one run.

With no overload, the auctions' p50 and p99 were 11.0 and 50 ms before, and 11.3 and 52 after the first step.
