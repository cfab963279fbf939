# Breaking patches

Date: 2027-01-10

[Patches](../design/writes/patches.md) had run in the simulator, but hardly on real programs. These runs used dev builds on a crowded Xeon VM, with up to three nodes and four servers of 128 or 256 MiB.

## What held

Clients kept an exact model of hashes of 3 to 200 KB, with the order of their fields. They sent the commands that set, delete, add to and time fields, `HS.HSPEND` with repeats, transactions, deletes and changes of type.
They checked every reply, and read a tenth of the changed hashes back through any node. One more hash was written and read all the time, and each read had to be a whole version no older than the last acknowledged one.

| Run | Result |
|---|---|
| 100 s of kills, pauses and stops of nodes and servers while tables grew, with owned and with pooled shards | 440,000 writes and 800,000 hot reads, none wrong. Over 500 segments were cleaned in each. `SCAN`, `dump` and `load` gave all 800 keys. |
| 1,150,000 `HS.HSPEND`s by three clients on four hashes of 4 to 110 KB, repeated until answered, under kills and pauses | Every budget was exact, and 28,859 further repeats got their first reply. |
| A drain, a removal, a restart and a loss of servers, one after another | None wrong or lost |
| A pool filled with hashes loses a server | All deletes went through, and the room came back. |
| A bit flipped in one replica of a base, of a patch, or of each | Read and mended |
| A bit flipped in both replicas of either | `DATALOSS`, and absent after `accept-loss`. With only the base gone, `EXISTS` and `TYPE` still answer. |
| Three of four servers lost, with a ledger | The feed replayed to the model, and `restore` gave all 600 keys. |

A patched hash needs two segments, so more are lost with the same servers. Of 600, such a loss took 348 to 418 in three runs, and 160 in one run without patches.

## A hash could outgrow its base

Nothing bounded a patch by its base, so a hash of 150 bytes that got a field of 20 KB was logged as a patch. The cleaner took the segment of such bases for nearly empty, but moving a base is a fold.
With 6,500 of them, a victim with 1 MB live cost 130 MB. That used up the reserve, and the dead patches were spread too thinly to free any segment. Puts and deletes then stopped in a pool that was half live.

With two stewards the pool recovered within a second, which hid the bug in the first five tries. The simulator's hashes never grow by much.

| Option | Why, or why not |
|---|---|
| Count a base with its patch's size too | Exact, but an entry of the inventory would no longer match its record, and a segment could count as more than full. |
| Move a base by itself | Its patch names it, so both would be logged, in two steps. |
| **Fold once the hash, with its ids, is a sixteenth longer than its base** | One comparison. A slot's size is already that coarse. |

`grown_hashes_use_up_the_reserve` is the test.

## A moved patch hid expired fields

A full pool leaves expired fields where they are, and counts them as slack of the base. But a patch that had to leave a victim dropped them on the way. The hash then had nothing left to expire, so its whole base counted as live until its next write.
After 4,600 fields of 9 KB had expired, the pool took only 1,050 to 2,150 keys of that size in three runs of seven, and about 5,000 in the others.

A note of the slack would have been lost with the shard's next move. So a patch now moves unchanged, unless the hash may be folded at that moment. Its fields stay due, and any steward finds them.
`moved_patches_keep_expired_fields` is the test.
