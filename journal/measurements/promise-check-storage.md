# Do the inventory, twins and the ledger keep the promises?

2027-01-08. Someone who wrote none of them read that code, and then recorded what clients sent and got while processes failed.
Cleaning and repair held. `restore` gave four kinds of wrong answer, and an upgrade left large values unreadable. All five are fixed.

## The promises, and how each was checked

The real programs ran in network namespaces, on three cores of a busy machine. So nothing here checks a limit on time.

| Promise | Check | Result |
|---|---|---|
| An acknowledged write survives a node and a server, and again after repair. No read gives an older value. | *Churn* | Held |
| The feed has each change once and in order, and no gap after a move, a death, one lost server or a restart of the ledger. | Churn | Held |
| A spend is in the restored balance and gives its first reply, or is in neither. | *Exchange* | Broken in two ways |
| `restore` replaces no live value. | Exchange | Held |
| A damaged folder gives an error, and never a wrong balance. | *Damage* | Broken |
| A ledger that is away or has a full disk stops no write and does not fill the pool. | *Full pool* | Held |
| What an earlier release stored opens whole. | The 66 upgrade tests | 19 failed |

**Churn.** Four clients put, deleted and read 120,000 keys of 40 to 6,000 bytes, a few much more often than the rest, and spent with ids.
Each key had one writer, so each read had a known set of right answers. The cluster had 3 nodes, a ledger and 5 servers of 160 MiB.
Faults were drawn from: kill a server, a node, both, a node during repair or the ledger; drain a server; stop a node; pause a server; cut a node off.
At the end one more server was killed, and every key was read. One run gave each node 256 MiB, and one 3 MiB.
Together they had 46 faults, 1.8 million answers, 756 cleaned and 523 repaired segments, and 9,602 spends. No answer was wrong, and the feed had every spend.

**Exchange.** Six bidders spent on six budgets, repeated a quarter of their recent ids, and retried after every error.
Then the pool died, alone, with the nodes or with everything, or 3 of 6 servers and a node did. The README's recipe followed while the bidders ran on.
Every reply to an id was compared with its other replies and with the feed.

**Damage.** A folder held 3,022 keys of every kind, some from a scan and most from the feed. One of its files got a flipped bit or zeros, or was cut short or deleted.
It was then restored, and a sample with every kind of key was compared. Of 81 trials, 62 were right, 18 were refused with nothing stored, and one was wrong.

**Full pool.** Followed keys filled the pool until `OOM`, and were overwritten for 20 s, read and deleted. The ledger was absent, running, paused or out of disk.
No value was wrong, and as many keys fitted to within 3%. With servers of 128 MiB and a running ledger, 500 of 32,250 overwrites got `OOM`, and none did without one.
With 384 MiB none did. A guess at the cause is the feed's open segments, for which the ceiling leaves no room.

## What was wrong

### A charged spend was answered as refused

`restore` sends a key's ids in lists of 4,000, and the first list took away the mark of lost ids. A repeat that came before the last list
found no id and no budget. It was answered with 0, and that reply was remembered. Each of three runs had 46 to 69 such refusals, and five runs since have had none.

Sending the value first would charge those repeats twice. A flag in the steward's memory would not outlast a move.
So the first list now swaps the mark for a chunk that was never written. The key then refuses unknown ids by the rule for lost chunks, until the restore ends.

### A budget that survived was charged twice

A key's record can outlive its chunks of ids. A restore let every followed key pass over lost ids, but the ledger lacks the last spends, and the surviving balance has them.
With the ledger paused for the last 0.5 s, 215 spends were charged twice. With the fix, none was.

| Option | Verdict |
|---|---|
| Refuse all ids on such keys until the lost ones would be forgotten. | Safe, but the README's recipe would stop its busiest budgets for a minute. |
| Trust the ledger if it has the last id of the newest lost chunk. | Not built. It misses a gap in the feed, and needs a lasting mark for each key. |
| Trust the steward's filter if that is from before the loss, and otherwise refuse. | Chosen. The filter has every id, so it tells a new one from a lost one. |

With the pool alone lost, all six budgets survived and took spends at once. With a node lost too, two of six went on answering `DATALOSS`, as they would with no ledger.

The same keys could also fail the whole `restore` with `DATALOSS`, if a repeat had found their chunks lost before `accept-loss`.

### A refund replaced a lost budget

Lost keys refused ids for a minute from the loss, and most outages are longer. A refund of 70 between `accept-loss` and `restore` then made the key anew,
and `restore` kept that in place of 250,000. While the map has a ledger, the minute now counts from the acceptance. Absent keys that no ledger follows wait as long.

### Damage took a scan's values away unnoticed

SQLite takes damage in its log for a torn write, and goes back to an older state. That was thought harmless for `values.db`, since blocks are folded again.
But no block has what a scan found. `feed.db` now counts the scans that have ended, and values that show fewer are refused.

### Values of 128 KiB or more could not be read after an upgrade

A batch on the Redis port pays for each value from an allowance. When the reader took an answer back, the steward's answer paid again, and was put off.
Servers of 0.2.0 or earlier show no clock, so there every answer was taken back, and the key ended as `TRYAGAIN`. The room is now given back, and such a pool skips the reader.
The first guess was the new digest of long records, which had no part in it.

## Two fault tests that repair changed

`cuts.rs` now also notes where segments lie while twins exist. It excuses only arrangements that the map really had, so it is as strict as before.
`those_cuts_always_settle_in_time` had to fail and now has to pass, which is stricter.

## What remains

- A plain `INCRBY` between `accept-loss` and `restore` still makes a new budget, which `restore` keeps. So does a refund if `restore` comes over a minute later, or in a new cluster.
- `restore` does not say if the scan after an earlier gap had not ended. Keys that changed in that gap then get their older values.
- The last whole run of the upgrade tests passed 64 of 66. In a full pool of 0.3.0, puts can wait for space for over a second after the upgrade, and repeats then get `TRYAGAIN`.
  That showed again in 1 of 12 runs. The other failure was one `UNKNOWN` on the busy machine, and its cause is not known.
- `hotshard-sim 220321 --slow --freeze --racks` ends a request as `TRYAGAIN` with no excuse.
- With `--scarce --damage --damage-tables`, seeds 240462 and 240991 end with a table that lacks its checks or its unused slots.

## The simulator

6,500 seeds ran with scarce pools, damage, slowness and freezes, most of them with a ledger. None gave a wrong answer. Eleven failed on progress or on a refusal, most with damaged tables.
In one, a ledger's former ids were left in the map and held retained segments. By reading, a late repeat of `Follow` does that, and the map now refuses one.
