//! What an operator does to a running cluster: forced reshapes, departures and drains.

use std::time::Duration;

use hotshard_control::{Progress, Request};
use hotshard_map::{Advice, Placement, ToNode};

use crate::dice::{MILLI, SECOND};
use crate::host::{Host, Hosts};
use crate::net::Packet;
use crate::node::Input;
use crate::plan::Fault;
use crate::world::{Event, World};

impl World {
    /// Gives the node advice that no planner would, as if from a coordinator.
    pub(crate) fn advise(&mut self, n: usize, moved: Option<bool>, owned: Option<bool>) {
        let Some(process) = &self.nodes[n] else { return };
        let (map, me) = (process.node.map(), process.node.status().incarnation);
        let own: Vec<_> =
            map.all_shards().filter(|(_, row)| Some(row.placement.steward) == me).collect();
        let hot = own.iter().copied().find(|(shard, _)| *shard == self.workload.hot_shard);
        let chosen = hot.filter(|_| self.dice.percent(70)).or_else(|| self.dice.choose(own));
        let Some((shard, row)) = chosen else { return };
        // A script that asks for a move gets one. Other advice may name a member that takes no shards.
        let members = map.members.iter().filter(|(_, it)| moved != Some(true) || it.takes_shards());
        let moves = moved.unwrap_or_else(|| self.dice.percent(60));
        let stewards = members.filter(|(member, _)| (Some(**member) != me) == moves);
        let Some((&steward, _)) = self.dice.choose(stewards) else { return };
        let owned = owned.unwrap_or_else(|| self.dice.percent(60));
        let advice = Advice { shard, epoch: row.epoch, placement: Placement { steward, owned } };
        let links = self.net.open_on(Host::Node(n)).into_iter();
        let links = links.filter(|&link| Hosts::COORDINATORS.contains(self.net.remote(link)));
        if let Some(link) = self.dice.choose(links) {
            let body = postcard::to_stdvec(&ToNode::Advice(vec![advice])).expect("advice encodes");
            self.hand_over(link, Packet::Frame(body));
        }
    }

    /// The last node has nobody to hand its shards to.
    fn may_leave(&self, n: usize) -> bool {
        let stewards = self.setup.nodes - usize::from(self.setup.guest);
        (0..stewards).any(|other| other != n && !self.faults.leaving[other])
    }

    pub(crate) fn leave(&mut self, n: usize) {
        if self.may_leave(n) {
            self.faults.leaving[n] = true;
            self.give_node(n, Input::Leave);
        }
    }

    pub(crate) fn quit_if_free(&mut self, n: usize) {
        let trouble = self.nodes[n].as_ref().and_then(|process| process.node.status().trouble);
        if trouble == Some(hotshard_node::Trouble::Leaving) {
            self.faults.leaving[n] = false;
            self.restart(Host::Node(n), 100 * MILLI);
        }
    }

    fn request(&mut self, request: Request) -> Option<Progress> {
        let leader = self.raft.leader.filter(|&c| self.is_running(Host::Coordinator(c)))?;
        let now = self.clock(Host::Coordinator(leader));
        self.queue.wake(Host::Coordinator(leader), self.now());
        self.coordinators[leader].as_mut()?.control.request(request, now).ok()
    }

    pub(crate) fn accept_loss(&mut self, host: Host) {
        let request =
            Request::AcceptLoss { give_up_servers: false, waited: Duration::from_secs(1) };
        if self.request(request) != Some(Progress::Done) {
            self.queue.after(100 * MILLI, Event::Fault(host, Fault::AcceptLoss));
        }
    }

    pub(crate) fn drain_node(&mut self, n: usize) {
        let member = self.nodes[n].as_ref().and_then(|process| process.node.status().incarnation);
        if let Some(member) = member.filter(|_| self.may_leave(n)) {
            self.request(Request::DrainNode(member));
        }
    }

    pub(crate) fn begin_server_drain(&mut self, s: usize) {
        let address = Host::Server(s).to_string();
        let id = self.map().servers.iter().find(|(_, row)| row.address == address).map(|s| *s.0);
        if self.faults.server_drain.is_none()
            && let Some(id) = id
            && self.request(Request::DrainServer(id)).is_some()
        {
            self.faults.server_drain = Some((id, self.now()));
            self.queue.after(100 * MILLI, Event::Drain(Host::Server(s)));
        }
    }

    /// Repeats the request until the server is out of the map. An operator calls the drain off when
    /// the other servers turn out to be too small.
    pub(crate) fn drain(&mut self, host: Host) {
        let Some((id, began)) = self.faults.server_drain else { return };
        let call_off = self.workload.load.overfull && self.now() > began + 5 * SECOND;
        let request =
            if call_off { Request::AddServer(host.to_string()) } else { Request::DrainServer(id) };
        let refused = self.request(request).is_none();
        if self.map().servers.get(&id).is_none_or(|row| !row.draining && (call_off || refused)) {
            self.faults.server_drain = None;
        } else {
            self.queue.after(100 * MILLI, Event::Drain(host));
        }
    }

    /// Takes up a drain that was committed late, and restarts drained servers so that they are used.
    pub(crate) fn follow_drains(&mut self) {
        let draining = self.map().servers.iter().find(|(_, row)| row.draining);
        if let (None, Some((&id, row))) = (self.faults.server_drain, draining) {
            let host = Host::parse(&row.address);
            self.faults.server_drain = Some((id, self.now()));
            self.queue.after(100 * MILLI, Event::Drain(host));
        }
        for s in 0..self.setup.servers {
            let Some(server) = &mut self.servers[s] else { continue };
            let mut rows = self.raft.state.map().servers.values();
            let mapped = rows.any(|row| row.incarnation == server.incarnation);
            if std::mem::replace(&mut server.mapped, mapped) && !mapped {
                self.tally.add("server drains", 1);
                let crash = Fault::Crash { down: self.dice.spread(MILLI, SECOND), silent: false };
                self.queue.after(100 * MILLI, Event::Fault(Host::Server(s), crash));
            }
        }
    }
}
