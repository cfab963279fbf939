//! Decides when a node sends. Nothing else in the node does.
//!
//! A frame costs as much as a dozen lookups, to its sender and its receiver, so a busy node sends few.
//! Each message is one of three kinds:
//!
//! | Kind | Messages | Leaves |
//! |---|---|---|
//! | Gathered | Callers' requests | In *rounds*, a *period* apart |
//! | Prompt | A steward's answers to lookups; the reads that follow | At once; when the round's answers are in |
//! | Patient | All that only writes and upkeep wait for | With the link's next frame, or when it has been quiet for the *patience* |
//!
//! So a lookup waits once, at its origin. A node is *paced* while its own rounds of lookups or of
//! bulk writes, or a peer's, follow each other as closely as the period allows. Otherwise its patience
//! is zero, and patient messages leave at once.

use std::time::Duration;

use hotshard_format::time::Moment;

use super::frame_cost::FrameCost;

/// The period for each link that a round uses. An exchange of frames takes about 10 µs of the two
/// ends' time together, so frames take about a quarter of a core for each node at any cluster size.
const PERIOD_FOR_LINK: Duration = Duration::from_micros(40);
/// The period for each unit of queueing at one hop, beyond what a round's own frames cause. A lookup
/// queues at three hops after its wait for a round, and the two kinds of wait are kept about equal.
const QUEUE_GAIN: u32 = 3;
/// Queueing and peers' needs are averaged over about this many rounds or frames.
const SMOOTHING: u32 = 16;
/// A node's timers must run at least this often.
pub const LONGEST_PERIOD: Duration = Duration::from_millis(5);
/// The rests in a period. A sleep shorter than the least costs more than it saves.
const RESTS: u32 = 8;
const LEAST_REST: Duration = Duration::from_micros(100);
/// A round waits for its slowest steward, so a steward's other work is cut into turns of this length.
/// That is ten times what it costs to begin one.
const TURN: Duration = Duration::from_micros(100);
/// How long a peak of jobs, and the sign that a node is paced, are remembered at least.
const MEMORY: Duration = Duration::from_millis(20);
/// So few jobs of one key each would seldom share a frame, however long they gathered.
const FEW_JOBS: usize = 16;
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
    /// A period that was set by hand, or zero.
    fixed: Duration,
    period: Duration,
    /// The links that recent rounds used, in sixteenths.
    links: u32,
    last_round: Moment,
    /// No waiting job can spare more time than this.
    start_by: Option<Moment>,
    peak: Peak,
    own_paced_until: Moment,
    /// The period of the last paced peer that was heard, and until when it counts.
    heard: (Duration, Moment),
    cost: FrameCost,
    /// The period that peers need, on average over their last frames.
    peers_need: Duration,
    last_pool_round: Moment,
    /// Since when reads for lookups have waited to leave.
    reads_since: Option<Moment>,
}

impl Scheduler {
    pub fn new(fixed: Duration) -> Self {
        Self { fixed: fixed.min(LONGEST_PERIOD), ..Self::default() }
    }

    /// Takes note of a job, which is one of `jobs` under way. It gathers for at most a quarter of
    /// its time.
    #[inline]
    pub fn job_arrived(&mut self, jobs: usize, now: Moment, deadline: Moment) {
        self.peak.note(jobs, now);
        let start_by = start_by(now, deadline);
        self.start_by = Some(self.start_by.map_or(start_by, |earlier| earlier.min(start_by)));
    }

    /// Whether waiting could only leave the node idle: no reply is on its way, the callers are few
    /// and each wants one key, or no caller is left to bring another job.
    fn would_idle(&self, jobs: Jobs, now: Moment) -> bool {
        let callers = self.peak.callers(now);
        let is_sparse = !jobs.any_started || jobs.all_single && callers <= FEW_JOBS;
        self.fixed.is_zero() && is_sparse || jobs.under_way >= callers
    }

    /// When the next round may begin.
    pub fn round_due(&self, jobs: Jobs, now: Moment) -> Moment {
        if self.start_by.is_some() && self.would_idle(jobs, now) {
            return now;
        }
        (self.last_round + self.period).min(self.start_by.unwrap_or(Moment::NEVER))
    }

    /// How many more jobs would begin a round before it is due.
    pub fn jobs_wanted(&self, jobs: Jobs, now: Moment) -> usize {
        if now >= self.last_round + self.period || self.would_idle(jobs, now) {
            return 1;
        }
        self.peak.callers(now) - jobs.under_way
    }

    /// The waiting jobs have had their chance to start.
    pub fn jobs_started(&mut self) {
        self.start_by = None;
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
        if now - self.last_round < 2 * self.period && !self.would_idle(jobs, now) {
            self.own_paced_until = now + MEMORY;
        }
    }

    /// Takes note of a round that uses this many links, while requests to the pool spend `queueing`
    /// more than the network's least round trip.
    ///
    /// Distance alone does not lengthen the period, since rounds overlap. Queues do: they are the
    /// sign that some receiver, or the network, is short of time for frames.
    pub fn round_began(&mut self, links: usize, queueing: Duration, now: Moment) {
        self.links = (3 * self.links + 16 * links as u32).div_ceil(4);
        let least = PERIOD_FOR_LINK * self.links / 16;
        let own = least.max(QUEUE_GAIN * queueing.saturating_sub(least / 2)).min(LONGEST_PERIOD);
        // One stall of a server is no reason to make the next rounds late too.
        let own = least.max((self.period * (SMOOTHING - 1) + own) / SMOOTHING);
        // A node with no more links than this one has its frames allowed for already.
        let needed = self.cost.needed.max(self.peers_need).saturating_sub(least);
        let own = own.max(needed).min(LONGEST_PERIOD);
        (self.period, self.last_round) = (if self.fixed.is_zero() { own } else { self.fixed }, now);
    }

    /// The period to tell peers: this node's own if its rounds are paced, or else zero.
    pub fn own_period(&self, now: Moment) -> Duration {
        if now < self.own_paced_until { self.period } else { Duration::ZERO }
    }

    /// Takes note of time in socket calls. `sent` counts all frames so far.
    pub fn spent_on_frames(&mut self, time: Duration, sent: u64, now: Moment) {
        self.cost.add(time, sent, self.pace(now), now);
    }

    /// The period to ask of peers.
    pub fn needed_period(&self) -> Duration {
        self.cost.needed.min(LONGEST_PERIOD)
    }

    /// Takes note of the period that a peer keeps, and of the one that it needs.
    #[inline]
    pub fn heard(&mut self, [period, needed]: [Duration; 2], now: Moment) {
        self.peers_need = (self.peers_need * (SMOOTHING - 1) + needed) / SMOOTHING;
        if !period.is_zero() {
            self.heard = (period.min(LONGEST_PERIOD), now + MEMORY);
        }
    }

    /// The period that this node's traffic has, or zero if it is not paced.
    fn pace(&self, now: Moment) -> Duration {
        let heard = if now < self.heard.1 { self.heard.0 } else { Duration::ZERO };
        self.own_period(now).max(heard)
    }

    /// How long input may be left unread after a look. A round's frames come one by one, and waking
    /// for each costs more than the frame does.
    pub fn rest(&self, now: Moment) -> Duration {
        Some(self.pace(now) / RESTS).filter(|&rest| rest >= LEAST_REST).unwrap_or_default()
    }

    /// How long a steward may keep peers' lookups waiting while it works on writes, if any are likely.
    pub fn longest_turn(&self, now: Moment) -> Option<Duration> {
        (now < self.heard.1 && !self.rest(now).is_zero()).then_some(TURN)
    }

    /// How long a link must have been quiet for patient messages to get a frame of their own. It is
    /// over a period, so that on a link in use they never do.
    pub fn patience(&self, now: Moment) -> Duration {
        (self.pace(now) * 3 / 2).min(LONGEST_PERIOD)
    }

    /// When the reads that lookups wait for must leave: once no steward owes an answer to a round
    /// before them, and after a period at the latest. The oldest such debt is from `asked_at`.
    pub fn reads_due(&mut self, asked_at: Moment, now: Moment) -> Moment {
        let since = *self.reads_since.get_or_insert(now);
        if asked_at <= since { since + self.period } else { now }
    }

    pub fn reads_left(&mut self) {
        self.reads_since = None;
    }

    /// When the steward may next work on its writes and send to the pool. That waits no longer than
    /// `most`.
    pub fn pool_round_due(&self, most: Duration, now: Moment) -> Moment {
        self.last_pool_round + self.patience(now).min(most)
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

    const LINKS: usize = 25;
    const PERIOD: Duration = Duration::from_millis(1);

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
            if scheduler.round_due(jobs, now) <= now {
                scheduler.jobs_started();
                scheduler.round_began(LINKS, Duration::ZERO, now);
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
                assert!(scheduler.round_due(started(2), now) > now);
                assert_eq!(scheduler.round_due(started(3), now), now);
                assert_eq!(scheduler.round_due(Jobs { all_single: true, ..started(2) }, now), now);
                assert!(scheduler.patience(now).is_zero());
            }
            scheduler.jobs_started();
            scheduler.round_has_lookups(started(3), now);
            scheduler.round_began(LINKS, Duration::ZERO, now);
        }
    }

    #[test]
    fn writes_alone_are_paced_only_in_bulk() {
        for (window, links, is_paced) in [(64, 52, false), (2048, 7, false), (2048, 52, true)] {
            let (mut scheduler, jobs, mut rounds) = (Scheduler::default(), started(window), 0);
            // A few replies come at a time, and each is replaced by a new write.
            for now in (0..100_000).step_by(50).map(at) {
                scheduler.job_arrived(window, now, Moment::NEVER);
                if scheduler.round_due(jobs, now) <= now {
                    scheduler.jobs_started();
                    scheduler.watch_for_bulk(jobs, links, now);
                    scheduler.round_began(LINKS, Duration::ZERO, now);
                    rounds += 1;
                }
            }
            assert_eq!(rounds <= 110, is_paced, "{rounds}");
            assert_eq!(scheduler.own_period(at(100_000)) >= PERIOD, is_paced);
        }
    }

    #[test]
    fn a_steward_is_patient_only_while_it_hears_of_paced_rounds() {
        let mut scheduler = Scheduler::default();
        scheduler.heard([PERIOD, Duration::ZERO], at(0));
        scheduler.heard([Duration::ZERO; 2], at(10));
        assert!(scheduler.patience(at(20)) > PERIOD);
        assert!(scheduler.patience(at(0) + MEMORY).is_zero());
    }

    #[test]
    fn queues_lengthen_the_period_unless_it_is_set_by_hand() {
        for (fixed, expected) in [(Duration::ZERO, 3 * PERIOD), (PERIOD, PERIOD)] {
            let mut scheduler = Scheduler::new(fixed);
            (0..100).for_each(|_| scheduler.round_began(LINKS, 3 * PERIOD / 2, at(0)));
            let period = scheduler.round_due(started(0), at(1)) - at(0);
            // An average only comes near its goal, but a period that was set is exact.
            let slack = if fixed.is_zero() { expected / 100 } else { Duration::ZERO };
            assert!((expected - slack..=expected).contains(&period), "{period:?}");
        }
    }

    #[test]
    fn the_period_follows_what_most_peers_need() {
        let period_for = |needs: [u32; 4]| {
            let mut scheduler = Scheduler::default();
            for need in needs.repeat(100) {
                scheduler.heard([Duration::ZERO, need * PERIOD], at(0));
                scheduler.round_began(LINKS, Duration::ZERO, at(0));
            }
            (scheduler.round_due(started(0), at(1)) - at(0)).as_micros()
        };
        assert!((2990..=3000).contains(&period_for([4; 4])));
        assert!((1000..1500).contains(&period_for([0, 5, 0, 0])));
    }
}
