//! Operators' requests.

use std::net::SocketAddr;

use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_map::{LastIndex, Member, MemberState, Placement, Proposal, Rack};

use super::{Leader, MAX_ADDRESS, View};
use crate::command::Step;
use crate::pool::usable;
use crate::{Progress, Refusal, Request};

type Answer = Result<Progress, Refusal>;

impl Leader {
    pub fn request(&mut self, request: Request, view: View) -> Answer {
        let is_draining = |server| view.map.servers.get(&server).map(|row| row.draining);
        match request {
            Request::AddServer(address) => self.add_server(address, view),
            Request::BeginDrain(server) if is_draining(server) == Some(true) => Ok(Progress::Done),
            Request::FinishDrain(server) if is_draining(server) == Some(false) => {
                match self.may_drain(server, view)? {
                    true => Err(Refusal::CalledOff),
                    false => Ok(left_on(server, view)),
                }
            }
            Request::DrainServer(server)
            | Request::BeginDrain(server)
            | Request::FinishDrain(server) => self.drain_server(server, view),
            Request::RemoveServer { address, lose_data } => {
                self.remove_server(address, lose_data, view)
            }
            Request::AcceptLoss { give_up_servers, waited } => {
                self.accept_loss(give_up_servers, waited, view)
            }
            Request::ConfirmServers { waited } => {
                self.servers.probes.confirm(waited, view).map(|()| Progress::Done)
            }
            Request::LabelServer { address, rack } => self.label_server(&address, rack, view),
            Request::Restore(step) if view.state.takes_restore_step(&step) => {
                self.batcher.push(Step::Restore(step));
                Ok(Progress::Pending(0))
            }
            Request::Restore(_) => Ok(Progress::Done),
            Request::Import { run, after } if view.map.globals.import.changed == after => {
                self.batcher.push(Step::Import { run, after });
                Ok(Progress::Pending(0))
            }
            Request::Import { .. }
                if view.map.globals.settled < view.map.globals.import.changed =>
            {
                Ok(Progress::Pending(0))
            }
            Request::Import { .. } => Ok(Progress::Done),
            Request::DrainNode(node) => self.drain_node(node, view),
            Request::Finalize(version) if view.map.allows(version) => Ok(Progress::Done),
            Request::Finalize(version) => {
                // One of an earlier release could never bring its index back.
                let holders = view.state.holders_at_stake().into_iter();
                let holders = holders.filter_map(|id| view.roll.may_return(id, view.now));
                let old = holders.filter(|it| !it.knows(version)).map(|it| it.address.clone());
                match Vec::from_iter(old) {
                    old if old.is_empty() => {}
                    old => return Err(Refusal::MayHoldIndexes(old)),
                }
                let evicted = view.map.globals.last_eviction;
                self.batcher.push(Step::Finalize { version, evicted });
                Ok(Progress::Pending(0))
            }
        }
    }

    fn add_server(&mut self, address: String, view: View) -> Answer {
        let revision = view.state.roster.revision;
        if address.is_empty() || address.len() > MAX_ADDRESS {
            return Err(Refusal::Unusable(format!("an address has 1 to {MAX_ADDRESS} bytes")));
        }
        if !view.state.roster.watches(&address) {
            self.servers.probes.want(address.clone(), view);
        }
        let stops =
            "it has been told to stop, so its drain goes on; start it again once it has ended";
        let stops = self.servers.probes.is_leaving(&address).then_some(stops);
        if let Some(objection) = self.servers.probes.objection(&address, view).or(stops) {
            return match self.servers.probes.has_looked_again(&address, view) {
                true => Err(Refusal::Unusable(objection.to_owned())),
                false => Ok(Progress::Pending(0)),
            };
        }
        match view.state.server_at(&address) {
            Some(server) if view.map.servers[&server].draining => {
                self.batcher.push(Step::DrainServer { server, draining: false, revision });
            }
            Some(server)
                if view.map.servers[&server].up
                    && !self.servers.probes.is_unreachable(server, view) =>
            {
                return Ok(Progress::Done);
            }
            _ => {}
        }
        Ok(Progress::Pending(0))
    }

    fn label_server(&mut self, address: &str, to: Rack, view: View) -> Answer {
        let row = &view.map.servers[&view.state.server_at(address).ok_or(Refusal::Unknown)?];
        if row.berth.rack == Some(to) {
            return Ok(Progress::Done);
        }
        self.batcher.push(Step::Label { incarnation: row.incarnation, from: row.berth.rack, to });
        Ok(Progress::Pending(0))
    }

    pub(super) fn drain_server(&mut self, server: ServerId, view: View) -> Answer {
        let Some(row) = view.map.servers.get(&server) else {
            let was_known = (ServerId(1)..=view.state.roster.last_server).contains(&server);
            return match view.state.drained.servers.contains(&server) {
                true => Ok(Progress::Done),
                false if was_known => Err(Refusal::ServerLost),
                false => Err(Refusal::Unknown),
            };
        };
        if view.is_forked {
            return Err(Refusal::MayBeInUse(vec![row.address.clone()]));
        }
        let revision = view.state.roster.revision;
        if !row.draining && self.may_drain(server, view)? {
            self.batcher.push(Step::DrainServer { server, draining: true, revision });
        }
        Ok(left_on(server, view))
    }

    /// False while it is not known whether the other servers have room.
    fn may_drain(&mut self, server: ServerId, view: View) -> Result<bool, Refusal> {
        // Until the cluster has formed, no server holds anything.
        if !view.state.formed() {
            return Ok(true);
        }
        match self.cleaner.fits_without(server, view) {
            Some(false) => Err(Refusal::NoRoom),
            fits => Ok(fits.is_some()),
        }
    }

    fn remove_server(&mut self, address: String, lose_data: bool, view: View) -> Answer {
        if !*view.state.roster.addresses.get(&address).ok_or(Refusal::Unknown)? {
            return Ok(Progress::Done);
        }
        let server = view.state.server_at(&address);
        if let Some(socket) = server.filter(|_| view.is_forked).and_then(|it| socket_of(it, view)) {
            return Err(Refusal::MayBeInUse(vec![socket.to_string()]));
        }
        let server = server.filter(|_| !lose_data);
        if let Some(last_replicas @ 1..) = server.map(|server| view.state.last_replicas(server)) {
            return Err(Refusal::LastReplicas(last_replicas));
        }
        if server.is_some_and(|server| !self.servers.probes.others_confirm(server, view)) {
            return Ok(Progress::Pending(0));
        }
        let revision = view.state.roster.revision;
        self.batcher.push(Step::Watch { address, watched: false, revision });
        Ok(Progress::Pending(0))
    }

    fn drain_node(&mut self, node: Incarnation, view: View) -> Answer {
        if !(Incarnation(1)..=view.state.last_incarnation).contains(&node) {
            return Err(Refusal::Unknown);
        }
        let members = &view.map.members;
        let shards = view.state.holding(node).shards();
        self.check_last_indexes(node, view)?;
        match members.get(&node).map(|member| member.state) {
            None if !view.state.drained.nodes.contains(&node) => {
                return Err(Refusal::NodeEvicted);
            }
            None if shards == 0 => return Ok(Progress::Done),
            Some(MemberState::Active) => {
                if shards > 0 && !members.iter().any(|(id, row)| *id != node && row.takes_shards())
                {
                    // A new leader has no report yet, so this goes by the map.
                    let owned = Placement { steward: node, owned: true };
                    let own = view.map.shards.iter().filter(|row| row.placement == owned);
                    return Err(match own.filter(|row| !view.map.can_load(&row.tables)).count() {
                        0 => Refusal::LastNode,
                        last => Refusal::LastIndexes(last as u64),
                    });
                }
                self.batcher.push(Step::Proposal(node, Proposal::Drain));
            }
            _ => {}
        }
        Ok(Progress::Pending(u64::from(shards) + view.map.bequests_of(node).count() as u64))
    }

    /// Says why a node cannot hand over the indexes that only it has, if it cannot.
    fn check_last_indexes(&self, node: Incarnation, view: View) -> Result<(), Refusal> {
        let others = view.map.members.iter().filter(|(id, row)| **id != node && row.takes_shards());
        let room = |(id, row): (&Incarnation, &Member)| {
            row.applicant.index_budget.saturating_sub(view.state.holding(*id).index_bytes)
        };
        let most_room = others.map(room).max().unwrap_or(0);
        let has_pool = view.map.servers.values().filter(|row| usable(row)).count() >= 2;
        let (mut too_large, mut unfinished) = (0, 0);
        for LastIndex { shard, has_open_writes } in self.reports.last_indexes(node) {
            let row = view.map.shards.get(shard.index());
            let Some(row) = row.filter(|row| row.placement.steward == node) else { continue };
            // With a draft, the index is about to be in the pool again.
            let needs_memory = row.draft.is_none() && !view.map.can_load(&row.tables);
            too_large += u64::from(needs_memory && row.tables.bytes() > most_room);
            unfinished += u64::from(has_open_writes && !has_pool);
        }
        match (unfinished, too_large) {
            (0, 0) => Ok(()),
            (0, _) => Err(Refusal::LastIndexes(too_large)),
            _ => Err(Refusal::OpenWrites(unfinished)),
        }
    }
}

fn left_on(server: ServerId, view: View) -> Progress {
    Progress::Pending(view.state.left_on(server))
}

/// Where another process would show that this server is gone.
fn socket_of(server: ServerId, view: View) -> Option<SocketAddr> {
    let listed = view.map.servers[&server].address.parse().ok();
    listed.or(view.state.sockets.get(&server).copied())
}
