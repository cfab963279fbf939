# With one server left, an expired key stopped every scan

Date: 2027-01-07

**Found by** a tester of the core.

**How it showed.** One of two servers died, and then one key's time passed. `GET` of it gave `TRYAGAIN`, no scan got past it, and `dump` never ended. `TTL` failed for every key.

**Cause.** A key is called expired only once its delete is logged, since a node with a slower clock could otherwise still read it. Those reads, and others that go through a key's queue, waited for room in the log even if they had nothing to write.

**Fix.** While the pool is short and the log takes nothing, the steward answers such reads without it. For an expired key it first has the map record its own time as *passed*. No node judges expiry by an earlier time than that,
and once a barrier shows that all know it, the key is reported absent. The delete follows when there is room.

**What we dropped.** Answering by the steward's clock alone, or emptying the slot in the one table. With either, a key could come back after a step of a clock.

**Test.** `keys_expire_for_good_with_one_server_left`, in the simulator.

**Cost.** Such a read takes a commit and a barrier. If a steward and most coordinators have clocks that are far ahead at that moment, time stands still for expiry until the true time has caught up.
