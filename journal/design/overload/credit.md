# Credit from the steward, and windows that follow delay

Date: 2027-01-10

## The problem

Eight bidders loaded keys over links of 100 Mbit/s, which can carry about 200,000 puts a second. 0.5.0 stored 31,000, moved 1,493 shards and evicted 16 healthy nodes.
With 128 puts under way at each bidder in place of 8,192, the same build stored 181,000 and moved nothing. So the cause was the data under way.

An origin's window was a fixed weight that aged out after 20 ms, and knew nothing of stewards. The excess stood in sockets, where it held up leases. It then crossed the link to be refused, and the loader sent it again.
Six rules refused writes by delay, each by itself: at admission, in proportion to batches, for a swamped session, and in three lines at the steward.

## The design

- **Credit.** Each head of an origin's says how many bytes of writes it is owed replies for, and how many it has had. Each head of a steward's says how many it may have. They are totals, so a reconnect, a relay or a repeated frame needs no code, and an eviction ends them with the session.
- **One rule sizes it** (`channel/window.rs`), and sizes the log's appends and the [reads on each link](own-queues.md) too. A sample's queue is its round trip beyond the least, plus the wait at the steward for its thread or its log.
  Under a target the window grows by what is completed, ever less near the target. It is cut only when every sample of 50 ms was over the target.
- **Lines.** A write without credit waits at its origin, in a line for its steward. The same lines hold the writes of a steward that is out of reach, and the puts of a tight pool. A move sorts them anew.
- **Lanes.** Live writes count only each other against the credit, so they pass large and bulk ones. Any lane may send while it is owed under 1 KiB, so a value of 1 MiB gets through any credit.
  An origin whose line has only bulk writes gets a target of 10 ms, and others get 20.
- **Refusal.** Once a write has waited 0.5 s while its steward answered, its line is overloaded until it is empty. It then refuses live writes after 100 ms, and bulk ones after 500. A write that has lacked credit is not sent with under 1 s left, so it can outlast its steward.
  The rules that make an unknown write final are as they were.

This replaced three of the origin's five classes of admission, `shortage.rs`, the steward's three ways of shedding with their message, the test for a swamped session, and the library's own queue of large writes.

## Options

| Option | Verdict |
|---|---|
| Credit is what was completed in a fixed time | Not built. It is the old log window. A path that is longer than that time starves, and a shorter one queues for the rest of it. |
| Time whole writes at the origin | Not built. Pacing makes a write take 0.1 to 40 ms with no queue, so gathering would pass for load. The heads' echoes leave it out. |
| One equal share for all origins | Not built. It cannot see that one origin's own link is full. The steward's mean share only sets the least growth, which evens the shares out. |
| Stop inferring bulk work, and let callers declare it | Not done. `redis-cli --pipe` cannot declare anything, and a pipe that does not [yield](bulk-yields.md) makes auctions late. A wrong verdict no longer changes whether a write is refused early. |

## What each step gained

The simulator's `--links full`, seeds 0 to 15, has ports of 8 to 32 Mbit/s and values of 4,000 bytes.

| Build | Seeds that fail | Puts a second | Refused | Unknown | Evictions | Stale tables |
|---|---|---|---|---|---|---|
| 0.5.0 | 14 | 1,189 | 117,000 | 16,000 | 43 | 48 |
| Credit, with a burst of 256 KiB and a growth of 0.8 MB/s | 6 | 2,294 | 36,395 | 1,707 | 16 | 16 |
| Burst and growth in proportion to what the steward completes, and the log under the same rule | 0 | 2,598 | 38,475 | 0 | 0 | 0 |

The first constants suited 100 Mbit/s and were a quarter of a second on these ports. The refusals that are left are of loaders whose windows hold more than 0.5 s of their links.

On real links of 100 Mbit/s, credit alone stored 172,747 and 176,358 puts a second in two runs, with no move and no eviction.

These runs are of a release build on eight cores, with the day's other changes too, and before the first cut was halved. No healthy node was evicted.

| Links into eight bidders | Puts a second before they narrow | After | In 0.5.0 | Moves of 1,024 shards |
|---|---|---|---|---|
| All 100 Mbit/s | 1.35M, 1.29M, 1.35M | 208,808, 209,783, 209,255 | 31,000 | 0, 0, 0 |
| Seven of 300 Mbit/s and one of 32 | 1.25M, 1.19M, 1.21M | 524,785, 516,773, 561,320 | 23,000, 46,000 | 128, 163, 128 |

Credit alone did not cure the second: it gave 13,000 to 38,000. That also took a judge that empties the narrow node, and relays that do not flood its port.
On loopback, ten nodes loaded 990,000 keys a second against 1.04M with 0.5.0, and 633,000 against 590,000 with the node on its own thread, in one run each.

## What failed

- **The wait for credit as a sign of a slow steward.** Credit keeps the queue out of a narrow link, so we told the judge how long origins waited. But a closed loop piles up at whichever steward is slowest by any margin.
  A healthy node was emptied in a load on wide links, and the full links fell to 51,443 puts a second with 605 moves. The judge finds a narrow link by its round trips to the pool anyway.
- **A cut by the least round trip since the queue began.** A queue that is still growing shows too little then. Three cuts did not drain it, so it was taken for distance: 348 ms of queue, in a model with a path of 80 ms.
- **A cut down to the shortest round trip ever seen.** Once a path had become longer, each cut emptied the window, and 67% of the link was used.
- **Overload is a line that has not emptied for 0.5 s.** That is CoDel's test, but a caller that waits for its results keeps such a line for good. The simulator's first fill was refused after 194 ms, with no fault.
- **A whole cut at once.** A log has few round trips in 50 ms, and what it has in flight comes in lumps. Two late packets cut its window to nothing, again and again, and a put waited 800 ms in a pool with room. The first cut now only halves a window.
- **A cut that waits for a fresh round trip.** When a link narrows a hundredfold, that trip stands behind seconds of backlog, and replies keep the window full meanwhile. The window now also falls to four round trips of what is completed.

## What is left

- **Crowded hosts now cost updates.** Two hosts at a time lost 80% of their time in short pauses, for 3 s each. In 36 s, 7,363 updates were refused, and 1,854 once the first cut was halved. 0.5.0 refused none, but moved about 500 shards against 15.
  [It was traced later](windows-and-noise.md), and the rule changed. Our guess then: such a steward probably shows no prompt round trip for 50 ms, so its credit is cut although it could keep up. Time off the processor could be taken out of the samples.
- On a path of 80 ms, growth overshoots for a round trip, and the mean queue is 45 to 48 ms. On short paths it is the target.
- Credit doubles once in the time of a write. Beside a needed server that is 100 ms late, a long flood could so [still be refused](../../bugs/overload/refusals-beside-a-needed-slow-server.md).
- What is in flight when a link narrows must still pass it.
- A caller with a fixed window fills it with the keys of its slowest steward. No store can help that but by moving those shards.
