# How a memory server starts, stops and is recognised

Date: 2027-01-06

## The problem

Three ordinary events lost data on 02224e8, with no process crashing.

| Event | What happened |
|---|---|
| A rolling restart, with `--advertise` spelt otherwise than in the coordinators' list | Each server looked itself up by name, found nothing and exited at once. A server also stopped when its drain was refused or seemed to stall for 30 s, and on SIGHUP. |
| Two names swapped for a second | The probe saw another incarnation at each address, took both for restarts and dropped both servers for good. |
| A region larger than its host or cgroup allows | Nothing, until the pool filled. Servers fill evenly, so they would then be killed together. |

## Stopping

| Option | Outcome |
|---|---|
| Ask the coordinators by incarnation, on the admin link | Not built. A server without `--coordinators` could never learn that it had been drained, so it would have to stop blindly or never. It also ties servers to the version of the admin link, which is why the last release's servers cannot drain themselves after this upgrade. |
| Ask through the region | Chosen. The server sets a word, which the leader's probe reads five times a second anyway. The probe writes back why the drain is refused, or the cluster's id once the server has left the map. |

The release needs no fresh leader: a removed incarnation is never used again, so whoever has seen the
removal may announce it. A server that no cluster has claimed stops at once. With 300,000 keys on four
servers, a stop took 1.5 to 1.8 s in four tries.

The price is that a server whose cluster has ended waits for a second signal. It cannot tell that from
coordinators that are about to come back, and only one of the two mistakes can be undone.

SIGHUP could also have been ignored, as many daemons do. It used to end the process, so it still does, after
the same drain. It never counts as the second signal, and stays ignored under `nohup`.

## Recognising

A new incarnation at an address is a restart or a wrong name, and the handshake cannot say which.

| Option | Outcome |
|---|---|
| Never drop a server that holds something; add the newcomer beside it | Not built. Nodes would keep dialling the old row, reach the newcomer, and each such handshake closes the node's good link to it. Keys whose copies are really gone would also never answer `DATALOSS`. |
| Put a hash of the host into the incarnation | Not built. Containers and cloned machines share every host name and id that also survives a reboot. |
| Weigh the evidence by what a mistake would cost | Chosen. |

A server is given up only if the nodes have lost it too, no other address leads to it, and a process that the cluster
has never had answers in its place.

| The newcomer answers at | The server holds no last copy | It holds one |
|---|---|---|
| The same IP address and port | At once | After 3 s |
| Another, or one that this leader never saw the name lead to | After 3 s | Only by an operator |

The first version dropped the old server, and claimed and added the new one a probe later. In those 200 ms a pool
that was 76% full was judged full, and the model counted 103 refused puts. Now the claim comes first, and one
command drops and adds.

## Memory

Locking the region with `mlock` would need a raised limit, and past a cgroup's limit it gets the process killed
just as touching does. So the server reads what the host and each enclosing cgroup have left, counting the page cache as
free, and then touches its pages 8 MiB at a time, checking again before each step. Servers that start together thus refuse
rather than get killed. `MADV_POPULATE_WRITE` was dropped, since a default cannot require Linux 5.14.

`--no-prefault` keeps the old way, for tests that run many clusters at once and store little.
