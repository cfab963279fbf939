# With one coordinator and half of the servers down, another coordinator's restart stops the store (partly open)

Date: 2027-01-08

## Who found it, and how it showed

A tester of the core found it. One of three coordinators and one of two servers are down, and reads are served. A second coordinator restarts with its own folder, and stays in `asking`.
Nothing wrong is answered. `--vouch` ends it, and so does the return of either process.

## The cause

An entry needs a stamp in half of the servers, so a coordinator that restarts must read more than half. An entry may lie only in the dead coordinator's folder, the dead server's stamp,
and the restarted one's folder, which may be an older copy.

## What does not work

Both ideas were weighed by reasoning, and neither was built.

- The survivor saw the other two go down long before the restart. But they may have come back while it was cut off, and it cannot show that they did not.
- Once the map has a server down, stamps could count only in the others. But if the remaining server then dies and the first returns, no entry could mark it up again while a coordinator is away.
  That trades this outage for one which `--vouch` does not end.

## The fix, of 2027-01-10

A coordinator that restarts on its host goes by [the host's stamp](restart-just-after-power-cut.md), and the case `restart_with_half_the_pool` holds.
After a reboot it still waits. It cannot then show that its folder is whole, nor that its predecessor is dead, and the other half of the servers would be enough for that one.
