//! Starts a long batch a slice at a time, while other callers ask for little.
//!
//! Stewards and memory servers serve in order, so a short batch waits for all that was sent before it.

use std::ops::Range;
use std::time::Duration;

use hotshard_format::time::Moment;

use super::{DEEP, Origin, Work};
use crate::context::Context;

/// The keys in a slice. The next follows once fewer are under way, or after `GAP`, since those may be stalled.
const SLICE: usize = 512;
const GAP: Duration = Duration::from_millis(1);
/// A batch with more keys than this is long.
const LONG: usize = 2 * SLICE;
/// Batches are sliced for this long after a short one came.
const COURTESY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Slices {
    until: Moment,
    rest: Option<Rest>,
}

/// The keys of a job that have not been asked for.
struct Rest {
    job: u64,
    parts: Range<usize>,
    due: Moment,
}

impl Slices {
    #[inline]
    pub fn make_way(&mut self, now: Moment) {
        self.until = now + COURTESY;
    }

    /// Which of these parts to ask for now. It keeps the others.
    #[inline]
    pub fn cut(&mut self, job: u64, parts: Range<usize>, now: Moment) -> Range<usize> {
        if parts.len() <= LONG || now >= self.until {
            return parts;
        }
        let end = parts.start + SLICE;
        self.rest = Some(Rest { job, parts: end..parts.end, due: now + GAP });
        parts.start..end
    }
}

impl Origin {
    /// Whether the next deep batch is long and must wait, since only one can have a rest.
    pub(super) fn waits_for_slices(&self) -> bool {
        let next = || self.jobs.get(self.admissions[DEEP].first()?).map(|running| &running.work);
        self.slices.rest.is_some() && matches!(next(), Some(Work::Lookups(it)) if it.len() > LONG)
    }

    pub(super) fn next_slice(&self) -> Moment {
        let Some(Rest { job, parts, due }) = &self.slices.rest else { return Moment::NEVER };
        match self.jobs.get(*job).map(|running| &running.work) {
            Some(Work::Lookups(lookups)) if lookups.unanswered() >= parts.len() + SLICE => *due,
            _ => Moment::default(),
        }
    }

    /// Says whether a slice was due.
    pub(super) fn start_slice(&mut self, ctx: &mut Context) -> bool {
        let is_due = ctx.now >= self.next_slice();
        let Some(Rest { job, parts, .. }) = self.slices.rest.take_if(|_| is_due) else {
            return false;
        };
        self.look_up(ctx, job, parts);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::super::stalled::tests::with_dead_steward;
    use super::*;
    use crate::{Job, Lookups, Ticket};

    fn batch(keys: usize, ahead: usize) -> Job {
        let mut lookups = Lookups::new();
        (0..keys).for_each(|_| lookups.push(b"key").unwrap());
        lookups.follow(ahead);
        Job::Lookups(lookups)
    }

    #[test]
    fn a_short_batch_starts_at_once_behind_long_batches_or_deep_pipelines() {
        for (keys, ahead, count) in [(10_000, 0, 8), (128, 1000, 600)] {
            let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
            for _ in 0..count {
                origin.submit(ctx, Ticket(0), batch(keys, ahead), Moment::NEVER, true);
            }
            origin.start_round(ctx, false);
            for _ in 0..4 {
                ctx.now = ctx.now + GAP;
                origin.start_round(ctx, false);
            }
            origin.submit(ctx, Ticket(1), batch(1, 0), ctx.now + 10 * GAP, true);
            origin.start_round(ctx, false);
            let short = origin.jobs.iter().find(|(_, job)| job.ticket == Ticket(1));
            assert!(short.is_some_and(|(_, job)| job.pass.has_started()), "{keys}");
            origin.audit();
        }
    }

    #[test]
    fn a_batch_that_needs_no_slices_does_not_wait_for_those_of_another() {
        let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
        for (ticket, keys) in [(0, 1), (0, 5000), (1, 300)] {
            origin.submit(ctx, Ticket(ticket), batch(keys, 0), Moment::NEVER, true);
            (0..20).for_each(|_| _ = origin.start_round(ctx, false));
        }
        let middling = origin.jobs.iter().find(|(_, job)| job.ticket == Ticket(1));
        assert!(origin.slices.rest.is_some() && middling.unwrap().1.pass.has_started());
    }

    #[test]
    fn beside_short_batches_long_ones_go_in_slices_that_stalled_keys_do_not_stop() {
        let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
        for keys in [1, 5000, 10_000] {
            origin.submit(ctx, Ticket(0), batch(keys, 0), Moment::NEVER, true);
        }
        let mut asked = 0;
        for _ in 0..40 {
            origin.start_round(ctx, false);
            let before = std::mem::replace(&mut asked, origin.parked.iter().count());
            assert!(asked - before <= 3 * SLICE, "{before} and then {asked}");
            ctx.now = ctx.now + GAP;
        }
        assert_eq!(asked, 15_001);
    }
}
