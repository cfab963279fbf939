# Going on after data is lost

Date: 2027-01-06

After a power cut of the pool, the coordinators and nodes ran on, but shards whose tables were gone answered
`DATALOSS` for every key, new ones too. The only way on was a new cluster, and so a restart of every bidder.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| Take a lost key for absent at once | A budget that is absent looks like one that was never set. Somebody has to decide that. |
| Start a new cluster under the running nodes | It throws away what survived a partial loss, and every node would have to drop its map, seed and copies safely. |
| Mark the lost segments in the map, and let readers take their slots for empty | It is instant. But a steward may have the value cached and other nodes may hold copies, so a key could be absent to one reader and present to the next. `load --if-absent` could skip a key that then vanishes. |
| Delete the lost slots in a cleaning round | Chosen. Each is an ordinary logged delete that recalls its copies, so nothing new has to be proved. A record that its steward still has cached is moved and so saved. |

A shard whose tables are lost is rebuilt as any table is. Its steward first recalls its copies and drops its
cache, and then takes the pages that it lacks for empty.

The acceptance is not stored. It lasts while the command repeats its request, so a later loss is never accepted
by an earlier word. A server that is only down is not given up unless the operator says so, since it may come
back with everything.

## The price

The time follows the number of lost keys. With 2M keys on three nodes under light traffic, the command took about
5 s with 1,024 shards and 9 s with 65,536. That includes the 3 s for which a restarted server must answer before
its last copies count as gone. At the round's pace of 800,000 deletes a second on each steward, 4 billion keys on 40 nodes
would take over two minutes. That is arithmetic, and was not measured.

Ids of spends are lost with their records, so a spend from before the loss that is repeated after it can apply again.
