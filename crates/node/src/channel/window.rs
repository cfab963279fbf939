//! A limit on bytes in flight that follows the rate at which they come back.
//!
//! What is in flight waits in sockets, where nothing can overtake it and it cannot be taken back.
//! A fixed limit is too low for a fast network or seconds long on a slow one, so this one is in time.

use std::time::Duration;

use hotshard_format::time::Moment;

/// A queue *stands* once every sample has shown it for this long, as in CoDel. Jitter and the pauses of a busy
/// host end sooner, or let some frames through at once.
const INTERVAL: Duration = Duration::from_millis(50);
/// With no queue, even a window that carries nothing grows by so many bytes in this time.
const PROBE: (usize, Duration) = (1 << 10, Duration::from_millis(10));
/// What is not used of a window halves in about this time, so a caller that works in bursts need not start over with each.
const FADING: Duration = Duration::from_millis(500);
/// Nothing that a window bounds takes more round trips than a write.
const ROUND_TRIPS: u32 = 4;
/// A delay that outlasts so many cuts is none of this sender's making.
const FUTILE_CUTS: u8 = 3;

/// What has come back, fading with age. It does not fade while nothing comes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carried {
    bytes: usize,
    faded: Moment,
}

impl Carried {
    /// At an even rate, the sum is what comes back in `span`.
    #[inline]
    pub fn add(&mut self, bytes: usize, span: Duration, now: Moment) {
        let passed = now - std::mem::replace(&mut self.faded, now);
        self.bytes = part(self.bytes, span, span + passed) + bytes;
    }

    #[inline]
    pub fn bytes(self) -> usize {
        self.bytes
    }
}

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
    /// The queue at which it stops growing.
    pub target: Duration,
    /// With no queue, it comes to twice what is in flight and this much more.
    pub burst: usize,
    /// It grows at least as if it had completed so many bytes in each `target`. That evens out the shares of a full link.
    pub share: usize,
}

/// The samples since the queue was last under its target, or since the last cut.
#[derive(Clone, Copy, Debug)]
struct Excess {
    since: Moment,
    completed: usize,
    /// The least, without the delay at the path's end and with it.
    round_trip: Duration,
    with_delay: Duration,
    cuts: u8,
}

/// Congestion control by delay: it sizes a window so that a path stays full and its queue short.
///
/// While the queue is under its target the window grows, as in TCP's slow start but ever less near the target, as in LEDBAT.
/// A queue that stands over the target is cut out of the window at once, as BBR drains its own. So the length of a path and its
/// jitter only make the window larger.
#[derive(Clone, Copy, Debug)]
pub struct Control {
    size: usize,
    sampled: Moment,
    /// The shortest round trip ever, and the one that counts as having no queue.
    shortest: Duration,
    base: Duration,
    excess: Option<Excess>,
}

impl Default for Control {
    fn default() -> Self {
        let (size, sampled, excess) = Default::default();
        Self { size, sampled, shortest: Duration::MAX, base: Duration::MAX, excess }
    }
}

impl Control {
    #[inline]
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn follow(&mut self, sample: Sample, Aim { target, burst, share }: Aim, now: Moment) {
        let Sample { in_flight, completed, began, round_trip, delay } = sample;
        let passed = now - std::mem::replace(&mut self.sampled, now);
        (self.shortest, self.base) = (self.shortest.min(round_trip), self.base.min(round_trip));
        if let Some(room) =
            target.checked_sub(round_trip - self.base + delay).filter(|it| !it.is_zero())
        {
            let earned = completed.max(part(share, passed.min(target), target));
            let growth = part(earned + part(PROBE.0, passed, PROBE.1), room, target);
            let most = 2 * in_flight + burst;
            self.size = match self.size.checked_sub(most) {
                Some(unused) => most + part(unused, FADING, FADING + passed),
                None => most.min(self.size + growth),
            };
            return self.excess = None;
        }
        let none = Duration::MAX;
        let fresh =
            |cuts| Excess { since: now, completed: 0, round_trip: none, with_delay: none, cuts };
        let Some(excess) = &mut self.excess else { return self.excess = Some(fresh(0)) };
        excess.completed += completed;
        // When a path narrows, its backlog takes long to show in full. What it completes shows at once.
        if now - excess.since >= 3 * INTERVAL {
            let longest = ROUND_TRIPS * (self.base + target);
            self.size = self.size.min(part(excess.completed, longest, now - excess.since));
        }
        // Only a round trip that began since can show that the queue stands, or that the last cut was not enough.
        if began < excess.since {
            return;
        }
        excess.round_trip = excess.round_trip.min(round_trip);
        excess.with_delay = excess.with_delay.min(round_trip + delay);
        if now - excess.since < INTERVAL {
            return;
        }
        // It aims below a base that has been raised, so that a queue which was taken for distance is found out.
        let empty = self.base.saturating_sub(target).max(self.shortest);
        let queue = (excess.with_delay - empty).saturating_sub(target / 2);
        let queued = part(excess.completed, queue, now - excess.since);
        // A cut that has not taken effect yet says nothing of whose the queue is.
        let cuts = excess.cuts + u8::from(in_flight <= self.size + self.size / 4 + burst);
        // With few samples, one late packet can pass for a queue. So the first cut only halves the window.
        let least = if excess.cuts == 0 { self.size / 2 } else { 0 };
        self.size = self.size.min(in_flight.saturating_sub(queued).max(least));
        if cuts > FUTILE_CUTS {
            self.base = excess.round_trip;
        }
        *excess = fresh(cuts % (FUTILE_CUTS + 1));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PIECE: usize = 10_000;

    const TARGET: Duration = Duration::from_millis(10);

    /// Keeps a link of so many pieces a millisecond full for `millis`. A piece takes `distance` milliseconds beside its
    /// wait. Returns the share of the link that was used, and the mean queue in milliseconds, over the second half.
    fn fill(
        path: &mut Path,
        millis: u64,
        rate: usize,
        distance: impl Fn(u64) -> u64,
    ) -> (f64, f64) {
        let (Path { control, queue, flying, now }, mut sums) = (path, (0, 0));
        let at = |millis: u64| Moment(millis * 1_000_000);
        for nth in 0..millis {
            *now += 1;
            while let Some((began, _)) = flying.pop_front_if(|(_, due)| *due <= *now) {
                let in_flight = (queue.len() + flying.len() + 1) * PIECE;
                let round_trip = at(*now) - at(began);
                let sample = Sample {
                    in_flight,
                    completed: PIECE,
                    began: at(began),
                    round_trip,
                    ..Sample::default()
                };
                control.follow(sample, Aim { target: TARGET, burst: PIECE, share: 0 }, at(*now));
            }
            while (queue.len() + flying.len()) * PIECE < control.size().max(1) {
                queue.push_back(*now);
            }
            let carried = rate.min(queue.len());
            flying.extend(queue.drain(..carried).map(|began| (began, *now + distance(*now))));
            if nth >= millis / 2 {
                sums = (sums.0 + carried, sums.1 + queue.len());
            }
        }
        let all = (rate as u64 * millis / 2) as f64;
        (sums.0 as f64 / all, sums.1 as f64 / all)
    }

    #[derive(Default)]
    struct Path {
        control: Control,
        /// When each piece was sent, and when it arrives.
        queue: VecDeque<u64>,
        flying: VecDeque<(u64, u64)>,
        now: u64,
    }

    #[test]
    fn a_path_stays_full_and_its_queue_short_however_it_changes() {
        let mut path = Path::default();
        for (rate, distance) in [(100, 1), (2, 1), (100, 1), (100, 80), (10, 80), (50, 2)] {
            let (used, queue) = fill(&mut path, 6000, rate, |_| distance);
            assert!(
                used > 0.9 && queue < (20 + distance / 2) as f64,
                "{used} and {queue} ms at {rate} over {distance} ms"
            );
        }
    }

    #[test]
    fn a_window_is_cut_long_before_its_backlog_has_passed() {
        let mut path = Path::default();
        fill(&mut path, 1000, 100, |_| 1);
        fill(&mut path, 200, 1, |_| 1);
        assert!(path.queue.len() > 600 && path.control.size() < 100 * PIECE, "{:?}", path.control);
    }

    #[test]
    fn one_long_delay_of_a_sender_that_works_in_lumps_leaves_half_of_its_window() {
        let (mut control, at) = (Control::default(), |millis: u64| Moment(millis * 1_000_000));
        let mut follow = |began, now, in_flight| {
            let (began, round_trip) = (at(began), at(now) - at(began));
            let sample =
                Sample { in_flight, completed: in_flight, began, round_trip, ..Sample::default() };
            control.follow(sample, Aim { target: TARGET, burst: PIECE, share: 0 }, at(now));
            control.size()
        };
        let usual = (0..20).map(|nth| follow(16 * nth, 16 * nth + 16, 20 * PIECE)).last().unwrap();
        follow(320, 380, 20 * PIECE);
        assert_eq!(follow(380, 440, PIECE), usual / 2);
    }

    #[test]
    fn jitter_and_pauses_leave_the_path_full() {
        // A tenth of the time the far end is paused, for 30 ms at once.
        let distance = |now: u64| 2 + now * 7 % 5 + 30_u64.saturating_sub(now % 300);
        let (used, queue) = fill(&mut Path::default(), 6000, 100, distance);
        assert!(used > 0.85 && queue < 15.0, "{used} and {queue} ms");
    }
}
