# When the pool is called full, and what a stale table keeps

Date: 2027-01-06

Three faults stopped puts in pools that had room. All runs were on a shared 32-core host with other work
on it, so the times are rough.

## A verdict that was never reviewed

Three servers held 75% live data under overwrites. One was killed and restarted 2 s later. The pool then
stayed `Full`, idle and fully repaired, until the leader was restarted.

A shortage learns how badly records pack: if rounds promise space and none comes, it lowers the share of
live bytes up to which a segment is worth cleaning. It took the promise before repair had added its own
victims, which use more than they free. So repair taught it that nothing over 45% live pays, and it
unlearnt that only once twice the reserve was free, which such a cleaner never reaches.

| Option | Verdict |
|---|---|
| Never learn | Not built. Records that really pack badly would be moved for ever, with puts waiting and never told why. |
| Forget when a server changes state | Part of the choice. Alone, it leaves any other cause of a fruitless round as lasting as this one was. |
| Also count only the net gain of finished rounds, and try denser segments again after 2 s, doubling to 60 s | Chosen. The pool stays `Full` during such a trial, so clients see no flapping. |

A server that has been down for under 3 s may come back with its room, so until then the pool is only `Tight`.

With the old code our one run of that fault refused 71,426 puts with `OOM` and stayed full. With the new,
five runs refused none with `OOM`, and up to 300 with `TRYAGAIN` while two servers had to hold what needs three.

That pool could not have taken the lasting loss of a server, and nothing said so. `status` and the metrics
now give the room that would be left without the largest one. Allocated bytes cannot tell, since a pool in
use is always nearly all allocated. So the leader begins rounds without victims to survey the data, but
only while the allocated bytes leave the answer in doubt.

## A stale table kept every record

While any table was stale, every new segment was kept from the cleaner, though catching up reads only the
entries for missed changes, which take 25 bytes each. Those segments filled a small pool in seconds, and
landed in every gap that a large table could have used.

| Option | Verdict |
|---|---|
| Give up stale tables when space is short | Not built. A server that is only away would then take the second copy of the index with it. |
| Tables in pieces | Not built. It ends the search for gaps, but the kept log would still fill the pool. |
| Missed changes get segments of their own, and only those are kept | Chosen. A steward has one more open segment while a table is stale. |

| | Before | After |
|---|---|---|
| Model, tables of an eighth of a region, server stays down: seeds of 200 not repaired in 40 s | 10 | 0 |
| Simulator, a server paused for 4 s, four seeds: segments kept, and freed | 308, 234 | 31, 576 |

The model's nodes were changed along with the real ones, to take a sixteenth of a record for each missed
change. The second row is the real steward. A table that stays stale for ever still fills the pool in the
end, more slowly by the ratio of a record to 25 bytes.

One real pool had eight tables of 204 MiB and 18% live records on four servers of 1.5 GiB. With one dead for
36 s no put failed, but two tables stayed stale until it was restarted. Three such servers have no room for a
draft, which has two new copies beside the surviving one. The warning now counts a draft. Writing only the
missing copy would need half that room, and was not built.

## Many small tables

With 65,536 shards on four nodes, a node and a server were killed together. 7 s later 27,844 tables were
still stale. A steward rebuilt 16 at a time, and each needs two changes of the map.

We first let small tables go 512 at a time, and charged the pace their real size and not a page. All were
rebuilt in 3 to 5 s, but in the worst run clients got a thirtieth of their rate meanwhile. A profile showed
about 60% of the node's time in its review of all its shards, which every changed row began again. Such a review now
waits 3 µs for each shard.
With that, the run that we repeated had no stale table after 2.0 s, and no request failed.

A pool of 2.2 GB on three servers was harder, since the lost server takes its free space down to the reserve
at once:

```sh
hotshard bench auction --nodes 10 --memory-servers 3 --shards 65536 --keys 1M --rate 500k --duration 10 --kill-at 3 --ageing 1
```

| Code | Updates that failed, in each run | Longest spell of failures |
|---|---|---|
| As it was | 260,346 | About 4.5 s, and more later |
| The changes above | 256,237, 62,461, 108,455 and 115,199 | 1.2 to 4.5 s |
| And a small pool's lead is as long as its reserve, up to a third of its spare room | 98,330 and 44,138 | 0.8 and 1.5 s, and in one run 0.3 s more later |

The host was overloaded in all of them, so the last step's gain is not certain. Its price is earlier cleaning in
pools of under about a thousand segments.
