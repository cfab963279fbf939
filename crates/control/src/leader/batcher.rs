//! Gathers steps into log entries: alone when the log is idle, together when it is busy.

use std::collections::VecDeque;
use std::time::Duration;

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
const ROUTINE_GAP: Duration = Duration::from_millis(5);

#[derive(Debug)]
struct Flight {
    tag: u64,
    sent: Awake,
    has_decisions: bool,
}

#[derive(Debug)]
pub(super) struct Batcher {
    queue: VecDeque<Step>,
    /// When the queue may go: at once, unless all its steps are routine.
    due: Awake,
    flights: Vec<Flight>,
    last_tag: u64,
}

impl Batcher {
    /// `first_tag` must be far from the tags of any other leader.
    pub fn new(first_tag: u64) -> Self {
        Self {
            queue: VecDeque::new(),
            due: Awake::default(),
            flights: Vec::new(),
            last_tag: first_tag,
        }
    }

    pub fn push(&mut self, step: Step) {
        self.push_routine(step);
        self.due = Awake::default();
    }

    /// For a step that no request waits for.
    pub fn push_routine(&mut self, step: Step) {
        if self.queue.len() < QUEUE {
            self.queue.push_back(step);
        }
    }

    /// How much longer routine steps are held, if any are.
    pub fn held_for(&self, now: Awake) -> Option<Duration> {
        (!self.queue.is_empty() && now < self.due).then(|| self.due - now)
    }

    pub fn applied(&mut self, tag: u64) {
        self.flights.retain(|flight| flight.tag != tag);
    }

    /// Whether the leader's last decisions show in the state, so that it will not repeat them.
    pub fn may_decide(&mut self, now: Awake) -> bool {
        self.flights.retain(|flight| now - flight.sent < LOST_AFTER);
        !self.flights.iter().any(|flight| flight.has_decisions)
    }

    /// The next entry, if there is one. Decisions never wait behind nodes' proposals.
    pub fn next(&mut self, mut steps: Vec<Step>, now: Awake) -> Option<Command> {
        let has_decisions = !steps.is_empty();
        if has_decisions || (now >= self.due && self.flights.len() < IN_FLIGHT) {
            steps.extend(self.queue.drain(..self.queue.len().min(STEPS_IN_ENTRY)));
        }
        if steps.is_empty() {
            return None;
        }
        if self.queue.is_empty() {
            self.due = now + ROUTINE_GAP;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_routine_step_waits_only_after_a_recent_entry_and_only_until_another_step_comes() {
        let next = |batcher: &mut Batcher, now| {
            batcher.next(Vec::new(), now).inspect(|entry| batcher.applied(entry.tag))
        };
        let (mut batcher, start) = (Batcher::new(0), Awake::default());
        batcher.push_routine(Step::Form);
        assert!(next(&mut batcher, start).is_some());
        batcher.push_routine(Step::Form);
        assert!(next(&mut batcher, start).is_none());
        batcher.push(Step::Form);
        assert_eq!(next(&mut batcher, start).unwrap().steps.len(), 2);
        batcher.push_routine(Step::Form);
        assert_eq!(batcher.held_for(start), Some(ROUTINE_GAP));
        assert!(next(&mut batcher, start + ROUTINE_GAP).is_some());
    }
}
