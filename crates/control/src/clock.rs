//! Time as failure detection and pacing see it.

use std::ops::{Add, Sub};
use std::time::Duration;

use hotshard_format::time::Moment;

/// How often timers are looked at.
pub(crate) const TICK: Duration = Duration::from_millis(20);
/// The most that one gap between calls counts for.
const LONGEST_GAP: Duration = Duration::from_millis(60);

/// For how long this process has been running and listening. It never runs ahead of the real clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Awake(Duration);

impl Awake {
    /// The time `span` earlier, or the start.
    pub fn less(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span))
    }
}

impl Add<Duration> for Awake {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

impl Sub for Awake {
    type Output = Duration;

    /// The time since `earlier`, or zero if that is later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    last: Moment,
    awake: Awake,
}

impl Clock {
    pub fn new(now: Moment) -> Self {
        Self { last: now, awake: Awake::default() }
    }

    pub fn at(&self, now: Moment) -> Awake {
        self.awake + (now - self.last).min(LONGEST_GAP)
    }

    pub fn advance(&mut self, now: Moment) -> Awake {
        *self = Self { last: self.last.max(now), awake: self.at(now) };
        self.awake
    }
}

/// Times how long something has been true without a break.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Streak(Option<Awake>);

impl Streak {
    /// Notes whether it is true now, and says whether it has been for `span`.
    pub fn lasted(&mut self, holds: bool, span: Duration, now: Awake) -> bool {
        self.0 = holds.then(|| self.0.unwrap_or(now));
        self.0.is_some_and(|since| now - since >= span)
    }

    /// Whether it was true when last noted.
    pub fn holds(&self) -> bool {
        self.0.is_some()
    }
}
