# With one coordinator down, a restart just after the pool lost power leaves no leader (partly open)

Date: 2027-01-07

## Who found it, and how it showed

A tester of the operator's tools found it. One of three coordinators is down, the pool loses power, and another restarts before the map has the new servers, which takes about 3 s. It stays in `asking`.
Nothing wrong is answered. Bringing the third back ends it, and so does `--vouch`.

## The cause

An entry may lie only in the folder of the one that is down and in that of the restarted one, which may be an older copy. The stamps were the only other witness, and they went with the pool.

## What does not work

Going on looks harmless, since every server in the map has lost its data. But the missing entries may have added other servers that hold all of it, or given out incarnations and segments that nodes still use.
The third would also return with committed entries that the others have overwritten. From the two that run, that history looks just like the harmless one.

A second look tried three kinds of evidence, by reasoning only. None is safe.

| Evidence | Why not |
|---|---|
| The restarted one is an heir, and its log ends where the survivor last saw it. | That shows that its predecessor is dead. An older copy of the folder ends there too. |
| The survivor ran on, and led. | It may have been cut off for the last moments. The other two need only an election and one commit, and it has no word from either for that time. |
| The survivor read the stamps until just before the power cut. | The same gap lies between its last reading and the cut. |

A bound on that gap would rest on how fast the others can commit, which nothing limits.

## The fix, of 2027-01-10

A process that restarts on its host has one more witness, which is that host's memory. Each run keeps a stamp in a file there, and raises it after each sync and before anything is acknowledged (`coordinator/src/stamps/host.rs`).
No copy of the folder has that file. An heir whose stamp is reached by its own log or a survivor's has lost nothing, so its restart is no more than a pause.
It goes by that only beside others that have run on, and any stamp that the pool does show must still be reached.

The times of the folder's own files were weighed as evidence too. A snapshot of the file system puts those back as well.

The case `restart_just_after_power_cut` failed in every run, and now holds.
`stamps::witnesses::the_host_tells_an_older_folder_from_the_last_when_the_pool_has_lost_power` has a survivor that is behind. The older copy waits, and the last folder goes on.

## What it cost, and what is left

- Each sync is followed by one write of 40 bytes to memory. The packaged unit has a runtime directory for the file.
- The stamp had [three faults of its own](stale-stamp-on-the-host.md), which are fixed.
- After a reboot, or in a new container, the host knows nothing. All that is left to read is then the same as with an older copy, so only the operator can say that the folder is whole. The case `reboot_just_after_power_cut` shows that wait.
