# The ledger: notes ahead of the records, read from the pool

Date: 2027-01-08

## The problem

The pool is RAM. In a trial of a site's power cut, a restore from the last dump brought a spent budget back to 1,000 and an erased user back to life, and then spends were refused for 76 s, since any id could have been a lost one.
A dump of the budgets reads every record, so it cannot be frequent. And nothing told billing which auctions had been charged.

So each applied change to some keys must reach a disk once, and in order for its key. Four things made that hard.

1. The log does not have the changes. A record has what a whole group of spends left, a reply has no amount, and an id was hashed before it left the caller.
2. A batch in the pool may never count, or may be there twice.
3. A steward can die between acknowledging a write and telling anyone else.
4. No write may wait for the ledger, which may be away for hours.

## How changes travel

Only the last of these was built. The others were dropped on paper, for the reasons given, so they have no measurements.

| Option | Why not |
|---|---|
| Stewards keep changes in memory and send them to the ledger. | A steward's death loses them, unless the trim mark waits for the ledger. Then an absent ledger lengthens every failover, and stops writes at 80 unsealed segments. |
| Origins tell the ledger what they were answered. | An origin can die too, and expiries have none. |
| The ledger reads all logs as they are. | At the target that is over 1 GB a second, and it still lacks amounts and ids. |
| Each change is a hidden record with a slot. | Moves, recovery and repair would come free. But each costs two more swaps and a later delete, and counts as live data, so an absent ledger fills the pool. |
| Notes in the trailer of the record's own batch | It needs no further append. But a hot key's record carries kilobytes of ids, so the ledger would read, and the pool keep, many times what it needs. A 1 MiB value and its note also do not fit one batch. |
| The same, and logged again once committed, as for stale tables | Notes would be true by themselves. But they are written twice, the trim mark waits, and both kinds of recovery must carry them. |
| **Notes in a batch of their own, numbered before the record's** | Chosen |

Batches count only in order, in a live log and in a recovery. So putting the notes *first* makes them durable whenever the record is, and neither publishing, trimming nor the copy of a tail had to change.
The price is one more append in each round that has a followed write, and that the ledger must learn which batches count.

## Order through moves

The first idea was to sort by the version of the map, with each steward sending a heartbeat. A dead or idle steward would then hold up all others, and one with no shards has no segment to beat in.
So the proposal that ends an epoch, and the one that decides a tail, carry the steward's count of pages. The map keeps that as a border. It adds no step to a move or a failover.

## Keeping without stopping

Segments that are *kept* for stale tables were the obvious model. They are not cleaned or repaired, though, and streams share segments when spares are short. An absent ledger would have held up drains and left budgets on one server.
So the cleaner knows nothing of ledgers, and only the freeing of an emptied segment is put off. That memory can be had back in one step, with nothing to move.

Serial numbers for a ledger to find its own gaps by were planned, and turned out to be needless. The map drops the whole ledger with its first segment, which also retires ledgers that never return.

## The disk

With the program in commit 4258e79d, each library stored 4 s of 500,000 spends a second, of 96 bytes each, in 160 synced commits. These are single runs on three cores of a machine with a load of over 100, so only the CPU time means much.

| Library | A row for each spend and budget: µs of CPU, bytes written | One block for each commit: µs, bytes | Other processes can read meanwhile |
|---|---|---|---|
| SQLite | 7.1, 3,836 | 0.25, 193 | Yes |
| LMDB | 3.8, 1,978 | 0.12, 96 | Yes |
| redb | 7.2, 1,700 | 0.24, 169 | No |
| fjall | 4.7, 523 | 0.31, 256 | No |

The budget is 2 µs. The layout decides, and the library hardly matters, so changes go in blocks and another thread folds them into the values every 2 s.
`tail` must read beside a running ledger, which leaves two. LMDB maps its file, so a damaged one can crash its reader. SQLite gives an error, and was chosen.

SQLite has no checksums, and takes a flipped bit in the middle of its write-ahead log for that log's end. That would be an old balance with no error. Hence the checksums, their sum, and the file `synced`.

## Restoring

A ledger that follows a cluster through a loss sees every key vanish. If its scan believed that, it would erase the last copy. So each value has the version of the map at which it was true, and absence counts only within an era.
For the same reason a refused spend changes no value in the ledger, while a delete of an absent key is logged just for it.

The 76 s came from the mark that a key's ids may be lost. A restore gives the ids back through the same gate and chunks as new ids. At first a step of its own took the mark off each key, but budgets that the ledger had not heard of then still refused spends. So the map now says which keys are restored.

Nothing tells a value from an old dump from a newer live one. A flag on loaded records was considered, but a dump can also be newer than a stopped ledger. So `load` leaves a ledger's keys out of a dump from an earlier era, and `restore --replace` is for the case where it could not know.

### With bidders running

`restore` takes an absent key for a lost one, and a present key for a newer one. A check found that a plain `INCRBY` after `accept-loss` made a lost budget of 100 into one of 5, which `restore` then kept. `SET NX` did the same, and a delete during the restore was undone.

| Option | Verdict |
|---|---|
| `restore` accepts the loss itself. | The keys must be absent before they can be stored, so the window only gets shorter. |
| `restore` adds the ledger's balance to the new one. | The increment's reply was wrong already, and `SET NX` has no sum. |
| Refuse for the minute in which ids are refused. | An operator may take longer. |
| **The map lists the ledgers' prefixes until they are restored.** | Chosen. The steward tries each write, and takes back one that makes or removes such a key, unless it is a plain `SET`. |

Deletes have since [come to leave tombstones](../../bugs/recovery/restore-undoes-deletes.md) instead.
Trying the write needs no list of commands, so a new one cannot be forgotten. The price is a flag for the operator whose ledger is gone. Reads still find a lost key absent, since that is what accepting means.

### A value that outlived its ids

A key may lose an old chunk of ids and keep its record. Its steward's filter still tells new ids from lost ones, but an heir has no such filter, and refused every new id for a minute after the restore. It could not know that the ledger had all the lost ones.

A flag for the whole restore fails, because losing two servers nearly always gives the feed a gap at its very end. Counting fails, because the restore also gives back ids that had been forgotten. Equal balances prove nothing after a refund.
But a key's ids lie in the feed's order, so one id that both have vouches for all before it. That is the receipt. It is stored as an id, so it moves and ages with the others, and it names its era, so it says nothing of a later loss.
An id that was given back gets another end than its original. Otherwise a second run of a restore from a ledger that is behind would find its own id at the end of the list, and vouch for everything.

As built, the restore's last list names the key's newest id before any gap, and the steward stores the receipt if the key still has that very entry.
Passing over the marks of lost ids is safe only where the value was lost too, since the ledger may lack the last spends. A key that has lost only chunks takes an id if its steward's filter is from before the loss, and does not have that id.

## What was measured

Commit a9439d90 ran with and without `bench --ledger` in turn, three times each, with 10 nodes and 3 memory servers on 24 cores of an idle AMD EPYC. The host took 0.4 to 5.1 s from each run of a minute.
The runs were short, and the pool was not aged.

| Load | Figure | No ledger | A ledger |
|---|---|---|---|
| 520,000 increments with ids a second, on 20,000 budgets, for 10 s | Thousands completed a second | 518, 518, 516 | 513, 514, 502 |
| | Thousands refused | 15, 12, 24 | 70, 49, 180 |
| | Mean and worst lag, ms | | 86 and 276, 87 and 223, 82 and 179 |
| `auction-ids` on 4M keys at 2M, for 3 s | The auctions' p99, ms | 4.4, 2.7, 2.9 | 3.1, 12.6, 3.7 |
| The same at 3M | The auctions' p99, ms | 7.3, 5.6, 5.0 | 41.7, 12.8, 9.2 |
| | µs of CPU for a lookup, without the ledger's own | 4.11, 4.05, 4.07 | 4.19, 4.13, 4.02 |
| The same at 4M | Share completed, % | 7, 100, 88 | 51, 73, 95 |

One ledger follows 500,000 a second with no gap. The other aim, 90% of the passing rate, is not shown: no run passed the 2 ms limit even at 2M, with or without a ledger.
Both saturate between 3M and 4M at the same CPU, but latencies are higher and more writes are refused with a ledger. The cause was not found. The extra append is one suspect, and the ledger's threads sharing the nodes' cores is another.

The rest ran on three cores that other work shared.

| What | Result |
|---|---|
| The ledger's CPU for a spend, on one hot budget | 0.62, 0.72 and 0.87 µs |
| A spend in the feed | 64 bytes on one hot budget, and 78 on 20,000 |
| `tail` of 3 million spends | 0.7 s |
| `restore` of 3 million ids on one key, and of 200,000 keys with as many ids | 3.1 s and 3.2 s |
| A power cut in the fault scenario, in five runs | The oldest lost spend had been acknowledged 14 to 46 ms before. Spending went on within 46 ms of the restore. |
| `auction-ids` at 300,000 lookups a second, in µs of CPU for each, without the ledger's own | 4.6, 3.8 and 4.1 with no ledger, and 5.2, 4.8 and 4.7 with one. The generator's part rose too, so some of that is the crowding. |
| 1,200 random plans in the simulator | 495,545 notes, all right, and 186 gaps. In 119 earlier plans of the themes `Calm`, `Promise`, `Copies` and `Moves`, there was no gap. |

## What went wrong

- The design said that a ledger must have the map of a page's version before it takes the page. The code forgot it. Seed 88 of the random plans took an heir's spend ahead of its giver's, since the border had not arrived.
- Following a live segment with the recovery's reader would have read 256 KiB from each replica whenever an append had reached only one. The ledger asks both footers and reads up to the lower end instead.
- An absence in which two servers were lost, one after the other, gave a gap in 3 of 40 runs, because retained segments are not repaired. They [now are](../../bugs/recovery/absent-ledger-gets-early-gap.md).
- A backlog of a million spends took 11.4, 10.7 and 7.9 s, with the ledger idle. One bound of 2 MiB covered all of a steward's waiting pages, so pages from later segments filled it, and each sync got a single batch.
  With a bound for each segment it takes 0.85, 0.80 and 1.06 s from the start of the process, on three shared cores. No test had looked at the pace.
