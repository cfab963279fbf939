# Coordinators that started without the pool never checked their folders

Date: 2027-01-07

## Who found it, and how it showed

It was written down as a limit when [the seats](same-address-two-majorities.md) were built. A developer then reproduced it on the real programs, and a tester of the coordinators found a third form.

| All start out of reach of the pool, which then returns | Result |
|---|---|
| Two folders are older copies, and the third was behind. | 347 of 400 keys gave the old value, and 53 `DATALOSS`. |
| Copies of two folders run behind the addresses of processes that still run. | Both sides acknowledged writes, and 800 reads were wrong. |
| The same with one copy and one empty folder. | 246 to 800 wrong reads in 3 of 3 runs. |

## The cause

The folders were compared with the stamps once, at the start, and only with those that could be read. A power cut must not stop the coordinators, because only their log can make a pool anew.
So with nothing to read they went on, made settled claims, and stamped their own later term over the evidence.

## What was considered

These were compared by reasoning.

| Idea | Why not, or why |
|---|---|
| Wait in `asking` for the pool. | Servers that come back at other addresses could never be added. |
| Run as usual, but serve no node until the stamps have been compared. | The log forks meanwhile, and its later term overwrites a good folder that is brought back. |
| Every coordinator that cannot see begins a pending takeover. | One that alone is cut from the pool would hold up the rest at each cold start. |
| A majority that cannot see begins one. | Built. A pending takeover already serves nobody, stamps nothing and gives way to a better log. |

## The fix

A coordinator that reads under half of the servers says so in its roll calls (`coordinator/src/blind.rs`). It goes on once a majority takes part, and begins a pending takeover if a majority cannot see.
Where the predecessors may be a majority that still runs, exactly half is too few, since they could have the other half. Heirs have no such rivals, and skip the 3.5 s for old leases.

Two things had to follow. Any coordinator may now end a takeover, because its authors may be the ones that are cut from the pool. And a majority that is vouched for ends one,
or an entry that was stamped and never committed would have stopped the cluster for good. The metric `hotshard_coordinator_leading` is now 0 in every kind of doubt.

The first script for the copies showed nothing. Its originals dialled each other directly, so the copies looked like newcomers at other sockets, which were already held back. The first test made the same mistake.

## The tests

`crates/coordinator/tests/processes/stamps/blind.rs` has stale folders and a good one brought back, vouching after a refusal, a majority that cannot see beside one that can, and a power cut.
`stamps/seats.rs` has the copies, with none and with half of the pool.

Two older tests expected a node to be served by coordinators that had all started without a pool, which is the bug. One now restarts them in turn to cut them from the pool.
The other gives them restarted servers. What they assert is unchanged.

## What it cost, and what is left

- Coordinators that all restart while cut from the pool serve nobody, even if the nodes reach it.
- After a power cut of everything, no node is served until each server has restarted or been given up. That takes 3 s, and 3.5 s more after a reboot.
- After a reboot of most coordinators, a pool with half of its servers down serves nobody until one is restarted or removed.
- If one of them dies while the takeover is pending, the rest may be unable to replace restarted servers until it is back, since a fork stamps nothing.
- Heirs still go on with exactly half of the servers. To be misled, they need every folder stale and the later stamps only in the other half.
