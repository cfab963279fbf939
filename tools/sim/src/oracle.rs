//! What only the simulator can see: who serves each shard right now, and which replicas really exist.

use std::collections::BTreeSet;

use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::time::LEASE;
use hotshard_map::{Change, Delta, Extents, MemberState};
use hotshard_node::{Node, Phase};

use crate::dice::Nanos;
use crate::host::Host;
use crate::report::Check;
use crate::world::World;

impl World {
    /// While one node takes a shard's writes, no other may serve it in any way.
    pub(crate) fn check_exclusive(&mut self, n: usize) {
        // A life that was evicted while its clock stood still believes in what is left of its lease.
        // Only the history shows what it answers then.
        let is_mistaken = |n: usize, node: &Node| {
            self.clocks[n].stopped_within(LEASE.as_nanos() as Nanos, self.now())
                && node.status().incarnation.is_some_and(|id| !self.map().members.contains_key(&id))
        };
        let serves = |n: usize, shard| {
            let node = &self.nodes[n].as_ref()?.node;
            node.serves(shard, self.clock(Host::Node(n))).filter(|_| !is_mistaken(n, node))
        };
        let conflict = (0..self.setup.shards).map(ShardId).find_map(|shard| {
            let (epoch, writes) = serves(n, shard)?;
            (0..self.setup.nodes).filter(|&other| other != n).find_map(|other| {
                let (other_epoch, other_writes) = serves(other, shard)?;
                (writes || other_writes).then(|| {
                    format!(
                        "shard {shard} is served by node{n} (epoch {epoch}, takes writes: {writes}) \
                         and node{other} (epoch {other_epoch}, takes writes: {other_writes})"
                    )
                })
            })
        });
        if let Some(conflict) = conflict {
            self.fail(Check::Exclusive, conflict);
        }
    }

    pub(crate) fn map_changed(&mut self, delta: &Delta) {
        self.check_floor(delta);
        self.litter(delta);
        self.tally_tails(delta);
        self.check_twins(delta);
        self.note_lost_slots(self.now());
        self.watch_calm(delta);
        self.tally_changes(delta);
        self.tally_late_nodes(&delta.changes);
        let any_down = delta.changes.iter().any(
            |change| matches!(change, Change::Server(id, Some(row)) if !row.up && self.survives(*id)),
        );
        self.tally.add("live servers marked down", any_down.into());
        let (space, now) = (self.map().globals.space, self.now());
        self.faults.excuses.space_is(space, now);
        self.faults.excuses.ids_are_rationed(self.map().rationed.is_some(), now);
        self.tally.add("maps with no room", (!space.has_room()).into());
        let has_failed =
            self.map().globals.last_eviction.0 > 0 || self.map().servers.values().any(|it| !it.up);
        self.tally
            .add("maps with no room before any failure", (!space.has_room() && !has_failed).into());
        self.check_placement(delta);
        self.judge_losses();
        self.follow_drains();
    }

    /// Whether the process that the map knows as `id` still exists.
    pub(crate) fn survives(&self, id: ServerId) -> bool {
        self.map().servers.get(&id).is_some_and(|row| {
            self.servers.iter().flatten().any(|server| server.incarnation == row.incarnation)
        })
    }

    /// The fewest surviving replicas that any table or segment has. A stale table is a replica.
    fn fewest_replicas(&self) -> usize {
        let surviving: Vec<ServerId> =
            self.map().servers.keys().copied().filter(|&id| self.survives(id)).collect();
        let count =
            |replicas: &Extents| replicas.iter().filter(|c| surviving.contains(&c.server)).count();
        let tables =
            self.map().shards.iter().map(|row| count(&row.tables.all_replicas().collect()));
        tables
            .chain(self.map().all_segments().map(|(_, row)| count(&row.replicas)))
            .min()
            .unwrap_or(2)
    }

    /// Decides whether a crash of server `s` goes ahead. If so, it counts as having happened.
    pub(crate) fn may_lose_server(&mut self, s: usize) -> bool {
        let address = Host::Server(s).to_string();
        if !self.map().servers.values().any(|row| row.address == address) {
            return true;
        }
        if self.faults.damaged.is_some() {
            return false;
        }
        let whole = !self.faults.excuses.unrepaired_loss
            && self
                .map()
                .servers
                .iter()
                .all(|(&id, row)| self.survives(id) || row.address == address);
        if whole || self.setup.reckless {
            self.tally.add("servers lost", 1);
            self.faults.excuses.unrepaired_loss = true;
            self.faults.excuses.double_loss |= !whole;
        }
        whole || self.setup.reckless
    }

    pub(crate) fn judge_losses(&mut self) {
        let servers = &self.map().servers;
        // A rack that was lost as a whole counts as one.
        let lost = servers.iter().filter(|&(&id, row)| row.up && !self.survives(id));
        let part = |id| if self.faults.lost_with_rack.contains(id) { None } else { Some(id) };
        let lost_and_used = BTreeSet::from_iter(lost.map(|(id, _)| part(id))).len();
        if lost_and_used == 0 && !self.faults.excuses.unrepaired_loss
            || self.faults.excuses.replicas_lost
        {
            return;
        }
        let fewest = self.fewest_replicas();
        let excuses = &mut self.faults.excuses;
        excuses.unrepaired_loss = true;
        excuses.double_loss |= lost_and_used > 1;
        match fewest {
            0 if excuses.double_loss => {
                excuses.lose_replicas();
                self.tally.add("runs that lost data", 1);
            }
            0 => self
                .fail(Check::Durable, "one lost server took the last replica of something".into()),
            2 if lost_and_used == 0 => {
                (excuses.unrepaired_loss, excuses.double_loss) = (false, false)
            }
            _ => {}
        }
    }

    /// What keeps the cluster from being whole, if anything does.
    pub(crate) fn unhealed(&self) -> Option<String> {
        let map = self.map();
        for (n, process) in self.nodes.iter().enumerate() {
            let Some(status) = process.as_ref().map(|process| process.node.status()) else {
                return Some(format!("node{n} is not running"));
            };
            let member = status.incarnation.and_then(|id| map.members.get(&id));
            if status.phase != Phase::Serving
                || member.is_none_or(|m| m.state != MemberState::Active)
            {
                return Some(format!("node{n} is {:?}, and in the map {member:?}", status.phase));
            }
        }
        let usable = map.servers.iter().filter(|(id, row)| {
            row.up && !row.draining && row.swept >= map.globals.last_eviction && self.survives(**id)
        });
        if map.members.len() != self.setup.nodes {
            Some(format!("the members are {:?}", map.members))
        } else if usable.count() != self.setup.servers || self.faults.server_drain.is_some() {
            Some(format!("the servers are {:?}, with {:?}", map.servers, map.globals))
        } else if let Some(recovery) = map.recoveries.iter().find(|(_, row)| !row.done) {
            Some(format!("a recovery is not done: {recovery:?}"))
        } else if !self.faults.excuses.data_lost && self.fewest_replicas() < 2 {
            Some("a table or segment is short of a replica".into())
        } else if (self.has_misplaced() || self.waives_racks_in_vain())
            && !self.faults.excuses.data_lost
        {
            Some("a table or segment has both replicas in one rack".into())
        } else if map.shards.iter().any(|row| !row.tables.stale.is_empty())
            && !self.faults.excuses.data_lost
        {
            Some("a table is stale".into())
        } else if map.unwritten_shards().next().is_some() && !self.faults.excuses.data_lost {
            Some("a table lacks its unused slots".into())
        } else {
            None
        }
    }
}
