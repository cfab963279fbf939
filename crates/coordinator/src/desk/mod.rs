//! The thread that drives [`Control`], and the one that serves the nodes' links. Neither waits for Raft or a disk.
//!
//! The second only moves bytes and answers renewals, so no lease waits for a decision or a status.

mod node_link;
mod probe;
mod proposer;
mod vetting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use hotshard_control::{
    Control, Decision, Gossip, LinkId, Output, Probe, Probed, Progress, Refusal, Request, Seed,
    State,
};
use hotshard_format::ids::ShardId;
use hotshard_format::time::{Moment, Now};
use hotshard_link::clock;
use hotshard_map::{Advice, Errand, Placement, Shard, ToCoordinator, ToNode};
use node_link::{Counter, NodeLink, Received};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;
use vetting::GRACE;

use crate::lineup::{self, Pool};
use crate::peer::Peer;
use crate::raft::Raft;
use crate::shared::Shared;
use crate::{ClusterConfig, Doubt, Status, era, leadership, stamps};

/// The length of each of the desk's queues.
pub const QUEUE: usize = 1024;
/// The most events that are taken between two polls.
const BATCH: usize = 64;
/// The nodes' messages that can wait for the desk, which is what 500 nodes send in 4 s. It takes them all at once,
/// since a member whose renewal is still waiting would seem silent.
const MESSAGES: usize = 1 << 16;
const MAX_PROBES: usize = 256;
const LONG_POLL: Duration = Duration::from_millis(1);
/// How many nodes are asked for the era at a time, and how often.
const ERA_READERS: usize = 4;
const ERA_PERIOD: Duration = Duration::from_millis(200);
/// A restart applies the entries since the last snapshot again. So one is taken once they have cost this much.
const MOST_REPLAY: Duration = Duration::from_millis(500);
/// How old a status may be that is given to an operator, and to the [`crate::Monitor`].
const FRESH_STATUS: Duration = Duration::from_millis(50);
const MONITOR_STATUS: Duration = Duration::from_secs(1);

/// Input from the other thread.
pub enum Event {
    Apply(Decision),
    Install(Box<State>),
    CaughtUp,
    Leading(bool),
    Gossip(Gossip),
    /// The pool is slow to take a stamp, so nodes should try.
    Errand,
    Node(crate::connection::Detached, OwnedSemaphorePermit),
    Status(oneshot::Sender<Arc<Status>>),
    /// Answers with those that have not been heard since then.
    Muster(Moment, oneshot::Sender<Vec<String>>),
    Request(Request, oneshot::Sender<Result<Progress, Refusal>>),
    /// Answers with the shard's row, after advising its steward if the placement is another one.
    Place(ShardId, Placement, oneshot::Sender<Option<Shard>>),
}

/// Stops a thread when it is dropped.
pub struct Running {
    stop: Option<oneshot::Sender<()>>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Running {
    /// Gives the work a thread and a runtime of its own.
    fn start(name: &str, work: impl Future + Send + 'static) -> io::Result<(Self, Handle)> {
        let (stop, stopped) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            runtime.block_on(futures_util::future::select(stopped, Box::pin(work)));
            runtime.shutdown_background();
        })?;
        Ok((Self { stop: Some(stop), thread: Some(thread) }, handle))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop.take();
        self.thread.take().map(thread::JoinHandle::join);
    }
}

pub fn start(
    shared: Arc<Shared>,
    raft: Raft,
    config: ClusterConfig,
    state: State,
    events: mpsc::Receiver<Event>,
) -> io::Result<Running> {
    let (granting, runtime) = Running::start("hotshard-leases", std::future::pending::<()>())?;
    let work = async move {
        // No lease is granted once the desk has ended, whatever has ended it.
        let _granting = granting;
        sleep(GRACE).await;
        let seed =
            Seed { id: shared.roster.id, voters: shared.roster.voters(), random: rand::random() };
        let (proposals, proposed) = mpsc::channel(QUEUE);
        let (inbox, messages) = mpsc::channel(MESSAGES);
        tokio::spawn(proposer::propose_all(raft.clone(), proposed, shared.monitor.clone()));
        let configured = config.servers.clone();
        let asked_shape = Some((config.shards, config.segment_bytes));
        let control = Control::new(seed, config, state, clock::now());
        let counter =
            Counter { runtime, grantor: control.grantor(), shared: shared.clone(), inbox };
        let desk = Desk {
            configured,
            asked_shape,
            raft,
            replay: Duration::ZERO,
            control,
            shared,
            links: BTreeMap::new(),
            next_link: 0,
            counter: Arc::new(counter),
            proposals,
            probes: JoinSet::new(),
            status_at: Moment::default(),
            caught_up: false,
            era_asked: (Moment::default(), LinkId(0)),
        };
        desk.work(events, messages).await;
    };
    Ok(Running::start("hotshard-desk", work)?.0)
}

struct Desk {
    control: Control,
    /// The memory servers that the configuration names.
    configured: Vec<String>,
    /// Its number of shards and size of segments, until they have been compared with the cluster's.
    asked_shape: Option<(u32, u32)>,
    raft: Raft,
    /// The time that entries have taken since it last asked for a snapshot.
    replay: Duration,
    shared: Arc<Shared>,
    links: BTreeMap<LinkId, NodeLink>,
    next_link: u64,
    counter: Arc<Counter>,
    proposals: mpsc::Sender<Decision>,
    probes: JoinSet<(Probe, Probed)>,
    status_at: Moment,
    caught_up: bool,
    /// When nodes were last asked for the era, if that was needed, and which was the last of them.
    era_asked: (Moment, LinkId),
}

impl Desk {
    async fn work(
        mut self,
        mut events: mpsc::Receiver<Event>,
        mut messages: mpsc::Receiver<(LinkId, Received)>,
    ) {
        let (mut event_batch, mut message_batch) = (Vec::new(), Vec::new());
        let mut outputs = Vec::new();
        loop {
            let now = clock::now();
            self.control.set_forked(self.shared.log.takeover().is_pending());
            // Far apart, entries gain more by overlapping on the way than they lose at the disk.
            let sync = self.shared.fitness.majority_sync();
            self.control.set_sync_time(sync.saturating_sub(self.shared.roster.round_trip()));
            let due = self.control.poll(now, &mut outputs);
            let doubt = era::doubt(&self.shared, now.moment);
            outputs.drain(..).for_each(|output| self.carry_out(output, doubt));
            self.refresh_status(MONITOR_STATUS, now);
            // A desk that always finds work would otherwise never let its proposals and probes run.
            if clock::now().moment - now.moment >= LONG_POLL {
                tokio::task::yield_now().await;
            }
            tokio::select! {
                _ = events.recv_many(&mut event_batch, BATCH) => {}
                _ = messages.recv_many(&mut message_batch, MESSAGES) => {}
                Some(first) = self.probes.join_next() => {
                    let others = std::iter::from_fn(|| self.probes.try_join_next());
                    for (probe, result) in std::iter::once(first).chain(others).flatten() {
                        self.control.probed(probe, result, clock::now());
                    }
                }
                () = sleep((due - now.moment).min(MONITOR_STATUS)) => {}
            }
            let now = clock::now();
            let is_due = now.moment - self.era_asked.0 >= ERA_PERIOD;
            if is_due {
                self.era_asked.0 = now.moment;
                if era::needs_help(&self.shared, now.moment) {
                    self.ask_for_era(now.moment);
                }
            }
            let has_news = is_due || event_batch.iter().any(|it| !matches!(it, Event::Gossip(_)));
            event_batch.drain(..).for_each(|event| self.handle(event, now));
            if has_news && self.caught_up {
                let pool = Pool::of(self.control.state(), &self.shared.monitor.status());
                lineup::follow_pool(&self.shared, self.control.state(), pool.clone());
                self.shared.era.follow(pool);
                self.shared.fitness.reach.follow(self.control.state(), &self.configured);
                self.compare_shape();
            }
            message_batch.drain(..).for_each(|(link, message)| self.receive(link, message, now));
        }
    }

    /// A difference does not stop it, since a mistaken flag on every coordinator would stop the cluster.
    fn compare_shape(&mut self) {
        let settings = &self.control.state().map().settings;
        let Some(asked) = self.asked_shape.take_if(|_| settings.cluster != 0) else { return };
        for (flag, asked, kept) in [
            ("--shards", asked.0, settings.shards),
            ("--segment-size", asked.1, settings.segment_bytes),
        ] {
            if asked != kept {
                tracing::warn!(
                    "{flag} is {asked}, but the cluster was created with {kept} and keeps that: \
                     to change it, load a dump into a new cluster"
                );
            }
        }
    }

    fn handle(&mut self, event: Event, now: Now) {
        match event {
            Event::Apply(command) => self.apply(command, now),
            Event::Install(state) => self.control.install(*state, now),
            Event::CaughtUp => {
                tracing::info!("caught up, and granting leases");
                self.control.caught_up(now);
                self.caught_up = true;
            }
            Event::Leading(leading) => {
                tracing::info!(leading, "leadership changed");
                self.control.set_leading(leading, now);
            }
            Event::Gossip(gossip) => self.control.gossip(gossip, now),
            Event::Errand => self.ask_for_era(now.moment),
            Event::Node(stream, place) => {
                self.next_link += 1;
                let id = LinkId(self.next_link);
                self.links.insert(id, NodeLink::start(id, stream, place, &self.counter));
                self.shared.monitor.edit().health.node_links = self.links.len() as u64;
            }
            Event::Status(reply) => {
                self.refresh_status(FRESH_STATUS, now);
                reply.send(self.shared.monitor.status()).ok();
            }
            Event::Muster(asked, reply) => {
                let awaited = self.control.awaited_since(asked, now);
                if awaited.is_empty() {
                    self.status_at = Moment::default();
                }
                reply.send(awaited).ok();
            }
            Event::Request(request, reply) => {
                reply.send(self.control.request(request, now)).ok();
                self.status_at = Moment::default();
            }
            Event::Place(shard, placement, reply) => {
                reply.send(self.advise(shard, placement)).ok();
            }
        }
    }

    fn apply(&mut self, command: Decision, now: Now) {
        let began = clock::now().moment;
        let version = self.control.state().map().globals.cluster_version;
        self.control.apply(&command, now);
        self.replay += clock::now().moment - began;
        // The release after the next cannot read the entries from before.
        let is_finalized = self.control.state().map().globals.cluster_version != version;
        if self.replay >= MOST_REPLAY && self.caught_up || is_finalized {
            self.replay = Duration::ZERO;
            let raft = self.raft.clone();
            tokio::spawn(async move { raft.trigger().snapshot().await });
        }
    }

    fn receive(&mut self, id: LinkId, received: Received, now: Now) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let message = match received {
            Received::Frame(body) => postcard::from_bytes(&body).ok(),
            Received::End => None,
            Received::Refused => return self.close(id),
        };
        let Some(message) = message else {
            self.control.ended(id, now);
            return self.close(id);
        };
        match message {
            ToCoordinator::Renew(renewal) => {
                (link.member, link.cluster) = (renewal.member, renewal.cluster)
            }
            // A node that was not asked may be answering an earlier run, with another clock.
            ToCoordinator::Era { asked, server, stamp } if link.asked_for_era >= Some(asked) => {
                return stamps::note(&self.shared, server, stamp, asked);
            }
            // The node would never hear that it was admitted, and would leave its seat taken.
            ToCoordinator::Join(..) if era::doubt(&self.shared, now.moment).is_some() => return,
            _ => {}
        }
        self.control.received_but_for_grant(id, message, now);
    }

    /// Has a few nodes, in turn, visit the pool for this coordinator.
    fn ask_for_era(&mut self, now: Moment) {
        let errand = ToNode::ReadEra(Errand { asked: now, swaps: stamps::swaps(&self.shared) });
        let cluster = self.shared.log.notes().cluster;
        let turn = self.links.range(LinkId(self.era_asked.1.0 + 1)..);
        let turn = turn.chain(self.links.range(..=self.era_asked.1));
        let members = turn.filter(|(_, link)| link.member.is_some() && link.cluster == cluster);
        for id in members.take(ERA_READERS).map(|(id, _)| *id).collect::<Vec<_>>() {
            self.links.entry(id).and_modify(|link| link.asked_for_era = Some(now));
            self.send(id, &errand);
            self.era_asked.1 = id;
        }
    }

    fn close(&mut self, id: LinkId) {
        self.links.remove(&id);
        self.control.closed(id);
        self.shared.monitor.edit().health.node_links = self.links.len() as u64;
    }

    /// A coordinator in doubt may have a map that has forked, so no node hears of that. Unless it is known
    /// to be outdated it still tends the servers, since adding one may be its only way to reach the pool.
    fn carry_out(&mut self, output: Output, doubt: Option<Doubt>) {
        match output {
            // Only renewals earn leases, so this one just says who leads.
            Output::Send(_, ToNode::Grant(_)) if doubt.is_some() => {}
            Output::Send(id, _) if doubt.is_some() => self.close(id),
            _ if matches!(doubt, Some(Doubt::Outdated | Doubt::LeftBehind | Doubt::Differs)) => {}
            Output::Send(id, message) => self.send(id, &message),
            Output::Propose(command) => drop(self.proposals.try_send(command)),
            Output::Gossip(gossip) => self.shared.roster.spread(gossip),
            Output::HandOver(wanted) => {
                let shared = self.shared.clone();
                tokio::spawn(async move { leadership::hand_over(&shared, &wanted).await });
            }
            Output::Probe(_) if self.probes.len() >= MAX_PROBES => {}
            Output::Probe(asked) => {
                self.probes.spawn(probe::probe(asked, self.shared.clone()));
            }
        }
    }

    fn send(&mut self, id: LinkId, message: &ToNode) {
        if self.links.get(&id).is_some_and(|link| !link.send(message)) {
            node_link::note_slow_link(id, &self.shared);
            self.close(id);
        }
    }

    fn advise(&mut self, shard: ShardId, placement: Placement) -> Option<Shard> {
        let row = self.control.state().map().shards.get(shard.index())?.clone();
        let steward = Some(row.placement.steward);
        let link = self.links.iter().rfind(|(_, link)| link.member == steward).map(|(id, _)| *id);
        if let Some(link) = link.filter(|_| row.placement != placement) {
            self.send(link, &ToNode::Advice(vec![Advice { shard, epoch: row.epoch, placement }]));
        }
        Some(row)
    }

    /// However many ask, a status is worked out at most once in `oldest`.
    fn refresh_status(&mut self, oldest: Duration, now: Now) {
        if now.moment - self.status_at >= oldest {
            self.status_at = now.moment;
            let own = self.shared.monitor.health();
            let rack = |peer: Peer| match peer.id == self.shared.roster.id {
                true => own.rack,
                false => peer.present()?.health.rack,
            };
            self.control
                .set_coordinator_racks(self.shared.roster.all().into_iter().map(rack).collect());
            let status = Arc::new(self.control.status(now));
            self.shared.monitor.edit().status = status;
        }
    }
}
