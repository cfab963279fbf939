//! Counts the results that wait behind an unfinished write, which have a
//! [part of the budget](crate::budget) to themselves.

use super::{Place, Schedule, Work};
use crate::budget::Share;

#[derive(Default)]
pub(super) struct Behind {
    /// The oldest write that is not final.
    pub write: Option<Place>,
    /// What the steps after it hold or may bring, apart from rounds.
    bytes: usize,
}

impl Schedule {
    /// The part of [`Schedule::held`] that cannot leave until a write has ended.
    pub fn held_behind_write(&self) -> usize {
        self.behind.write.map_or(0, |write| self.behind.bytes + self.reads.rounds_past(write))
    }

    pub fn has_open_write(&self) -> bool {
        self.behind.write.is_some()
    }

    pub(super) fn is_behind_write(&self, place: Place) -> bool {
        self.behind.write.is_some_and(|write| write < place)
    }

    /// What a step may take of its connection's share.
    pub(super) fn share_at(&self, place: Place, share: Share) -> Share {
        if self.is_behind_write(place) {
            share.behind_write(self.held_behind_write())
        } else {
            share
        }
    }

    /// Takes in that a step has started or ended.
    pub(super) fn count_behind_write(&mut self, place: Place) {
        if self.is_behind_write(place) {
            let bytes = match self.peek(place).work {
                Work::Lookups { .. } => self.reads.batch_bytes(place),
                _ => self.peek(place).returned_bytes,
            };
            self.set_behind_write(place, bytes);
        } else if self.behind.write == Some(place) && self.peek(place).is_final {
            self.behind.write = (place + 1..self.end()).find(|&later| {
                self.set_behind_write(later, 0);
                let step = self.peek(later);
                matches!(step.work, Work::Write { .. }) && !step.is_final
            });
        }
    }

    fn set_behind_write(&mut self, place: Place, bytes: usize) {
        let earlier = std::mem::replace(&mut self.step(place).bytes_behind_write, bytes);
        self.behind.bytes = self.behind.bytes - earlier + bytes;
    }
}
