//! A node that follows the map's contract, with no index and no data.

mod steward;

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId};
use hotshard_format::time::{LEASE, Moment, RENEWAL, less_drift};
use hotshard_map::{
    Advice, Applicant, Extent, LastIndex, Map, MemberState, PoolLink, Proposal, Reach, Renewal,
    Report, Server, Strain, Tail, ToCoordinator, ToNode,
};

use super::{COORDINATORS, STEP, World, ms};
use steward::Steward;

/// How long a server must be silent before a node says so.
const SILENT: Duration = ms(200);
const ROUND_TRIP: Duration = Duration::from_micros(200);
/// The bytes that a node copies in a second for repair.
const COPY_RATE: f64 = 200e6;

#[derive(Default)]
pub struct Node {
    pub applicant: Option<Applicant>,
    pub id: Option<Incarnation>,
    pub map: Map,
    pub running: bool,
    /// The coordinators and the servers that it cannot reach.
    pub cut_from: Vec<usize>,
    pub blind_to: Vec<String>,
    /// The addresses of the nodes that it does not hear.
    pub deaf_to: Vec<String>,
    /// The longest that it leaves its links unattended.
    pub stall: Duration,
    /// It renews its lease, but confirms no barrier and does no work.
    pub wedged: bool,
    pub is_guest: bool,
    /// It never ends the load of an index.
    pub loads_nothing: bool,
    pub copies_nothing: bool,
    /// Its log has changes of each shard that are not committed.
    pub has_open_writes: bool,
    pub rack: Option<hotshard_map::Rack>,
    /// How many times as long as a usual node it takes for any work.
    pub slowness: f64,
    /// The logarithm of how much slower than that its host makes it just now.
    drift: f64,
    /// The share of its only core that the rest of its program takes.
    pub taken: f64,
    /// The lookups a second whose writes its links can carry.
    pub ceiling: Option<f64>,
    /// What its links add to each round trip.
    pub delay: Duration,
    strain: Strain,
    pub whole_maps: u32,
    nth: usize,
    grants: [Moment; COORDINATORS],
    pub echoes: [Moment; COORDINATORS],
    leaders: [bool; COORDINATORS],
    /// By the model's server, when it was last heard.
    heard: Vec<Moment>,
    confirmed: MapVersion,
    advice: Vec<Advice>,
    /// The attempt in which it asked for room, in each recovery that it has.
    asked: BTreeMap<Incarnation, u32>,
    /// When each of its twins is written.
    copied_at: BTreeMap<(SegmentId, MapVersion), Moment>,
    steward: Steward,
}

impl Node {
    pub fn new(nth: usize, index_budget: u64) -> Self {
        let applicant = Applicant {
            nonce: (nth as u64) << 32,
            release: hotshard_wire::Release::THIS,
            redis_address: None,
            address: format!("node-{nth}"),
            index_budget,
        };
        Self { applicant: Some(applicant), running: true, slowness: 1.0, nth, ..Self::default() }
    }

    pub fn slowness_now(&self) -> f64 {
        self.slowness * self.drift.exp()
    }

    /// From now on it finds no room for the records in victims.
    pub fn cannot_move(&mut self) {
        self.steward.is_stuck = true;
    }

    /// From now on each of its passes over victims begins with a search, which may get stuck before its end.
    pub fn searches(&mut self, takes: Duration, advances: Duration) {
        let steps = |time: Duration| time.div_duration_f64(super::STEP) as u32;
        self.steward.search = (steps(takes), steps(advances));
    }

    /// From now on a whole pass over the victims would take it at least this long.
    pub fn cleans_in(&mut self, least: Duration) {
        self.steward.slowness = least;
    }

    /// From now on each of its passes first waits for `lag`, or for `count` if it has got a shard since the last.
    pub fn is_distant(&mut self, lag: Duration, count: Duration) {
        self.steward.waits = (lag, count);
    }

    /// From now on it relocates at most so many records in a second.
    pub fn relocates(&mut self, per_second: f64) {
        self.steward.most_moved = Some(per_second);
    }

    pub fn has_log(&self) -> bool {
        self.steward.has_log()
    }

    pub fn lease_until(&self) -> Moment {
        let mut grants = self.grants;
        grants.sort();
        grants[COORDINATORS / 2]
    }

    pub fn receive(&mut self, message: ToNode) {
        match message {
            ToNode::Grant(grant) => {
                self.leaders[grant.coordinator as usize] = grant.leading;
                self.echoes[grant.coordinator as usize] = grant.clock;
                if let Some(from) = grant.lease_from {
                    self.grants[grant.coordinator as usize] = from + less_drift(LEASE);
                }
            }
            ToNode::Deltas(deltas) => {
                for delta in deltas {
                    assert!(delta.version <= self.map.version.next(), "a gap in the deltas");
                    if delta.version > self.map.version {
                        for change in delta.changes {
                            self.steward.see(&change, self.id);
                            self.map.change(change);
                        }
                        self.map.version = delta.version;
                    }
                }
            }
            ToNode::Map(map) if map.version > self.map.version => {
                self.whole_maps += 1;
                self.map = map.unpack().unwrap();
                self.steward.see_all(&self.map, self.id);
            }
            ToNode::Map(_) | ToNode::Forfeit(_) => {}
            ToNode::Close(segments) => self.steward.close(&segments),
            ToNode::ReadEra(_) => {}
            ToNode::Advice(advice) => self.advice.extend(advice),
        }
    }

    /// Returns messages, each with its coordinator.
    pub fn step(&mut self, now: Moment, world: &mut World) -> Vec<(usize, ToCoordinator)> {
        let beat = self.is_beat(now);
        let mut out = self.renew(now, beat);
        out.extend(self.work(now, beat, world));
        out
    }

    /// Whether it renews and reports in this step.
    pub fn is_beat(&self, now: Moment) -> bool {
        let steps = RENEWAL.div_duration_f64(STEP) as usize;
        (now.0 as usize / STEP.as_nanos() as usize + self.nth * 7).is_multiple_of(steps)
    }

    /// The part of a step that needs no world.
    pub fn renew(&mut self, now: Moment, beat: bool) -> Vec<(usize, ToCoordinator)> {
        self.find_itself();
        let hurry = !self.wedged && self.map.globals.awaited > self.confirmed;
        let mut out = Vec::new();
        if beat || hurry {
            self.confirmed = if self.wedged { self.confirmed } else { self.map.version };
            let (cluster, have) = (self.map.settings.cluster, self.map.version);
            let (member, settled) = (self.id, self.confirmed);
            let renewal =
                Renewal { member, cluster, sent: now, have, settled, ..Renewal::default() };
            let renewals =
                self.echoes.map(|echo| ToCoordinator::Renew(Renewal { echo, ..renewal }));
            out.extend(renewals.into_iter().enumerate());
        }
        out
    }

    pub fn work(
        &mut self,
        now: Moment,
        beat: bool,
        world: &mut World,
    ) -> Vec<(usize, ToCoordinator)> {
        let (mut out, for_leader) = (Vec::new(), self.for_leader(now, beat, world));
        if let Some(me) = self.id.filter(|_| beat) {
            let reach = ToCoordinator::Reach(me, self.reach(now, world));
            out.extend((0..COORDINATORS).map(|id| (id, reach.clone())));
        }
        for message in for_leader {
            let is_for_all = matches!(message, ToCoordinator::Survey(..) | ToCoordinator::Grown(_));
            out.extend(
                (0..COORDINATORS)
                    .filter(|id| is_for_all || self.leaders[*id])
                    .map(|id| (id, message.clone())),
            );
        }
        out
    }

    fn find_itself(&mut self) {
        let Some(applicant) = &mut self.applicant else { return };
        match self.id {
            Some(id) if !self.map.members.contains_key(&id) => {
                applicant.nonce += 1;
                (self.id, self.grants, self.wedged) = Default::default();
                self.steward = Steward::default();
            }
            Some(_) => {}
            None => {
                let mut members = self.map.members.iter();
                self.id = members.find(|(_, row)| row.applicant == *applicant).map(|(id, _)| *id);
                if self.id.is_some() {
                    self.steward.see_all(&self.map, self.id);
                }
            }
        }
    }

    fn for_leader(&mut self, now: Moment, beat: bool, world: &mut World) -> Vec<ToCoordinator> {
        let Some(id) = self.id else {
            return self
                .applicant
                .iter()
                .filter(|_| beat)
                .cloned()
                .map(|applicant| ToCoordinator::Join(applicant, self.map.version))
                .collect();
        };
        self.heard.resize(world.servers.len(), now);
        for (heard, server) in self.heard.iter_mut().zip(&world.servers) {
            if server.answers && !self.blind_to.contains(&server.address) {
                *heard = now;
            }
        }
        let mut messages = Vec::new();
        if beat {
            messages.push(ToCoordinator::Report(id, Box::new(self.report(id, now, world))));
        }
        if !self.wedged && !self.map.shards.is_empty() {
            let mut proposals = self.chores(id, now, world);
            let survey = self.steward.step(id, &self.map, now, beat, world, &mut proposals);
            messages.extend(survey.map(|survey| ToCoordinator::Survey(id, survey)));
            messages
                .extend((!proposals.is_empty()).then_some(ToCoordinator::Propose(id, proposals)));
        }
        messages
    }

    fn silent(&self, server: &Server, now: Moment, world: &World) -> bool {
        world.position(server.incarnation).is_none_or(|nth| now - self.heard[nth] >= SILENT)
    }

    fn reach(&self, now: Moment, world: &World) -> Reach {
        let servers = self.map.servers.iter().filter(|(_, row)| self.silent(row, now, world));
        let peers = self
            .map
            .members
            .iter()
            .filter(|(_, row)| self.deaf_to.contains(&row.applicant.address));
        let link = |(&server, row): (_, &Server)| {
            let found = Some(&world.servers[world.position(row.incarnation)?]);
            let found = found.filter(|it| it.answers)?;
            Some(PoolLink {
                server,
                round_trip: ROUND_TRIP + self.delay + found.delay,
                bytes_per_s: 0,
            })
        };
        Reach {
            silent_servers: servers.map(|(id, _)| *id).collect(),
            silent_peers: peers.map(|(id, _)| *id).collect(),
            stall: self.stall,
            strain: self.strain,
            links: self.map.servers.iter().filter_map(link).collect(),
            writing_to: Vec::new(),
            is_guest: self.is_guest,
            ..Reach::default()
        }
    }

    fn report(&mut self, id: Incarnation, now: Moment, world: &mut World) -> Report {
        self.drift = world.traffic.hosts.drift(self.drift, &mut world.random);
        let (traffic, random) = (&mut world.traffic, &mut world.random);
        let report = match &traffic.recording {
            Some(recording) => {
                let turn = (now - Moment(0)).div_duration_f64(RENEWAL) as usize;
                let (served, busy) = recording.at(self.nth, turn);
                let share = traffic.demand_on(id, &self.map, self.slowness) / traffic.demand;
                traffic.report_with(id, &self.map, (served, busy * share), random)
            }
            None => traffic.report(id, &self.map, (self.slowness_now(), self.ceiling), random),
        };
        self.strain = traffic.strain(&report, self.slowness_now());
        let lookups: u64 = report.shards.iter().map(|load| u64::from(load.lookups)).sum();
        self.steward.counters.lookups_owner += lookups;
        self.steward.counters.cache_hits += (lookups as f64 * world.traffic.cached) as u64;
        let rows =
            self.steward.shards.iter().map(|&shard| (shard, &self.map.shards[shard.index()]));
        let last = rows.filter(|(_, row)| row.placement.owned && !self.map.can_load(&row.tables));
        let last_indexes = last
            .map(|(shard, _)| LastIndex { shard, has_open_writes: self.has_open_writes })
            .collect();
        let taken_micros = (self.taken * report.micros as f64) as u64;
        Report { counters: self.steward.counters, last_indexes, taken_micros, ..report }
    }

    /// Writes its twins one after another.
    fn copy(&mut self, id: Incarnation, now: Moment, world: &World) -> Option<Proposal> {
        let answers = |extent: &Extent| world.reaches(extent, &self.map);
        let own = self.map.twins.iter().filter(|(segment, twin)| {
            twin.copier == id
                && !self.copies_nothing
                && answers(&twin.extent)
                && self.map.segment(**segment).unwrap().replicas.iter().any(answers)
        });
        let own = Vec::from_iter(own.map(|(segment, twin)| (*segment, twin.begun)));
        self.copied_at.retain(|twin, _| own.contains(twin));
        let each = Duration::from_secs_f64(f64::from(self.map.settings.segment_bytes) / COPY_RATE);
        for twin in own {
            let free_at = self.copied_at.values().copied().fold(now, Moment::max);
            self.copied_at.entry(twin).or_insert(free_at + each);
        }
        let done = self.copied_at.iter().filter(|(_, at)| **at <= now);
        let twins = Vec::from_iter(done.map(|(twin, _)| *twin));
        self.steward.counters.repaired_bytes += twins.len() as u64;
        (!twins.is_empty()).then_some(Proposal::Copied { twins })
    }

    /// Follows advice, sweeps, copies, recovers, and leaves once drained.
    fn chores(&mut self, id: Incarnation, now: Moment, world: &World) -> Vec<Proposal> {
        let rows = &self.map.shards;
        let follow = |Advice { shard, epoch, placement }| match rows[shard.index()].placement.owned
        {
            true => Proposal::EndEpoch {
                shard,
                epoch,
                placement,
                adopt: None,
                sees_table: Some(true),
                start: 0,
                fed: Default::default(),
            },
            false => Proposal::EndEpoch {
                shard,
                epoch,
                placement,
                adopt: None,
                sees_table: None,
                start: 0,
                fed: Default::default(),
            },
        };
        let mut proposals: Vec<Proposal> = self.advice.drain(..).map(follow).collect();
        for (shard, _) in self.map.bequests().filter(|_| !self.loads_nothing) {
            let is_own = self.steward.shards.contains(&shard);
            proposals.extend(
                is_own.then(|| Proposal::Waive { shard, epoch: rows[shard.index()].epoch }),
            );
        }
        let unwritten = self.map.unwritten_shards().map(|it| (it, &self.map.shards[it.index()]));
        let own = unwritten.filter(|(_, row)| row.placement.steward == id);
        let shards = Vec::from_iter(own.map(|(shard, row)| (shard, row.epoch, true)));
        proposals.extend((!shards.is_empty()).then_some(Proposal::Renewed { shards }));
        proposals
            .extend(self.rack.filter(|_| self.map.members[&id].rack.is_none()).map(Proposal::Rack));
        let version = self.map.globals.last_eviction;
        let unswept = self.map.servers.iter().filter(|(_, row)| row.swept < version && row.up);
        let unswept = unswept.filter(|(_, row)| !self.silent(row, now, world));
        proposals.extend(unswept.map(|(&server, _)| Proposal::Swept { server, version }));
        let reaches =
            |id| self.map.servers.get(&id).is_some_and(|row| !self.silent(row, now, world));
        if version > self.map.globals.floor && self.map.shuts_all_circles(reaches) {
            proposals.push(Proposal::Floor(version));
        }
        proposals.extend(self.copy(id, now, world));
        let recoveries = &self.map.recoveries;
        self.asked.retain(|of, _| recoveries.get(of).is_some_and(|row| row.recoverer == Some(id)));
        for (&evicted, row) in recoveries {
            let attempt = row.attempt;
            proposals.extend(match &row.tail {
                _ if row.done || row.recoverer != Some(id) => None,
                Some(_) => Some(Proposal::Recovered { evicted }),
                // The map refuses room by raising the attempt that asked for it.
                None if row.room.is_empty()
                    && *self.asked.entry(evicted).or_insert(attempt) == attempt =>
                {
                    Some(Proposal::Room { evicted, attempt, segments: 1, avoid: Vec::new() })
                }
                None => Some(Proposal::EndLog {
                    evicted,
                    attempt,
                    tail: Tail::default(),
                    border: hotshard_map::Border::Lost,
                }),
            });
        }
        if self.map.members[&id].state == MemberState::Draining
            && self.steward.shards.is_empty()
            && self.map.bequests_of(id).next().is_none()
        {
            proposals.push(Proposal::Depart);
            (self.applicant, self.id, self.grants) = Default::default();
        }
        proposals
    }
}
