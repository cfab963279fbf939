//! Decides when a node sends. Nothing else in the node does.
//!
//! A frame costs as much as a dozen lookups, to its sender and its receiver, so a busy node sends few.
//! Each message is one of three kinds:
//!
//! | Kind | Messages | Leaves |
//! |---|---|---|
//! | Gathered | Callers' requests, and the reader's reads | In *rounds*, a *period* apart or as soon as one is full. With time to spare, single keys wait only for the last one's answers |
//! | Prompt | A steward's replies and its watermark; the reads that follow an answer | At once; when the round's answers are in |
//! | Patient | Writes on their way to a steward, and upkeep | With the link's next frame, or when it has been quiet for the *patience* |
//!
//! A node is *paced* while its own rounds of lookups or of
//! bulk writes, or a peer's, follow each other as closely as the period allows. Otherwise its patience
//! is zero, and patient messages leave at once.

use std::time::Duration;

use hotshard_format::time::Moment;

use super::period::{LONGEST_PERIOD, Period};

/// The time that an update may take. Its trips to the pool ride on rounds, and take about six periods at worst.
const UPDATE: Duration = Duration::from_millis(10);
/// Besides, it waits for a frame to its steward, and there for a cycle. Each wait is so many periods, up to this long.
const WAIT: (u32, Duration) = (5, UPDATE.checked_div(5).unwrap());
/// It is longer where a period would otherwise have more than so many frames for writes.
const FRAMES_FOR_WRITES: u64 = 10;
/// With a longer period than this, updates are late anyway and the cluster is short of time. So writes give way to
/// lookups, and get fewer frames in proportion, down to one part in so many.
const GIVING_WAY: (Duration, u32) = (UPDATE.checked_div(10).unwrap(), 2);
/// The looks at the sockets in a period: as a rule, while readers may wait for a watermark, and while a round waits.
const LOOKS: (u32, u32, u32) = (2, 4, 8);
/// A shorter sleep costs more than it saves.
const LEAST_REST: Duration = Duration::from_micros(50);
/// How long a peak of jobs, and the sign that a node is paced, are remembered at least.
const MEMORY: Duration = Duration::from_millis(20);
/// So few jobs of one key each would seldom share a frame, however long they gathered.
const FEW_JOBS: usize = 16;
/// With no more jobs than this, a node that sleeps between their steps is idle for most of their time.
const LONE_JOBS: usize = 4;
/// With this many jobs under way, callers are after throughput. If each reply let a new job leave at
/// once, every link would carry a frame for every few jobs.
const BULK: usize = 1024;
/// With no more links than this, frames fill by themselves, and pacing only slows a loader.
const FEW_LINKS: usize = 24;

/// The most jobs that were lately under way at once.
///
/// Callers that wait for each result before the next request never pass their number. Once all of
/// them have a job here, no more can come, and gathering would only leave the node idle.
#[derive(Debug, Default)]
struct Peak {
    /// In this span of `MEMORY`, and in the one before.
    jobs: [usize; 2],
    since: Moment,
    /// A peak that still rises is not the number of callers.
    trusted_from: Moment,
}

impl Peak {
    fn note(&mut self, jobs: usize, now: Moment) {
        if jobs > self.jobs[0].max(self.jobs[1]) {
            self.trusted_from = now + MEMORY;
        }
        if now - self.since >= MEMORY {
            (self.jobs, self.since) = ([0, self.jobs[0]], now);
        }
        self.jobs[0] = self.jobs[0].max(jobs);
    }

    fn callers(&self, now: Moment) -> usize {
        if now < self.trusted_from { usize::MAX } else { self.jobs[0].max(self.jobs[1]) }
    }
}

/// An origin's jobs, as far as they bear on its rounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Jobs {
    /// Those that wait for a round, and those that have started.
    pub under_way: usize,
    pub any_started: bool,
    /// None of them has more than one key.
    pub all_single: bool,
}

#[derive(Debug, Default)]
pub struct Scheduler {
    pub period: Period,
    last_round: Moment,
    /// A steward's to the members or to the servers, whichever are more.
    most_links: usize,
    /// No waiting job can spare more time than this.
    start_by: Option<Moment>,
    /// A job has come as the period neared its end. It begins the round, which spares a wake-up.
    is_early: bool,
    peak: Peak,
    own_paced_until: Moment,
    /// The period of the last paced peer that was heard, and until when it counts.
    heard: (Duration, Moment),
    readers_period: Duration,
    last_pool_round: Moment,
    /// Since when reads for lookups have waited to leave.
    reads_since: Option<Moment>,
}

impl Scheduler {
    /// With a period that was set by hand, or zero.
    pub fn new(fixed: Duration) -> Self {
        Self { period: Period::new(fixed), ..Self::default() }
    }

    pub fn set_cluster_size(&mut self, members: usize, servers: usize) {
        self.most_links = members.max(servers);
        self.period.set_cluster_size(members, servers);
    }

    /// Takes note of a job, which is one of `jobs` under way. It gathers for at most a quarter of its time.
    #[inline]
    pub fn job_arrived(&mut self, jobs: usize, now: Moment, deadline: Moment) {
        self.peak.note(jobs, now);
        self.is_early |= now < self.own_paced_until && now >= self.last_round + self.least_gap();
        let start_by = start_by(now, deadline);
        self.start_by = Some(self.start_by.map_or(start_by, |earlier| earlier.min(start_by)));
    }

    /// Whether waiting could only leave the node idle: no reply is on its way, the callers are few
    /// and each wants one key, or no caller is left to bring another job.
    fn would_idle(&self, jobs: Jobs, now: Moment) -> bool {
        let callers = self.peak.callers(now);
        let is_sparse = !jobs.any_started || jobs.all_single && callers <= FEW_JOBS;
        !self.period.is_fixed() && is_sparse || jobs.under_way >= callers
    }

    /// When the next round may begin, given when the oldest of the reader's frames left that has no answer.
    ///
    /// If only the last round's answers are missing, they are about to come. To go without them would put their
    /// batches off by a whole period, so the round waits for a part of one. Where round trips are so long that rounds
    /// overlap, it waits for nothing.
    pub fn round_due(&self, jobs: Jobs, awaited_since: Moment, now: Moment) -> Moment {
        if self.start_by.is_some() && self.would_idle(jobs, now) {
            return now;
        }
        let on_time = self.last_round + self.period.get();
        let due = if (self.last_round..=now).contains(&awaited_since) && self.gathers(jobs, now) {
            let next_look = now + LEAST_REST.max(self.period.get() / LOOKS.2);
            next_look.clamp(on_time, on_time + self.least_gap())
        } else if self.is_early {
            now
        } else {
            on_time
        };
        due.min(self.start_by.unwrap_or(Moment::NEVER))
    }

    /// How many more jobs would begin a round before it is due.
    pub fn jobs_wanted(&self, jobs: Jobs, now: Moment) -> usize {
        if now >= self.last_round + self.period.get() || self.would_idle(jobs, now) {
            return 1;
        }
        self.peak.callers(now) - jobs.under_way
    }

    /// The waiting jobs have had their chance to start.
    pub fn jobs_started(&mut self) {
        (self.start_by, self.is_early) = (None, false);
    }

    /// Paces a node that has jobs in bulk and many `links`, be they only writes.
    pub fn watch_for_bulk(&mut self, jobs: Jobs, links: usize, now: Moment) {
        if jobs.under_way >= BULK && links > FEW_LINKS {
            (self.own_paced_until, self.peak.trusted_from) = (now + MEMORY, now + MEMORY);
        }
    }

    /// Takes note that a round which began with these jobs has lookups in it. Writes are held back
    /// for their sake, since there are then frames to ride on.
    pub fn round_has_lookups(&mut self, jobs: Jobs, now: Moment) {
        self.period.has_batches = !jobs.all_single;
        if now - self.last_round < 2 * self.period.get() && !self.would_idle(jobs, now) {
            self.own_paced_until = now + MEMORY;
        }
    }

    /// By how much an answer may exceed its distance and still be prompt.
    pub fn slack(&self) -> Duration {
        self.period.get() / 2
    }

    /// How long beyond its distance an answer may be owed when a round begins. That tells the last round's frames
    /// from those that a steward has sent since.
    pub fn owed_too_long(&self, now: Moment) -> Duration {
        (now - self.last_round).clamp(self.least_gap(), self.period.get()) * 7 / 8
    }

    /// Between paced rounds.
    #[inline]
    fn least_gap(&self) -> Duration {
        self.period.get() * 3 / 4
    }

    /// Takes note that a round has `begun` so many of the `keys` that waited. This comes before [`Self::round_began`].
    pub fn keys_began(&mut self, begun: usize, keys: usize, now: Moment) {
        self.period.note_begun(begun, keys, now - self.last_round);
    }

    /// Takes note of a round that uses this many links for this many new keys.
    pub fn round_began(&mut self, links: usize, keys: usize, now: Moment) {
        self.period.note_round(links, keys);
        self.last_round = now;
    }

    /// Whether so few jobs have lately been under way that their callers probably wait for each.
    pub fn has_lone_jobs(&self, now: Moment) -> bool {
        now - self.peak.since >= 2 * MEMORY || self.peak.jobs[0].max(self.peak.jobs[1]) <= LONE_JOBS
    }

    /// Whether more requests are likely to join those that wait for a round.
    pub fn gathers(&self, jobs: Jobs, now: Moment) -> bool {
        now < self.own_paced_until && jobs.under_way < self.peak.callers(now)
    }

    /// The period to tell peers: this node's own if its rounds are paced, or else zero.
    pub fn own_period(&self, now: Moment) -> Duration {
        match self.readers_period {
            _ if now >= self.own_paced_until => Duration::ZERO,
            Duration::ZERO => self.period.get(),
            readers => readers,
        }
    }

    /// Paces this node by its detached reader's rounds, which have this period or zero. Its own have only writes, and
    /// it needs to look at its sockets no more often, since the reader wakes it for the pool's replies.
    pub fn keep_step(&mut self, period: Duration, now: Moment) {
        self.readers_period = period;
        if !period.is_zero() {
            (self.own_paced_until, self.peak.trusted_from) = (now + MEMORY, now + MEMORY);
        }
        self.period.keep_over(period.max(self.gathering(now) / LOOKS.0 * !period.is_zero() as u32));
    }

    /// Takes note of the period that a peer keeps.
    #[inline]
    pub fn heard(&mut self, period: Duration, now: Moment) {
        if !period.is_zero() {
            self.heard = (period.min(LONGEST_PERIOD), now + MEMORY);
        }
    }

    /// The period that this node's traffic has, or zero if it is not paced.
    pub fn pace(&self, now: Moment) -> Duration {
        let heard = if now < self.heard.1 { self.heard.0 } else { Duration::ZERO };
        self.own_period(now).max(heard)
    }

    /// How long input may be left unread after a look. A round's frames come one by one, and waking
    /// for each costs more than the frame does. Readers of a swapped slot wait until its steward has seen both swaps' results.
    pub fn rest(&self, jobs: Jobs, awaits_swaps: bool, now: Moment) -> Duration {
        let pace = self.pace(now);
        if pace / LOOKS.0 < LEAST_REST || jobs.under_way > 0 && !self.gathers(jobs, now) {
            return Duration::ZERO;
        }
        if !self.readers_period.is_zero() {
            return self.period.get();
        }
        LEAST_REST.max(pace / if awaits_swaps { LOOKS.1 } else { LOOKS.0 })
    }

    /// How long a link to a peer must have been quiet for patient messages to get a frame of their own.
    /// A steward's replies leave once in a cycle, so its own writes can as a rule wait to ride with them.
    pub fn patience(&self, is_steward: bool, now: Moment) -> Duration {
        self.gathering(now) * if is_steward { 3 } else { 2 } / 2
    }

    /// How long a steward lets writes gather between its cycles. Each ends with a frame to every member that had one in it.
    pub fn gathering(&self, now: Moment) -> Duration {
        let pace = self.pace(now);
        let longer = pace.clamp(GIVING_WAY.0, GIVING_WAY.0 * GIVING_WAY.1);
        let nanos = pace.as_nanos() as u64 * self.most_links as u64 / FRAMES_FOR_WRITES;
        let for_frames = nanos * longer.as_micros() as u64 / GIVING_WAY.0.as_micros() as u64;
        (pace * WAIT.0).min(WAIT.1).max(Duration::from_nanos(for_frames)).min(UPDATE)
    }

    /// When the reads that lookups wait for must leave: once no steward owes an answer to a round
    /// before them, and after a period at the latest. The oldest such debt is from `asked_at`.
    pub fn reads_due(&mut self, asked_at: Moment, now: Moment) -> Moment {
        let since = *self.reads_since.get_or_insert(now);
        if asked_at <= since { since + self.period.get() } else { now }
    }

    pub fn reads_left(&mut self) {
        self.reads_since = None;
    }

    /// When the steward may next work on its writes and send to the pool. That waits no longer than
    /// `most`.
    pub fn pool_round_due(&self, most: Duration, now: Moment) -> Moment {
        self.last_pool_round + self.gathering(now).min(most).min(LONGEST_PERIOD)
    }

    /// Returns when the one before began.
    pub fn pool_round_began(&mut self, now: Moment) -> Moment {
        std::mem::replace(&mut self.last_pool_round, now)
    }
}

/// The latest start for a job that arrives now.
#[inline]
pub fn start_by(now: Moment, deadline: Moment) -> Moment {
    Moment(now.0 + deadline.0.saturating_sub(now.0) / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINKS: usize = 22;
    const PERIOD: Duration = Duration::from_micros(980);

    fn at(micros: u64) -> Moment {
        Moment(1_000_000_000 + micros * 1000)
    }

    fn started(under_way: usize) -> Jobs {
        Jobs { under_way, any_started: true, all_single: false }
    }

    /// Offers a job every 100 µs for 0.1 s, of which each takes `micros` from its round on. Returns
    /// the rounds of the second half.
    fn open_loop(within: Duration, micros: u64) -> usize {
        let (mut scheduler, mut waiting, mut ends, mut rounds) =
            (Scheduler::default(), 0, vec![], 0);
        for step in 0..1000 {
            let now = at(step * 100);
            ends.retain(|&end| end > now);
            // Arrivals come in bursts of changing size, as they do by chance.
            waiting += 1 + usize::from(step % 97 == 0) * step as usize / 50;
            let jobs = Jobs {
                under_way: waiting + ends.len(),
                any_started: !ends.is_empty(),
                all_single: false,
            };
            scheduler.job_arrived(jobs.under_way, now, now + within);
            if scheduler.round_due(jobs, Moment::NEVER, now) <= now {
                scheduler.jobs_started();
                scheduler.round_began(LINKS, 1, now);
                ends.resize(jobs.under_way, at(step * 100 + micros));
                (waiting, rounds) = (0, rounds + usize::from(step >= 500));
            }
        }
        rounds
    }

    #[test]
    fn steady_arrivals_leave_once_a_period_even_while_none_ends() {
        for micros in [1500, 1_000_000] {
            let rounds = open_loop(Duration::from_secs(1), micros);
            assert!((45..=55).contains(&rounds), "{rounds}");
        }
    }

    #[test]
    fn a_short_deadline_or_an_idle_node_shortens_the_wait() {
        assert!(open_loop(Duration::from_micros(1200), 1_000_000) >= 125);
        assert_eq!(open_loop(Duration::from_secs(1), 200), 250);
    }

    #[test]
    fn callers_that_all_wait_are_not_kept_waiting() {
        let mut scheduler = Scheduler::default();
        for micros in (0..100_000).step_by(50) {
            let now = at(micros);
            (1..=3).for_each(|jobs| scheduler.job_arrived(jobs, now, Moment::NEVER));
            if micros > 50_000 {
                assert_eq!(scheduler.jobs_wanted(started(2), now), 1);
                assert!(scheduler.round_due(started(2), Moment::NEVER, now) > now);
                assert_eq!(scheduler.round_due(started(3), Moment::NEVER, now), now);
                assert_eq!(
                    scheduler.round_due(
                        Jobs { all_single: true, ..started(2) },
                        Moment::NEVER,
                        now
                    ),
                    now
                );
                assert!(scheduler.patience(false, now).is_zero());
            }
            scheduler.jobs_started();
            scheduler.round_has_lookups(started(3), now);
            scheduler.round_began(LINKS, 1, now);
        }
    }

    #[test]
    fn writes_alone_are_paced_only_in_bulk() {
        for (window, links, is_paced) in [(64, 52, false), (2048, 7, false), (2048, 52, true)] {
            let (mut scheduler, jobs, mut rounds) = (Scheduler::default(), started(window), 0);
            // A few replies come at a time, and each is replaced by a new write.
            for now in (0..100_000).step_by(50).map(at) {
                scheduler.job_arrived(window, now, Moment::NEVER);
                if scheduler.round_due(jobs, Moment::NEVER, now) <= now {
                    scheduler.jobs_started();
                    scheduler.watch_for_bulk(jobs, links, now);
                    scheduler.round_began(LINKS, 1, now);
                    rounds += 1;
                }
            }
            // Jobs come so often that each paced round begins after the least gap.
            assert_eq!(rounds <= 140, is_paced, "{rounds}");
            assert_eq!(scheduler.own_period(at(100_000)) >= PERIOD, is_paced);
        }
    }

    #[test]
    fn a_steward_is_patient_only_while_it_hears_of_paced_rounds() {
        let mut scheduler = Scheduler::default();
        scheduler.heard(PERIOD, at(0));
        scheduler.heard(Duration::ZERO, at(10));
        assert!(scheduler.patience(false, at(20)) > PERIOD);
        assert!(scheduler.patience(false, at(0) + MEMORY).is_zero());
    }

    /// A paced node whose last round began at zero, with a period of so many microseconds.
    fn paced(period: u64, members: usize, servers: usize) -> Scheduler {
        let mut scheduler = Scheduler::new(Duration::from_micros(period));
        scheduler.set_cluster_size(members, servers);
        scheduler.round_began(2, 20, at(0));
        scheduler.job_arrived(2, at(1), Moment::NEVER);
        scheduler.round_has_lookups(started(1), at(1));
        scheduler
    }

    /// Writes gather by the period, so one that fell in an overload would add frames to it.
    #[test]
    fn neither_late_rounds_nor_a_backlog_shorten_the_period() {
        let period = |(late, backlog): (u64, usize)| {
            let (mut scheduler, mut now) = (Scheduler::default(), 0);
            scheduler.set_cluster_size(40, 12);
            for _ in 0..1000 {
                let gap = late.max(scheduler.period.get().as_micros() as u64);
                now += gap;
                let begun = gap as usize / 4;
                scheduler.keys_began(begun, begun + backlog, at(now));
                scheduler.round_began(7, begun + backlog, at(now));
                scheduler.period.note_load(0.95);
            }
            scheduler.period.get().as_micros()
        };
        let periods = [(0, 0), (8000, 0), (0, 20_000)].map(period);
        assert!(periods.iter().all(|it| (1650..1850).contains(it)), "{periods:?}");
    }

    #[test]
    fn a_round_waits_a_while_for_the_last_ones_answers_but_not_where_rounds_overlap() {
        let due = |awaited_since, now| {
            (paced(800, 3, 3).round_due(started(1), awaited_since, at(now)) - at(0)).as_micros()
        };
        assert_eq!([10, 800, 1000, 1400].map(|now| due(at(0), now)), [800, 900, 1100, 1400]);
        assert_eq!([Moment::NEVER, Moment(at(0).0 - 1)].map(|since| due(since, 800)), [800; 2]);
    }

    #[test]
    fn a_waiting_round_keeps_to_its_jobs_deadlines() {
        let mut scheduler = paced(800, 3, 3);
        scheduler.job_arrived(2, at(700), at(1300));
        assert_eq!(scheduler.round_due(started(1), at(0), at(800)), at(850));
    }

    #[test]
    fn an_update_waits_for_a_part_of_its_time_unless_frames_are_scarce() {
        let waits = |period, members, servers| {
            let scheduler = paced(period, members, servers);
            [scheduler.patience(false, at(1)), scheduler.gathering(at(1))].map(|it| it.as_micros())
        };
        assert_eq!([waits(300, 4, 2), waits(780, 4, 2)], [[1500; 2], [2000; 2]]);
        assert_eq!([waits(700, 26, 2), waits(500, 40, 12)], [[2000; 2]; 2]);
        assert_eq!([waits(1000, 40, 12), waits(2000, 40, 12)], [[4000; 2], [10_000; 2]]);
        assert_eq!(waits(5000, 128, 40), [10_000; 2]);
        assert_eq!(paced(700, 26, 2).patience(true, at(1)), Duration::from_millis(3));
        assert_eq!(paced(2000, 40, 12).patience(true, at(1)), Duration::from_millis(15));
    }
}
