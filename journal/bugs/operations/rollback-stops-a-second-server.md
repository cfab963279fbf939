# A rollback under Kubernetes stopped a second memory server

Date: 2027-01-10

A trial of the manual's advice against a real StatefulSet controller found it.

## How it showed

With the settings that the manual gave, `kubectl rollout undo` in the middle of an update lost 3.5 to 4.1% of the keys, in three runs of three. The grace period was shorter than a drain, which the manual called safe.

## The cause

With `podManagementPolicy: Parallel`, the controller goes down from the highest ordinal, and waits only for unready pods above the one that it deletes. An undo makes the highest pod outdated again, so that is deleted at once, while a lower one has just come back empty. The controller deletes pods, and a disruption budget binds only evictions.

## The options

| Option | Why not |
|---|---|
| `OrderedReady`, which waits for all pods | A server is not ready before its cluster has formed, so the second pod would never be made. No pod is ready during a repair either, so a missing one would not be made again. |
| A grace period longer than any drain | The second server would then refuse to go. But nobody can name that time for a pool that lacks room, and one small number in a manifest would again lose data. |
| A script that deletes pods and waits for `/ready` | An update's script and a rollback's can run at once, and both see a ready pool. |
| **`OnDelete`, and a script that only asks for evictions** | Chosen. The API server takes evictions from the budget one at a time, so any number of scripts is safe, and so is `kubectl drain`. |

`roll` tries unready pods first. Otherwise a pod with a broken image would hold the budget for good.

## The test

The case `rollback_stops_a_second_server` runs the packaged manifest on a real etcd, API server and controllers. It undoes one update midway and one whose image is broken, and requires that no server stops while another is away or anything has a single copy.
With `--control` it uses `RollingUpdate`, and shows the bug.

The first versions of the control looked only at single copies, and showed the bug in one run of ten. The controller did stop a second server, but the small pool had been repaired by then.
