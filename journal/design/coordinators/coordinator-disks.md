# A coordinator that does not trust its disk

> Partly replaced by [coordinator-restarts](coordinator-restarts.md). A restarted coordinator need not hear from all the others.

Date: 2027-01-05

All figures are from a 32-core Xeon VM with other work running, on loopback and one ext4 virtual disk.

## The problem

Raft assumes that a disk keeps what it acknowledged. Coordinators live on bidder hosts, which get
reimaged and restored. Say the leader and one follower hold an entry, and the follower comes back empty
while the leader is down. The two that lack the entry are a majority. If that entry allocated a
segment, the same bytes are given out twice.

`an_entry_left_on_one_disk_is_not_outvoted` and `no_log_below_the_floor_is_elected` stage this with
real processes. Each safeguard was switched off once, to see that a test notices:

| Switched off | Result |
|---|---|
| Waiting for all the others | Both tests fail; incarnation 1 is given out twice. |
| The floor on votes and campaigns | The second fails in the same way. |
| Pre-vote | A follower that cannot hear the leader raises the term. |
| The cap on leases | A coordinator that hears from no other goes on granting. |

The tests that merely restart each coordinator with an empty folder passed with either of the first two
off. They show that the restart works, and not that it is safe.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| Trust the disk, and refuse an empty one | An older copy cannot be told from a current one. |
| Rejoin under a new id by a membership change | It needs a leader, so it fails after all restart at once. Nodes count leases by id, so a change of voters would also have to change the lease quorum in step. |
| Ask a majority | Of three, the one that does not answer may hold the only copy. |
| Ask all the others | Chosen. A restart waits while another coordinator is away, which replacement and `--vouch` make up for. |

What came out of building it:

- **No bootstrap.** Raft's membership holds only the ids, so every log's first entry is the same, and an
  empty folder writes it unasked. The cluster is created by an ordinary command from the first leader.
  No code path decides that the cluster is new, so none can decide it wrongly.
- **A vote for nobody, not a higher vote.** A stored vote above the leader's would force an election
  at every restart. An uncommitted vote in the same term refuses other candidates and still accepts the
  leader. It needs openraft's standard leader id, with one leader in a term.
- **The floor must be able to fall.** A leader can report an entry that it has not synced, and then
  lose it. If both others restarted meanwhile, their floor is above every log for ever. Any complete set
  of answers is as good as the first, so the floor is the lowest of them. This was reasoned, not staged.
- **Two processes with one id.** A replaced coordinator may be merely cut off. It could go on granting a
  lease that its replacement reports as ended. Stopping grants after a timeout would delay every
  restarted coordinator's reports by that timeout. Instead a grant is backdated by the age of the last
  confirmation beyond 100 ms, which costs nothing in health and 100 ms at a start.

## The log's store

20,000 synced appends of 200 bytes, purged as the coordinator purges, in two runs. The program is in
a0a35b5, "Compare redb and fjall for the coordinator's log".

| Store | Median | p99 | Disk at the end |
|---|---|---|---|
| A plain file, never purged | 180, 141 µs | 382, 371 µs | 3.8 MiB |
| redb | 217, 193 µs | 497, 403 µs | 1.4 MiB |
| fjall | 85, 130 µs | 299, 330 µs | 5.3 MiB |

fjall is faster by 0.06 to 0.13 ms, against a budget of 2 to 3 ms for a commit. redb was chosen because
it reuses purged space at once, is one file and has no compaction threads.

With it, a proposal becomes a delta at the node in 0.85 ms (p99 1.6 ms; 80,000 in a row), of which a
write and sync is 0.45 ms with three coordinators on the one disk.

## Elections

openraft's follower waits for the maximum timeout and then for a random one, so its defaults of 150 and
300 ms would mean 450 to 600 ms. With 60 and 140 ms, a new leader is seen 236 ms after SIGKILL (worst of
30: 303 ms) and 46 ms after SIGTERM (worst 68 ms).

Such short timeouts fail on slow disks. With 400 ms added to every `fdatasync` by a preloaded library,
none of six clusters came to serve within 30 s: an election needs several syncs in a row, and each was
cut short by the next. Now a coordinator that has written a vote does not campaign for 3 to 6 times as
long as the write took, and the same clusters serve after about 5 s. A renewal on those disks still took
0.3 ms, connecting included (worst of 2,086: 1.1 ms).

The slow disks also showed a fault in draining. openraft's old leader campaigns again when its
successor is late, and it won in two of four runs. A drained coordinator now waits 3 s. What remains: on
such disks, a leader that gets SIGTERM exited before any other was known to lead in three of six runs.

A wrong guess: one test killed leaders until a given coordinator won, and once that never happened in
30 s. openraft draws a timeout at the start and again only when it campaigns, so one that draws a long
timeout can lose every race. The test now drains the rival.

## A fixture with addresses in it

Two runs of the tests never found their memory servers, and 260 runs of those tests alone did not repeat
it. The likely cause was another test, which ran a coordinator on the fixture folder. That folder holds
the addresses of the servers from the run that wrote it, and a leader claims any fresh server at an
address that it knows. The fixture is now opened and replayed without sockets. An old copy of a folder
that is started alone would do the same to an operator's fresh servers, unless the secrets differ.

## Memory

The first long run looked like a leak: 780 bytes for each commit, with the folder flat. It is the
history of deltas for nodes, and it levels off at 64 MB once that holds its 65,536 changes.
