# How many others a restarted coordinator must hear from

> Partly replaced by [restart-with-one-down](../../bugs/coordinators/restart-with-one-down.md). The memory servers are witnesses too, so three coordinators can be helped.

Date: 2027-01-06

A coordinator [does not trust its folder](coordinator-disks.md), and so waited for all the others. With one
down, a second that restarted stayed out until someone vouched for it. Of three that is a majority lost,
and five did no better at the next restart.

## The count

Whatever an earlier run helped to decide, a majority decided. The answers must include another member of
every such majority. That takes both others of three, and three of the four others of five. So three
coordinators cannot be helped: an entry may lie only on the one that is down and on the folder that may be
an old copy. The package now has five. The memory servers later became [a further witness](../../bugs/coordinators/restart-with-one-down.md).

Three answers count only from coordinators that have themselves finished asking, since one that is still
asking may have forgotten too. If two restart together while a third is down, they wait. They may be the
only ones that had an entry.

## Why the count is not enough

Call the restarted one A, the absent one X, and the three that answer the *witnesses*. Every majority
includes a witness. But X may hold a word from A's earlier run that has not yet become a majority, and
complete it later. An earlier run may even be alive, on a replaced host that only X still reaches.

| What X could do | What stops it | Code |
|---|---|---|
| Lead, hold A's acknowledgement of an entry, and commit it with one more after the witnesses have answered without it | The witnesses must include the leader of their newest term. If X leads, A waits until they have elected another, which they can do alone. That leader's log has every entry that can still be committed, and its end is A's floor. | `restart::suffice` |
| Campaign in a term that no witness has seen, hold A's vote, and win with a witness's while A votes again | A vote comes with the run that the voter takes for each coordinator. The witness names A's new run and the old vote names the old one, so the candidate does not count them together. | `peer/ballot.rs` |
| Win a later term, and count acknowledgements from an earlier run that is still alive | A run answers Raft only while two others have confirmed it in the last 560 ms. One of any two is a witness. A uses only answers that it asked for 700 ms after the last witness had met it, which leaves room for the clocks. | `restart::may_be_replaced` |
| Keep that earlier run confirmed, so that it grants a lease that A reports as ended | Grants were already cut short by the age of the last confirmation. It is now the age of the second newest. | `Roster::unconfirmed_for` |

An old or empty folder changes none of this, because nothing above reads A's folder. A grants no lease until
it has applied up to its floor, so it knows every eviction that its earlier run knew. It takes every member
to have been granted a lease at its own start, as before.

When all four others answer, the old rule applies and nobody waits the 700 ms.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| Three answers and nothing else | The first two rows of the table lose an entry or elect two leaders. |
| The witnesses retire X's run, and X must start again | It is simple to prove. But if only the link between A and X is cut, each retires the other for ever. |
| A abstains from the next term too | It needs a bound on X's term, which pre-votes do not give, and each restart would cost a failed election later. |
| Wait out every campaign by the clock | A vote may take 2 s on a slow disk. A restart would take 4 s, in which a second one leaves both waiting. |
| The leader's answer, a check of votes, and a short wait | Chosen. |

## What it assumes and costs

- The third row uses clocks, within the bounds that leases already need. It matters only if a replaced
  process is still running.
- The lists of addresses lead to the present process. Two coordinators that both restart with a list that
  leads to a replaced one, which runs and reaches only them, would confirm it.
- Of five, a coordinator that can call fewer than two others takes no part, even if the leader reaches it.

The tests with processes stage the lost folders, the waiting pair and the leases. The races of the first
three rows are checked only by unit tests of each rule. The simulator models Raft and does not run this code.

## Names

A lookup ran inside each attempt to connect, which is given up after 700 ms. So a resolver that took 1 s
stopped every new link: elections, probes and nodes' reconnections. Longer limits would have made every
failover wait for the resolver. Now a process dials the last addresses that it found, and looks the name up
again on the side. The price is that the first attempt after a name has changed goes to the old address.
