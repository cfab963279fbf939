//! How far apart the parts of one kind are by one measure, just now and over time.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use hotshard_format::lateness::{Reading, most_within};

/// A late part is behind its peers by this many times their distance from one another. Delays on shared
/// hosts have long tails, so it is twice what normal noise would call for.
const SPREADS: u32 = 6;
/// A part's *swing* is the excess over the typical part that it has lately had for one part in fifty of the time. It
/// follows a greater excess by a factor of e in the first of these times, so that no single stall sets it, and a
/// smaller one in the second.
const RISE: Duration = Duration::from_millis(400);
const FADE: Duration = Duration::from_secs(20);
/// A swing of nothing rises as one of this length would.
const LEAST_SWING: Duration = Duration::from_millis(1);

/// One part's delay.
#[derive(Debug)]
pub(super) struct Sample<Id> {
    pub id: Id,
    pub delay: Duration,
    /// Bytes or requests a second.
    pub work: u64,
    /// Whether others are held against it.
    pub is_peer: bool,
}

/// The excess over the typical part that shows no fault.
#[derive(Clone, Copy, Debug)]
pub(super) struct Noise {
    /// What several parts have had now and then. Requests need many parts, so they meet it far more often.
    pub often: Duration,
    /// What their present distances allow, since the other lags when an overload begins.
    pub present: Duration,
}

/// Each peer's swing.
#[derive(Debug)]
pub(super) struct Spread<Id>(BTreeMap<Id, Duration>);

impl<Id> Default for Spread<Id> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Id: Ord + Copy + Debug> Spread<Id> {
    /// Gives each sample's reading and its work over the typical peer's. `span` is the time since the last call.
    pub fn compare(
        &mut self,
        samples: &[Sample<Id>],
        least_work: u64,
        span: Duration,
    ) -> (Vec<(Reading, f64)>, Noise) {
        let peers = || samples.iter().filter(|it| it.is_peer);
        let delays = Vec::from_iter(peers().map(|it| it.delay));
        let typical = most_within(delays.iter().copied()).unwrap_or_default();
        let (rise, fade) =
            (span.div_duration_f64(RISE).min(1.0).exp(), (-span.div_duration_f64(FADE)).exp());
        let swings = peers().map(|it| {
            let before = self.0.get(&it.id).copied().unwrap_or_default();
            let (least, most) = (before.mul_f64(fade), before.max(LEAST_SWING).mul_f64(rise));
            (it.id, it.delay.saturating_sub(typical).clamp(least, most))
        });
        self.0 = swings.collect();
        // The few worst have no say, since they may be the ones at fault.
        let mut swings = Vec::from_iter(self.0.values().copied());
        swings.sort_unstable();
        swings.truncate(swings.len() - (swings.len() as f64).sqrt().ceil() as usize);
        let distance = most_within(delays.iter().map(|it| it.abs_diff(typical)));
        let noise = Noise {
            often: swings.pop().unwrap_or_default(),
            present: distance.unwrap_or_default() * SPREADS,
        };
        tracing::trace!(?noise, ?samples, "the parts' delays");

        let work = most_within(peers().map(|it| it.work)).unwrap_or_default().max(least_work);
        let mut among_peers = Reading::of_each(&delays);
        let readings = samples.iter().map(|it| {
            let reading = it.is_peer.then(|| among_peers.next()).flatten();
            (
                reading.unwrap_or(Reading { own: it.delay, peers: typical }),
                it.work as f64 / work as f64,
            )
        });
        (readings.collect(), noise)
    }
}
