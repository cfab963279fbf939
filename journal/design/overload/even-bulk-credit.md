# A full steward is shared evenly among loaders

Date: 2027-01-10

## The problem

Four bidders loaded keys on separate machines. At one full steward, an origin stored 213,000 puts a second and three others 11,000 to 36,000. Their other puts timed out in their lines.
A load ends with its slowest loader, so that one sets its time.

The simulator shows it with one steward whose thread is full, and four loaders with 2,048 puts under way each. We found two causes, the second in a trace of a build that cured the first.

- **A lead is kept.** All origins see the same wait at the steward, and credit grows and is cut in proportion to what each completes.
- **The leader is never cut.** It has all its caller's puts under way, which is less than its credit. Only a full window is cut, so the others gave way, down to a twentieth of its credit.

## The design

All of it is in the steward's grants, and only for origins that have nothing but bulk writes waiting.

- **Blame.** An origin's share of the steward's wait is scaled by what it is owed, over the mean of all bulk origins, from a quarter to four times. Those with less so grow while the others are cut.
- **A limit.** While writes wait over 10 ms at the steward, no credit stays above that mean, whether it is filled or not.
- **The mean is weighted by itself,** as the sum of the squares over the sum. An origin with a narrow link or little to send then takes little from the others' level, and a lone loader meets only its own.
- Credit's upper bound is at least the mean of what the bulk origins complete. It was the mean of all members, which is small when few of them load.

## What each part gained

Each cell has the most puts of a loader over the least, in six seeds of 3 s. Then come all puts that were completed and refused. Commit 54532574 has the switches, and the last part of the design is on in all rows but the first.

| Rule | A step takes 20 µs | A step takes 50 µs |
|---|---|---|
| Before | 1.5 to 3.8. 559,450 and 7,551 | 1.8 to 4.6. 342,821 and 21,023 |
| Blame | | 1.4 to 4.2. 348,120 and 13,523 |
| A limit from 20 ms | | 1.5 to 3.0. 338,373 and 17,881 |
| Both | | 1.4 to 2.1. 390,109 and 11,918 |
| **Both, with the limit from 10 ms** | 1.4 to 1.6. 548,516 and 1,193 | 1.6 to 2.2. 358,866 and 10,921 |
| The same, and the limit is up to half lower for an origin that completes more than the plain mean | 1.2 to 1.5. 574,538 and 132 | 1.3 to 2.4. 349,783 and 11,067 |
| That without blame | 1.3 to 1.6. 566,760 and 365 | 1.4 to 3.4. 346,309 and 15,195 |

The last but one is a little more even. It was not kept, since one narrow origin lowers a plain mean, and no run had such an origin.
Our first guess was blame alone. It left the leader's lead, because of the second cause.

**Where all stewards are alike, it makes a load up to 8% slower.** These are seconds on one quiet machine, where loaders already ended together. It has not run on separate machines.

| Load | Before | With the rule |
|---|---|---|
| 4M small keys, ten nodes | 1.6 to 1.9 | 1.7 to 2.0 |
| 12M keys, ten nodes | 4.54, 4.43, 4.54 | 4.66, 4.88 |
| 12M keys, four nodes | 9.34, 9.56, 10.70 | 9.45, 9.52, 10.82 |

## What is left

- It evens out credit and not rates, so an origin with a shorter round trip still gets more. That is most of all the one on the steward's own node.
- A queue in the steward's port is no wait at the steward, so origins that share a full port are as uneven as before.
- The steward's wait came to 100 to 240 ms in the trace, against a target of 20. Its own swings count as the path's spread, which raises the target.
