# A systemd unit counted as started before its process was ready

Date: 2027-01-09

Found by an independent test of the packaging.

## How it showed

In about one start of twelve, a unit was active while its `/ready` answered 503, so `systemctl restart` let the next host follow. The ledger's unit never waited.

## The cause

The wait ends when `kill -0` fails on the main process. systemd could begin it while that process still ran as root, and the signal was then refused. The ledger's unit had no wait at all.

## The fix

Every unit has `Type=exec`, and the ledger's has the same wait as the others.

## The test

`settings::every_packaged_unit_waits_until_its_process_is_ready` in `crates/cli/tests/operations`. It reads the files, and boots no host.

## The cost

Starting a ledger before its cluster serves needs `--no-block`.
