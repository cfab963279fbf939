# A refund with its spend's id succeeded and refunded nothing

Date: 2027-01-08

Found by a tester who used the store as a bidder's author would.

## How it showed

`HS.SPEND budget 500 auction-1` left 500 of 1,000. `HS.INCRBY budget 500 auction-1` then answered 500 with no error, and the budget stayed at 500.
The store had led the user there: a negative spend was refused with "use HS.INCRBY to add to a budget", and the manual suggests the auction's name as the id.

## The cause

A stored id had its first reply and nothing of its request. A spend and an increment both reply with a number, so either one's reply passed for the other's.
No test could see it. The history checker required all attempts with one id to have the same action, and both traffic generators obeyed.

## The options

| Option | Bytes for an id | Why not |
|---|---|---|
| Hash the kind into the id, so that the refund applies | 29 | An id from 0.3.0 is a hash without a kind, so each write would have to look for two. An id that was reused by mistake would move money with no sign. |
| Store the kind and the amount, and refuse any difference | 37 | See below. |
| Store the kind and a few bits of the amount's hash | 29 | One wrong amount in eight or so would pass, which is no rule that a user can rely on. |
| **Store the kind, and refuse another kind** | 29 | Chosen. |

## Why another amount still gets the first reply

A second spend of another amount with the same id also succeeds and does not do what it asks, so we weighed refusing that too. We did not, for four reasons.

- The manual has promised since 0.2.0 that a repeat gets the first reply even with another amount, and programs may rest on it. The README's own bidder works its price out from a profile
  that can change, so a rerun of an auction can carry another amount. What that bidder needs to hear is that the auction has been charged.
- An error there is the more dangerous answer. Its natural reading is "not charged", and its natural remedy is a new id, which charges twice. No retry changes its kind, so that error has no such reading.
- It would not make reuse safe. Two real charges of the same amount under one id look like a repeat whatever is stored.
- It costs 8 bytes on 29, which is 0.6 GB more in each replica at a million ids a second, and ids of two sizes in records and chunks during an upgrade.

One change of amount is refused: that of its sign. `HS.INCRBY cap -1 id` after `HS.INCRBY cap 1 id` is the same broken undo with one command, so adding and subtracting are two kinds. Zero counts as adding.

## The fix

The byte that says how a write ended used three bits. Its upper four now hold the kind, which leaves twelve for commands to come, and the lower four have room for nine more errors.
An increment with a cap needs only a new kind, since its reply is a flag and a number. A spend from several fields has a longer reply, and will need further entries beside its id.

The whole entry already travelled with records, chunks, tombstones, moves and recoveries, and every path asks one function for its reply. So the check is in `Seen::reply_to` alone.
The refused write stores nothing, and the first write's repeats go on getting its reply. In a list only that step fails, as with any error about the value. Failing the whole list would be wrong for
the Redis port, which sends a connection's separate writes of one key as a list.

An id from 0.2.0 or 0.3.0 has zero for its kind. It answers all three kinds as it did, so its repeats stay safe, and a refund with it is still swallowed until it is forgotten, about 72 s after the upgrade.
Refusing those would have turned honest repeats into errors. An old node would misread the new byte, so this needs the formats of 0.4.0.

Two messages changed. The one for a negative spend says that a refund needs another id. The one for `MULTI` on two keys told users to keep their values in one hash, where `HS.SPEND` gives `WRONGTYPE`,
and now says how to charge several budgets. The manual's "repeat until it is answered" had no end, though a repeat after the id is forgotten applies again, so it now has one.

## The tests

The checker's rule is in `tools/history/src/attempts.rs`. A write that is turned away proves that another kind took the id before then, so it also makes an unknown write certain.
If two kinds both ended unknown and nothing settles it, the checker lets both apply, which is looser than the rule.

The simulator sends a write that undoes one id in eight with each of its repeats, so it races the first attempt and meets moves, failovers, chunks and tombstones. Its sabotage test fails with `Rule::IdHasOneUse` off.
The fault runner reuses one id in seven after each answer. Tests on real processes cover the library, pipelines, transactions and 100,000 ids through the double failure.

We first gave the new traffic to every scripted scenario of the simulator. That shifted their traces, and seed 0 of `the_lead_stays_with_the_coordinator_whose_group_reaches_all_data` then met the open bug that
`those_cuts_always_settle_in_time` counts on the same script: a server goes down again too late. It has nothing to do with ids, and it is still open. Scripts about other things now keep the traffic that they had,
and the random plans and the scripts about ids have the reuse.

## Ids of earlier releases, 2027-01-09

No fix can keep both promises. On 0.3.0, `SET k 1000` with `HS.SPEND k 500 a` leaves the same bytes as `SET k 0` with `HS.INCRBY k 500 a`. After the upgrade, `HS.INCRBY k 500 a` must be refused in the first case and answer 500 in the second.

Some endings do tell the kinds apart: only a spend is refused, and only an increment makes a key or applies with a negative result. Those ids now refuse the other kind.

## A refund with such an id is refused, 2027-01-10

A key's ids lie in the order of their writes, each with the number that it left. So an increment that meets an unclear id is now taken for its repeat only if its amount is the whole step from the id before.
Otherwise it gets `IdUnclear`, which changes nothing and says that a command with this id was applied. `IdReused` would have advised a new id, and so a second increment. A spend is refused if an increment of its amount explains the step.

The first version looked for the id before only in the same chunk, since a chunk begins with the last id of the one before. The upgrade test of 0.2.0 then had honest repeats refused. The steward now notes the last number of each such chunk (`steward/write/ids/seams.rs`).

The test is `a_refund_with_the_id_of_an_earlier_spend_is_refused` in `crates/cli/tests/operations/upgrade/scenarios.rs`.

The cost is that an honest repeat of an increment is refused if it was the first id of a key that existed, if it names another amount, or if a write without an id came just before it.
Two wrong answers remain: a spend that reuses an increment's id with no such step to go by, and a refund whose spend followed a top-up of just twice its amount. To end them, every repeat of an applied spend or increment would have to be refused across the upgrade, which is when clients repeat.
`a_spend_with_the_id_of_an_earlier_releases_only_increment_is_refused` in `crates/format/src/seen.rs` is expected to fail.
