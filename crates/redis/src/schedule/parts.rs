//! Keeps a command with several writes from failing in part, just because the store was busy.
//!
//! Such a command cannot answer `TRYAGAIN` once one of its writes has applied. So a refused write is
//! set aside and sent again while there is time, unless none of the others applies either. It is not
//! final meanwhile, so later jobs on its key still come after it.

use std::cmp::Reverse;

use hotshard_client::{Done, Error, LEAST_WRITE_TIME, Moment};

use super::{Place, Schedule, Work};

/// The writes of one command.
pub(super) struct Parts {
    /// How many are neither final nor set aside.
    open: usize,
    any_applied: bool,
    set_aside: Vec<Place>,
}

impl Schedule {
    /// Makes the last `count` writes the parts of one command.
    pub fn join_writes(&mut self, count: usize) {
        if count < 2 {
            return;
        }
        let first = self.end() - count as Place;
        for place in first..self.end() {
            if let Work::Write { command, .. } = &mut self.step(place).work {
                *command = Some(first);
            }
        }
        self.parts.insert(first, Parts { open: count, any_applied: false, set_aside: Vec::new() });
    }

    /// Lets the writes that were set aside start again, and says whether there were any.
    pub fn resume(&mut self) -> bool {
        let before = self.ready.len();
        for parts in self.parts.values_mut() {
            parts.open += parts.set_aside.len();
            self.ready.extend(parts.set_aside.drain(..).map(Reverse));
        }
        self.ready.len() > before
    }

    /// The first place of the command that this step is a part of.
    pub(super) fn command_of(&self, place: Place) -> Option<Place> {
        match self.peek(place).work {
            Work::Write { command, .. } => command,
            _ => None,
        }
    }

    /// Takes in the store's refusal of a write.
    pub(super) fn refused(&mut self, place: Place, now: Moment) {
        let has_time = now + LEAST_WRITE_TIME <= self.peek(place).due.at;
        match self.command_of(place).filter(|_| has_time) {
            Some(command) => self.part_ended(command, |parts| parts.set_aside.push(place)),
            None => self.finish(place, Done::Write(Err(Error::TryAgain))),
        }
    }

    /// Takes note of the final result of a step, which has or has not `applied`.
    pub(super) fn part_finished(&mut self, place: Place, applied: bool) {
        if let Some(command) = self.command_of(place) {
            self.part_ended(command, |parts| parts.any_applied |= applied);
        }
    }

    fn part_ended(&mut self, command: Place, note: impl FnOnce(&mut Parts)) {
        // A command that is being refused whole has no entry any more.
        let Some(parts) = self.parts.get_mut(&command) else { return };
        note(parts);
        parts.open -= 1;
        if parts.open == 0 && (!parts.any_applied || parts.set_aside.is_empty()) {
            let refused = std::mem::take(&mut parts.set_aside);
            self.parts.remove(&command);
            for place in refused {
                self.finish(place, Done::Write(Err(Error::TryAgain)));
            }
        }
    }
}
