# Windows that tell a crowded host from a queue

Date: 2027-01-10

## The problem

[Windows that follow delay](credit.md) ended the collapse on full links. But on crowded hosts they [fell to nothing](../../measurements/refusals-on-crowded-hosts.md), and updates were refused at a light load.
Three things were wrong.

- The target was fixed, and a crowded host's round trips are over it most of the time.
- Any sender was cut, also one whose caller had little to send, and who so could not have made the queue.
- With no queue, a window came to twice what was in flight. A spell that made round trips ten times as long then held back a light sender.

## The design

It is in `channel/control/`.

- **The target allows for the spread.** It is at least four times the mean *fall* from one round trip to the next, up to five times its own value. A queue that builds or stands has no falls, and those after a cut do not count. On a quiet path nothing changes.
- **A queue must stand for five times the target,** and at least 50 ms.
- **Only a full window is cut.** One that is not has room for its rate through twelve times the round trip that the target allows.
- **Cuts that did not help are undone,** when the delay is taken for distance.
- **A stall is no narrowing.** The early cut for a path that has narrowed needs 150 ms of steady answers.
- **Bulk writes are greedy,** and their credit gets neither the room nor the undoing. It takes a delay for distance only after 16 cuts, not 3. The copier is greedy too, and pages of tables get none of a link's spare room.
- **More credit is tried before a refusal.** Once live writes have waited 50 ms, their origin says that it is *pressed*. The target is then 80 ms, and credit can double in that time. That ends when the line is empty or overloaded.

Writes were also refused in the same proportion as the last 256 batches, which swung between 0 and 99%. They now are only for the part beyond a quarter, over about a second.

## Options

A model has one link, whose round trip is 2 to 20 ms, and up to 70 more in every second spell of 400 ms. A light sender uses a twentieth of it.

| Rule | The light sender's longest wait | The share that one greedy sender uses | The queue of nine on a quiet link |
|---|---|---|---|
| The old one | 1,600 ms | 50% | 26 ms |
| Cut by half at most, after 500 ms, and undo it unless the delay fell | 192 ms | 94% | **236 ms** |
| The old cuts, with a target that follows the spread | 412 ms | 76% | 25 ms |
| Also never cut a window that is not full (chosen) | None | 71 to 78% | 28 ms |

**The second was our first choice, and it fails on a shared link.** One sender's cut changes little, so each in turn takes the others' queue for distance and adds its own. Deep cuts by all at once are what prevents that.

## What failed

The simulator's `--links full` has loaders on ports of 8 to 32 Mbit/s, and showed what the model did not.

| Tried | Result |
|---|---|
| Room to spare and undoing for bulk writes too | 1 to 3 seeds in 24 or 48 ended writes as `UNKNOWN`, where the old rule had none. Undoing was the main cause. |
| Credit that doubles in two of the link's round trips, not in a whole write's time | Updates' p99 beside the loaders was 839 ms against 436, with six times the retries. The late server's test passes without it. |
| Twice the bound on credit, and 32 KiB before anything is completed | No gain that showed |
| A floor under the cuts: an eighth of the window, or what the rate before them needs | After a link had narrowed 50 times, the floor kept a queue of 86 ms, which then passed for distance. |
| Taking a delay for distance only if it had not fallen during the cuts | A sender beside one with a raised base never raised its own, and starved. |
| Never taking a bulk load's delay for distance | The best tails: updates' p99 was 128 ms against 214. But a load over a path that has become longer would crawl for good. Hence the 16 cuts. |

## What each step gained

The simulator's `--links crowded` makes each host 10 to 70 ms later for 15% of the time, in spells of 50 to 500 ms. Four bidders begin at once with 1,000 auctions a second each, in four seeds.

| Build | Updates refused, of 153,000 | Their p99 |
|---|---|---|
| The old rule | 1,061 | 587 ms |
| The new windows and shedding | 116 | 403 ms |
| And pressed writes | None | 378 ms |

The 116 came in the first second, when a spell met credit that had yet to grow. In each build 12 to 16 batches were refused. `crowded_hosts_refuse_no_update` has these seeds.

Seeds 24 to 47 of `--links full` were run before pressed writes were added. No seed failed with either rule.

| Rule | Puts a second | Puts refused, and sent again | Updates' p99 | Lookups' p99 |
|---|---|---|---|---|
| Old | 2,989 | 64,669 | 214 ms | 248 ms |
| New | 2,966 | 79,758 | 147 ms | 159 ms |

On real links, before pressed writes, full ones carried 208,804 puts a second and those with a narrow one 535,078, as before. The hosts that took turns at being crowded refused no update, against 1,854. Each is one run.

## What is left

- **A bulk load from a crowded host [crawls](../../measurements/refusals-on-crowded-hosts.md#a-third-cluster).** Its credit keeps the tight rule. Presumably one prompt round trip now and then starts the 16 cuts anew, so the delay is never taken for distance.
  Next to try: a steward whose other origins show no queue knows that its own port is not full, and could give that origin the room of a live one.
- Senders that share a link share it unevenly, and one that has taken a queue for distance keeps it near 25 ms. The old rule did that too.
- A path that becomes 300 ms longer at once fills any window, and a light sender then waits 1.6 s in the model.
- A node sees no lost packets, though they are what sets a full port apart from a crowded host. The kernel has that count.
