//! Raft, modelled as one agreed log. Proposals are delayed and lost, followers lag, and a deposed
//! leader goes on thinking that it leads until it hears otherwise.

use hotshard_control::{Decision, State};

use crate::dice::{MILLI, Nanos};
use crate::host::{COORDINATORS, Host};
use crate::world::{Event, World};

const HEARTBEAT: Nanos = 50 * MILLI;
/// The longest that a majority goes without a leader.
const ELECTION: Nanos = 600 * MILLI;

#[derive(Default)]
pub struct Raft {
    log: Vec<Decision>,
    /// What the whole log adds up to.
    pub state: State,
    pub leader: Option<usize>,
    /// What the leader has appended and not yet committed.
    pending: Vec<Decision>,
    /// How many of those a slow disk is storing, and until when. It takes no more meanwhile.
    syncing: Option<(usize, Nanos)>,
    /// Proposals that went astray, and will be appended after newer ones.
    strays: Vec<Decision>,
    election: Option<Nanos>,
    /// Each coordinator's last snapshot, with the length of the log that it covers.
    pub stored: [(usize, State); COORDINATORS],
    /// What one that has lost its disk starts from.
    pub oldest: (usize, State),
    pub lags_until: [Nanos; COORDINATORS],
    pub loses_proposals_until: [Nanos; COORDINATORS],
    /// Until then, a deposed leader is not told.
    pub rumour_until: Nanos,
}

impl Raft {
    pub fn committed(&self) -> usize {
        self.log.len()
    }
}

impl World {
    fn in_touch(&self, a: usize, b: usize) -> bool {
        let (a, b) = (Host::Coordinator(a), Host::Coordinator(b));
        self.is_running(a) && self.is_running(b) && self.net.connects(a, b, self.now())
    }

    fn has_majority(&self, c: usize) -> bool {
        (0..COORDINATORS).filter(|&other| self.in_touch(c, other)).count() > COORDINATORS / 2
    }

    fn working_leader(&self) -> Option<usize> {
        self.raft.leader.filter(|&leader| self.has_majority(leader))
    }

    pub(crate) fn propose(&mut self, c: usize, command: Decision) {
        self.trace(format_args!("coordinator{c} proposes {command:?}"));
        if self.raft.leader == Some(c) && self.raft.loses_proposals_until[c] <= self.now() {
            self.raft.pending.push(command);
            let delay = self.dice.between(self.setup.commit / 2, self.setup.commit * 2);
            self.queue.after(delay, Event::Commit);
        } else if self.dice.percent(20) {
            self.raft.strays.push(command);
        }
    }

    pub(crate) fn commit(&mut self) {
        if self.raft.pending.is_empty() || self.working_leader().is_none() {
            return;
        }
        let Some(stored) = self.stored() else { return };
        for command in Vec::from_iter(self.raft.pending.drain(..stored)) {
            self.raft.log.push(command.clone());
            if let Some((delta, _)) = self.raft.state.enact(&command).expect("it reads back") {
                self.trace(format_args!("committed {delta:?}"));
                self.map_changed(&delta);
            }
        }
        for c in 0..COORDINATORS {
            let delay = if self.raft.leader == Some(c) { 0 } else { self.latency() };
            self.queue.after(delay, Event::Apply(c));
        }
        self.commit();
    }

    /// How many of the pending entries a majority has stored, unless a sync is under way.
    fn stored(&mut self) -> Option<usize> {
        let (now, sync, pending) = (self.now(), self.majority_sync(), self.raft.pending.len());
        match self.raft.syncing.take_if(|(_, until)| *until <= now) {
            Some((count, _)) => return Some(count.min(pending)),
            None if self.raft.syncing.is_some() => return None,
            None if sync == 0 => return Some(pending),
            None => self.raft.syncing = Some((pending, now + sync)),
        }
        self.queue.after(sync, Event::Commit);
        None
    }

    /// Brings a coordinator up to date, if it hears the leader.
    pub(crate) fn apply(&mut self, c: usize) {
        let Some(leader) = self.working_leader() else { return };
        if !self.in_touch(c, leader) || self.raft.lags_until[c] > self.now() {
            return;
        }
        let (now, committed) = (self.clock(Host::Coordinator(c)), self.raft.committed());
        let Some(coordinator) = &mut self.coordinators[c] else { return };
        if coordinator.caught_up && coordinator.applied == committed {
            return;
        }
        if c != leader && committed - coordinator.applied > 8 && self.dice.percent(50) {
            let state = State::decode(&self.raft.state.encode()).expect("a snapshot reads back");
            coordinator.control.install(state, now);
        } else {
            for command in &self.raft.log[coordinator.applied..] {
                coordinator.control.apply(command, now);
            }
        }
        coordinator.applied = committed;
        if !std::mem::replace(&mut coordinator.caught_up, true) {
            coordinator.control.caught_up(now);
        }
        if self.dice.percent(2) {
            self.raft.stored[c] = (committed, coordinator.control.state().clone());
        }
        self.queue.wake(Host::Coordinator(c), self.now());
    }

    pub(crate) fn raft_tick(&mut self) {
        self.queue.after(HEARTBEAT, Event::RaftTick);
        let Some(leader) = self.working_leader() else { return self.campaign() };
        self.raft.election = None;
        if !self.raft.strays.is_empty() && self.dice.percent(20) {
            let stray = self.raft.strays.swap_remove(self.dice.below(self.raft.strays.len()));
            self.raft.pending.push(stray);
        }
        self.commit();
        for c in 0..COORDINATORS {
            // Any majority has a member that knows of the newer term.
            if c != leader && self.has_majority(c) && self.raft.rumour_until <= self.now() {
                self.set_leading(c, false);
            }
            self.apply(c);
        }
    }

    fn campaign(&mut self) {
        let first = self.raft.log.is_empty();
        let timeout = if first { 0 } else { self.dice.between(ELECTION / 4, ELECTION - HEARTBEAT) };
        // The votes are stored, and then the winner's first entry.
        let timeout = timeout + 2 * self.majority_sync();
        if *self.raft.election.get_or_insert(self.queue.now() + timeout) <= self.now() {
            let winner = self.dice.below(COORDINATORS);
            self.elect(winner);
        }
    }

    /// The new leader may have a part of what the old one had not committed.
    pub(crate) fn elect(&mut self, c: usize) {
        if self.has_majority(c) {
            self.trace(format_args!("coordinator{c} leads"));
            self.tally.add("elections", 1);
            self.raft.pending.truncate(self.dice.below(self.raft.pending.len() + 1));
            self.raft.leader = Some(c);
            (self.raft.election, self.raft.syncing) = (None, None);
            self.set_leading(c, false);
            self.set_leading(c, true);
            self.queue.after(self.setup.commit, Event::Apply(c));
        }
    }

    fn set_leading(&mut self, c: usize, leading: bool) {
        let now = self.clock(Host::Coordinator(c));
        if let Some(coordinator) = &mut self.coordinators[c]
            && std::mem::replace(&mut coordinator.leading, leading) != leading
        {
            coordinator.control.set_leading(leading, now);
            self.queue.wake(Host::Coordinator(c), self.now());
        }
    }
}
