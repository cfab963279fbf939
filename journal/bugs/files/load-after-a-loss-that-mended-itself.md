# After a loss that mended itself, `load` brings a ledger's erased keys back (open)

Date: 2027-01-10

Found by the last run of the scripts of old bugs.

## How it shows

Two of six memory servers restart, and `status` shows a loss. A second later, the operator loads an earlier dump with `--if-absent`. It succeeds, and all 2,000 budgets that had been erased since the dump exist again.
`accept-loss` then says "Nothing is lost". It showed in 15 of 143 runs on crowded cores, and in 7 of 143 on 3378c6c9. In the others the load was refused, as it should be.

## The cause

This is from the commands' output. The loss had ended by itself before the load began, so no era lay between the dump and the load. `load` leaves a ledger's keys out only if one does.
We think that the two servers shared only tables, which their owners wrote anew.

## The fix

None was tried. `load` could leave a ledger's keys out of every dump of the same cluster, unless it is given `--ledger-keys`.

## The test

There is none yet.
