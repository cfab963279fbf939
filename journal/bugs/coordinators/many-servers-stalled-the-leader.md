# Many servers and few shards stalled the leader

Date: 2027-01-10

**What happened.** Three generators loaded keys into 159 real memory servers, with the default 1,024 shards. After 30 s the load stood still, but for a burst every half minute. It had stored 12M of 60M keys after 195 s.
The mean commit took 4.9 s, the lead changed twice, and `status` said that more and more servers did not answer. The servers were idle.

**Why.** Two faults met.

- To find the server whose loss would take the most room, the leader packed each server's tables onto all the others, at every tick. That was 87% of its deciding thread.
  The packing is skipped where there are over 32 shards for each server, so no run with 65,536 shards had shown it.
- That thread also runs the tasks that hand its entries to Raft and probe the servers. They ran only when it had nothing to do, and it took one probe's result in each turn.

We first suspected ports that had run out, since 20,000 sockets were in `TIME_WAIT`, and then the disk.

**The fix.** One pass over the tables shows in most pools that any server's tables have homes, and the packing is left for the others. A turn that took over 1 ms lets the tasks run, and takes all results.
The same load then took 189 s on 8 crowded cores, with no stop and no election. The two changes were not tried apart.

**What is left.** A pool of many servers that is over half full of large tables, or has a single rack, still packs them at each tick.
