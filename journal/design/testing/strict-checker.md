# Checking strict linearizability

Date: 2027-01-06

## The problem

The checker let a write that ended `UNKNOWN` take effect at any later time, as the store did. So no
run could show a late write, although a client that reads and then spends again is charged twice by one.

With the bound in the checker and the store as it was at 02224e8, 80 of the simulator's first 1,000
seeds failed. With cc9328b, and clocks that differ by up to a tenth either way, none of 12,000 did.

## A deadline for an optional step

The search places each read as soon as it fits, which is what makes it fast. With deadlines that is no
longer free: a read can pass the last chance of an unknown write that a later read needs. So the time
at which a write lapses is a step of its own, which must be placed like any other.

The other way is to make each unknown write a required step that may do nothing. It was not built. It
loses the rule that an order which has used fewer unknown writes can do all that another can.

A client that gives up on a paused node learns nothing, since the node may read the command later.
That is `Unanswered`, and has no bound. If the node hangs up, the fault runner counts 2 s from then,
because it cannot know when the node began the write. The simulator knows, and counts from the call.

## Ids

All attempts with one id are joined into one step, from the first call to the first answer, and all
answers must be equal. Keeping the ids in the model's state would be exact, but would make every
state different. Joining is more lenient in one way: the write may take effect between an attempt that
ended unknown and the next. Writes without ids check that bound.

## Forty nodes

The first run with 40 nodes left one counter undecided, of 312,064 keys. It had 47,618 operations
and 24 unknown increments.

The first guess was that equal unknown writes were tried in too many orders. They are now tried in the
order in which they lapse, and the key stayed undecided. The cause was in the lookahead: an unknown
sum could make any number, so after the first one no order was ever cut short. An increment cannot
turn a counter back, though. With that, all 13.6 million operations were decided in 5.7 s.

## Heavy loads

A history is kept encoded in 256 piles, and each thread of a check unpacks one at a time.

| Scenario | Served in the median second | Operations | Verdict | The 32-core host's load average |
|---|---|---|---|---|
| `heavy` | 761,319 | 38.5 million | Linearizable, with a peak of 5.4 GB | About 20 |
| `heavy`, an hour later | 263,407 | 14.1 million | Linearizable, and short of its rate | About 38 |
| `forty-nodes` | 218,191 | 11.9 million | Linearizable | About 38 |

The last two ran with paced rounds and datagrams. The host was too busy to say how much of the fall is theirs.
