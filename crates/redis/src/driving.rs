//! When the front end's thread stays awake and does the node's work too.
//!
//! It does so in two cases. A client that waits for each reply would otherwise wait for four wake-ups of
//! the two threads. And in a process with one core, they would take turns on it, each for milliseconds.
//!
//! With many jobs it leaves that choice to its pipeline, as any caller does. While one core is enough for both, it
//! then reads its clients only when the node needs a turn, so no client wakes it and no job changes threads.
//!
//! Times are in nanoseconds.

use hotshard_client::Spin;

/// Jobs that come closer together than this keep the front end from sleeping for as long. Only idle
/// time counts as a gap, or long turns would end the driving under the heaviest load.
const DENSE: u64 = 300_000;
/// How long it stays awake for a lone job's result.
const AWAITED: u64 = 1_000_000;
/// With more jobs than this under way, two threads get them done sooner. That is remembered for so long.
const LONE: (usize, u64) = (4, 20_000_000);
/// With more than this, and for as long, it is busy. Fewer clients that wait for each reply gain more from being read at once.
const MANY: usize = 32;

#[derive(Default)]
pub struct Driving {
    pub drives: bool,
    shares_core: bool,
    under_way: usize,
    many_until: u64,
    busy_until: u64,
    /// Since when the front end has had nothing to do, if no job has begun or ended since.
    idle_since: Option<u64>,
    /// Tells whether another thread wants the core.
    spin: Spin,
}

impl Driving {
    pub fn new(cores: usize) -> Self {
        Self { shares_core: cores == 1, ..Self::default() }
    }

    pub fn began(&mut self, jobs: usize, now: u64) {
        self.under_way += jobs;
        if self.under_way > LONE.0 {
            self.many_until = now + LONE.1;
        }
        if self.under_way > MANY {
            self.busy_until = now + LONE.1;
        }
        self.spin.worked(now);
        self.drives |= self.idle_since.take().is_none_or(|since| now - since < DENSE);
        self.drives &= self.shares_core || now >= self.many_until && self.spin.is_on(now);
    }

    /// Whether it has so many jobs that the node is likely to gather them into rounds.
    pub fn is_busy(&self, now: u64) -> bool {
        now < self.busy_until && self.under_way > 0
    }

    pub fn ended(&mut self, jobs: usize) {
        self.under_way -= jobs;
        self.idle_since.take_if(|_| !self.shares_core);
    }

    pub fn idle(&mut self, now: u64) {
        let patience = if self.under_way > 0 && !self.shares_core { AWAITED } else { DENSE };
        self.drives &= now - *self.idle_since.get_or_insert(now) < patience;
        if self.drives && !self.shares_core {
            self.spin.worked(now);
        }
    }

    /// Offers the core to other threads, and stops driving if one takes it.
    pub fn give_way(&mut self) {
        self.drives = self.drives && (self.shares_core || self.spin.again());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICRO: u64 = 1000;

    #[test]
    fn on_one_core_only_idle_time_ends_driving() {
        let mut driving = Driving::new(1);
        driving.idle(0);
        driving.began(100, 1000 * MICRO);
        assert!(!driving.drives);
        driving.began(100, 5000 * MICRO);
        driving.idle(9000 * MICRO);
        driving.idle(9200 * MICRO);
        assert!(driving.drives);
        driving.idle(9400 * MICRO);
        assert!(!driving.drives);
    }

    #[test]
    fn it_is_busy_only_with_jobs_under_way_and_soon_after_there_were_many() {
        let mut driving = Driving::new(2);
        driving.began(MANY, 0);
        assert!(!driving.is_busy(0));
        driving.began(1, 0);
        driving.ended(MANY);
        assert!(driving.is_busy(LONE.1 - 1) && !driving.is_busy(LONE.1));
        driving.ended(1);
        assert!(!driving.is_busy(0));
    }

    /// How many of 100 requests of so many `jobs` are driven to their end, 400 µs later.
    fn driven(jobs: usize, pause: u64) -> usize {
        let mut driving = Driving::new(2);
        let is_driven = |nth: &u64| {
            let start = (10 + nth) * (400 + pause) * MICRO;
            driving.began(jobs, start);
            driving.idle(start);
            driving.idle(start + 400 * MICRO);
            driving.ended(jobs);
            driving.idle(start + 400 * MICRO);
            driving.drives
        };
        (0..100).filter(is_driven).count()
    }

    #[test]
    fn on_more_cores_it_drives_only_for_few_jobs_that_follow_each_other() {
        assert_eq!([driven(1, 100), driven(1, 400), driven(20, 100)], [99, 0, 0]);
    }
}
