# Waits began again with each leader

Date: 2027-01-07

**Found by** a tester of cut and flapping links.

**How it showed.** A node restarted, and then one of two memory servers did. Another node lost its link to the leader for 0.6 s every 3 s, so the lead kept changing hands.
One segment still had a single replica after 40 s and 13 leaders.

**Cause.** A recovered tail stays pinned for 5 s, and only sealed segments are repaired. The leader timed those 5 s in its own memory, and no leader lasted that long.

**The same mistake elsewhere.** We went through all that the leader keeps, and found six more:

| What began again | What that held up |
|---|---|
| The 2 s and more for a recoverer that gets nowhere, and their doubling | A dead node's shards |
| The 5 s for members that hold up a barrier together, or while they write | Their eviction, and the freeing of any memory |
| The 5 s for a stuck cleaning round, and their doubling | All cleaning and repair |
| The 2 s for a drain that stands still | Calling it off |
| The 3 s for which another process must answer at a server's address | The use of restarted servers that had last replicas, or a new address |
| Surveys and the count of growth, which only the leader that began a round was given | The choice of victims if rounds outlast leaders, and `Crowded` during a load |

**Fix.** The log already says when most of these waits begin, so every coordinator now times them from when it applies that entry (`ages.rs`). That is never sooner than the commit, so no wait is cut short.
What probes find was not in the log, and an unexpected process now is (`Step::Sight`). Stewards send surveys and growth to every coordinator, and each keeps the sum (`stock/mod.rs`).

A new leader still watches for 0.9 s before it evicts, replaces or abandons anything, since what it waits for may only have lacked a leader. One that has missed the last round's surveys drops its count, and begins as all leaders used to.

**What we left.** Waits of under a second, such as those for marking a server down, still begin again. So does what a shortage has learnt about packing, which only saves effort, and the verdict `Full` is in the map.
Coordinators that each restart more often than a wait lasts also begin it again.

**Considered.** We thought of putting a time into each entry, or of counting these waits in the map's uptime. The first needs clocks that agree, and the second would add an entry a second to an idle log.

**Tests.** `crates/control/tests/cluster/elections.rs` passes the lead on every 1.5 s during each wait but the drain's.

**Cost.** Surveys go to three coordinators and not to one. Each follower keeps two rounds' findings, at 20 bytes for each segment. The log has one more kind of step.
