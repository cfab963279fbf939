# The log holds what the leader decided, and not what it was asked

Date: 2027-01-10

## The problem

Every coordinator carried out each command for itself. That chose servers for segments, dealt shards and drew circles, in about 4,000 lines that change in every release.
Two releases would have made different maps from one entry, and given them to nodes under the same version. So would one coordinator that replayed its log after a restart with another release.

## The options

| Option | Outcome |
|---|---|
| Keep every old rule, behind the cluster's version | Lost. That is what [the bridge](../operations/bridge.md) had just removed, and one missed gate splits the map. |
| Log the leader's checksum with the command, and fetch a snapshot on a mismatch | Not built. A changed policy would mismatch at every allocation. |
| Log only the choices, such as a pair of servers | Not built. The bookkeeping around them would still have to be frozen. |
| Log decisions only while the releases differ | Not built. A restart with another release replays entries from before, and the path would hardly ever run. |
| Always log the changed rows | Chosen. A command is no stored format any more. |

The map already had deltas. The difficulty was the rest of the state, above all the free holes of each server and the version that sealed each segment.

| How to find what changed | Outcome |
|---|---|
| Encode the state and compare bytes, or compare two copies | Not built. By a count of rows, that is milliseconds for each entry at full size. |
| Persistent trees, which skip what two versions share | Not built. Each use would change, for a dependency under another licence. |
| Compare the small parts with a shadow, and have the five large collections note their touched keys | Chosen. A macro names every field of a struct, so one that is forgotten does not compile. |

The counts that follow from the map are not logged. Each coordinator keeps them as it changes a row.

## Entries that are lost or late

Up to three entries are on their way at once, so the leader decides on a draft that is ahead of the log. A command was harmless when late, but a decision is right only for one state.
So it names that state by a checksum, and does nothing to any other.

A time-out after which the leader starts a new draft was dropped on paper: where commits take longer than it, each slow entry would void the next. The leader needs no timer.
It starts again when another leader's decision takes effect, or when one of its own comes back without effect, and then decides the waiting commands anew.

## The checksums

The earlier checksum was chained over the deltas. With decisions, that is the same everywhere by construction and shows nothing. So coordinators now compare a hash of the whole encoded state, at entries that are further apart the larger the state is.
That also shows a release that stores anything new before the upgrade is finalized.

| On a difference | Outcome |
|---|---|
| Put the leader's hash in the entry, and stop whoever differs | Not built. A leader that is wrong would stop all the others, and again at each replay. |
| Only one that differs from a majority exits, as before | Lost. With the third coordinator down, the two that differ both served. |
| Also serve no node until a majority has agreed since | Chosen. |

A difference is found only at the next hash, which at full size is some thousands of entries later. Until then a follower sends nodes the leader's own changes, but whole maps from its own copy, and it could come to lead.

## What it cost

The simulator's 371 tests, the 232 of the coordinators' model and the 122 with real coordinators passed unchanged. A build of the next release that places segments differently served beside this one without a difference.

`control` grew by about 230 lines with its tests, and the edits are 330 more in `format`. The hope that it would shrink was wrong: every rule is still needed, on the leader.
What could go next is the list of steps itself, since the leader's parts could now change the draft directly.

The leader holds one more copy of the state, which it makes for its first command. In the model, the longest call while 65,536 shards are formed rose from 160 and 174 ms of CPU time to 264 and 340 ms, in one run each with 16 and 128 nodes. No lease waits for that thread.
The cost of an entry, of that copy and of a hash in a pool of terabytes was not measured. The example `full_size` never ends its load, before or after this change: with 1 TB, the pool that it sizes is full first.
