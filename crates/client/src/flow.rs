//! Tells a caller's bulk writes from its live ones, by how it responds to being kept waiting.
//!
//! A bulk job keeps a fixed number of writes in flight, so holding them back only slows it. Live
//! writes come at their own pace, so holding them back makes their number grow.
//!
//! That cannot be seen while a server leaves a caller's writes in its socket, since the fixed number is
//! then the server's own. Such a caller is judged by the [`Pace`] that it had before. If it has had none,
//! the server reads on to the end of what it has sent, and lets the flow [watch](Flow::watch) that grow.

use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_link::clock::boot_nanos;

/// Fewer writes than this are too few to hold up anyone.
const MANY: u32 = 64;
/// A caller with a lookup for this many writes would only be yielding to itself.
const WRITES_FOR_LOOKUP: u32 = 4;
/// The time that a bulk job is given to fill its window: at least, and for each write in it.
const ONSET: (Duration, Duration) = (Duration::from_millis(5), Duration::from_micros(5));
/// How long a bulk write may wait, for each write that its caller has in flight. So every bulk job gets
/// 4,000 writes a second, and live writes that are mistaken for a small one go before the large ones.
const PATIENCE: Duration = Duration::from_micros(250);
/// The time over which the peak of the writes in flight is taken.
const SPAN: Duration = Duration::from_millis(20);
/// The spans in a row with the same peak that show a fixed window. Live writes can do that by chance,
/// so the number doubles with each wrong verdict, up to this many times.
const LEVEL_SPANS: u32 = 2;
const MOST_DOUBLINGS: u32 = 6;
/// The least time over which a pace is taken. A bulk job outruns its server sooner.
const PERIOD: Duration = Duration::from_millis(50);
/// The silence after which nothing is left of a pace. It outlasts a failover, or a pause of the caller.
const MEMORY: Duration = Duration::from_secs(30);
/// How many times its pace a live caller may have, since a surge may be why it is kept waiting.
const SURGE: f64 = 4.0;
/// A backlog grows by itself if it has risen this often, each time by more than the server has in flight.
const RISES: u32 = 4;

/// How fast a caller makes live writes while its server keeps up with it.
#[derive(Debug, Default)]
struct Pace {
    /// Writes a second, in its busiest period of late.
    rate: f64,
    /// How many more writes that accounts for than have been taken, as of `since`.
    arrears: f64,
    /// The period's start, its writes, and those of them that passed for live.
    since: Moment,
    writes: u32,
    live: u32,
    /// Whether the server has fallen behind in this period, and in the one before.
    is_behind: bool,
    was_behind: bool,
}

impl Pace {
    /// Takes note of a write, and says whether it may be a live one that was kept waiting.
    #[inline]
    fn explains_write(&mut self, now: Moment) -> bool {
        if now >= self.since + PERIOD {
            self.end_period(now);
        }
        self.writes += 1;
        (self.is_behind || self.was_behind) && self.arrears_at(now) > 0.0
    }

    fn arrears_at(&self, now: Moment) -> f64 {
        self.arrears + SURGE * self.rate * (now - self.since).as_secs_f64() - f64::from(self.writes)
    }

    fn end_period(&mut self, now: Moment) {
        if !self.is_behind {
            let length = now - self.since;
            let faded = self.rate * (1.0 - length.div_duration_f64(MEMORY));
            self.rate = faded.max(f64::from(self.live) / length.as_secs_f64());
            self.arrears = 0.0;
        }
        let (rate, arrears, was_behind) = (self.rate, self.arrears_at(now), self.is_behind);
        *self = Self { rate, arrears, since: now, was_behind, ..Self::default() };
    }
}

/// A backlog that the server sees to its end.
#[derive(Clone, Copy, Debug)]
struct Watch {
    /// When it began, with the caller's bytes that had been sent and taken by then, and its writes since.
    since: Moment,
    sent: u64,
    taken: u64,
    writes: u64,
    /// The bytes that waited at its last rise, and when that was.
    mark: (u64, Moment),
    rises: u32,
}

#[derive(Clone, Copy, Debug, Default)]
enum Verdict {
    #[default]
    Few,
    /// Taken for bulk, while its onset lasts.
    Filling { since: Moment },
    Bulk {
        window: u32,
        /// When it last passed for live. No write waits for longer than it has been since, so a wrong verdict costs little.
        was_live: Moment,
    },
    /// Its peaks have been about `level` for `spans` in a row.
    Live { level: u32, spans: u32 },
}

/// One caller's stream of jobs, such as a pipeline's or a connection's.
///
/// Every [`Pipeline`](crate::Pipeline) has one. A server whose clients
/// [share a pipeline](crate::Pipeline::shared) keeps one for each client.
#[derive(Debug, Default)]
pub struct Flow {
    verdict: Verdict,
    pace: Pace,
    watch: Option<Watch>,
    wrong_verdicts: u32,
    in_flight: u32,
    span_ends: Moment,
    /// In this span: the most writes in flight, and the writes that its lookups make up for.
    peak: u32,
    writes: u32,
    excused: u32,
}

impl Flow {
    /// Takes note of lookups of this many keys.
    #[inline]
    pub fn look_up(&mut self, keys: usize) {
        self.excused = self.excused.saturating_add(WRITES_FOR_LOOKUP * keys as u32);
    }

    /// Takes note of a write, and returns the patience to give it with
    /// [`Job::yielding`](crate::Job::yielding). That is zero unless it is bulk work.
    #[inline]
    pub fn begin_write(&mut self) -> Duration {
        self.begin_write_at(Moment(boot_nanos()))
    }

    /// Takes note that the caller has been given a write's result.
    #[inline]
    pub fn end_write(&mut self) {
        self.in_flight = self.in_flight.saturating_sub(1);
    }

    /// Takes note that the server has taken all of the caller's jobs. A fast live caller can fill the server's
    /// window within its first period, so its writes count towards its pace at once. Those that a bulk job
    /// makes before it is known as one are too few.
    #[inline]
    pub fn keep_up(&mut self) {
        let Pace { rate, live, is_behind, .. } = &mut self.pace;
        if *live >= 2 * MANY && !*is_behind {
            *rate = rate.max(f64::from(*live) / PERIOD.as_secs_f64());
        }
    }

    /// Takes note that the caller may have more jobs than its server takes from it now.
    #[inline]
    pub fn fall_behind(&mut self) {
        self.pace.is_behind = true;
    }

    /// Whether its writes are now taken for bulk work.
    #[inline]
    pub fn yields(&self) -> bool {
        matches!(self.verdict, Verdict::Filling { .. } | Verdict::Bulk { .. })
    }

    /// Takes note that the caller has `sent` so many bytes in all and has no more, and that the last of them are still
    /// `waiting` at the server. If those keep growing, the caller has a pace of its own, and so is live.
    pub fn watch(&mut self, sent: u64, waiting: u64, now: Moment) {
        let (taken, mark) = (sent - waiting, (waiting, now));
        let new = Watch { since: now, sent, taken, writes: 0, mark, rises: 0 };
        let watch = self.watch.get_or_insert(new);
        let Some(for_write @ 1..) = (taken - watch.taken).checked_div(watch.writes) else { return };
        // A fixed window moves between the server's backlog and its writes in flight.
        let slack = for_write * u64::from(self.in_flight.max(MANY));
        if now >= watch.mark.1 + PERIOD && waiting > watch.mark.0 + slack {
            (watch.mark, watch.rises) = (mark, watch.rises + 1);
        }
        if watch.rises == RISES {
            let rate = ((sent - watch.sent) / for_write) as f64 / (now - watch.since).as_secs_f64();
            // A faster one is a bulk job that is still filling its window.
            if rate * ONSET.1.as_secs_f64() < 1.0 {
                let rate = rate.max(self.pace.rate);
                self.pace = Pace { rate, since: now, is_behind: true, ..Pace::default() };
            }
            *watch = new;
        }
    }

    /// Takes note that the server no longer reads all that the caller sends.
    #[inline]
    pub fn lose_sight(&mut self) {
        self.watch = None;
    }

    /// Whether its writes in flight are fewer than `most`, and than it makes in `time` at its own pace.
    #[inline]
    pub fn is_within(&self, time: Duration, most: u32) -> bool {
        self.in_flight < most && f64::from(self.in_flight) < self.pace.rate * time.as_secs_f64()
    }

    pub(crate) fn begin_write_at(&mut self, now: Moment) -> Duration {
        if let Verdict::Filling { since } = self.verdict
            && now - since >= ONSET.0.max(ONSET.1 * self.peak)
        {
            self.verdict = Verdict::Bulk { window: self.peak, was_live: Moment(0) };
        }
        if now >= self.span_ends && !matches!(self.verdict, Verdict::Filling { .. }) {
            self.end_span(now);
            self.span_ends = now + SPAN;
        }
        (self.in_flight, self.writes) = (self.in_flight + 1, self.writes.saturating_add(1));
        self.peak = self.peak.max(self.in_flight);
        self.watch.iter_mut().for_each(|watch| watch.writes += 1);
        let is_in_arrears = self.pace.explains_write(now);
        self.verdict = match self.verdict {
            _ if is_in_arrears && self.in_flight >= MANY => Verdict::Live { level: 0, spans: 0 },
            Verdict::Few if self.in_flight >= MANY && self.writes > self.excused => {
                // Live writes whose number is near `MANY` would otherwise be held each time they pass it.
                match self.wrong_verdicts {
                    0 => Verdict::Filling { since: now },
                    _ => Verdict::Live { level: 0, spans: 0 },
                }
            }
            Verdict::Bulk { window, .. } if self.in_flight > window + window / 4 => {
                self.wrong_verdicts = (self.wrong_verdicts + 1).min(MOST_DOUBLINGS);
                Verdict::Live { level: 0, spans: 0 }
            }
            same => same,
        };
        match self.verdict {
            Verdict::Filling { .. } => PATIENCE * self.in_flight,
            Verdict::Bulk { was_live, .. } => {
                (PATIENCE * self.in_flight).min(now - was_live + PATIENCE)
            }
            Verdict::Few | Verdict::Live { .. } => {
                self.pace.live += 1;
                Duration::ZERO
            }
        }
    }

    fn end_span(&mut self, now: Moment) {
        let peak = std::mem::take(&mut self.peak);
        let may_be_bulk = peak >= MANY && self.writes > self.excused;
        // Half is kept, so that the first writes of a span are not judged by no lookups at all.
        (self.writes, self.excused) = (self.writes / 2, self.excused / 2);
        self.verdict = match self.verdict {
            Verdict::Bulk { window, was_live } if may_be_bulk => {
                Verdict::Bulk { window: window.min(peak.max(window - window / 8)), was_live }
            }
            // Chance moves a count by about its square root.
            Verdict::Live { level, spans }
                if may_be_bulk && peak.abs_diff(level) <= level.isqrt() / 2 =>
            {
                match spans + 1 < LEVEL_SPANS << self.wrong_verdicts.saturating_sub(1) {
                    true => Verdict::Live { level, spans: spans + 1 },
                    false => Verdict::Bulk { window: peak, was_live: now },
                }
            }
            Verdict::Live { .. } => Verdict::Live { level: peak, spans: 0 },
            _ => Verdict::Few,
        };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A store in steps of a millisecond. A write takes `latency`, after its turn if it is bulk work.
    #[derive(Default)]
    struct Model {
        flow: Flow,
        now: u64,
        latency: u64,
        held: usize,
        ends: VecDeque<u64>,
        /// The writes that a server has taken.
        taken: usize,
    }

    impl Model {
        const TURNS: usize = 20;

        /// Returns the share of the writes that were taken for bulk work. The caller `makes` so many
        /// in each step, given the time and the number in flight.
        fn run(&mut self, millis: u64, lookups: usize, makes: impl Fn(u64, usize) -> usize) -> f64 {
            let (mut all, mut bulk) = (0, 0);
            for _ in 0..millis {
                self.now += 1;
                while self.ends.pop_front_if(|end| *end <= self.now).is_some() {
                    self.flow.end_write();
                }
                self.flow.look_up(lookups);
                let writes = makes(self.now, self.held + self.ends.len());
                let now = Moment(self.now * 1_000_000);
                let held = (0..writes).filter(|_| !self.flow.begin_write_at(now).is_zero()).count();
                let turns = (self.held + held).min(Self::TURNS);
                self.held = self.held + held - turns;
                self.ends.extend((0..writes - held + turns).map(|_| self.now + self.latency));
                (all, bulk) = (all + writes, bulk + held);
            }
            bulk as f64 / all as f64
        }
    }

    fn model(latency: u64) -> Model {
        Model { latency, ..Model::default() }
    }

    /// About `mean` writes in each step, as chance might bring them.
    fn live(mean: usize) -> impl Fn(u64, usize) -> usize {
        move |now, _| {
            mean / 2 + (now.wrapping_mul(now).wrapping_mul(0x9E37_79B9) >> 16) as usize % mean
        }
    }

    #[test]
    fn a_full_window_and_one_batch_after_another_are_bulk_from_the_start() {
        for window in [256, 8192] {
            assert!(model(2).run(1000, 0, |_, open| window - open) > 0.99);
            assert!(model(2).run(1000, 0, |_, open| if open == 0 { window } else { 0 }) > 0.99);
        }
    }

    #[test]
    fn a_window_that_fills_slowly_or_follows_live_writes_is_soon_found() {
        let mut model = model(10);
        let slowly = |_, open: usize| (2048 - open).min(300);
        model.run(100, 0, slowly);
        assert_eq!(model.run(1000, 0, slowly), 1.0);
        model.run(2000, 0, live(60));
        model.run(3000, 0, |_, open| 4096_usize.saturating_sub(open));
        assert_eq!(model.run(1000, 0, |_, open| 4096 - open), 1.0);
    }

    #[test]
    fn live_writes_are_seldom_held_however_many_are_in_flight() {
        for (latency, mean) in [(2, 10), (2, 75), (20, 30), (20, 75), (50, 300)] {
            let share = model(latency).run(20_000, 0, live(mean));
            assert!(share < 0.01, "{share} of {mean} a millisecond that take {latency} ms");
        }
    }

    /// As on a Redis connection, whose replies all wait for the first write that is held.
    #[test]
    fn live_writes_are_found_out_soon_even_if_none_is_answered() {
        let mut flow = Flow::default();
        let waits = (0..2048).map(|nth| flow.begin_write_at(Moment(nth * 50_000)));
        let waits = Vec::from_iter(waits.filter(|wait| !wait.is_zero()));
        assert!(waits.len() < 200 && waits.iter().all(|wait| wait.as_millis() < 60), "{waits:?}");
    }

    #[test]
    fn live_writes_that_come_in_waves_are_held_in_the_first_only() {
        let (mut model, waves) = (model(8), |now, _| [2, 2, 2, 30][now as usize / 25 % 4]);
        assert!(model.run(100, 0, waves) > 0.0);
        assert_eq!(model.run(5000, 0, waves), 0.0);
    }

    #[test]
    fn steady_live_writes_that_look_like_a_window_wait_only_briefly() {
        let (mut flow, mut longest) = (Flow::default(), Duration::ZERO);
        for nth in 0..20_000 {
            // Once one is held, no more are answered.
            if nth >= 500 && longest.is_zero() {
                flow.end_write();
            }
            let wait = flow.begin_write_at(Moment(nth * 50_000));
            longest = longest.max(wait * u32::from(nth >= 500));
        }
        assert!((1..10).contains(&longest.as_millis()), "{longest:?}");
    }

    /// A server that takes 2,048 writes at a time. Runs it while the caller adds `rate` a millisecond to
    /// its `backlog`, and returns the share of the milliseconds in which writes were held. It sees the end of
    /// a backlog of up to 16 MB.
    fn serve(model: &mut Model, millis: u64, rate: usize, backlog: &mut usize) -> f64 {
        let held = (0..millis).filter(|_| {
            *backlog += rate;
            let taken = (2048 - model.held - model.ends.len()).min(*backlog);
            *backlog -= taken;
            let share = model.run(1, 0, |_, _| taken);
            model.taken += taken;
            if model.flow.yields() && (1..160_000).contains(backlog) {
                let [sent, waiting] = [model.taken + *backlog, *backlog].map(|it| 100 * it as u64);
                model.flow.watch(sent, waiting, Moment(model.now * 1_000_000));
            } else {
                model.flow.lose_sight();
            }
            if *backlog > 0 {
                model.flow.fall_behind()
            } else {
                model.flow.keep_up()
            }
            share > 0.0
        });
        held.count() as f64 / millis as f64
    }

    #[test]
    fn live_writes_catch_up_after_they_have_filled_their_servers_window() {
        let (mut model, mut backlog) = (model(10), 0);
        serve(&mut model, 1000, 40, &mut backlog);
        model.latency = 200;
        serve(&mut model, 5000, 40, &mut backlog);
        assert!(backlog > 100_000);
        model.latency = 10;
        serve(&mut model, 2000, 40, &mut backlog);
        assert_eq!(backlog, 0);
    }

    #[test]
    fn live_writes_that_fill_their_servers_window_in_their_first_period_catch_up() {
        let (mut model, mut backlog) = (model(40), 0);
        serve(&mut model, 100, 70, &mut backlog);
        assert!(backlog > 1000);
        model.latency = 10;
        serve(&mut model, 1000, 70, &mut backlog);
        assert_eq!(backlog, 0);
    }

    #[test]
    fn live_writes_catch_up_after_a_pause_of_either_side() {
        for pause in [100, 1000, 10_000] {
            let (mut model, mut backlog) = (model(1), 0);
            serve(&mut model, 1000, 40, &mut backlog);
            (model.now, backlog) = (model.now + pause, 40 * pause as usize);
            serve(&mut model, 1000, 40, &mut backlog);
            assert_eq!(backlog, 0, "after {pause} ms");
        }
    }

    #[test]
    fn live_writes_that_begin_with_a_backlog_catch_up() {
        for (rate, mut backlog) in [(40, 10_000), (25, 100_000), (150, 10_000)] {
            serve(&mut model(10), 5000, rate, &mut backlog);
            assert_eq!(backlog, 0, "still behind at {rate} a millisecond");
        }
    }

    #[test]
    fn a_window_that_is_wider_than_the_servers_stays_bulk() {
        // It is filled up at once, when a part of it has ended, or when all of it has.
        for (window, least) in [(8192, 8192), (100_000, 100_000), (50_000, 40_000), (20_000, 1)] {
            let (mut model, mut backlog, mut held) = (model(10), 0, 0.0);
            for _ in 0..20_000 {
                let open = backlog + model.held + model.ends.len();
                backlog += if open < least { window - open } else { 0 };
                held += serve(&mut model, 1, 0, &mut backlog);
            }
            assert!(model.flow.pace.rate < 2000.0 && held > 17_000.0, "{window}: {held}");
        }
    }

    #[test]
    fn a_pipe_that_takes_a_while_to_arrive_stays_bulk() {
        let (mut model, mut backlog) = (model(10), 3000);
        serve(&mut model, 1000, 500, &mut backlog);
        assert!(serve(&mut model, 5000, 0, &mut backlog) > 0.99);
    }

    #[test]
    fn an_endless_pipe_is_bulk_unless_its_caller_was_lately_as_busy() {
        for (rate, silence) in [(0, 0), (1, 0), (40, 60_000)] {
            let mut model = model(10);
            serve(&mut model, 1000, rate, &mut 0);
            model.now += silence;
            serve(&mut model, 2000, 0, &mut { usize::MAX });
            assert!(serve(&mut model, 5000, 0, &mut { usize::MAX }) > 0.99, "after {rate}");
        }
    }

    #[test]
    fn a_caller_that_also_looks_up_is_never_held() {
        assert_eq!(model(2).run(1000, 300, |_, open| 512 - open), 0.0);
    }
}
