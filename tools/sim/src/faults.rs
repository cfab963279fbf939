//! Carries out a plan's scenes.

use hotshard_format::ids::ServerId;

use crate::dice::Nanos;
use crate::excuses::{Excuses, Trouble};
use crate::host::{HOSTS, Host, Hosts, MOST_NODES};
use crate::net::Packet;
use crate::node::Half;
use crate::plan::{Cue, Fault, Scene, Start, Way, Who};
use crate::slowness::Slowness;
use crate::traffic::Shift;
use crate::workload::Rush;
use crate::world::{Event, World};

pub struct Faults {
    scenes: Vec<Scene>,
    /// The scenes that wait for a cue, with the number of cues that each has yet to skip.
    waiting: Vec<(usize, Cue, u32)>,
    pub paused_until: [Nanos; HOSTS],
    /// The nodes that have been told to leave.
    pub leaving: [bool; MOST_NODES],
    /// The one memory server that may be draining, and since when.
    pub server_drain: Option<(ServerId, Nanos)>,
    /// The parts that are or were slow, each with when that began.
    pub slow: Vec<(Host, Nanos, Slowness)>,
    /// The slow nodes that have shards.
    pub slow_stewards: Hosts,
    /// The one memory server in which bits may have flipped.
    pub damaged: Option<usize>,
    /// The servers of the last rack that was lost.
    pub lost_with_rack: Vec<ServerId>,
    /// Whether new segments are filled with old bytes.
    pub litters: bool,
    /// Whether tables have been lost whose index has to outlive them.
    pub index_survives: bool,
    /// When the last fault that has begun, or is scheduled, ends.
    pub healed_at: Nanos,
    pub excuses: Excuses,
}

impl Faults {
    pub fn new(scenes: Vec<Scene>) -> Self {
        let mut acts = scenes.iter().flat_map(|scene| &scene.acts);
        let has_operator = acts.any(|(.., fault)| matches!(fault, Fault::AcceptLoss));
        Self {
            scenes,
            waiting: Vec::new(),
            paused_until: [0; HOSTS],
            leaving: [false; MOST_NODES],
            server_drain: None,
            slow: Vec::new(),
            slow_stewards: Hosts(0),
            damaged: None,
            lost_with_rack: Vec::new(),
            litters: false,
            index_survives: false,
            healed_at: 0,
            excuses: Excuses::new(has_operator),
        }
    }

    pub fn stop_waiting_for_cues(&mut self) {
        self.waiting.clear();
    }
}

impl World {
    pub(crate) fn schedule_scenes(&mut self) {
        for (index, scene) in self.faults.scenes.iter().enumerate() {
            self.queue.after(scene.at, Event::Scene(index));
        }
    }

    pub(crate) fn scene_is_due(&mut self, index: usize) {
        match self.faults.scenes[index].start {
            Start::On { cue, skip } => self.faults.waiting.push((index, cue, skip)),
            Start::With(who) => {
                let subject = self.resolve(who, Host::Node(0));
                self.play(index, subject);
            }
        }
    }

    /// Called when node `n` has made its output and sent none of it.
    pub(crate) fn watch_for_cues(&mut self, n: usize) {
        if self.faults.waiting.is_empty() {
            return;
        }
        let cues = self.cues(n);
        let mut due = Vec::new();
        self.faults.waiting.retain_mut(|(index, cue, skip)| {
            match skip.checked_sub(cues.contains(cue).into()) {
                Some(left) => *skip = left,
                None => due.push(*index),
            }
            due.last() != Some(index)
        });
        for index in due {
            self.tally.add("cued scenes", 1);
            self.play(index, Host::Node(n));
        }
    }

    fn play(&mut self, index: usize, subject: Host) {
        for (delay, who, fault) in self.faults.scenes[index].acts.clone() {
            let host = self.resolve(who, subject);
            self.faults.healed_at = self.faults.healed_at.max(self.now() + delay);
            match delay {
                0 => self.inflict(host, fault),
                _ => self.queue.after(delay, Event::Fault(host, fault)),
            }
        }
    }

    fn resolve(&mut self, who: Who, subject: Host) -> Host {
        let node = match who {
            Who::Host(host) => return host,
            Who::Subject => return subject,
            Who::Leader => return Host::Coordinator(self.raft.leader.unwrap_or(0)),
            Who::AnyServer => return Host::Server(self.dice.below(self.setup.servers)),
            Who::AnyNode => None,
            Who::Owner => {
                let steward = self.map().shards[self.workload.hot_shard.index()].placement.steward;
                self.map().members.get(&steward).map(|m| Host::parse(&m.applicant.address))
            }
            Who::Sharer => {
                let sharers = self.nodes.iter().enumerate().filter(|(_, process)| {
                    process.as_ref().is_some_and(|p| p.node.status().has_copies)
                });
                self.dice.choose(sharers.map(|(n, _)| Host::Node(n)))
            }
        };
        node.unwrap_or_else(|| Host::Node(self.dice.below(self.setup.nodes)))
    }

    pub(crate) fn inflict(&mut self, host: Host, fault: Fault) {
        self.trace(format_args!("FAULT {host}: {fault:?}"));
        let now = self.now();
        self.faults.excuses.pool_was_harmed |=
            matches!(fault, Fault::Damage | Fault::DamageLogs { .. } | Fault::DamageTables { .. });
        match (fault, host) {
            (Fault::Cut { others, way, span }, _) => self.cut(host, others, way, span),
            (Fault::Maroon(span), _) => {
                let island = self.any_circle().and(Hosts::only(host));
                island
                    .iter()
                    .for_each(|it| self.cut(it, Hosts::ALL.without(island), Way::Both, span));
            }
            (Fault::StepWall { millis }, _) => {
                self.clocks[host.index()].wall_error_millis += millis;
                self.faults.excuses.wall_stepped(host, millis);
            }
            (Fault::Slow(slowness), _) => self.slow_down(host, slowness),
            (Fault::Narrow { rates, span }, _) => self.narrow(host, rates, span),
            (Fault::Load(caller), Host::Node(node)) => {
                let until = self.trouble(Trouble::Overload, caller.span);
                (0..caller.under_way).for_each(|_| self.load(Shift { caller, node, until }));
            }
            (Fault::Bid(caller), Host::Node(node)) => {
                self.faults.healed_at = self.faults.healed_at.max(now + caller.span);
                self.bid(Shift { caller, node, until: now + caller.span });
            }
            (Fault::Burst { span }, _) => self.burst(span),
            (Fault::Flood(span), _) => self.flood(span),
            (Fault::Bulk, Host::Node(n)) => self.workload.bulk_nodes.push(n),
            (Fault::Deserted, Host::Node(n)) => self.workload.deserted_nodes.push(n),
            (Fault::AcceptLoss, _) => self.accept_loss(host),
            (Fault::Litter, _) => self.faults.litters = true,
            (Fault::Upgrade, _) => self.upgrade(),
            (Fault::LoseTables { down, silent, index_survives }, _) => {
                self.lose_tables(down, silent, index_survives)
            }
            (Fault::LoseLog { down }, _) => self.lose_log(down),
            _ if !self.is_up(host) => {}
            (Fault::Rush { span, gap, batch, write_percent }, Host::Node(node)) => {
                let until = self.trouble(Trouble::Overload, span);
                self.rush(Rush { node, until, gap, batch, write_percent });
            }
            (Fault::Crash { down, silent }, _) => self.crash(host, down, silent),
            (Fault::QuitIfFree, Host::Node(n)) => self.quit_if_free(n),
            (Fault::CrashRack { down, silent }, _) => self.crash_rack(host, down, silent),
            (Fault::Freeze(span), _) => {
                self.pause(host, span);
                self.clocks[host.index()].freeze(now, span);
                if let Host::Node(n) = host {
                    self.nodes[n].iter_mut().for_each(|process| process.spared = None);
                    self.prolong_jobs(n, span);
                }
            }
            (Fault::Pause(span), _) => {
                let was_running = self.is_running(host);
                self.pause(host, span);
                if let (Host::Node(n), true) = (host, was_running) {
                    self.spare_a_thread(n);
                }
            }
            (Fault::Hold { others, way, span }, _) => self.hold(host, others, way, span),
            (Fault::Break { others, far_end, lag }, _) => self.sever(host, others, far_end, lag),
            (Fault::Lag(span), Host::Coordinator(c)) => {
                self.raft.lags_until[c] = self.trouble(Trouble::Other, span);
            }
            (Fault::LoseProposals(span), Host::Coordinator(c)) => {
                self.raft.loses_proposals_until[c] = self.trouble(Trouble::Other, span);
            }
            (Fault::Elect { lag }, Host::Coordinator(c)) => {
                self.raft.rumour_until = now + lag;
                self.faults.healed_at = self.faults.healed_at.max(now + lag);
                self.elect(c);
            }
            (Fault::Reshape { moved, owned }, Host::Node(n)) => self.advise(n, moved, owned),
            (Fault::Damage, Host::Server(s)) => self.damage(s),
            (Fault::DamageLogs { harm, both }, Host::Server(s)) => self.damage_logs(s, harm, both),
            (Fault::DamageTables { flips, one_in }, Host::Server(s)) => {
                self.damage_tables(s, flips, one_in)
            }
            (Fault::Leave, Host::Node(n)) => self.leave(n),
            (Fault::Drain, Host::Node(n)) => self.drain_node(n),
            (Fault::Drain, Host::Server(s)) => self.begin_server_drain(s),
            _ => panic!("{fault:?} cannot befall {host}"),
        }
    }

    /// Notes a fault that lasts for `span`, and returns when it ends.
    pub(crate) fn trouble(&mut self, trouble: Trouble, span: Nanos) -> Nanos {
        let (from, until) = (self.now(), self.now() + span);
        self.faults.healed_at = self.faults.healed_at.max(until);
        self.faults.excuses.note(trouble, from, until);
        until
    }

    fn crash(&mut self, host: Host, down: Nanos, silent: bool) {
        if !matches!(host, Host::Server(s) if !self.may_lose_server(s)) {
            self.trouble(Trouble::Crash(host), down);
            self.kill(host, down, silent);
        }
    }

    pub(crate) fn kill(&mut self, host: Host, down: Nanos, silent: bool) {
        if let Host::Node(n) = host {
            self.send_some_output(n);
            self.faults.leaving[n] = false;
        }
        let until = self.now() + down;
        self.tally.add("crashes", 1);
        self.faults.excuses.pool_was_harmed |= matches!(host, Host::Server(_));
        self.restart(host, down);
        for other in Hosts::ALL.iter().filter(|_| silent) {
            self.net.cut(host, other, until);
            self.net.cut(other, host, until);
        }
    }

    fn pause(&mut self, host: Host, span: Nanos) {
        if let Host::Node(n) = host
            && self.is_running(host)
        {
            self.send_some_output(n);
            let now = self.clock(host);
            if let Some(process) = self.nodes[n].as_mut().filter(|_| self.dice.percent(50)) {
                process.read_clock(now);
            }
        }
        let until = self.trouble(Trouble::Pause(host), span).max(self.paused_until(host));
        self.faults.paused_until[host.index()] = until;
        self.queue.wake(host, until);
    }

    /// Half of the pauses of a node with a detached reader stop only one of its threads.
    fn spare_a_thread(&mut self, n: usize) {
        let until = self.paused_until(Host::Node(n));
        if let Some(process) = &mut self.nodes[n]
            && process.mirror.is_detached()
            && self.dice.percent(50)
        {
            let half = self.dice.pick(&[Half::Member, Half::Reader]);
            process.spared = Some((half, until));
            self.tally.add("threads paused alone", 1);
            self.queue.wake(Host::Node(n), self.queue.now());
        }
    }

    fn cut(&mut self, host: Host, others: Hosts, way: Way, span: Nanos) {
        let until = self.trouble(Trouble::Other, span);
        for other in others.iter().filter(|&other| other != host) {
            if way != Way::In {
                self.net.cut(host, other, until);
            }
            if way != Way::Out {
                self.net.cut(other, host, until);
            }
        }
    }

    fn hold(&mut self, host: Host, others: Hosts, way: Way, span: Nanos) {
        let until = self.trouble(Trouble::Other, span);
        for near in self.net.open_on(host) {
            for (socket, spared) in [(near, Way::Out), (near.other_end(), Way::In)] {
                if way != spared && others.contains(self.net.remote(near)) {
                    let held_until = &mut self.net.socket(socket).held_until;
                    *held_until = until.max(*held_until);
                }
            }
        }
    }

    fn sever(&mut self, host: Host, others: Hosts, far_end: bool, lag: Nanos) {
        self.trouble(Trouble::Other, lag);
        for near in self.net.open_on(host) {
            let socket = if far_end { near.other_end() } else { near };
            if others.contains(self.net.remote(near)) && self.net.socket(socket).open {
                self.close(socket, lag);
                self.hand_over(socket, Packet::Closed);
            }
        }
    }
}
