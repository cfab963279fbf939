//! Whether a thread that waits for a pipeline is to run the node meanwhile.
//!
//! One thread for both spares two wake-ups and two waits for a core in each request's life. But other nodes wait
//! for this one while that thread is away, and it has only one core.

use std::time::Duration;

use hotshard_format::time::Moment;

use crate::helm::STANDBY;

/// A choice stands for this long.
const SPAN: Duration = Duration::from_millis(100);
/// An absence neglects the node if it is longer than a round of lookups.
const LONG: Duration = Duration::from_millis(1);
/// A thread that drives gives up after so many bad spans in a row, since a busy machine makes some by itself.
const BAD_SPANS: u8 = 3;
/// One that gave up for want of CPU waits for so many spans, unless one core will do again. Where two threads
/// cost little more than one, it would otherwise begin again at once.
const AFTER_SHORTAGE: u8 = 100;

struct Bounds {
    /// As a share of the time for which the thread has the node.
    neglect: f64,
    /// What the caller and the node use together.
    cores: f64,
}

/// Two threads take about a third more CPU time than one for the same work.
const TO_BEGIN: Bounds = Bounds { neglect: 0.25, cores: 1.3 };
/// Rounds fill what time there is, so only a thread that never sleeps is short of it.
const TO_GO_ON: Bounds = Bounds { neglect: 0.4, cores: 0.985 };

/// What the kernel says of the caller's thread and the node's.
#[derive(Clone, Copy)]
pub(crate) struct Threads {
    /// Of both, so far.
    pub cpu_time: Duration,
    /// For how long the caller's has so far waited for a core.
    pub queued: Duration,
    pub share_one_core: bool,
    /// It could be starved in the middle of a turn.
    pub caller_yields: bool,
}

impl Threads {
    /// A thread that never sleeps still loses some time to others, such as the network's. One that loses
    /// much is on a crowded host, which has no second core for it.
    fn wanted_since(self, before: Self) -> Duration {
        let used = self.cpu_time.saturating_sub(before.cpu_time);
        used + self.queued.saturating_sub(before.queued).min(used / 4)
    }
}

#[derive(Default)]
pub(crate) struct Habits {
    pub may_drive: bool,
    bad_spans: u8,
    spans_to_wait: u8,
    /// The start of the span, with the times until then.
    began: Option<(Moment, Threads)>,
    /// When the thread last came or left.
    moved: Moment,
    /// How much of the span the node was its to run, or would have been, and how much of that it neglected.
    held: Duration,
    neglected: Duration,
}

impl Habits {
    #[inline]
    pub fn come(&mut self, now: Moment, threads: impl FnOnce() -> Threads) {
        // After that the node's own thread takes over.
        let away = (now - std::mem::replace(&mut self.moved, now)).min(STANDBY);
        self.held += away;
        self.neglected += if away > LONG { away } else { Duration::ZERO };
        if self.began.is_none_or(|(at, _)| now - at >= SPAN) {
            self.choose(now, threads());
        }
    }

    #[inline]
    pub fn leave(&mut self, now: Moment) {
        self.held += now - std::mem::replace(&mut self.moved, now);
    }

    #[cold]
    fn choose(&mut self, now: Moment, threads: Threads) {
        let most = if self.may_drive { TO_GO_ON } else { TO_BEGIN };
        let fits = self.began.replace((now, threads)).is_some_and(|(at, before)| {
            let (time, cores) = match self.may_drive || self.spans_to_wait > 0 {
                true => (threads.wanted_since(before), TO_GO_ON.cores),
                false => (threads.cpu_time.saturating_sub(before.cpu_time), most.cores),
            };
            threads.share_one_core || time < (now - at).mul_f64(cores)
        });
        let attends = self.neglected < self.held.mul_f64(most.neglect);
        self.bad_spans = if fits && attends { 0 } else { self.bad_spans.saturating_add(1) };
        let too_many = if self.may_drive { BAD_SPANS } else { 1 };
        let drives = self.bad_spans < too_many && !threads.caller_yields;
        self.spans_to_wait = match self.may_drive {
            _ if fits || drives => 0,
            true => AFTER_SHORTAGE,
            false => self.spans_to_wait.saturating_sub(1),
        };
        self.may_drive = drives;
        (self.held, self.neglected) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Caller {
        habits: Habits,
        now: Moment,
        cpu_time: Duration,
        queued: Duration,
        queued_share: f64,
        share_one_core: bool,
        caller_yields: bool,
    }

    impl Caller {
        /// Works and waits in turn for so many microseconds each.
        fn lap(&mut self, works: u64, waits: u64, load: f64) -> bool {
            let Self { cpu_time, queued, share_one_core, caller_yields, .. } = *self;
            let [works, waits] = [works, waits].map(Duration::from_micros);
            self.habits.come(self.now + works, || Threads {
                cpu_time,
                queued,
                share_one_core,
                caller_yields,
            });
            self.now = self.now + works + waits;
            self.habits.leave(self.now);
            self.cpu_time += (works + waits).mul_f64(load);
            self.queued += (works + waits).mul_f64(self.queued_share);
            self.habits.may_drive
        }

        fn settles(&mut self, works: u64, waits: u64, load: f64) -> bool {
            (0..1000).fold(false, |_, _| self.lap(works, waits, load))
        }
    }

    #[test]
    fn a_caller_that_is_often_away_leaves_the_node_to_its_own_thread() {
        let mut caller = Caller::default();
        assert!(!caller.lap(100, 400, 0.5) && caller.settles(100, 400, 0.5));
        assert!(caller.lap(60_000, 400, 0.5) && (0..1000).all(|_| caller.lap(100, 400, 0.5)));
        for works in [1500, 20_000, 5_000_000] {
            assert!(!caller.settles(works, 1000, 0.5) && caller.settles(100, 400, 0.5));
        }
        caller.caller_yields = true;
        assert!(!caller.settles(100, 400, 0.5));
    }

    #[test]
    fn a_load_just_over_one_core_keeps_the_second() {
        let mut caller = Caller::default();
        assert!(caller.settles(100, 400, 0.5));
        let mut drives = true;
        let driven = (0..100_000).filter(|_| {
            drives = caller.lap(100, 400, if drives { 1.0 } else { 1.2 });
            drives
        });
        assert!((1000..5000).contains(&driven.count()));
        assert!(caller.settles(100, 400, 0.5));
    }

    #[test]
    fn a_thread_that_never_sleeps_gets_a_second_core_unless_the_host_is_crowded() {
        for (load, drives) in [(0.9, false), (0.7, true)] {
            let mut caller = Caller::default();
            assert!(caller.settles(100, 400, load));
            caller.queued_share = 1.0 - load;
            assert_eq!(caller.settles(100, 400, load), drives);
        }
    }

    #[test]
    fn a_load_that_fills_one_core_gets_a_second_if_there_is_one() {
        let mut caller = Caller::default();
        let drives = [0.5, 0.95, 1.4, 0.95].map(|load| caller.settles(100, 400, load));
        assert_eq!(drives, [true, true, false, true]);
        assert!((0..390).all(|_| caller.lap(100, 400, 1.0)));
        assert!(!(0..500).all(|_| caller.lap(100, 400, 1.0)));
        caller.share_one_core = true;
        assert!(caller.settles(100, 400, 1.0));
    }
}
