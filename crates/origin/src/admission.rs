//! Backpressure: how much work an origin has under way, and what it turns away.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_format::time::Moment;

/// The weight that may be under way at once. One lookup weighs 1.
const WINDOW: usize = 8192;
/// The weight that one poll may start however far behind the node's steward is.
const LEAST_QUOTA: usize = 256;
/// Work stops counting against the window after one to two of these, so that a stalled shard does
/// not hold up the others.
const AGE: Duration = Duration::from_millis(10);
/// The weight that may be under way however old it is, and with what waits for a start.
const STARTED: usize = 1 << 16;
const TOTAL: usize = 1 << 19;
/// The weight that may wait for silent stewards, beside all that.
const ASIDE: usize = 1 << 19;
/// The longest wait for a start that a job is accepted for.
const QUEUE: Duration = Duration::from_millis(250);

pub const CLASSES: usize = 2;

/// Each class of jobs has its own [`Admission`], and they start in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Lookups and scans.
    Light,
    /// The batches of callers with many lookups under way, behind which the others should not wait.
    Deep,
}

impl Class {
    pub const ALL: [Self; CLASSES] = [Self::Light, Self::Deep];
}

impl Index<Class> for [Admission; CLASSES] {
    type Output = Admission;

    #[inline]
    fn index(&self, class: Class) -> &Admission {
        &self[class as usize]
    }
}

impl IndexMut<Class> for [Admission; CLASSES] {
    #[inline]
    fn index_mut(&mut self, class: Class) -> &mut Admission {
        &mut self[class as usize]
    }
}

/// A job's share of the limits.
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    weight: usize,
    /// The period in which it started.
    started: Option<u64>,
    is_aside: bool,
}

impl Pass {
    pub fn has_started(self) -> bool {
        self.started.is_some()
    }

    pub fn is_aside(self) -> bool {
        self.is_aside
    }

    pub fn is_under_way(self) -> bool {
        self.has_started() && !self.is_aside
    }
}

/// The weight that one poll may start. It shrinks while the node's steward stays behind from one round to the next.
///
/// Every batch in the cluster needs this node's shards, and only its own callers need its jobs. Long
/// polls for those would starve the steward's writes and its cleaner, and so stop all puts.
#[derive(Debug, Default)]
pub struct Quota(usize);

impl Quota {
    pub const LEAST: usize = LEAST_QUOTA;

    /// The next poll's, for each class.
    pub fn next(&mut self, behind: bool) -> usize {
        self.0 = if behind { self.0 / 2 } else { self.0 + self.0 / 4 }.clamp(LEAST_QUOTA, WINDOW);
        self.0
    }
}

/// The queue and the limits of one class of jobs.
#[derive(Debug, Default)]
pub struct Admission {
    /// No job starts while this is set.
    pub held_back: bool,
    /// The weight started in this period and in the one before, and not finished.
    young: [usize; 2],
    period: u64,
    aging: Every,
    /// The last chance to start. Jobs that came since are gathering, and not held up.
    tried: Moment,
    started: usize,
    total: usize,
    /// The weight of the jobs that are set aside, which counts in no other sum.
    aside: usize,
    /// Jobs that wait for a start, with the time of their arrival.
    waiting: VecDeque<(u64, Moment)>,
}

impl Admission {
    /// Queues a job, unless it would use up much of its time in the queue.
    pub fn admit(&mut self, id: u64, weight: usize, now: Moment, deadline: Moment) -> Option<Pass> {
        let delay = self.delay(now);
        if self.total >= TOTAL || !delay.is_zero() && delay > ((deadline - now) / 4).min(QUEUE) {
            return None;
        }
        self.total += weight;
        self.waiting.push_back((id, now));
        Some(Pass { weight, started: None, is_aside: false })
    }

    fn delay(&self, now: Moment) -> Duration {
        let left_over = self.waiting.front().filter(|&&(_, since)| since <= self.tried);
        left_over.map_or(Duration::ZERO, |&(_, since)| now - since)
    }

    /// The weight of its jobs, started or not.
    #[inline]
    pub fn weight(&self) -> usize {
        self.total
    }

    pub fn has_started(&self) -> bool {
        self.started + self.aside > 0
    }

    /// The next job to start, if there is room for it.
    pub fn next(&mut self, now: Moment) -> Option<u64> {
        self.tried = now;
        if self.aging.due(now, AGE) {
            (self.young, self.period) = ([0, self.young[0]], self.period + 1);
        }
        self.can_start().then(|| self.waiting.pop_front())?.map(|(id, _)| id)
    }

    pub fn can_start(&self) -> bool {
        let has_room = self.young[0] + self.young[1] < WINDOW && self.started < STARTED;
        !self.waiting.is_empty() && has_room && !self.held_back
    }

    /// Returns the job's weight.
    pub fn start(&mut self, pass: &mut Pass) -> usize {
        self.young[0] += pass.weight;
        self.started += pass.weight;
        pass.started = Some(self.period);
        pass.weight
    }

    pub fn has_room_aside(&self) -> bool {
        self.aside < ASIDE
    }

    pub fn set_aside(&mut self, pass: &mut Pass) {
        self.finish(*pass);
        (self.aside, pass.is_aside) = (self.aside + pass.weight, true);
    }

    pub fn finish(&mut self, pass: Pass) {
        if pass.is_aside {
            return self.aside -= pass.weight;
        }
        self.total -= pass.weight;
        let Some(period) = pass.started else { return };
        self.started -= pass.weight;
        if let Some(young) = self.young.get_mut((self.period - period) as usize) {
            *young -= pass.weight;
        }
    }

    /// Forgets the jobs that ended while they waited.
    pub fn retain(&mut self, is_running: impl Fn(u64) -> bool) {
        self.waiting.retain(|&(id, _)| is_running(id));
    }

    pub fn has_queue(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Compares the sums and the queue with the passes of all jobs of its class.
    pub fn audit(&self, jobs: impl Iterator<Item = (u64, Pass)>) {
        let (mut total, mut started, mut young) = (0, 0, [0; 2]);
        let mut aside = 0;
        for (id, Pass { weight, started: period, is_aside }) in jobs {
            if is_aside {
                aside += weight;
                continue;
            }
            total += weight;
            let Some(period) = period else {
                let queued = self.waiting.binary_search_by_key(&id, |&(id, _)| id).is_ok();
                assert!(queued, "a job that has not started is in the queue");
                continue;
            };
            started += weight;
            young.get_mut((self.period - period) as usize).into_iter().for_each(|it| *it += weight);
        }
        assert_eq!((self.total, self.started, self.young), (total, started, young), "admission");
        assert_eq!(self.aside, aside, "the jobs that are set aside");
    }
}

#[cfg(test)]
mod tests {
    use hotshard_channel::pool::Pool;
    use hotshard_context::{Config, Context, Ticket};
    use hotshard_steward::Steward;

    use super::*;
    use crate::Origin;

    const MS: u64 = 1_000_000;

    #[test]
    fn a_full_window_queues_then_refuses_then_ages_out() {
        let mut admission = Admission::default();
        let mut stalled = admission.admit(1, WINDOW, Moment(0), Moment::NEVER).unwrap();
        assert_eq!(admission.next(Moment(0)), Some(1));
        admission.start(&mut stalled);

        assert!(admission.admit(2, 1, Moment(MS), Moment::NEVER).is_some());
        assert_eq!(admission.next(Moment(10 * MS)), None);
        assert!(admission.admit(3, 1, Moment(10 * MS), Moment(20 * MS)).is_none());
        assert_eq!(admission.next(Moment(20 * MS)), Some(2));
        admission.finish(stalled);
        assert_eq!((admission.total, admission.young), (1, [0, 0]));
    }

    #[test]
    fn polls_start_less_while_the_steward_is_behind_and_then_recover() {
        let mut quota = Quota(WINDOW);
        let behind: Vec<_> = (0..6).map(|_| quota.next(true)).collect();
        assert_eq!(behind, [4096, 2048, 1024, 512, LEAST_QUOTA, LEAST_QUOTA]);
        assert_eq!((0..20).map(|_| quota.next(false)).max(), Some(WINDOW));
    }

    #[test]
    fn only_a_steward_that_stays_behind_shortens_the_rounds() {
        for (catches_up, quota) in [(true, WINDOW), (false, LEAST_QUOTA)] {
            let (mut origin, ctx) = (Origin::default(), &mut Context::new(Config::for_tests()));
            let mut idle = Steward::default();
            for round in 0..100 {
                if catches_up {
                    idle.serve(ctx);
                }
                origin.start_round(ctx, round % 2 == 1);
            }
            assert_eq!(origin.quota.0, quota);
        }
    }

    #[test]
    fn long_round_trips_shorten_only_the_rounds_of_a_node_that_lags() {
        for (lag, starts_all) in [(1, true), (20, false)] {
            let (mut origin, ctx) = (Origin::default(), &mut Context::new(Config::for_tests()));
            (ctx.pool, ctx.pacing.lag) = (Pool::answering(8, 15), Duration::from_millis(lag));
            for nth in 0..9 {
                let job = crate::stalled::tests::batch();
                origin.submit(ctx, Ticket(nth), job, Moment::NEVER, true);
            }
            origin.quota = Quota(WINDOW);
            origin.start_round(ctx, false);
            assert_eq!(!origin.admissions.iter().any(Admission::has_queue), starts_all);
        }
    }
}
