//! The loss of both tables of a shard, and the check that its index has outlived them.

use hotshard_map::{Bequest, BequestKind, Change, Delta, MemberState};

use crate::dice::Nanos;
use crate::host::Host;
use crate::plan::Fault;
use crate::report::Check;
use crate::run::Phase;
use crate::world::World;

impl World {
    pub(crate) fn lose_tables(&mut self, down: Nanos, silent: bool, index_survives: bool) {
        let tables = self.map().shards[self.workload.hot_shard.index()].tables.all_replicas();
        let homes = tables.map(|table| Host::parse(&self.map().servers[&table.server].address));
        for server in Vec::from_iter(homes) {
            self.inflict(server, Fault::Crash { down, silent });
        }
        self.faults.index_survives = index_survives;
    }

    pub(crate) fn lose_log(&mut self, down: Nanos) {
        let tables = &self.map().shards[self.workload.hot_shard.index()].tables;
        let spared = tables.replicas.last().map(|it| &self.map().servers[&it.server].address);
        let spared = spared.map(|address| Host::parse(address));
        for server in (0..self.setup.servers).map(Host::Server).filter(|it| Some(*it) != spared) {
            self.inflict(server, Fault::Crash { down, silent: false });
        }
        self.faults.index_survives = true;
    }

    /// A departure tells an operator that the drain is done, and that the host may be switched off.
    pub(crate) fn check_departures(&mut self, delta: &Delta) {
        let before = &self.map_before;
        let is_leaving =
            |id| before.members.get(&id).is_some_and(|row| row.state == MemberState::Draining);
        let dropped = before.bequests().find(|(id, Bequest { giver, kind })| {
            let is_needed = *kind == BequestKind::Sole && before.supplier(*id).is_some();
            let is_gone = |it: &Change| matches!(it, Change::Member(id, None) if id == giver);
            is_needed && is_leaving(*giver) && delta.changes.iter().any(is_gone)
        });
        if let Some((id, _)) = dropped.filter(|_| self.faults.index_survives) {
            self.fail(Check::Invariant, format!("a drain ended before shard {id} was supplied"));
        }
    }

    /// Nobody accepts a loss, so tables come back only from a whole index. After that, a key fails only
    /// for its record or its own slot.
    pub(crate) fn find_indexes(&mut self) -> Phase {
        self.wait_until(|world| {
            let mut shards = world.map().all_shards();
            let short = shards.find(|(_, row)| row.tables.replicas.len() < 2);
            short.map(|(id, _)| format!("the index of shard {id} is gone"))
        })?;
        let count = |world: &Self, name| world.tally.counts.get(name).copied().unwrap_or(0);
        let (refused, lost) = (count(self, "TRYAGAIN"), count(self, "DATALOSS"));
        let keys = self.workload.load.keys;
        let job = self.workload.lookups(0..keys);
        self.call_any_node(job);
        self.finish_jobs()?;
        let (refused, lost) = (count(self, "TRYAGAIN") - refused, count(self, "DATALOSS") - lost);
        self.tally.add("keys read after their tables were lost", keys as u64 - refused - lost);
        self.tally.add("keys refused after their tables were lost", refused);
        Ok(())
    }
}
