//! Cuts a fixed set of links, and checks that the cluster settles on a group that serves every key.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::ShardId;
use hotshard_map::{Extent, MemberState};
use hotshard_node::Phase;

use crate::dice::{Dice, MILLI, Nanos, SECOND};
use crate::host::{COORDINATORS, Host, Hosts};
use crate::ledger::PATIENT;
use crate::plan::{Fault, Setup, Way};
use crate::report::{Check, Failure};
use crate::world::World;

/// The time that the cluster has to settle, and for how long it is then watched.
const SETTLING: Nanos = 2 * SECOND;
const WATCH: Nanos = 3 * SECOND;
/// From this long after the cut, no lease from before it is left to serve a key by.
const FIRST_PROBE: Nanos = 500 * MILLI;
/// The time after a heal in which links are dialled again.
const REDIALS: Nanos = 2 * SECOND;
const STEP: Nanos = 100 * MILLI;

/// What must stay as it is: the evictions so far, the leader, and the servers that are up.
type Arrangement = (u64, Option<usize>, Hosts);

/// What has been seen since the cut.
#[derive(Default)]
struct Vigil {
    /// For each set of servers, when it last had all replicas of something, and which were up then.
    homes: BTreeMap<u64, (Nanos, u64)>,
    /// When every node was asked for every key, and by when one had to answer, and the shards that lacked a record then.
    probes: Vec<(Nanos, Nanos, BTreeSet<ShardId>)>,
}

/// Links that are cut together, each as a sender and the hosts that stop hearing it.
#[derive(Clone, Debug, Default)]
pub struct Cuts(pub Vec<(Host, Hosts)>);

impl Cuts {
    /// Also cuts every link between the two sets, both ways.
    pub fn between(mut self, near: Hosts, far: Hosts) -> Self {
        self.0.extend(near.iter().map(|host| (host, far)));
        self.0.extend(far.iter().map(|host| (host, near)));
        self
    }

    /// About half of the links between nodes, and a few of those to each coordinator. The first node
    /// keeps the latter.
    pub fn dense(setup: &Setup, seed: u64) -> Self {
        let (mut cuts, mut dice) = (Self::default(), Dice::new(seed));
        for n in 1..setup.nodes {
            let peers = (0..n).map(Host::Node).map(|peer| (peer, 50));
            let others = peers.chain(Hosts::COORDINATORS.iter().map(|host| (host, 15)));
            let far = others.filter(|(_, percent)| dice.percent(*percent));
            let far = far.map(|(host, _)| Hosts::only(host)).fold(Hosts(0), Hosts::and);
            cuts = cuts.between(Hosts::only(Host::Node(n)), far);
        }
        cuts
    }

    /// Any links at all, as long as some steward keeps two coordinators that keep each other, and all
    /// servers but one.
    pub(crate) fn draw(setup: &Setup, dice: &mut Dice) -> Self {
        let hosts: Vec<Host> = setup.hosts().iter().collect();
        let mut links = Vec::new();
        for _ in 0..dice.spread(1, 4) {
            let (near, far) = (some_hosts(&hosts, dice), some_hosts(&hosts, dice));
            let (percent, one_way) = (dice.pick(&[20, 50, 100, 100]), dice.pick(&[0, 0, 50, 100]));
            for pair in near.iter().flat_map(|a| far.iter().map(move |b| (*a, *b))) {
                if dice.percent(percent) {
                    links.push(pair);
                    links.extend((!dice.percent(one_way)).then_some((pair.1, pair.0)));
                }
            }
        }
        let steward = Host::Node(dice.below(setup.nodes - usize::from(setup.guest)));
        let mut spared = Hosts::only(steward).and(Hosts::SERVERS).and(Hosts::COORDINATORS);
        spared = spared.without(Hosts::only(Host::Coordinator(dice.below(COORDINATORS))));
        if setup.servers > 2 {
            spared = spared.without(Hosts::only(Host::Server(dice.below(setup.servers))));
        }
        let is_probe = |a, b| matches!((a, b), (Host::Coordinator(_), Host::Server(_)));
        links.retain(|&(a, b)| {
            !spared.contains(a) || !spared.contains(b) || is_probe(a, b) || is_probe(b, a)
        });
        let deaf = |host| links.iter().filter(move |link| link.0 == host).map(|link| link.1);
        let senders = hosts
            .iter()
            .filter_map(|&host| Some((host, deaf(host).map(Hosts::only).reduce(Hosts::and)?)));
        Self(senders.collect())
    }
}

/// One host, a few, or all, of one role or of any.
fn some_hosts(hosts: &[Host], dice: &mut Dice) -> Vec<Host> {
    let role =
        dice.pick(&[Hosts::NODES, Hosts::NODES, Hosts::SERVERS, Hosts::COORDINATORS, Hosts::ALL]);
    let all: Vec<Host> = hosts.iter().copied().filter(|host| role.contains(*host)).collect();
    match dice.below(3) {
        0 => vec![dice.pick(&all)],
        1 => all.into_iter().filter(|_| dice.percent(50)).collect(),
        _ => all,
    }
}

impl World {
    /// The cluster is whole before, and the links are healed afterwards.
    pub(crate) fn endure(&mut self, cuts: &Cuts) -> Result<(), Failure> {
        self.set_rate(Some(self.workload.load.rate));
        let calm = REDIALS + self.dice.between(0, SECOND / 2);
        self.run_for(calm)?;
        self.trace(format_args!("PHASE links are cut: {cuts:?}"));
        let (evictions, mut vigil) = (self.evictions(), Vigil::default());
        let mut settled = self.settle_under(cuts, &mut vigil)?;
        let (serving, answers_from, mut lacking) = loop {
            // A put may replace a record that cannot be read, so that is looked for beforehand.
            let (answers_from, lacking) = (self.now(), self.shards_lacking_records());
            if let Some(serving) = self.watch(&settled, &mut vigil)? {
                break (serving, answers_from, lacking);
            }
            settled = self.settle_again(cuts, &settled, &mut vigil)?;
        };
        lacking.extend(self.shards_lacking_records());
        self.check_probes(&vigil, &lacking);
        let group = self.check_group(serving, answers_from, &lacking);
        self.tally.add("nodes left out", (self.setup.nodes - group.iter().count()) as u64);
        self.tally.add("evictions for cuts", self.evictions() - evictions);
        self.tally.add("servers given up", (self.setup.servers - settled.2.iter().count()) as u64);

        self.trace(format_args!("PHASE the links heal"));
        self.run_for(REDIALS)?;
        if self.evictions() > settled.0 {
            self.fail(Check::Progress, "a node was evicted because links healed".into());
        }
        self.run_for(0)
    }

    /// Cuts the links for long enough to settle and be watched.
    fn keep_cut(&mut self, cuts: &Cuts) {
        let span = SETTLING + WATCH + PATIENT;
        for &(host, others) in &cuts.0 {
            self.inflict(host, Fault::Cut { others, way: Way::Out, span });
        }
    }

    fn settle_under(&mut self, cuts: &Cuts, vigil: &mut Vigil) -> Result<Arrangement, Failure> {
        self.keep_cut(cuts);
        let due = self.now() + SETTLING;
        for step in 0..SETTLING / STEP {
            if step == FIRST_PROBE / STEP {
                self.probe_keys(due, vigil);
            }
            self.step(STEP, vigil)?;
        }
        Ok(self.arrangement())
    }

    /// The one change that may follow. Once repair has left no data on only a server that was given up
    /// and a second one, the second may be given up too, to admit more nodes. That has the same time to
    /// settle, counted from the repair, and every key must be served throughout.
    fn settle_again(
        &mut self,
        cuts: &Cuts,
        earlier: &Arrangement,
        vigil: &mut Vigil,
    ) -> Result<Arrangement, Failure> {
        self.keep_cut(cuts);
        let (mut latest, mut changed_at) = (self.arrangement(), self.now());
        for _ in 0..SETTLING / STEP {
            self.probe_keys(self.now() + SETTLING, vigil);
            self.step(STEP, vigil)?;
            if std::mem::replace(&mut latest, self.arrangement()) != latest {
                changed_at = self.now();
            }
        }
        let (_, _, up) = latest;
        let given_up = vigil.homes.iter().filter(|(homes, _)| *homes & up.0 == 0);
        let follows_repair = given_up.map(|(_, last)| *last).max().is_some_and(|(at, were_up)| {
            let before = were_up.count_ones() as usize;
            (up.iter().count() + 1..self.setup.servers).contains(&before)
                && changed_at <= at + STEP + SETTLING
        });
        if !follows_repair {
            self.fail(Check::Progress, format!("{earlier:?} changed to {latest:?}"));
        }
        self.tally.add("second servers given up", 1);
        self.run_for(0).map(|()| latest)
    }

    fn step(&mut self, span: Nanos, vigil: &mut Vigil) -> Result<(), Failure> {
        let began = self.now();
        // A server can come up, and have what only it holds copied or cleaned, all within one step.
        while let left @ 1.. = began + span - self.now() {
            let version = self.map().version;
            self.run_for(left.min(MILLI))?;
            if self.map().version != version {
                self.note_homes(began, vigil);
            }
        }
        self.note_homes(self.now(), vigil);
        Ok(())
    }

    fn note_homes(&self, at: Nanos, vigil: &mut Vigil) {
        let (map, (_, _, up)) = (self.map(), self.arrangement());
        let host = |it: Extent| Hosts::only(Host::parse(&map.servers[&it.server].address));
        let segments = map.all_segments().map(|(_, row)| row.replicas.clone());
        let tables = map.shards.iter().map(|row| row.tables.all_replicas().collect());
        let homes =
            segments.chain(tables).filter_map(|it| it.into_iter().map(host).reduce(Hosts::and));
        vigil.homes.extend(homes.map(|homes| (homes.0, (at, up.0))));
    }

    /// Asks every node for every key. One of them must have answered by `due`.
    fn probe_keys(&mut self, due: Nanos, vigil: &mut Vigil) {
        vigil.probes.push((self.now(), due, self.shards_lacking_records()));
        self.ledger.probes.insert(self.now(), Vec::new());
        for n in 0..self.setup.nodes {
            let all_keys = self.workload.lookups(0..self.workload.load.keys);
            self.call(n, all_keys, PATIENT, 0);
        }
    }

    fn check_probes(&mut self, vigil: &Vigil, lacking_now: &BTreeSet<ShardId>) {
        let is_late = |(call, due, lacked): &&(Nanos, Nanos, BTreeSet<ShardId>)| {
            let lacking = &(lacked | lacking_now);
            let mut answers = self.ledger.probes[call].iter();
            // A batch waits to its deadline for a record that is out of reach, so its end tells nothing then.
            !answers.any(|(end, unread)| {
                (end <= due || !lacking.is_empty()) && unread.is_subset(lacking)
            })
        };
        if let Some((call, ..)) = vigil.probes.iter().find(is_late) {
            let call = *call as f64 / 1e9;
            self.fail(
                Check::Progress,
                format!("no node served every key in time from {call:.6} s"),
            );
        }
    }

    /// The only good replica of a damaged record or log may be on a server that was given up, or nowhere.
    fn shards_lacking_records(&self) -> BTreeSet<ShardId> {
        let is_damaged = self.tally.counts.contains_key("logs damaged");
        let damaged = if is_damaged { self.shards_lacking_a_key() } else { Vec::new() };
        damaged.into_iter().chain(self.shards_awaiting_a_replica()).collect()
    }

    pub(crate) fn hand_over_lead(&mut self, from: usize, successors: &[u64]) {
        let hears = |to: &usize| {
            self.net.connects(Host::Coordinator(from), Host::Coordinator(*to), self.now())
        };
        let next = successors.iter().map(|id| *id as usize).find(hears);
        if let Some(next) = next.filter(|_| self.raft.leader == Some(from)) {
            self.tally.add("hand-overs of the lead", 1);
            self.elect(next);
        }
    }

    /// Those that are done and those that have begun.
    fn evictions(&self) -> u64 {
        let members = self.map().members.values();
        let begun = members.filter(|row| row.state == MemberState::Evicting).count() as u64;
        self.leaders_status().evictions + begun
    }

    pub(crate) fn leaders_status(&self) -> hotshard_control::Status {
        let leader = self.raft.leader.expect("a majority of the coordinators is in touch");
        let control = &self.coordinators[leader].as_ref().expect("the leader runs").control;
        control.status(self.clock(Host::Coordinator(leader)))
    }

    fn arrangement(&self) -> Arrangement {
        let up = self.map().servers.values().filter(|row| row.up);
        let up = up.map(|row| Hosts::only(Host::parse(&row.address))).fold(Hosts(0), Hosts::and);
        (self.evictions(), self.raft.leader, up)
    }

    /// Asks for every key through one node after another. Returns the nodes that served throughout,
    /// or `None` as soon as the arrangement changes.
    fn watch(
        &mut self,
        settled: &Arrangement,
        vigil: &mut Vigil,
    ) -> Result<Option<Hosts>, Failure> {
        self.probe_keys(self.now() + SETTLING, vigil);
        let mut serving = Hosts::NODES;
        for step in 0..(WATCH + PATIENT) / STEP {
            for n in (0..self.setup.nodes).filter(|n| self.phase(*n) != Some(Phase::Serving)) {
                serving = serving.without(Hosts::only(Host::Node(n)));
            }
            if step < WATCH / STEP {
                let all_keys = self.workload.lookups(0..self.workload.load.keys);
                self.call(step as usize % self.setup.nodes, all_keys, PATIENT, 0);
            }
            // The last step ends just before the links heal.
            self.step(STEP - 1, vigil)?;
            if self.arrangement() != *settled {
                return Ok(None);
            }
        }
        Ok(Some(serving))
    }

    /// Holds the leader's verdict against the true state of the links, and returns the group.
    fn check_group(&mut self, serving: Hosts, since: Nanos, lacking: &BTreeSet<ShardId>) -> Hosts {
        let (status, up) = (self.leaders_status(), self.arrangement().2);
        let is_named = |host| status.problems.iter().any(|it| it.contains(&format!("{host} is")));
        let members = status.node_list.iter().map(|node| (Host::parse(&node.address), node));
        let group = members.clone().map(|(host, _)| host).filter(|host| !is_named(*host));
        let group = group.map(Hosts::only).fold(Hosts(0), Hosts::and);
        let holders = members.filter(|(_, node)| node.shards_owned + node.shards_pooled > 0);
        let holders = holders.map(|(host, _)| Hosts::only(host)).fold(Hosts(0), Hosts::and);
        let fault = (0..self.setup.nodes).find_map(|n| {
            let host = Host::Node(n);
            let failed = self.ledger.last_failed.iter().any(|(&(node, shard), call)| {
                let is_whole = shard.map_or(lacking.is_empty(), |it| !lacking.contains(&it));
                node == n && *call >= since && is_whole
            });
            let fault = match (group.contains(host), self.fits_in(host, group.and(up))) {
                (true, false) => "is in the group, but does not reach all that it needs",
                (true, true) if failed || !serving.contains(host) => "is in the group, but failed",
                (false, true) => "is left out for no reason",
                (false, false) if holders.contains(host) => "is left out, but has shards",
                _ => return None,
            };
            Some(format!("{host} {fault}. The group is {group:?}"))
        });
        let orphaned = (status.shards_recovering > self.shards_awaiting_a_replica().len() as u32)
            .then(|| "shards have no steward".into());
        if let Some(fault) = fault.or(orphaned) {
            self.fail(Check::Progress, fault);
        }
        group
    }

    /// Whether a node reaches the leader, a majority that follows it, and all of `others`.
    fn fits_in(&self, node: Host, others: Hosts) -> bool {
        let connects = |a, b| a == b || self.net.connects(a, b, self.now());
        let leader = Host::Coordinator(self.raft.leader.expect("a coordinator leads"));
        let granting =
            Hosts::COORDINATORS.iter().filter(|c| connects(*c, leader) && connects(*c, node));
        granting.count() > COORDINATORS / 2
            && others.and(Hosts::only(leader)).iter().all(|other| connects(node, other))
    }
}
