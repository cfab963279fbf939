# With one coordinator down, a restart just after the pool lost power leaves no leader (open)

Date: 2027-01-07

## Who found it, and how it showed

A tester of the operator's tools found it. One of three coordinators is down, the pool loses power, and another restarts before the map has the new servers, which takes about 3 s. It stays in `asking`.
Nothing wrong is answered. Bringing the third back ends it, and so does `--vouch`.

## The cause

An entry may lie only in the folder of the one that is down and in that of the restarted one, which may be an older copy. The stamps were the only other witness, and they went with the pool.

## Why it was not fixed

Going on looks harmless, since every server in the map has lost its data. But the missing entries may have added other servers that hold all of it, or given out incarnations and segments that nodes still use.
The third would also return with committed entries that the others have overwritten. From the two that run, that history looks just like the harmless one.

A second look tried three kinds of evidence, by reasoning only. None is safe.

| Evidence | Why not |
|---|---|
| The restarted one is an heir, and its log ends where the survivor last saw it. | That shows that its predecessor is dead. An older copy of the folder ends there too. |
| The survivor ran on, and led. | It may have been cut off for the last moments. The other two need only an election and one commit, and it has no word from either for that time. |
| The survivor read the stamps until just before the power cut. | The same gap lies between its last reading and the cut. |

A bound on that gap would rest on how fast the others can commit, which nothing limits. So only the operator can say that the folder is whole, and that is `--vouch`.

`tools/known-issues/cases/restart_just_after_power_cut.py` shows it.
