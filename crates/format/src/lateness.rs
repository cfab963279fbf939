//! How late a memory server, a node or a disk is.
//!
//! A [`Timing`] turns the times that a part's answers took into one. A [`Reading`] holds that against the
//! part's peers, and decides what costs nothing to undo, such as which replica to read. A [`Verdict`]
//! follows the readings over time, for whoever decides what is costly, such as taking the part's work away.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::time::Moment;

/// The delay for which no node avoids a server. A lookup takes two round trips, and an auction 10 ms.
pub const LINK_SLACK: Duration = Duration::from_millis(4);
/// The same for a coordinator's disk. A failover takes about eight syncs, and has a second to spare.
pub const DISK_SLACK: Duration = Duration::from_millis(25);

/// A late part takes at least this many times as long as its peers.
const TIMES: u32 = 3;
/// The least length of a round, so that a hiccup of the scheduler falls within one.
const ROUND: Duration = Duration::from_millis(50);
/// The middle one of this many rounds counts.
pub const ROUNDS: usize = 3;
/// The least harm for which a part is condemned, which is the silence for which a dead one is reported.
pub const CONFIRM: Duration = Duration::from_millis(200);
/// Harm is forgiven at this fraction of a second each second. So lateness that comes and goes
/// adds up, and a slight delay never does.
pub const FORGIVING: u32 = 16;
/// For how long a condemned part must be prompt. Each relapse doubles that, up to this many times.
const FIRST_TERM: Duration = Duration::from_secs(3);
const DOUBLINGS: u32 = 6;
/// Relapses are forgotten after this long without one, or after twice the last term if that is longer.
const REMEMBERED: Duration = Duration::from_secs(30);
/// Harm stops growing here. While a part is prompt, its harm also fades to a third in this time.
const MOST_HARM: Duration = Duration::from_secs(40);

/// How long a part's answers have lately taken: the middle one of the means of three rounds.
///
/// An answer weighs as much as the time since the one before. A caller that waits for its answers gets
/// more of them while the part is prompt, and those would otherwise hide the rest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timing {
    /// The two rounds before the present one, the newer first.
    past: [Option<Duration>; ROUNDS - 1],
    /// The present round's times in nanoseconds, each by its weight, and the sum of the weights.
    sum: u128,
    weight: u128,
    /// When that round began. All that had been asked by then belongs to it, so one stall counts
    /// once, however many answers it held up.
    began: Moment,
    last: Moment,
}

impl Timing {
    #[inline]
    pub fn note(&mut self, asked: Moment, answered: Moment) {
        let weight = (answered - self.last).min(ROUND).as_nanos().max(1);
        if self.weight == 0 || asked >= self.began && answered - self.began >= ROUND {
            *self = Self { past: [self.mean(), self.past[0]], began: answered, ..Self::default() };
        }
        self.sum += (answered - asked).as_nanos() * weight;
        (self.weight, self.last) = (self.weight + weight, answered);
    }

    fn mean(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.sum.checked_div(self.weight)? as u64))
    }

    /// `None` before the first answer.
    pub fn usual(&self) -> Option<Duration> {
        most_within(self.past.into_iter().chain([self.mean()]).flatten())
    }

    /// The same, given when each question was asked that is still open, the oldest first. A part that
    /// was late in one round is so known to be late again before its next answer comes.
    pub fn usual_by(
        &self,
        now: Moment,
        open: impl IntoIterator<Item = Moment>,
    ) -> Option<Duration> {
        let mut at_best = *self;
        let next = open.into_iter().find(|asked| (self.began..now).contains(asked));
        next.into_iter().for_each(|asked| at_best.note(asked, now));
        Some(self.usual()?.max(at_best.usual()?))
    }
}

/// The time that at least half of these do not exceed. So a part is slow only if most observers say so.
pub fn most_within<T: Ord + Copy>(times: impl IntoIterator<Item = T>) -> Option<T> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}

/// A part's time beside that of its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub own: Duration,
    /// What more than half of the others do not exceed. So where half of all are slow, none is late.
    pub peers: Duration,
}

impl Reading {
    /// The reading of each part, in the order of their times. A part that is alone is its own peer.
    pub fn of_each(times: &[Duration]) -> impl Iterator<Item = Self> + use<'_> {
        let mut sorted = times.to_vec();
        sorted.sort_unstable();
        let middle = times.len().saturating_sub(1) / 2;
        times.iter().map(move |&own| {
            let peers = sorted.get(middle + usize::from(own <= sorted[middle]));
            Self { own, peers: peers.copied().unwrap_or(own) }
        })
    }

    /// By how much it is behind its peers.
    pub fn excess(self) -> Duration {
        self.own.saturating_sub(self.peers)
    }

    pub fn is_late(self, slack: Duration) -> bool {
        self.excess() >= slack.max((TIMES - 1) * self.peers)
    }

    /// Whether it is under half as far behind as a late part.
    pub fn is_prompt(self, slack: Duration) -> bool {
        !Self { own: self.own + self.excess(), ..self }.is_late(slack)
    }

    /// An excess of `severe` does the most harm. `blame` is from 0 to 1, and is less the better the part's own
    /// work explains its delay. That keeps it from being condemned, but does not release it.
    pub fn finding(self, slack: Duration, severe: Duration, blame: f64) -> Finding {
        if self.is_late(slack) {
            Finding::Late { gravity: blame * self.excess().div_duration_f64(severe).min(1.0) }
        } else if self.is_prompt(slack) {
            Finding::Prompt
        } else {
            Finding::Unclear
        }
    }
}

/// What one reading shows, the mildest first.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Finding {
    Prompt,
    Unclear,
    /// `gravity` is the harm that it does in a unit of time.
    Late {
        gravity: f64,
    },
}

impl Finding {
    pub fn is_late(self) -> bool {
        matches!(self, Self::Late { .. })
    }
}

/// The harm that has not been forgiven, and for how long the part was late in doing it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Harm {
    pub done: Duration,
    pub lasted: Duration,
}

impl Harm {
    /// Takes in a finding that has held for `span`.
    pub fn note(&mut self, finding: Finding, span: Duration) {
        match finding {
            Finding::Late { gravity } => {
                self.done = MOST_HARM.min(self.done + span.mul_f64(gravity));
                self.lasted += span;
            }
            Finding::Unclear => {}
            Finding::Prompt => {
                self.done = self.done.mul_f64((-span.div_duration_f64(MOST_HARM)).exp());
            }
        }
        self.done = self.done.saturating_sub(span / FORGIVING);
        if self.done.is_zero() {
            self.lasted = Duration::ZERO;
        }
    }
}

/// The harm that a part has done, and whether the cluster should do without it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Verdict {
    harm: Harm,
    /// While it is condemned, for how much longer it has to be prompt.
    to_serve: Option<Duration>,
    /// How often it has lately been condemned or has failed, and how long it has been well since.
    times: u32,
    well_for: Duration,
}

impl Verdict {
    pub fn is_condemned(&self) -> bool {
        self.to_serve.is_some()
    }

    /// The time at a gravity of one that would have done as much harm.
    pub fn harm(&self) -> Duration {
        self.harm.done
    }

    pub fn lasted(&self) -> Duration {
        self.harm.lasted
    }

    /// One for a part with a clean record, and doubled by each relapse.
    pub fn backoff(&self) -> u32 {
        1 << self.times.min(DOUBLINGS + 1)
    }

    /// Takes in a finding that has held for `span`.
    pub fn note(&mut self, finding: Finding, span: Duration) {
        self.harm.note(finding, span);
        match (self.to_serve, finding) {
            (Some(_), Finding::Late { .. }) => self.restart_term(),
            (Some(left), Finding::Prompt) if left > span => self.to_serve = Some(left - span),
            (Some(_), Finding::Prompt) => self.pardon(),
            (Some(_), Finding::Unclear) => {}
            (None, _) => {
                self.well_for += span;
                if self.well_for >= REMEMBERED.max(2 * self.term()) {
                    self.times = 0;
                }
            }
        }
    }

    pub fn condemn(&mut self) {
        (self.times, self.well_for) = (self.times + 1, Duration::ZERO);
        self.to_serve = Some(self.term());
    }

    /// Has a part that is condemned serve all its term again.
    pub fn restart_term(&mut self) {
        self.to_serve = self.to_serve.map(|_| self.term());
    }

    /// Ends its term, but keeps its record.
    pub fn pardon(&mut self) {
        *self = Self { times: self.times, ..Self::default() };
    }

    /// Becomes the verdict on the next life of a part whose `last` has ended. One failure alone condemns nobody.
    pub fn succeed(&mut self, last: Self, has_failed: bool) {
        *self =
            Self { times: self.times.max(last.times) + u32::from(has_failed), ..Self::default() };
        self.to_serve = (self.times > 1 || last.is_condemned()).then(|| self.term());
    }

    fn term(&self) -> Duration {
        FIRST_TERM * self.backoff() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn late(micros: &[u64]) -> Vec<usize> {
        let times = Vec::from_iter(micros.iter().map(|it| Duration::from_micros(*it)));
        let readings = Reading::of_each(&times).enumerate();
        readings.filter(|(_, it)| it.is_late(LINK_SLACK)).map(|(at, _)| at).collect()
    }

    #[test]
    fn a_part_is_late_only_beside_peers_of_which_most_are_prompt() {
        assert_eq!(late(&[100, 5000, 200]), [1]);
        assert_eq!(late(&[20_000, 100]), [0]);
        assert_eq!(late(&[20_000, 100, 100, 400_000, 100]), [0, 3]);
        for fine in [&[100, 3000, 100][..], &[60_000, 90_000, 40_000], &[100, 9000, 9000], &[9000]]
        {
            assert_eq!(late(fine), [0; 0], "{fine:?}");
        }
    }

    /// Asks every 10 ms for a minute, of a part whose delay at each moment is given, both in
    /// milliseconds. Returns when the verdict changed.
    fn changes(delay: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut timing, mut verdict, mut changes) =
            (Timing::default(), Verdict::default(), Vec::new());
        let (mut under_way, step) = (std::collections::VecDeque::new(), Duration::from_millis(1));
        let moment = |millis| Moment(millis * 1_000_000);
        for now in 0..60_000 {
            under_way.extend((now % 10 == 0).then(|| (now, now + delay(now))));
            while let Some((asked, _)) = under_way.pop_front_if(|(_, due)| *due <= now) {
                timing.note(moment(asked), moment(now));
            }
            let open = under_way.iter().map(|(asked, _)| moment(*asked));
            let (own, was_late) =
                (timing.usual_by(moment(now), open).unwrap_or_default(), verdict.is_condemned());
            let finding =
                Reading { own, peers: step / 5 }.finding(LINK_SLACK, 10 * LINK_SLACK, 1.0);
            verdict.note(finding, step);
            if !verdict.is_condemned() && verdict.harm() >= CONFIRM {
                verdict.condemn();
            }
            changes.extend((verdict.is_condemned() != was_late).then_some(now));
        }
        changes
    }

    #[test]
    fn a_stall_now_and_then_condemns_nobody() {
        assert_eq!(changes(|now| 300u64.saturating_sub((now + 1000) % 2000)), [0; 0]);
    }

    #[test]
    fn the_later_a_part_is_the_sooner_it_is_condemned_and_it_comes_back() {
        for (delay, within) in [(5, 3600), (20, 700), (100, 400), (400, 700)] {
            let changes = changes(|now| if (1000..9000).contains(&now) { delay } else { 0 });
            assert!(matches!(changes[..], [_, 12_000..13_000]), "{delay}: {changes:?}");
            assert!(changes[0] <= 1000 + within, "{delay}: {changes:?}");
        }
    }

    #[test]
    fn rising_and_wavering_lateness_condemn_once() {
        assert_eq!(changes(|now| now / 100).len(), 1);
        assert_eq!(changes(|now| 3 + now / 300 % 4).len(), 1);
        for half in [20, 100, 500, 2500] {
            assert_eq!(changes(|now| now / half % 2 * 100).len(), 1, "{half}");
        }
    }

    #[test]
    fn lateness_that_keeps_coming_back_is_condemned_for_good() {
        assert_eq!(changes(|now| if now % 10_000 < 2000 { 100 } else { 0 }).len(), 5);
    }
}
