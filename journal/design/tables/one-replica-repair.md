# Repairing a table by writing only the replica that it lacks

Date: 2027-01-06

**The problem.** Eight tables of 204 MiB lay on four servers of 1.5 GiB. With one server down, two tables kept a single replica until it came back,
in 3 runs of 3. A draft had two new replicas beside the surviving one, and three such servers have no room for that.

A draft for a repair now has one replica, and the reshape that adopts it keeps the survivor. A table that keeps its size also keeps each slot's place,
so the steward needed no change. The draft is dropped if the survivor's server goes down. A short table that also has to grow gets both replicas if they fit,
and is otherwise repaired first. The real case then had every second replica back within 24 s, in the one run that we made, under 12,000 requests a second.

## Finding the run

Room in total was not enough. While a table is stale, the segments that hold its missed changes are kept from the cleaner, and each lands in the middle of some
range that would have done. The table counts the model's seeds, of 200, in which a table was still short after 40 s. The model had the shape above, 300 puts
a second, and records that leave the three servers about 30 segments above the reserve.

| Design | Still short | Median time |
|---|---|---|
| One replica | 49 | 17 s |
| And the upper part of a site is set aside before its free blocks can be spared | 13 | 11 s |
| And sites may take all spare room, and not half | 13 | 6.5 s |
| And open segments are no obstacle, since their writers can be told to close them | 53 | 5.0 s |
| But ranges without any are preferred | 18 | 5.7 s |
| Unless the other range holds more tables | 31 | 5.3 s |
| Without that, and a node's kept segments are released once none of its tables is stale | **6** | 5.6 s |

We had expected closing to help at once. But the first missed changes go to a segment that is open already, and closing that one makes it kept.
Closing stays as the last resort, because an idle pool never fills its open segments. With no puts, the last design left 0 of 200 short, and 5 without the release.

In the 6 seeds that remain, the table waits for its server, and it and the kept log are still a second replica. Dropping the stale table would free those segments,
but would leave one replica for some seconds, so we did not. Tables in pieces, or kept segments that can be moved, would be the cure.

## A round that could not end

In simulator seed 14242, a full pool had only the deep reserve left, and one steward had no room to move a record to. The other seven had emptied their victims,
which would have given that room. But an abandoned round's victims count as full until they are surveyed again. The round that was meant to free only dead segments
came before that survey, and the next one took live victims again. Now a survey comes first, and then a round with only the dead segments.
