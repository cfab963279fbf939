# The loss of the only folder with an open entry stops the coordinators (open)

Date: 2027-01-10

## How it showed

It was left by the fix for [a stale map](replace-serves-stale-map.md). All coordinators lose power when a follower has stored and stamped an entry that the leader has not yet stored. That follower loses its folder, and the other two wait for `--vouch`.

## Why the coordinators must wait

Take a second history. The leader stores the entry too, commits it, and tells a node, which acts on it. Then all lose power, the follower loses its folder, and the leader comes back with a copy from just before the entry.
An older copy is allowed, and the power cut has taken the [hosts' stamps](restart-just-after-power-cut.md). So both histories leave the same folders and the same stamps.
Going on in the first means going on in the second, without a committed entry. That may have evicted a steward or given a segment out.

So no rule for restarts can mend it. Only a change to every commit could keep the first history from arising, and neither of these was built.

| Change | Cost |
|---|---|
| An entry is stamped only once two folders have it. | A follower must first hear that from the leader or the other follower, which is one more round trip. |
| Nobody acts on an entry until the pool knows that it is committed. | One more round trip to half of the pool, and a new word in each stamp |

The case would still wait under the first, since it makes its state by putting an older copy back.

## What was done

`status` said only to bring a folder back. It now also names `--vouch`, and when that is safe. The case `lost_folder_had_an_open_entry` shows the wait.
