# A stale stamp on the host let an older folder vote, and a good one could be lost

Date: 2027-01-10

A reading of the [host's stamp](restart-just-after-power-cut.md) found three faults. Each was then shown with coordinators as separate processes.

| How it showed | Cause | Test in `stamps::host` |
|---|---|---|
| A coordinator runs under systemd, then by hand, and then under systemd with an older folder. With another one down and the pool out of power, it votes, although committed entries are missing. The other order does the same. | The middle run kept its stamp elsewhere, and the first run's still counted. | The two `a_run_*_voids_the_stamp_*` |
| A coordinator is killed during its start, in the same outage. Its next run waits for `--vouch`. | The old stamp was removed several syncs before the new one was made. | `a_run_that_is_killed_as_it_starts_leaves_a_stamp` |
| Each test cluster and each demo left a file for each coordinator in `/dev/shm`. | Nothing removed them. | `a_run_removes_the_files_of_seats_whose_folder_is_gone_or_is_now_its_own` |

All four tests failed before the fix.

## The fix

- Each seat has one *mark* in `/dev/shm`, which every user can overwrite (`coordinator/src/stamps/mark.rs`). A stamp counts only if the mark has its serial, and a run that cannot read that stamp writes a new serial.
  A missing mark voids the stamp, so whatever removes one costs only the shortcut.
- A new stamp is renamed over the old one, and the old bound stays in it until the start is over.
- The mark names the folder. A coordinator that has started removes the files of other seats that are over a minute old, if their folder is gone or is now its own.

Putting the directory into the seat was weighed and dropped. Every upgrade would then be a change of seat, and a survivor that was cut off for the middle run would still be misled.

## Under systemd

The unit ran under systemd 252, as the first process of private namespaces, with another coordinator down and the pool restarted each time.

| Unit | After `stop` and `start` | After SIGKILL |
|---|---|---|
| Before the mark | Ready | Ready |
| With the mark, and no `ExecStopPost` | Waits, since systemd removes the dynamic user's mark | Waits |
| As packaged, where root takes the mark over at each stop | Ready | Ready |

## What it cost, and what is left

- The unit has one more line, which runs `chown` as root.
- A local user can void a stamp. One who has noted an earlier serial can also make an earlier stamp count again, which matters only together with an older folder.
- A run in the host's network namespace that has a `/dev/shm` of its own cannot void the host's stamp.
- The last cluster's files stay until another coordinator starts on that host, or it reboots.
