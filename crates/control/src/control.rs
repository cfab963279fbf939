//! One coordinator's logic: routes inputs to its parts and gathers their output.

use std::time::Duration;

use hotshard_format::time::{Moment, Now};
use hotshard_map::{Change, Grant, Rack, Renewal, ToCoordinator, ToNode};

use crate::clock::{Clock, TICK};
use crate::command::Step;
use crate::feed::Feed;
use crate::leader::Leader;
use crate::leases::Leases;
use crate::roll::Roll;
use crate::state::Draft;
use crate::uptime::Second;
use crate::view::Shared;
use crate::{
    Config, Decision, Gossip, Grantor, LinkId, Output, Probe, Probed, Progress, Refusal, Request,
    Seed, State, Status,
};

/// Each member's messages bring polls, so a pass over the members at each would grow with the square of their number.
/// While only nodes are heard, the passes are this far apart for each member, up to half a tick.
const PASS_GAP: Duration = Duration::from_micros(100);

/// One coordinator's logic. It owns the [`State`]. Call [`Control::poll`] after each batch of inputs.
pub struct Control {
    shared: Shared,
    feed: Feed,
    /// What it knows only while it leads.
    leader: Option<Leader>,
    outbox: Vec<Output>,
    next_pass: Moment,
}

impl Control {
    /// Starts from the stored snapshot, or the default state, as a follower that is not caught up.
    pub fn new(seed: Seed, config: Config, state: State, now: Now) -> Self {
        let clock = Clock::new(now.moment);
        let mut leases = Leases::new(seed, now.moment);
        leases.follow(&state.map, clock.at(now.moment));
        let mut roll = Roll::default();
        roll.awaited.clone_from(&state.awaited);
        roll.follow(&state, now.moment);
        let (group, moves, ages, stock) = Default::default();
        let second = Second::new(&state.map, now.moment);
        let shared = Shared {
            seed,
            config,
            state,
            leases,
            roll,
            group,
            moves,
            second,
            ages,
            stock,
            is_forked: false,
            coordinator_racks: vec![None; seed.voters.into()],
            sync_time: Duration::ZERO,
            unfit_at: None,
            clock,
        };
        Self {
            shared,
            feed: Feed::default(),
            leader: None,
            outbox: Vec::new(),
            next_pass: now.moment,
        }
    }

    pub fn state(&self) -> &State {
        &self.shared.state
    }

    /// Applies the next committed entry. The driver stops at one that [`State::enact`] refuses.
    pub fn apply(&mut self, entry: &Decision, now: Now) {
        self.next_pass = Moment::default();
        let Shared { state, leases, roll, moves, stock, clock, .. } = &mut self.shared;
        let awake = clock.advance(now.moment);
        if let Some(leader) = &mut self.leader {
            leader.applied(entry, state, awake);
        }
        let changed = state.enact(entry).expect("the driver has read it");
        stock.applied(state, awake);
        roll.awaited.clone_from(&state.awaited);
        let Some((delta, moved)) = changed else { return };
        moves.note(&moved, now.moment, leases.caught_up);
        if delta.changes.iter().any(|change| matches!(change, Change::Member(..))) {
            leases.follow(&state.map, awake);
            roll.follow(state, now.moment);
        }
        self.feed.record(&delta, &state.map, self.leader.is_some(), now.moment);
    }

    /// Replaces the state with a newer snapshot.
    pub fn install(&mut self, state: State, now: Now) {
        self.next_pass = Moment::default();
        let awake = self.shared.clock.advance(now.moment);
        self.shared.leases.follow(&state.map, awake);
        self.shared.roll.follow(&state, now.moment);
        self.shared.roll.awaited.clone_from(&state.awaited);
        self.shared.state = state;
        self.feed.forget_history();
        if self.leader.take().is_some() {
            self.set_leading(true, now);
        }
    }

    /// Everything that was committed before this process started has been applied. Until this is
    /// called, no lease is granted.
    pub fn caught_up(&mut self, now: Now) {
        self.next_pass = Moment::default();
        self.shared.clock.advance(now.moment);
        self.shared.leases.caught_up = true;
    }

    /// Says whether the log may be a fork. Coordinators out of reach may then still use a server that is
    /// down here, so it stays in the map until it is shown to be gone.
    pub fn set_forked(&mut self, is_forked: bool) {
        self.shared.is_forked = is_forked;
    }

    /// Gives the rack of each coordinator that has one and answers, by id. Only the status uses them.
    pub fn set_coordinator_racks(&mut self, racks: Vec<Option<Rack>>) {
        self.shared.coordinator_racks = racks;
    }

    /// Says for how long an entry keeps the slowest disk busy that its commit needs.
    pub fn set_sync_time(&mut self, time: Duration) {
        self.shared.sync_time = time;
    }

    /// Says whether this coordinator leads. Repeating a value does nothing.
    pub fn set_leading(&mut self, leading: bool, now: Now) {
        let awake = self.shared.clock.advance(now.moment);
        if leading == self.leader.is_some() {
            return;
        }
        self.next_pass = Moment::default();
        if leading {
            self.shared.stock.begin_to_lead(&self.shared.state, awake);
        }
        self.leader = leading.then(|| Leader::new(self.shared.view(now)));
        if leading {
            let cluster = self.shared.state.map.settings.cluster;
            let grant = Grant { leading, cluster, ..self.shared.leases.grantor.greeting(now) };
            self.outbox.extend(self.feed.links().map(|id| Output::Send(id, ToNode::Grant(grant))));
            self.feed.broadcast_by(now.moment);
        }
    }

    /// A message from a node. The first one opens the link. `now` must be read after it arrived.
    pub fn received(&mut self, link: LinkId, message: ToCoordinator, now: Now) {
        if let ToCoordinator::Renew(renewal) = &message {
            self.tell_grantor();
            let grant = self.shared.leases.grantor.answer(renewal, now);
            self.outbox.push(Output::Send(link, ToNode::Grant(grant)));
        }
        self.received_but_for_grant(link, message, now);
    }

    /// For a driver that answers renewals on another thread. Each [poll](Self::poll) brings it up to date.
    pub fn grantor(&self) -> Grantor {
        self.shared.leases.grantor.clone()
    }

    fn tell_grantor(&mut self) {
        self.shared.leases.tell_grantor(&self.shared.state.map, self.leader.is_some());
    }

    /// The same as [`Self::received`], for such a driver.
    pub fn received_but_for_grant(&mut self, link: LinkId, message: ToCoordinator, now: Now) {
        let awake = self.shared.clock.advance(now.moment);
        match (message, &mut self.leader) {
            (ToCoordinator::Renew(renewal), _) => self.renew(link, &renewal, now),
            _ if !self.feed.follows(link, &self.shared.state.map) => {}
            // It would be evicted before it had found itself in the map.
            (ToCoordinator::Join(..), _) if self.feed.awaits_map(link, &self.shared.state.map) => {}
            (ToCoordinator::Reach(from, reach), _) => self.shared.group.told(from, reach, awake),
            (ToCoordinator::Grown(bytes), _) => self.shared.stock.grown(bytes),
            (ToCoordinator::Survey(from, survey), _) if self.shared.state.may_propose(from) => {
                self.shared.stock.surveyed(from, &survey);
            }
            (message, Some(leader)) => leader.received(message, self.shared.view(now)),
            (_, None) => {}
        }
    }

    fn renew(&mut self, link: LinkId, renewal: &Renewal, now: Now) {
        let Shared { state, leases, roll, clock, .. } = &mut self.shared;
        self.feed.renewed(link, renewal);
        if let Some(id) = renewal.member.filter(|_| renewal.cluster == state.map.settings.cluster) {
            let sent_after = (renewal.echo - Moment::default()).min(now.moment - leases.started);
            roll.renewed(id, link, leases.started + sent_after);
        }
        if self.feed.follows(link, &state.map) {
            leases.renewed(link, renewal, &state.map, clock.at(now.moment));
        }
    }

    pub fn closed(&mut self, link: LinkId) {
        self.feed.closed(link);
    }

    /// Says that the node has closed a link, or has been silent on it for [`LINK_SILENCE`](crate::LINK_SILENCE).
    pub fn ended(&mut self, link: LinkId, now: Now) {
        self.shared.roll.closed(link, now.moment);
        self.shared.leases.closed(link);
        self.closed(link);
    }

    /// A message from another coordinator. It may be lost, late or repeated.
    pub fn gossip(&mut self, gossip: Gossip, now: Now) {
        self.next_pass = Moment::default();
        let awake = self.shared.clock.advance(now.moment);
        self.shared.leases.gossip(gossip, &self.shared.state.map, awake);
    }

    pub fn probed(&mut self, probe: Probe, result: Probed, now: Now) {
        self.shared.clock.advance(now.moment);
        if let Some(leader) = &mut self.leader {
            leader.probed(probe, result, self.shared.view(now));
        }
    }

    /// Starts or continues an operator's request.
    pub fn request(&mut self, request: Request, now: Now) -> Result<Progress, Refusal> {
        let shared = &self.shared;
        let ready = shared.leases.caught_up && shared.state.created();
        let leader = self.leader.as_mut().filter(|_| ready).ok_or(Refusal::NotLeader)?;
        leader.request(request, shared.view(now))
    }

    /// Who has yet to show, since `asked`, that [`Control::status`] is right about it. Repeat it until
    /// there is nobody.
    pub fn awaited_since(&mut self, asked: Moment, now: Now) -> Vec<String> {
        match &mut self.leader {
            Some(leader) => leader.awaited_since(asked, self.shared.view(now)),
            None => vec!["a leader".to_owned()],
        }
    }

    pub fn status(&self, now: Now) -> Status {
        crate::overview::status(self.shared.view(now), self.leader.as_ref())
    }

    /// Runs timers, appends all output to `out`, and returns when to call it again at the latest.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Output>) -> Moment {
        let awake = self.shared.clock.advance(now.moment);
        self.tell_grantor();
        out.append(&mut self.outbox);
        let Shared { state, leases, group, second, ages, stock, .. } = &mut self.shared;
        second.follow(&state.map, now.moment);
        stock.follow(state, awake);
        let map = &state.map;
        if now.moment >= self.next_pass {
            self.next_pass = now.moment + (PASS_GAP * map.members.len() as u32).min(TICK / 2);
            ages.follow(state, leases, awake);
            group.review(state, stock, leases, self.leader.is_some(), awake);
            leases.poll(map, (now.moment, awake), group.standing(), out);
        }
        let mut next = self.feed.poll(map, now.moment, out).min(now.moment + TICK);
        if let Some(leader) = &mut self.leader {
            next = next.min(leader.poll(self.shared.view(now), &self.feed, out));
            for command in leader.commands.drain(..) {
                let draft = leader.draft.get_or_insert_with(|| Draft::new(&self.shared.state));
                let forms =
                    command.steps.contains(&Step::Form) && draft.state.lacks_parts().is_none();
                out.push(Output::Propose(draft.decide(command)));
                if forms && !draft.state.formed() {
                    self.shared.unfit_at = Some(draft.state.map.version);
                }
            }
        }
        next
    }
}
