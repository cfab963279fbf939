//! Racks: plans that have them, their loss, and the check that replicas lie in different ones.
//!
//! A server's rack is taken from the setup, never from the map.

use hotshard_format::ids::ServerId;
use hotshard_map::{Change, Delta, Extent};

use crate::dice::{Dice, MILLI, Nanos, SECOND};
use crate::excuses::Trouble;
use crate::host::{Host, Hosts, MOST_SERVERS};
use crate::plan::{Fault, Plan, Setup, Who};
use crate::report::Check;
use crate::scenes::befall;
use crate::swarm::region_bytes;
use crate::world::World;

impl Plan {
    /// Puts the hosts in racks, and loses some of those. That has dice of its own.
    pub fn with_racks(self) -> Self {
        let (mut dice, mut plan) = (Dice::new(self.seed.rotate_left(16)), self);
        let racks = dice.pick(&[2, 3, 3, 4]);
        let servers = (racks * dice.between(1, 3) as usize + dice.below(2))
            .clamp(plan.setup.servers, MOST_SERVERS);
        plan.setup = Setup { racks, servers, ..plan.setup };
        // The other racks must have the room that the other servers have without racks.
        let left = servers - servers.div_ceil(racks);
        let slack = if plan.load.overfull { 1 } else { dice.pick(&[1, 2, 4]) };
        plan.setup.region_bytes =
            region_bytes(&Setup { servers: left + 1, ..plan.setup }, &plan.load, slack);
        for _ in 0..dice.between(1, 2) {
            let (down, silent) = (dice.spread(MILLI, 8 * SECOND), dice.percent(50));
            let at = dice.between(0, plan.load.span);
            plan.scenes.push(befall(at, Who::AnyServer, Fault::CrashRack { down, silent }));
        }
        plan
    }
}

impl World {
    pub(crate) fn crash_rack(&mut self, host: Host, down: Nanos, silent: bool) {
        let is_whole = !self.faults.excuses.unrepaired_loss
            && self.faults.damaged.is_none()
            && self.map().servers.keys().all(|id| self.survives(*id));
        if !is_whole || !self.keeps_racks_apart() || self.has_misplaced() {
            return;
        }
        let rack = self.setup.rack_of(host);
        let servers = self.map().servers.keys().copied();
        self.faults.lost_with_rack = servers.filter(|id| self.true_rack(*id) == rack).collect();
        self.faults.excuses.unrepaired_loss = true;
        self.tally.add("racks lost", 1);
        self.tally
            .add("racks of several servers lost", (self.faults.lost_with_rack.len() > 1).into());
        // The promise needs a majority of the coordinators, half of the servers, two of them, and a steward.
        let hosts = self.setup.hosts();
        let left = |role: Hosts| {
            role.iter().filter(|it| hosts.contains(*it) && self.setup.rack_of(*it) != rack).count()
        };
        let is_promised = left(Hosts::COORDINATORS) >= 2
            && left(Hosts::SERVERS) >= self.setup.servers.div_ceil(2).max(2)
            && left(Hosts::NODES) > usize::from(self.setup.guest);
        self.trouble(if is_promised { Trouble::RackCrash } else { Trouble::Other }, down);
        for host in hosts.iter() {
            if self.setup.rack_of(host) == rack && self.is_up(host) {
                self.kill(host, down, silent);
            }
        }
    }

    /// Whatever is allocated while racks are kept apart must lie in two.
    pub(crate) fn check_placement(&mut self, delta: &Delta) {
        let regroups = delta.changes.iter().any(|change| matches!(change, Change::Server(..)));
        if regroups || !self.keeps_racks_apart() {
            return;
        }
        let is_wrong = |change: &&Change| match change {
            Change::Segment(_, Some(row)) => {
                row.born == delta.version && self.in_one_rack(&row.replicas)
            }
            Change::Shard(_, row) => row.draft.iter().chain([&row.tables]).any(|new| {
                let beside = row.tables.replicas.iter().filter(|_| new.replicas.len() == 1);
                let is_alone = |old: &Extent| self.in_one_rack(&[new.replicas[0], *old]);
                new.born == delta.version
                    && (self.in_one_rack(&new.replicas)
                        || beside.clone().count() > 0 && beside.clone().all(is_alone))
            }),
            _ => false,
        };
        if let Some(wrong) = delta.changes.iter().find(is_wrong) {
            self.fail(Check::Durable, format!("both replicas are put in one rack: {wrong:?}"));
        }
    }

    /// Whether racks are not kept apart, though none has over half of the servers and so it costs no room.
    pub(crate) fn waives_racks_in_vain(&self) -> bool {
        let Setup { racks, servers, .. } = self.setup;
        racks > 0 && 2 * servers.div_ceil(racks) <= servers && !self.keeps_racks_apart()
    }

    /// Whether something is in one rack that repair should move.
    pub(crate) fn has_misplaced(&self) -> bool {
        let map = self.map();
        let tables = map.shards.iter().map(|row| row.tables.all_replicas().collect());
        let mut all = map.all_segments().map(|(_, row)| row.replicas.clone()).chain(tables);
        self.keeps_racks_apart() && all.any(|replicas| self.in_one_rack(&replicas))
    }

    /// Whether the map says that it does, or has no two servers in one.
    fn keeps_racks_apart(&self) -> bool {
        let map = self.map();
        let is_grouped = map.servers.values().any(|row| row.berth.domain.is_some());
        self.setup.racks > 0 && (is_grouped || self.setup.servers <= self.setup.racks)
    }

    fn in_one_rack(&self, replicas: &[Extent]) -> bool {
        matches!(replicas, [one, other] if self.true_rack(one.server) == self.true_rack(other.server))
    }

    fn true_rack(&self, id: ServerId) -> Option<usize> {
        self.setup.rack_of(Host::parse(&self.map().servers[&id].address))
    }
}
