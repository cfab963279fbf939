# With 80 ms between coordinators, a failover took 3 to 5 s

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators put proxies with a round trip of 80 ms between them, which the manual allows, and killed the leader, a node and a memory server together.
Every key was served after 2.9 to 5.3 s, where 2 s are promised.

## The causes, and the fix

| Cause | Fix |
|---|---|
| Raft takes a new client for each pre-vote, vote and stream, and each dialled afresh. That is three round trips or more before the call, which outlasts the election timeout. | Four links to each other coordinator are kept open and renewed (`peer/spares.rs`). |
| The followers' timeouts differ by less than a round trip, so they split the vote, and each campaign was cut short by the next. | They campaign in the order of their ids, two round trips apart, and a campaign gets two to five round trips to end (`turns.rs`). |
| Raft announces each commit with a call of its own, and the next entry waited for that call's answer. An eviction and a recovery are a chain of commits, each of two round trips. | Up to three calls are on their way at once (`peer/pipeline.rs`). |

The first two went in together, and gave 1.5 to 2.2 s. That was taken for enough after one run, until a third run failed. The logs then showed an election of 0.55 s and
180 ms between decisions, which led to the third. With it, 15 kills took 1.3 to 1.8 s on a busy machine. Without any delay they take 0.5 s.

Longer election timeouts would also have ended the split votes, but every cluster would have paid for them. The turns and the pipeline apply only if the round trip is some tens of milliseconds.
The callee syncs each call by itself, so near coordinators with slow disks do better when entries gather.

## The tests

`fitness::an_election_opens_no_link` refuses new connections and kills the leader. `far::a_commit_that_follows_another_takes_one_round_trip` runs real processes behind proxies, and also has them elect.
No test of its own shows the turns.

## What it cost

Each coordinator holds four more connections to each other one, and renews one of them four times a second. A far follower with a high id waits up to six round trips longer to campaign if those before it cannot win.
A failover still takes about twelve round trips, so it passes 2 s as the round trip nears the manual's limit of 140 ms.
