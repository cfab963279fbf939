# A giver kept a shard's ids once for each move

Date: 2027-01-09

A change of pacing moved the simulator's seeds, and `sabotage::chunks_since_move` then had a `TooManyIds` that nothing excused. No answer was wrong.

A steward keeps a busy key's ids for its heir for a second. That script moves shards 50 times a second, so each node held many copies, which by reading filled its budget for ids.
A node that gives a shard away now drops what it had kept for earlier heirs (d9f93e17). With that line alone the test passes on 4dbfd178, where it had failed. A unit test covers it.
