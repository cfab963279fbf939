//! Which job starts next, and whether the window and the budget have room for it.

use std::cmp::Reverse;
use std::sync::Arc;

use hotshard_client::{
    Account, Done, Error, Job, LEAST_WRITE_TIME, MAX_LIST_BYTES, Moment, REQUEST_LIMIT,
};

use super::{Due, Place, ROUND, Schedule, Spares, WINDOW, Work};
use crate::budget::Share;
use crate::limits::SWEEP;

/// A batch expects each key to bring this many bytes, beyond twice a typical value.
const KEY_BYTES: usize = 256;
/// Only a batch with a deadline can be long enough to expect more, and it borrows the rest.
const MOST_EXPECTED: usize = 4 << 20;
/// A write that returns values is first allowed this many bytes, beyond the room for each.
const WRITE_BYTES: usize = 4 << 10;

/// What would start next, were there room in the budget.
#[derive(Clone, Copy)]
struct Next {
    place: Place,
    is_round: bool,
    /// Whether nothing of its connection comes before it.
    is_first: bool,
    /// The least room that it needs.
    bytes: usize,
    due: Due,
}

impl Schedule {
    /// Whether [`Schedule::start`] has something to do.
    pub fn can_start(&self, share: Share) -> bool {
        self.next().is_some_and(|next| self.fits(next, share))
    }

    /// The bytes that the oldest job needs, if it waits for them.
    pub fn first_wants(&self, share: Share) -> Option<usize> {
        self.next().filter(|next| next.is_first && !self.fits(*next, share)).map(|next| next.bytes)
    }

    /// The client has replies to take. If lookups wait for room meanwhile, that time is not held
    /// against them, or a pipeline would fail just for the size of its values.
    pub fn renew(&mut self, now: Moment, share: Share) {
        if self.reads.is_put_off() || self.next().is_some_and(|next| !self.fits(next, share)) {
            self.renewed = Some(now);
        }
    }

    /// Hands every job that may run now to `submit`, with a tag for [`Schedule::complete`] and its
    /// deadline, and the end of its time in doubt.
    pub fn start(
        &mut self,
        now: Moment,
        (mut share, account): (Share, &Arc<Account>),
        spares: &mut Spares,
        mut submit: impl FnMut(u32, Job, Moment, Moment),
    ) {
        self.close_batch();
        while let Some(next) = self.next() {
            let (deadline, held) = (self.deadline(next.due), self.held());
            let (fits, behind_write) = (self.fits(next, share), self.held_behind_write());
            let least = if next.is_round { Default::default() } else { LEAST_WRITE_TIME };
            // A job that waits for room is looked at again only at the next sweep.
            if !fits && (!next.is_first || now + SWEEP + least < deadline) {
                return;
            }
            match (next.is_round, fits) {
                (true, true) => {
                    let room =
                        if share.favoured && next.is_first { usize::MAX } else { share.room };
                    let write = self.behind.write.unwrap_or(Place::MAX);
                    let later = share.behind_write(behind_write).room;
                    let room = |place| if place > write { later } else { room };
                    let mut lookups = self.reads.start_round(room, spares.take());
                    lookups.lend(account, 0, self.is_behind_write(next.place));
                    submit(ROUND, Job::Lookups(lookups), deadline, deadline);
                }
                (true, false) => {
                    self.reads.give_up();
                    self.settle();
                }
                (false, fits) => {
                    self.ready.pop();
                    let may_write = fits && now + least <= deadline;
                    let share = self.share_at(next.place, share);
                    if let Some(job) = self.start_step(next, (share, account), may_write) {
                        self.count_behind_write(next.place);
                        let in_doubt = match self.peek(next.place).work {
                            Work::Write { in_doubt, .. } => in_doubt,
                            _ => deadline,
                        };
                        submit(next.place as u32 % ROUND, job, deadline, in_doubt);
                    }
                }
            }
            share.room = share.room.saturating_sub(self.held().saturating_sub(held));
            let taken = self.held_behind_write().saturating_sub(behind_write);
            share.free_behind_writes = share.free_behind_writes.saturating_sub(taken);
        }
    }

    fn fits(&self, next: Next, share: Share) -> bool {
        next.bytes <= self.share_at(next.place, share).room || (next.is_first && share.favoured)
    }

    /// The step's job, unless it has ended without one.
    fn start_step(
        &mut self,
        next: Next,
        (share, account): (Share, &Arc<Account>),
        may_write: bool,
    ) -> Option<Job> {
        let place = next.place;
        let charge = self.charge(place);
        self.step(place).charged += charge;
        self.started += charge;
        match self.peek(place).work {
            Work::Write { .. } if !may_write => {
                self.finish(place, Done::Write(Err(Error::TryAgain)));
                None
            }
            Work::Lookups { keys } => {
                let Job::Lookups(mut lookups) = self.take_job(place) else {
                    unreachable!("a batch's job is its lookups");
                };
                lookups.follow(self.started - charge);
                let allowance = self.expected(keys).max(share.spare).min(share.room);
                lookups.allow(allowance);
                lookups.keep_versions();
                let most = if next.due.firm { share.room - allowance } else { 0 };
                lookups.lend(account, most, self.is_behind_write(place));
                if self.reads.start(place, allowance) {
                    return Some(Job::Lookups(lookups));
                }
                self.complete_batch(place, lookups);
                None
            }
            _ => {
                let earlier = std::mem::replace(&mut self.step(place).returned_bytes, next.bytes);
                self.returned_bytes = self.returned_bytes - earlier + next.bytes;
                Some(self.take_job(place).yielding(self.peek(place).patience))
            }
        }
    }

    fn next(&self) -> Option<Next> {
        let round = self.reads.stuck().map(|stuck| Next {
            place: stuck.place,
            is_round: true,
            is_first: stuck.is_first && stuck.place == self.first,
            bytes: stuck.bytes,
            due: stuck.due,
        });
        let step = self.ready.peek().and_then(|&Reverse(place)| self.next_step(place));
        round.into_iter().chain(step).min_by_key(|next| next.place)
    }

    fn next_step(&self, place: Place) -> Option<Next> {
        let (step, is_first) = (self.peek(place), place == self.first);
        let bytes = match &step.work {
            // The oldest batch starts with whatever room there is, since its values may be small.
            Work::Lookups { keys } if !is_first => self.expected(*keys),
            Work::Write { is_large, .. } => match self.values_in_line(place) {
                0 => 0,
                _ if *is_large => MAX_LIST_BYTES,
                values => (values * self.room_for_value() + WRITE_BYTES).min(MAX_LIST_BYTES),
            },
            _ => 0,
        };
        // The schedule takes no command once it is full, which bounds those with a deadline.
        let has_deadline = step.due.firm && matches!(step.work, Work::Lookups { .. });
        let has_room = is_first || has_deadline || self.started + self.charge(place) <= WINDOW;
        has_room.then_some(Next { place, is_round: false, is_first, bytes, due: step.due })
    }

    fn deadline(&self, due: Due) -> Moment {
        let renewed = self.renewed.filter(|_| !due.firm);
        renewed.map_or(due.at, |renewed| due.at.max(renewed + REQUEST_LIMIT))
    }

    fn expected(&self, keys: usize) -> usize {
        (keys * (2 * self.value_bytes + KEY_BYTES)).min(MOST_EXPECTED)
    }

    /// What starting a step would add to the window.
    fn charge(&self, place: Place) -> usize {
        let step = self.peek(place);
        match step.work {
            _ if step.charged > 0 => 0,
            Work::Lookups { keys } => keys * self.key_weight(),
            _ => step.weight,
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_client::Write;

    use super::*;

    #[test]
    fn a_write_that_queued_in_its_socket_keeps_the_whole_time_to_learn_its_fate() {
        let (mut schedule, taken) = (Schedule::default(), hotshard_client::moment());
        let deadline = taken + LEAST_WRITE_TIME;
        schedule.write(b"key", Write::Increment(1), taken, deadline);
        let share = Share { room: usize::MAX, spare: 0, favoured: false, free_behind_writes: 0 };
        let (account, mut ends) = (Account::new(&Arc::default()), Vec::new());
        let submit = |_, _, deadline, in_doubt| ends.push((deadline, in_doubt));
        schedule.start(taken, (share, &account), &mut Spares::default(), submit);
        assert_eq!(ends, [(deadline, taken + REQUEST_LIMIT)]);
    }
}
