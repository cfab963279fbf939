//! The loss of both tables of a shard, and the check that its index has outlived them.

use crate::dice::Nanos;
use crate::host::Host;
use crate::plan::Fault;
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
