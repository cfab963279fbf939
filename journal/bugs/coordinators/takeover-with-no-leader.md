# A pending takeover never ended if a coordinator died before the election (partly open)

Date: 2027-01-10

## Who found it, and how it showed

An independent test of the coordinators found it, and 0.4.0 has it too. All three restart while most servers are out of reach, and one dies before the election. The servers come back.
The other two had no leader 40 s later, in 5 of 5 runs. No answer was wrong.

## The cause

During a pending takeover nothing is stamped, so a vote needs every coordinator. Only one that had caught up tried to end the takeover, and catching up needs a leader.

## The fix

A coordinator whose folder names the pool tries from the start (`era::finish_early`). It makes the same check as one that has caught up.

## The test

`stamps::blind::two_end_a_takeover_although_the_third_has_died_before_an_election`.

## What is left

If both restart again before the servers are back, they wait for the third, for `replace`, or for `--vouch` on both. The pool cannot answer for the absent one, since the entries of a pending takeover are not stamped.
No fix was tried. The case `restart_in_a_pending_takeover` shows the wait.
