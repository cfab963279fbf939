//! Gathers steps into log entries: alone when the log is idle, together when it is busy.
//!
//! A failover is a chain of entries, each of which answers the one before. On a slow disk, an entry that
//! is sent in between makes the next link wait for two syncs. So there, entries go one at a time, and
//! each waits briefly for the answers to the last, or longer for a link that is known to be coming.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::lateness::DISK_SLACK;
use hotshard_map::Proposal;

use crate::clock::Awake;
use crate::command::{Command, Step};

/// Beyond this many waiting steps, new ones are dropped. Their senders repeat them.
const QUEUE: usize = 1 << 14;
const STEPS_IN_ENTRY: usize = 1024;
const IN_FLIGHT: usize = 3;
/// An entry that has not come back by then is taken for lost.
const LOST_AFTER: Duration = Duration::from_millis(300);
/// Routine steps wait until this long after the last entry. An entry costs each coordinator a sync
/// and several wake-ups, and at the peak rate of writing there would be a thousand a second.
pub(super) const ROUTINE_GAP: Duration = Duration::from_millis(5);
/// The same for steps that were asked for well ahead of need. Each new map also wakes every node.
pub(super) const LEISURELY_GAP: Duration = Duration::from_millis(30);
/// For each entry, every coordinator stamps every server and the leader may tell every member. Entries that are
/// this far apart for each leave them most of their time. Only what exceeds [`ROUTINE_GAP`] is added to the gaps.
const SERVER_GAP: Duration = Duration::from_micros(125);
const MEMBER_GAP: Duration = Duration::from_micros(25);
/// The wait for those answers is this part of a sync, which is all that it can cost.
const ANSWERS_WITHIN: u32 = 8;
const LINK_WITHIN: u32 = 2;

/// Where the next link of a failover's chain is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Link {
    #[default]
    None,
    Coming,
    Here,
}

#[derive(Debug)]
struct Flight {
    tag: u64,
    sent: Awake,
    has_decisions: bool,
}

#[derive(Debug)]
pub(super) struct Batcher {
    queue: VecDeque<Step>,
    /// The sweeps in the queue. After an eviction, every member proposes that of every server.
    sweeps: BTreeSet<(ServerId, MapVersion)>,
    /// When the queue may go: at once, unless all its steps are routine.
    due: Awake,
    flights: Vec<Flight>,
    last_tag: u64,
    pub sync_time: Duration,
    /// What a large cluster adds to each gap.
    extra_gap: Duration,
    pub link: Link,
    last_applied: Awake,
    /// When an entry last took all of the queue.
    emptied: Option<Awake>,
}

impl Batcher {
    /// `first_tag` must be far from the tags of any other leader.
    pub fn new(first_tag: u64) -> Self {
        Self {
            queue: VecDeque::new(),
            sweeps: BTreeSet::new(),
            due: Awake::default(),
            flights: Vec::new(),
            last_tag: first_tag,
            sync_time: Duration::ZERO,
            extra_gap: Duration::ZERO,
            link: Link::None,
            last_applied: Awake::default(),
            emptied: None,
        }
    }

    pub fn set_size(&mut self, servers: usize, members: usize) {
        let gap = SERVER_GAP * servers as u32 + MEMBER_GAP * members as u32;
        self.extra_gap = gap.saturating_sub(ROUTINE_GAP);
    }

    pub fn push(&mut self, step: Step) {
        self.push_routine(step, Duration::ZERO);
    }

    /// For the answer that the next entry was waiting for.
    pub fn push_awaited(&mut self, step: Step) {
        self.push(step);
        (self.due, self.last_applied) = Default::default();
    }

    /// For a step that may wait until `gap` after the last entry.
    pub fn push_routine(&mut self, step: Step, gap: Duration) {
        if self.queue.len() == QUEUE || sweep(&step).is_some_and(|it| !self.sweeps.insert(it)) {
            return;
        }
        let due = self.emptied.map_or(Awake::default(), |at| at + gap + self.extra_gap);
        self.due = self.due.min(due);
        self.queue.push_back(step);
    }

    /// How much longer steps are held, if any may be.
    pub fn held_for(&self, now: Awake) -> Option<Duration> {
        let routine = (!self.queue.is_empty()).then_some(self.due);
        routine.max(self.answers_due()).filter(|due| now < *due).map(|due| due - now)
    }

    /// On a slow disk, when the wait for the answers to the last entry ends.
    fn answers_due(&self) -> Option<Awake> {
        let wait = match self.link {
            Link::None => self.sync_time / ANSWERS_WITHIN,
            Link::Coming => self.sync_time / LINK_WITHIN,
            Link::Here => Duration::ZERO,
        };
        (self.sync_time >= DISK_SLACK).then(|| self.last_applied + wait)
    }

    pub fn queued(&self) -> impl Iterator<Item = &Step> {
        self.queue.iter()
    }

    fn spares_disk(&self, now: Awake) -> bool {
        self.answers_due().is_some_and(|due| now < due || !self.flights.is_empty())
    }

    pub fn applied(&mut self, tag: u64, now: Awake) {
        self.last_applied = now;
        self.flights.retain(|flight| flight.tag != tag);
    }

    /// Whether the leader's last decisions show in the state, so that it will not repeat them.
    pub fn may_decide(&mut self, now: Awake) -> bool {
        self.flights.retain(|flight| now - flight.sent < LOST_AFTER + 2 * self.sync_time);
        !self.spares_disk(now) && !self.flights.iter().any(|flight| flight.has_decisions)
    }

    /// The next entry, if there is one. Decisions never wait behind nodes' proposals.
    pub fn next(&mut self, mut steps: Vec<Step>, now: Awake) -> Option<Command> {
        let has_decisions = !steps.is_empty();
        if has_decisions
            || (now >= self.due && self.flights.len() < IN_FLIGHT && !self.spares_disk(now))
        {
            steps.extend(self.queue.drain(..self.queue.len().min(STEPS_IN_ENTRY)));
            steps.iter().filter_map(sweep).for_each(|it| _ = self.sweeps.remove(&it));
        }
        if steps.is_empty() {
            return None;
        }
        if self.queue.is_empty() {
            (self.emptied, self.due) = (Some(now), now + LEISURELY_GAP + self.extra_gap);
        }
        Some(self.entry(steps, has_decisions, now))
    }

    /// An entry that changes nothing, and shows by coming back that this coordinator still leads.
    pub fn empty(&mut self, now: Awake) -> Command {
        self.entry(Vec::new(), false, now)
    }

    fn entry(&mut self, steps: Vec<Step>, has_decisions: bool, now: Awake) -> Command {
        self.last_tag = self.last_tag.wrapping_add(1);
        self.flights.push(Flight { tag: self.last_tag, sent: now, has_decisions });
        Command { tag: self.last_tag, steps, ..Command::default() }
    }
}

fn sweep(step: &Step) -> Option<(ServerId, MapVersion)> {
    let Step::Proposal(_, Proposal::Swept { server, version }) = *step else { return None };
    Some((server, version))
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::Incarnation;

    use super::*;

    #[test]
    fn a_recovery_does_not_wait_behind_every_members_sweep_of_every_server() {
        let (mut batcher, version) = (Batcher::new(0), MapVersion(9));
        for _ in 0..2 {
            for (member, server) in
                (0..400).flat_map(|it| (0..200).map(move |at| (it, ServerId(at))))
            {
                batcher
                    .push(Step::Proposal(Incarnation(member), Proposal::Swept { server, version }));
            }
            batcher.push(Step::Unkeep);
            let steps = batcher.next(Vec::new(), Awake::default()).unwrap().steps;
            assert_eq!((steps.len(), steps.last()), (201, Some(&Step::Unkeep)));
        }
    }

    #[test]
    fn on_a_slow_disk_an_answer_shares_the_next_sync_with_whatever_waits() {
        let (sync_time, at) =
            (Duration::from_millis(200), |ms| Awake::default() + Duration::from_millis(ms));
        let mut batcher = Batcher { sync_time, ..Batcher::new(0) };
        let first = batcher.next(vec![Step::Form], at(1000)).unwrap();
        batcher.push(Step::Unkeep);
        assert!(batcher.next(Vec::new(), at(1050)).is_none() && !batcher.may_decide(at(1350)));
        batcher.applied(first.tag, at(1350));
        assert!(batcher.next(Vec::new(), at(1350)).is_none());
        batcher.push(Step::Form);
        assert_eq!(batcher.held_for(at(1360)), Some(Duration::from_millis(15)));
        let second = batcher.next(Vec::new(), at(1375)).unwrap();
        assert_eq!(second.steps.len(), 2);
        batcher.applied(second.tag, at(1600));
        batcher.push_awaited(Step::Form);
        assert!(batcher.next(Vec::new(), at(1603)).is_some());
    }

    #[test]
    fn on_a_slow_disk_an_entry_waits_for_a_link_that_is_coming_and_no_longer() {
        let at = |ms| Awake::default() + Duration::from_millis(ms);
        let sync_time = Duration::from_millis(200);
        let mut batcher = Batcher { sync_time, link: Link::Coming, ..Batcher::new(0) };
        batcher.applied(0, at(1000));
        batcher.push(Step::Unkeep);
        assert_eq!(batcher.held_for(at(1010)), Some(Duration::from_millis(90)));
        batcher.link = Link::Here;
        assert!(batcher.next(Vec::new(), at(1010)).is_some());
    }

    #[test]
    fn a_routine_step_waits_only_after_a_recent_entry_and_only_until_another_step_comes() {
        let next = |batcher: &mut Batcher, now| {
            batcher.next(Vec::new(), now).inspect(|entry| batcher.applied(entry.tag, now))
        };
        let (mut batcher, start) = (Batcher::new(0), Awake::default());
        batcher.push_routine(Step::Form, ROUTINE_GAP);
        assert!(next(&mut batcher, start).is_some());
        batcher.push_routine(Step::Form, ROUTINE_GAP);
        assert!(next(&mut batcher, start).is_none());
        batcher.push(Step::Form);
        assert_eq!(next(&mut batcher, start).unwrap().steps.len(), 2);
        batcher.push_routine(Step::Form, LEISURELY_GAP);
        assert_eq!(batcher.held_for(start), Some(LEISURELY_GAP));
        batcher.push_routine(Step::Form, ROUTINE_GAP);
        assert_eq!(batcher.held_for(start), Some(ROUTINE_GAP));
        assert!(next(&mut batcher, start + ROUTINE_GAP).is_some());
    }
}
