# A late mend landed on damage that had come back

Date: 2027-01-10

## How it showed

A slot is wiped. Its steward's mend is delayed on the way, and the steward is paused. The heir mends the slot and changes the key, and the slot is wiped again.
The first mend then arrives, finds the zeros that it expects, and puts the old slot there. On real processes, 30 of 30 reads then gave a budget of 1,000 that had been set to 600.

It was the third bug with a late mend, after [one that outlived a lost slot](mend-outlives-a-lost-slot.md) and [one that outlived a replay](mend-outlives-a-replay.md).

## The cause

It is the ABA problem. Every other swap expects a cell with a version in it, and versions only rise. A mend expected damage, which has no version and can recur.

## Options

| Option | Verdict |
|---|---|
| The heir leaves damage alone until the old steward's connections are closed | Not built. A write to that key would wait for the sweep. And a steward can send one mend twice: if only the second is late, the heir sees no damage and goes on. |
| Send the mend with a read of the fence word | A server runs each verb by itself, so the mend cannot depend on that read. |
| Swap a unique placeholder in for the damage, and mend that | Chosen. |

## The fix

Damage that shows no version is first replaced by a placeholder, which holds the steward's incarnation and a count (`context/placeholder.rs`). It fails its check, so a late one only turns damage into other damage.
The mend follows a later read and its proof, and expects the placeholder. That was written once, so once anything has replaced it the mend can never land. A write-back that meets such damage does the same.

A cell with one flipped bit still has its version, and is mended at once. A placeholder there could destroy the last correctable copy.

The walk over a damaged table already read each flawed page again, so no new step was needed. The versions in a replay's ruins are gone, with the code that kept them from taking a round trip each: no mend expects a ruin any more.

## The tests

The case `late_mend_meets_the_same_damage` now delays the first swap in one run, and the swap with the old slot in another. Both gave 30 old values of 30 before, and none after.
`no_late_swap_brings_a_slot_back_when_the_same_damage_recurs` does the same to a steward alone.

## What it costs

A page with such damage is read three times and not twice. A write that meets it takes one more round trip.
