//! Congestion control by delay: sizes a window so that a path stays full and its queue short.
//!
//! A long round trip may be a queue that the sender has made, or only a crowded host. So:
//!
//! - The target for the queue allows for the path's *spread*, which is how far its round trips fall by themselves.
//! - Under the target a window grows, as in TCP's slow start but ever less near the target, as in LEDBAT.
//! - A sender that does not fill its window is never cut. It keeps room for its rate through many times the usual round trip.
//! - A queue that stands over the target is cut out of a full window at once, as BBR drains its own.
//! - If cuts do not shorten it, or a patient sender has nothing left to cut, the path is taken to be that long, and they are undone.
//!
//! A *greedy* sender gets no such room and no cut back, since it would fill them at once. A *patient* one would rather
//! have a longer queue than an idle path, so it allows for twice the spread that the path had while the window was not full.

#[cfg(test)]
mod tests;

use std::time::Duration;

use hotshard_format::time::Moment;

/// A queue *stands* once every sample has shown it for so many times the target, within these bounds, as in CoDel.
const INTERVAL: (u32, Duration, Duration) =
    (5, Duration::from_millis(50), Duration::from_millis(250));
/// With no queue, even a window that carries nothing grows by so many bytes in this time.
const PROBE: (usize, Duration) = (1 << 10, Duration::from_millis(10));
/// A rate is that of about this long. What is not used of a window halves in it, so a caller that works in bursts need
/// not start over with each.
pub const MEMORY: Duration = Duration::from_millis(500);
/// A window has room for its rate through so many of the longest round trips that count as having no queue.
const HEADROOM: u32 = 12;
/// The target is at least so many times the mean fall of about so many round trips, but grows at most so many times.
const SPREAD: (u32, u32, u32) = (4, 16, 5);
/// Patience goes no further. A logged write stands in two queues, and longer ones would let its steward's read leases lapse.
const MOST_PATIENT: Duration = Duration::from_millis(100);
/// A path has narrowed if it answers steadily for this long, and still has so many times as much under way.
const NARROWED: (Duration, usize) = (Duration::from_millis(150), 4);
/// A delay that outlasts so many cuts is none of this sender's making. A greedy one waits for the second number, since
/// those that share a link would otherwise take each other's queue for distance, in turn.
const FUTILE_CUTS: (u8, u8) = (3, 16);

#[inline]
pub fn part(bytes: usize, time: Duration, of: Duration) -> usize {
    (bytes as f64 * time.div_duration_f64(of)) as usize
}

/// One round trip on a path.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub in_flight: usize,
    /// Since the last sample.
    pub completed: usize,
    pub began: Moment,
    pub round_trip: Duration,
    /// The wait at the path's end, if the round trip leaves that out.
    pub delay: Duration,
}

/// What a window is to keep to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Aim {
    /// The queue at which it stops growing, on a path with no spread.
    pub target: Duration,
    /// With no queue, it comes to this much more than its rate calls for.
    pub burst: usize,
    /// Its sender has this much under way however small the window is.
    pub least: usize,
    /// It grows at least as if it had completed so many bytes in each `target`.
    pub share: usize,
    /// Its sender always has more, and waits for the results. Room to spare would only become a queue.
    pub is_greedy: bool,
    /// Nothing that stands in its queue is more urgent than its own work.
    pub is_patient: bool,
}

/// The mean fall from one round trip to the next that began after it. A queue that builds or stands has none.
#[derive(Clone, Copy, Debug, Default)]
struct Spread {
    last: (Duration, Moment),
    fall: Duration,
}

impl Spread {
    /// One fall counts for no more than `most`.
    #[inline]
    fn note(&mut self, took: Duration, began: Moment, most: Duration, now: Moment) {
        if began >= self.last.1 {
            let fall = std::mem::replace(&mut self.last, (took, now)).0.saturating_sub(took);
            self.fall = (self.fall * (SPREAD.1 - 1) + fall.min(most)) / SPREAD.1;
        }
    }
}

/// The samples since the queue was last under its target, or since the last cut.
#[derive(Clone, Copy, Debug)]
struct Excess {
    since: Moment,
    /// For how long they have come with no gap.
    steady: Duration,
    completed: usize,
    /// The least, without the delay at the path's end and with it.
    round_trip: Duration,
    with_delay: Duration,
    /// The cuts that have taken effect, and how things stood before the first.
    cuts: u8,
    uncut: Option<Uncut>,
}

#[derive(Clone, Copy, Debug)]
struct Uncut {
    size: usize,
    round_trip: Duration,
}

impl Excess {
    fn new(since: Moment, cuts: u8, uncut: Option<Uncut>) -> Self {
        let (steady, completed) = Default::default();
        let (round_trip, with_delay) = (Duration::MAX, Duration::MAX);
        Self { since, steady, completed, round_trip, with_delay, cuts, uncut }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Control {
    size: usize,
    /// The most that it could be with no room to spare.
    used: usize,
    sampled: Moment,
    carried: usize,
    /// When it was last nearly full.
    filled: Moment,
    /// The shortest round trip ever, and the one that counts as having no queue.
    shortest: Duration,
    base: Duration,
    spread: Spread,
    /// The same while the window has long had room, so that none of it is of this sender's making.
    idle_spread: Spread,
    excess: Option<Excess>,
}

impl Default for Control {
    fn default() -> Self {
        let (size, used, sampled, carried, filled, spread, idle_spread, excess) =
            Default::default();
        let (shortest, base) = (Duration::MAX, Duration::MAX);
        Self { size, used, sampled, carried, filled, shortest, base, spread, idle_spread, excess }
    }
}

impl Control {
    #[inline]
    pub fn size(&self) -> usize {
        self.size
    }

    /// The part that greedy work may fill, beside a sender that is not.
    #[inline]
    pub fn size_for_greedy(&self) -> usize {
        self.size.min(self.used)
    }

    /// What has come back in about the last [`MEMORY`]. It does not fade while nothing comes.
    #[inline]
    pub fn carried(&self) -> usize {
        self.carried
    }

    /// Cuts it to this size, if it is larger.
    pub fn limit(&mut self, most: usize) {
        self.size = self.size.min(most);
    }

    pub fn follow(&mut self, sample: Sample, aim: Aim, now: Moment) {
        let Sample { in_flight, completed, began, round_trip, delay } = sample;
        let passed = now - std::mem::replace(&mut self.sampled, now);
        self.carried = part(self.carried, MEMORY, MEMORY + passed) + completed;
        (self.shortest, self.base) = (self.shortest.min(round_trip), self.base.min(round_trip));
        let allowed = |spread: Spread| (SPREAD.0 * spread.fall).min(SPREAD.2 * aim.target);
        let doubled = (2 * allowed(self.idle_spread)).min(MOST_PATIENT) * u32::from(aim.is_patient);
        let target = aim.target.max(allowed(self.spread)).max(doubled);
        if in_flight >= self.size - self.size / 4 {
            self.filled = now;
        }
        // A full port makes a spread of its own, by the packets that it drops.
        let most = if aim.is_greedy && self.filled >= began { aim.target } else { target };
        match self.excess.and_then(|it| it.uncut) {
            Some(_) => self.spread.last = Default::default(),
            None => self.spread.note(round_trip + delay, began, most, now),
        }
        if self.filled + MEMORY < began {
            self.idle_spread.note(round_trip, began, target, now);
        }
        let room = target.saturating_sub(round_trip - self.base + delay);
        let earned = completed.max(part(aim.share, passed.min(aim.target), aim.target));
        let growth = part(earned + part(PROBE.0, passed, PROBE.1), room, target);
        let needed = part(self.carried, (HEADROOM * (self.base + target)).min(MEMORY), MEMORY);
        let needed = if aim.is_greedy { 0 } else { needed };
        let most = aim.burst + needed.max(if room.is_zero() { in_flight } else { 2 * in_flight });
        self.used = part(self.used, MEMORY, MEMORY + passed).max(2 * in_flight + aim.burst);
        self.size = match self.size.checked_sub(most) {
            Some(unused) => most + part(unused, MEMORY, MEMORY + passed),
            None => most.min(self.size + growth),
        };
        match room.is_zero() {
            true => self.follow_excess(sample, Aim { target, ..aim }, passed, now),
            false => self.excess = None,
        }
    }

    fn follow_excess(&mut self, sample: Sample, aim: Aim, passed: Duration, now: Moment) {
        let (Sample { in_flight, completed, began, round_trip, delay }, target) =
            (sample, aim.target);
        let Some(excess) = &mut self.excess else {
            return self.excess = Some(Excess::new(now, 0, None));
        };
        excess.steady += passed.min(target);
        excess.completed += completed;
        let lasted = now - excess.since;
        // Only a round trip that began since can show that the queue stands, or that the last cut was not enough.
        if began < excess.since {
            // When a path narrows, that one is behind a long backlog. What the path completes shows at once.
            if excess.steady >= NARROWED.0 && in_flight > NARROWED.1 * excess.completed {
                self.size = self.size.min(part(excess.completed, self.base + target, lasted));
            }
            return;
        }
        excess.round_trip = excess.round_trip.min(round_trip);
        excess.with_delay = excess.with_delay.min(round_trip + delay);
        let is_first = excess.uncut.is_none();
        if lasted < (INTERVAL.0 * target * u32::from(is_first)).clamp(INTERVAL.1, INTERVAL.2) {
            return;
        }
        if is_first && self.filled < excess.since {
            return *excess = Excess::new(now, 0, None);
        }
        // It aims below a base that has been raised, so that a queue which was taken for distance is found out.
        let empty = self.base.saturating_sub(target).max(self.shortest);
        let queue = (excess.with_delay - empty).saturating_sub(target / 2);
        let queued = part(excess.completed, queue, lasted);
        // A cut that has not taken effect yet says nothing of whose the queue is.
        let cuts = excess.cuts + u8::from(in_flight <= self.size + self.size / 4 + aim.burst);
        let uncut =
            excess.uncut.unwrap_or(Uncut { size: self.size, round_trip: excess.round_trip });
        // Cuts cannot test a window that is near its least, and one quick round trip among them would begin the count again.
        let is_spent = aim.is_patient && self.size.max(in_flight) < 2 * aim.least;
        // With few samples, one late packet can pass for a queue. So the first cut only halves the window.
        let least = if is_first { self.size / 2 } else { 0 };
        self.size = self.size.min(in_flight.saturating_sub(queued).max(least));
        if !is_spent && cuts <= if aim.is_greedy { FUTILE_CUTS.1 } else { FUTILE_CUTS.0 } {
            return *excess = Excess::new(now, cuts, Some(uncut));
        }
        // The wait at the path's end is never distance. A delay that has fallen may be the rest of a queue.
        if excess.round_trip > self.base + target {
            self.base = excess.round_trip;
            let is_undone = !aim.is_greedy && self.base > uncut.round_trip * 3 / 4;
            self.size = if is_undone { uncut.size } else { self.size };
        }
        *excess = Excess::new(now, 0, None);
    }
}
