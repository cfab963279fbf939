# Changing the coordinators' state after three releases

Date: 2027-01-08

## The problem

0.4.0 adds racks and sides to servers, a floor and circles to the map, and a format to each table. A coordinator that is upgraded reads an old snapshot and replays
an old log, and must reach the very map by which the running pool is laid out ([upgrade](upgrade.md)). A review of 0.3.0 found that both of its ways to change the state worked only once.

- `is_of_older_release()` meant "the pool's format is below this program's". With format 4, the logs of 0.3.0 would have replayed by the rules of 0.2.0, at 15 places. A sixteenth made the same comparison by hand.
- New fields went into `Additions`, a struct behind the rest of a snapshot. Postcard is positional, so one more field there would have kept every snapshot of 0.3.0 from decoding.
  It also gave a row no way to gain a field, and 88 lines said `.additions` for no reason but history.

No test would have shown either, because there was no fixture of 0.3.0. So those were recorded first, from its unchanged code.

## New fields

| Option | Outcome |
|---|---|
| A second `Additions` for each release, with side tables by server or shard | Not built. A server's rack would live apart from its row, and every release would add a layer that live code has to know. |
| A format that names its fields, with defaults | Not built. The three old layouts need a positional reader in any case, and a default is chosen silently. |
| A deserializer that knows the version and skips new fields | Not built. Serde passes no context, so it needs a thread-local, and the history would be spread over attributes. |
| Frozen types that convert to today's | Chosen. It is about 220 lines in one file. A new field is a compile error at the conversion, where somebody must say what an old cluster has. |

Only the types that were about to change are frozen. The rest are shared, and the replay test fails if one of them changes.
Types in commands cannot be converted like this, because a log mixes releases. They stay as they are, and a step that needs more is a new variant.

Old snapshots have no header. They begin with the map's version and the cluster's id, and at version zero that id is zero. So a new one begins with a zero and its format.
`State::decode` thus needs no word from the folder, which matters: the folder's format is raised when it opens, and its snapshot stays old for up to 4,096 more entries.

## New behaviour

| Option | Outcome |
|---|---|
| Gate it on the pool's format, as before | Not built. Most changes have nothing to do with the pool's bytes, and none could have been tested until the new tables were done. |
| A version of the rules in the map, set by a step | Chosen. `Step::Adopt` leads each command until the state has it, and follows `Create`. |
| Move all old branches into one module | Not built. Each is one condition in the middle of a step. Moving them would copy the steps, or trade one name for sixteen. |

## The fixtures

| Source | Logs | Commands |
|---|---|---|
| The simulator and the model, chosen from 1,009 by which steps led to which changes for the fewest bytes | 104 | 25,552 |
| Random steps, in clusters of formats 1 to 3 that 0.3.0 takes over | 24 | 19,102 |
| More random steps, chosen to tell the two sides of a gate apart | 12 | 9,136 |

Each log has three snapshots. All three releases replay in 0.3 s.

The first source looked complete, and had no `Forfeit`, `AcceptDamage` or `TailDamaged`. The second added those. Then each of the 15 gates was forced to true and to false in turn,
and the replay noticed only 26 of the 30. Three of the four that it missed decide whether a nearly full pool has room for a table. The third source closed that: about one random log in 450 reaches the rarest.

The property test of the state had only ever run with pool format 0, so by the rules of 0.1.0. It now also runs across a takeover. It failed twice, and both faults were its own:
it knew neither `Shard::AWAITS_FENCE` nor that a repair keeps one table in place.

## The tests of a running pool

The old suite checked strings and one expiry, and mostly read them from the nodes that had just done the upgrade. A conversion that wrote a bad table and kept a good index in memory would have passed.
The scenarios now check every key, hash, expiry, id and delete, a scan and the count. They do it again after all nodes are killed, and with each server paused in turn. Clients read and write throughout, and every reply is judged.

Three mistakes were planted in the cells that the conversion writes to the pool, with the stewards' memory left right. Dropping hidden slots gave "an id was forgotten", dropping one slot in 5,000
gave a wrong key, and clearing the bit for expiry left keys that were never removed.

Six guesses were wrong on the way.

- **A paused server leaves stale tables.** With three equal servers they were all replaced within 2 s, so the upgrade met none. The scenario now has a third server that is too small for the table, and asserts that one is stale.
- **Putting a slot back imitates a kill between the log and the table.** For 0.3.0 it lost the write, rightly: the footers said that the tables had it. They are now put back too.
- **A cluster that is healthy after a restart of all coordinators takes writes.** With memory servers of 0.2.0 it answered `TRYAGAIN` for 2.1 s, in five runs of five. Those servers show no clock, and a new coordinator counts as a witness only after 2 s.
  No answer was wrong, and with servers of 0.3.0 there was no wait. The scenario now keeps judged clients running through that time.
- **A full pool turns healthy by itself after the upgrade.** The tables of format 4 are larger, so their conversion waits for room, and the scenario failed for all three releases.
  It now checks everything in the unconverted pool, again after deletes and a kill of all nodes, and then demands that the conversion ends once there is room.
- **Flipping the same bits again undoes damage.** The test of a last old table found a wrong key after `accept-loss`, in four runs of six. In just those, the last node to stop had been the steward, and the replay of its log
  had already put all 500 slots right, so the test itself damaged the table that it then accepted. It now undoes only the damage that is left, and passed 12 runs of 12, with 8 such replays.
- **Three suites need three runs.** The limit on clusters that run at once holds within a process, so they are one run with a module for each release.

`--coordinators` and `--advertise` of a memory server did nothing since 0.2.0, and are gone. A configuration file that has them is now an error, which the upgrade steps cover.
