# Two leaders, when a replacement had its predecessor's address

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators' stamps found it. Coordinator 1 is listed by a virtual address. A site with 1, 2 and a node is cut off, and 1 is replaced behind the same address with an empty folder. The site then reaches the pool before it reaches the rest.
The tester saw two leaders and 271 to 800 wrong reads in 3 of 3 runs. With an address of its own, the replacement waited.

## The cause

It came with [the stamps](restart-with-one-down.md). The same dialled socket was taken as proof that the earlier run was dead. No era was raised, so both majorities stamped.
[Two empty folders behind their old addresses](emptied-folders-stay-newcomers.md) rested on the same mistake.

## What was considered

The first was drafted earlier. The others were compared by reasoning, and the last was built.

| Idea | Why not, or why |
|---|---|
| Every restart that relies on the pool is a takeover. | Only a newcomer ends one, and each plain restart would take over 3 s. |
| Only a run with its own folder may rely on the pool. | A copy of the folder behind the same address looks the same, and an empty folder would wait again. |
| The same boot and the lock on the same folder are the proof. | It says nothing of a run that had another folder in between. |
| Raise the era, and nothing more. | The coordinator that was away learns the era from the near site, and passes it on to the earlier run. The two are then a majority again. |
| A proof by the listening socket, and otherwise an era that travels with a claim to the id. | Built. |

## The fix

A *seat* is a hash of the boot id, the network namespace and the listening socket. The kernel gives it to one process at a time, whatever a proxy does. Each id's newest *claim* to a seat is kept in every folder.
A run in the claimed seat starts as before. Any other that relies on the pool raises the era, and waits out the old leases (`coordinator/src/seat.rs`). So do the members of a majority in new seats.
[The rules](../../../docs/internals/who-counts.md) are now written down in one place.

Three details came from looking for ways around it.

- The era is marked only after a majority has it on disk. Otherwise the loss of one folder would shut all out for good.
- It ends in random bits, and replaces only an era that the run knew. Two sides that raise it at once would otherwise both succeed.
- A claim that is made with the pool out of reach raises no era. A replaced majority that reboots could otherwise count its way past its successors.

One more hole was found by reading. An entry counted as witnessed if all the others had stored as much, even if they did not count the asker and had another log. They must now count it.

With all that, the tester's case gave no wrong answer, but still showed two leaders whenever the far site had the old one. Heartbeats need no stamp, so Raft kept it.
A leader now stops acting as one once it has seen a later era. The metric `hotshard_coordinator_leading` is also 0 while a leader cannot tell, as its grants to nodes already said.

## The tests

`crates/coordinator/tests/processes/stamps/seats.rs` puts proxies in front of real processes. It replaces one with an empty folder and with a copy, replaces two, has the third carry the era to the far site,
and starts all in new seats with and without a pool.

## What it cost, and what is left

- After a reboot or in a new container, a restart takes 3.5 s longer if it relies on the pool or if most coordinators are in new seats. If no majority serves meanwhile, neither does the store.
- The folder and the roll call carry the claims. The era is no longer a small number.
- Copies of a majority's folders that reached no majority of the servers shut nobody out. That [was fixed later](blind-start.md).
