# A second loss soon after a restore restored nothing

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

A timer dumped between `accept-loss` and the restore, so `budgets.dump` was nearly empty and a kept file had the data. The pool was lost again before the next timed dump. Following the manual then
loaded only `budgets.dump`, with exit 0, and 2,800 of 3,000 budgets stayed absent. `load` did name the kept file.

## The cause

The procedure ended without a dump, and called the kept files from before a restore obsolete.

## The fix

The procedure now ends with a dump, and says to keep the files until then. No program changed.

## The test

None in the project. The tester's control, which dumps once more after the restore, restores all 3,000.

## The cost

One more step in the manual.
