//! Turns writes that wait in line for one key into one write, and its result into theirs.
//!
//! Without this, a connection that pipelines writes to a hot key would get one through for each
//! round trip. None of the writes has been answered and nothing of their connection stands between
//! them, so they may take effect at one instant, in order.
//!
//! Plain increments are summed, and of plain puts only the last is sent. Other short writes go as
//! the steps of one list. So do all that have ids, since the store must see each id to know it when
//! it comes again.
//!
//! A write that returns values goes as a list too, which begins with a limit on what it may return.
//! So it needs room only for what is expected, and runs again with more if that was too little.

use std::cmp::Reverse;

use hotshard_client::{
    Condition, Done, Error, Expiry, Job, MAX_LIST_BYTES, MAX_STEPS, Outcome, Write,
};

use super::start::most_returned;
use super::{MAX_BLOCKED, Place, Schedule, Work};

impl Schedule {
    /// The job to run for a step: its own, or one for it and the writes in line behind it.
    pub(super) fn take_job(&mut self, place: Place) -> Job {
        let Some((members, mut write)) = self.limited(place).or_else(|| self.merged(place)) else {
            let may_run_again = self.command_of(place).is_some();
            return match &mut self.step(place).job {
                Some(Job::Write { key, write }) if may_run_again => {
                    Job::Write { key: key.clone(), write: write.clone() }
                }
                job => job.take().expect("a ready step has its job"),
            };
        };
        let Some(Job::Write { key, write: last }) = &self.peek(members[members.len() - 1]).job
        else {
            unreachable!("a group holds writes");
        };
        if let (Write::Put { value, .. }, Write::Put { value: last, .. }) = (&mut write, last) {
            // The last put keeps its value, since the writes may yet have to run one by one.
            value.clone_from(last);
        }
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
        let (key, first) = self.mergeable(place)?;
        let (mut followers, mut combined) = (Vec::new(), None);
        let mut last = place;
        // A lookup of the key between two writes would be a dependent before the later one.
        while let Some(&next) = self.peek(last).dependents.first()
            && self.peek(next).blockers == 1
            && let Some((_, write)) = self.mergeable(next).filter(|(other, _)| *other == key)
            && absorb(&mut combined, first, write)
        {
            followers.push(next);
            last = next;
        }
        combined.map(|write| ([place].into_iter().chain(followers).collect(), write))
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

/// Adds `later` to the write that stands for `first` and those after it, if it can be added.
fn absorb(combined: &mut Option<Write>, first: &Write, later: &Write) -> bool {
    if let Some(both) = combine(combined.as_ref().unwrap_or(first), later) {
        *combined = Some(both);
        return true;
    }
    // Room for returned values is set aside by the first write.
    if !is_short(later) || (most_returned(later) > 0 && most_returned(first) == 0) {
        return false;
    }
    if combined.is_none() && is_short(first) {
        *combined = Some(Write::Atomic(first.steps().to_vec()));
    }
    let Some(Write::Atomic(steps)) = combined else { return false };
    steps.extend_from_slice(later.steps());
    true
}

/// Whether the longest line of such writes fits in one list.
fn is_short(write: &Write) -> bool {
    const LINE: usize = MAX_BLOCKED + 1;
    write.steps().len() <= MAX_STEPS / LINE && write.payload() <= MAX_LIST_BYTES / LINE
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

/// The one write with the effect of `earlier` and then `later`, if [`split`] can tell their results
/// from its result. A put's value is left out: it is that of the last put.
fn combine(earlier: &Write, later: &Write) -> Option<Write> {
    match (earlier, later) {
        // With one sign, no sum on the way can overflow unless the total does.
        (Write::Increment(a), Write::Increment(b)) if a.signum() == b.signum() => {
            a.checked_add(*b).map(Write::Increment)
        }
        (Write::Delete { return_old: false }, Write::Delete { return_old: false }) => {
            Some(later.clone())
        }
        _ => plain_put(earlier).and(plain_put(later)).map(|expiry| put(&[], expiry)),
    }
}

/// A put with no condition that returns nothing.
pub fn put(value: &[u8], expiry: Expiry) -> Write {
    Write::Put { value: value.to_vec(), condition: Condition::Always, expiry, return_old: false }
}

/// The expiry of a put that neither depends on what the key held nor reports it.
fn plain_put(write: &Write) -> Option<Expiry> {
    match write {
        Write::Put { condition: Condition::Always, expiry, return_old: false, .. } => {
            (*expiry != Expiry::Keep).then_some(*expiry)
        }
        _ => None,
    }
}

/// The result of each of `writes`, given that of their combination. `None` means that nothing was
/// applied although some of them may be, so they must run one by one.
fn split(
    writes: &[&Write],
    result: Result<Outcome, Error>,
    is_limited: bool,
) -> Option<Vec<Result<Outcome, Error>>> {
    let outcome = match result {
        Err(error @ (Error::TryAgain | Error::Unknown)) => {
            return Some(vec![Err(error); writes.len()]);
        }
        Err(_) => return None,
        Ok(list) if is_limited || combine(writes[0], writes[1]).is_none() => {
            return Some(split_list(writes, list.steps().skip(is_limited.into())));
        }
        Ok(outcome) => outcome,
    };
    let mut results = vec![Ok(outcome.clone()); writes.len()];
    let mut number = outcome.number;
    for (index, write) in writes.iter().enumerate().rev() {
        results[index] = Ok(Outcome { number, ..outcome.clone() });
        match **write {
            Write::Increment(amount) => number -= amount,
            Write::Delete { .. } if index > 0 => results[index] = Ok(Outcome::default()),
            _ => {}
        }
    }
    Some(results)
}
