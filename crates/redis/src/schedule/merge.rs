//! Turns writes that wait in line for one key into one write, and its result into theirs.
//!
//! Without this, a connection that pipelines writes to a hot key would get one through for each
//! round trip. None of the writes has been answered and nothing of their connection stands between
//! them, so they may take effect at one instant, in order.
//!
//! They go as the steps of one list. None is summed or left out, since the store must see each id,
//! and a ledger each change. So a list also ends where the notes for a ledger might not fit.
//!
//! A write that returns values goes as a list too, which begins with a limit on what it may return.
//! So it needs room only for what is expected, and runs again with more if that was too little.
//!
//! A lookup between two writes would break their line, and cost each of the three a round trip. So the
//! first few reads behind a write that has to wait are *reads in line*: steps, as in a transaction.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use hotshard_client::{
    Condition, Done, Error, Expiry, Job, MAX_LIST_BYTES, MAX_STEPS, Moment, Outcome,
    SURE_NOTE_BYTES, Write,
};

use super::{MAX_BLOCKED, Place, Schedule, Work};

/// The most writes that run as one.
const LINE: usize = MAX_BLOCKED + 1;
/// The most reads in line behind one write. More are cheaper as a batch of lookups, which needs no steward.
const READS_IN_LINE: u8 = 4;
/// The room for a step's result apart from its value, and for those of the writes that follow it.
const STEP_BYTES: usize = 64;

impl Schedule {
    /// Whether a read of this key is to be [in line](Self::read_in_line).
    #[inline]
    pub fn has_line_for_read(&self, key: &[u8]) -> bool {
        self.blocked > 0 && self.reads_at_end_of_line(key).is_some_and(|it| it < READS_IN_LINE)
    }

    /// `None` unless the key's last job is a short write that waits.
    fn reads_at_end_of_line(&self, key: &[u8]) -> Option<u8> {
        let (last, _) = *self.writers.get(&self.hasher.hash_one(key))?;
        let (step, (_, write)) = (self.peek(last), self.mergeable(last)?);
        let Work::Write { reads, .. } = step.work else { return None };
        (step.blockers > 0 && step.dependents.is_empty() && is_short(write)).then_some(reads)
    }

    /// Adds a read as a `step` that changes nothing, which is run and ordered as any write is.
    pub fn read_in_line(&mut self, key: &[u8], step: Write, taken: Moment, deadline: Moment) {
        let before = self.reads_at_end_of_line(key).unwrap_or(0);
        self.flow.look_up(1);
        self.write(key, step, taken, deadline);
        if let Work::Write { reads, .. } = &mut self.step(self.end() - 1).work {
            *reads = before + 1;
        }
    }

    /// How many of the writes that may run with this one, itself included, return values.
    pub(super) fn values_in_line(&self, place: Place) -> usize {
        let Some(Job::Write { write: first, .. }) = &self.peek(place).job else { return 0 };
        let later = self.followers(place).map(|(_, write)| write);
        let later = later.take_while(|write| is_short(first) && is_short(write));
        [first].into_iter().chain(later).filter(|write| shows_value(write)).count()
    }

    /// What each of those is expected to need.
    pub(super) fn room_for_value(&self) -> usize {
        2 * self.value_bytes + STEP_BYTES
    }

    /// The job to run for a step: its own, or one for it and the writes in line behind it.
    pub(super) fn take_job(&mut self, place: Place) -> Job {
        let Some((members, write)) = self.limited(place).or_else(|| self.merged(place)) else {
            let may_run_again = self.command_of(place).is_some();
            return match &mut self.step(place).job {
                Some(Job::Write { key, write }) if may_run_again => {
                    Job::Write { key: key.clone(), write: write.clone() }
                }
                job => job.take().expect("a ready step has its job"),
            };
        };
        let Some(Job::Write { key, .. }) = &self.peek(place).job else {
            unreachable!("a group holds writes");
        };
        let job = Job::Write { key: key.clone(), write };
        if let Work::Write { group, .. } = &mut self.step(place).work {
            *group = members;
        }
        job
    }

    /// The limit on what the step's job may return, if it has less room than it could use.
    fn limit(&self, place: Place) -> Option<u32> {
        let room = self.peek(place).returned_bytes;
        (1..MAX_LIST_BYTES).contains(&room).then_some(room as u32)
    }

    /// The same as [`Self::merged`], for a write that has a limit. It may be the only one.
    fn limited(&self, place: Place) -> Option<(Vec<Place>, Write)> {
        let limit = Write::ReturnAtMost(self.limit(place)?);
        let alone = || Some((vec![place], self.mergeable(place)?.1.clone()));
        let (members, write) = self.merged(place).or_else(alone)?;
        let steps = if let Write::Atomic(steps) = write { steps } else { vec![write] };
        Some((members, Write::Atomic([limit].into_iter().chain(steps).collect())))
    }

    /// The writes from `place` on that can run as one, if there are several, and that one write.
    fn merged(&self, place: Place) -> Option<(Vec<Place>, Write)> {
        let ((_, first), room) = (self.mergeable(place)?, self.peek(place).returned_bytes);
        let (mut members, mut steps) = (Vec::new(), Vec::new());
        let (mut values, mut bytes) = (usize::from(shows_value(first)), first.payload());
        let mut noted = first.most_noted();
        for (next, write) in self.followers(place) {
            values += usize::from(shows_value(write));
            bytes += write.payload();
            noted += write.most_noted();
            let lacks_room = shows_value(write) && values * self.room_for_value() > room;
            let fits = bytes <= MAX_LIST_BYTES && has_few_steps(first) && has_few_steps(write);
            if lacks_room || !fits || noted > SURE_NOTE_BYTES {
                break;
            }
            if members.is_empty() {
                members.push(place);
                steps.extend_from_slice(first.steps());
            }
            members.push(next);
            steps.extend_from_slice(write.steps());
        }
        (!members.is_empty()).then_some((members, Write::Atomic(steps)))
    }

    /// The writes in line behind this one, each of which waits only for the one before.
    fn followers(&self, place: Place) -> impl Iterator<Item = (Place, &Write)> {
        let mut last = place;
        std::iter::from_fn(move || {
            // A lookup of the key between two writes would be a dependent before the later one.
            let next = *self.peek(last).dependents.first()?;
            let ((key, _), (other, write)) = (self.mergeable(last)?, self.mergeable(next)?);
            (self.peek(next).blockers == 1 && other == key).then_some(())?;
            last = next;
            Some((next, write))
        })
        .take(LINE - 1)
    }

    fn mergeable(&self, place: Place) -> Option<(&[u8], &Write)> {
        let step = self.peek(place);
        match (&step.job, &step.work) {
            (Some(Job::Write { key, write }), Work::Write { alone: false, .. }) => {
                Some((key, write))
            }
            _ => None,
        }
    }

    pub(super) fn complete_group(&mut self, group: &[Place], result: Result<Outcome, Error>) {
        let writes = group.iter().filter_map(|&place| self.mergeable(place));
        let writes: Vec<_> = writes.map(|(_, write)| write).collect();
        // A part of a command is set aside only when it has been refused by itself.
        let has_refused_part = matches!(result, Err(Error::TryAgain))
            && group.iter().any(|&place| self.command_of(place).is_some());
        let is_limited = self.limit(group[0]).is_some();
        if !has_refused_part && let Some(results) = split(&writes, result, is_limited) {
            for (&place, result) in group.iter().zip(results).rev() {
                self.finish(place, Done::Write(result));
            }
            return;
        }
        for &place in group {
            if let Work::Write { alone, is_large, .. } = &mut self.step(place).work {
                (*alone, *is_large) = (!is_limited, true);
            }
        }
        self.ready.push(Reverse(group[0]));
    }
}

pub(super) fn shows_value(write: &Write) -> bool {
    write.steps().iter().any(Write::shows_value)
}

/// Whether the longest line of such writes keeps to the limits on one list.
fn is_short(write: &Write) -> bool {
    has_few_steps(write) && write.payload() <= MAX_LIST_BYTES / LINE
}

fn has_few_steps(write: &Write) -> bool {
    write.steps().len() <= MAX_STEPS / LINE
}

/// The results of `writes`, from those of all their steps.
fn split_list(
    writes: &[&Write],
    mut steps: impl Iterator<Item = Result<Outcome, Error>>,
) -> Vec<Result<Outcome, Error>> {
    let result_of = |write: &&Write| {
        let Write::Atomic(own) = write else {
            return steps.next().expect("each step has a result");
        };
        let mut outcome = Outcome::default();
        steps.by_ref().take(own.len()).for_each(|step| outcome.push_step(&step));
        Ok(outcome)
    };
    writes.iter().map(result_of).collect()
}

/// A put with no condition that returns nothing.
pub fn put(value: &[u8], expiry: Expiry) -> Write {
    Write::Put { value: value.to_vec(), condition: Condition::Always, expiry, return_old: false }
}

/// The result of each of `writes`, given that of their list. `None` means that nothing was
/// applied although some of them may be, so they must run one by one.
fn split(
    writes: &[&Write],
    result: Result<Outcome, Error>,
    is_limited: bool,
) -> Option<Vec<Result<Outcome, Error>>> {
    match result {
        Ok(list) => Some(split_list(writes, list.steps().skip(is_limited.into()))),
        Err(error @ (Error::TryAgain | Error::Unknown)) => Some(vec![Err(error); writes.len()]),
        Err(_) => None,
    }
}
