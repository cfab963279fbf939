# Copying a live Valkey

Date: 2027-01-10

## The problem

An exchange could not move in. The only advice was to export with `SCAN` and `GET`, which fails on hashes, drops expiries and misses every write that comes meanwhile.
A copy must never be called whole when it differs. It must also never undo a spend that a bidder has made in hotshard, which is the worse mistake, since nothing shows it.

## How to learn of changes

Only the last was built. The others were ruled out on paper.

| Option | Why not, or why |
|---|---|
| Act as a replica (`PSYNC`) | It needs a parser for every encoding of RDB and a meaning for every command, of which hotshard lacks most. A command that ends as `UNKNOWN` cannot be sent again. Hosted services refuse it, and it forks the source. |
| Keyspace notifications | They need `CONFIG SET` on the source, and someone can switch them off with no sign. |
| Compare everything during the pause of writes | The pause would grow with the data. |
| `CLIENT TRACKING BCAST`, and read each key that it names | Chosen. It names keys whatever command changed them, and needs no setting. Values are copied and not commands, so every step is safe to repeat. |

There is one step: read some keys on both sides, and store those that differ. The first copy, the following, a restart and `--verify` all use it.
A key takes four round trips for its type, length, value and fields' expiry, so it can change in between. That needs no transaction, because the change names the key again.

Tracking says nothing when a key passes to another server. So each primary must keep its run id, its replication id, its count of `SWAPDB` and the same view of slots and epochs, or all keys are compared again.
That is crude: moving one slot costs a whole pass. Following only the slots that moved would need an argument for each of Valkey's two kinds of migration, and a failover would still need the pass.

The tracking connection also subscribes to a channel. Valkey puts no limit on an ordinary client's output, so a paused `sync` would otherwise fill the source's memory.

## When the copy is whole

The end needs a round trip on every tracking connection that began after the request to stop, all its keys settled, and a look at the layout after that.
A source with keys that expire is never silent. So only a change that makes the two sides differ counts against the quiet second, and what expires within a second does not. That second begins no earlier than the end of the pass.

## Keeping clients' writes safe

Three ordinary mistakes would overwrite live budgets: running `sync` again after the cut-over, a paused `sync` that wakes after it, and one that was left running and meets a failover.

| Option | Why not, or why |
|---|---|
| Refuse any cluster that has keys | A killed `sync` could not go on, and it does nothing about the last two. |
| Keep a digest of what was stored | Expiry changes it by itself, and a check before a write does not stop a process that is paused between the two. |
| Make the cluster read-only until `sync` ends, as a replica is | A `sync` that is killed at the cut-over would leave every write refused. |
| The first write of a client ends the *import* | Chosen. |

The map names the one run that may write. A steward turns any other write away, and proposes the import's end. The origin sends that write again, and it applies once the steward's own map shows the end.
So whichever steward has applied a client's write refuses the run's from then on, as do its heirs. The check is at the steward, since a check at the origin would not bind a steward with an older map.
A run begins with a barrier, so that no write of an earlier run can land behind its reads.

The cost is that one stray write, such as a health check, ends a copy that has taken hours. `--replace` then goes on with only a comparing pass.

## The way back

`tail --format resp` prints what each group of changes left, and not the changes. The feed has that value anyway, and a consumer that sees a line twice is then right.
A gap is an error, since no line can stand for changes that are unknown.

## What went wrong

- redis-rs refuses to send an empty pipeline, which a batch of only absent keys makes. That passed for a broken connection, and was retried for ever.
- The time of a change was first taken when a worker got to it. A long backlog would then have passed for a source that is still written to.
