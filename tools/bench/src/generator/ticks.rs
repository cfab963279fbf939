//! Latencies and counts for each tick. A request belongs to the tick of its intended start.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, Receiver, Sender};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::TICK;

/// The least latency that is entered for a request that was refused, timed out or never sent.
pub const FAILED_MICROS: u64 = 2_000_000;
const MOST_MICROS: u64 = 60_000_000;

/// Counts by latency in microseconds, each rounded up by less than 1%.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies(Vec<(u32, u64)>);

impl Latencies {
    pub fn merged<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut counts = BTreeMap::new();
        for &(micros, count) in parts.into_iter().flat_map(|part| &part.0) {
            *counts.entry(micros).or_default() += count;
        }
        Self(counts.into_iter().collect())
    }

    pub fn count(&self) -> u64 {
        self.count_over(-1.0)
    }

    pub fn count_within(&self, ms: f64) -> u64 {
        self.count() - self.count_over(ms)
    }

    pub fn count_over(&self, ms: f64) -> u64 {
        let over = self.0.iter().filter(|(micros, _)| f64::from(*micros) > ms * 1e3);
        over.map(|(_, count)| count).sum()
    }

    /// Zero if there is no latency at all.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        let (rank, mut seen) = ((self.count() as f64 * quantile).ceil() as u64, 0);
        let reached = self.0.iter().find(|(_, count)| {
            seen += count;
            seen >= rank
        });
        reached.map_or(0.0, |(micros, _)| f64::from(*micros) / 1e3)
    }
}

impl From<&Histogram<u32>> for Latencies {
    fn from(histogram: &Histogram<u32>) -> Self {
        let recorded = histogram.iter_recorded();
        Self(
            recorded
                .map(|at| (at.value_iterated_to() as u32, at.count_at_value().into()))
                .collect(),
        )
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    pub auctions: Latencies,
    pub updates: Latencies,
    pub failed_auctions: u64,
    pub failed_updates: u64,
    /// Those of the failed updates whose outcome is unknown.
    pub unknown_updates: u64,
    /// Failed requests that were never sent, because too many were under way or they were overdue.
    pub unsent: u64,
    /// By the tick in which they ended, so that a backlog does not pass for throughput.
    pub lookups_answered: u64,
    pub updates_acknowledged: u64,
    /// Lookups of hot features, and those that a local copy answered.
    pub hot_features: u64,
    pub hot_features_local: u64,
}

impl Tick {
    pub fn merged<'a>(ticks: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let sum = |field: fn(&Self) -> u64| ticks.clone().map(field).sum();
        Self {
            auctions: Latencies::merged(ticks.clone().map(|tick| &tick.auctions)),
            updates: Latencies::merged(ticks.clone().map(|tick| &tick.updates)),
            failed_auctions: sum(|tick| tick.failed_auctions),
            failed_updates: sum(|tick| tick.failed_updates),
            unknown_updates: sum(|tick| tick.unknown_updates),
            unsent: sum(|tick| tick.unsent),
            lookups_answered: sum(|tick| tick.lookups_answered),
            updates_acknowledged: sum(|tick| tick.updates_acknowledged),
            hot_features: sum(|tick| tick.hot_features),
            hot_features_local: sum(|tick| tick.hot_features_local),
        }
    }
}

/// A tick that may still change.
pub struct OpenTick {
    pub counts: Tick,
    pub under_way: u32,
    auctions: Histogram<u32>,
    updates: Histogram<u32>,
}

impl OpenTick {
    fn new() -> Self {
        let histogram = || Histogram::new_with_max(MOST_MICROS, 2).expect("the bounds are valid");
        Self { counts: Tick::default(), under_way: 0, auctions: histogram(), updates: histogram() }
    }

    /// Enters the end of a request.
    #[inline]
    pub fn end(&mut self, auction: bool, nanos: u64, failed: bool) {
        let (histogram, failures) = match auction {
            true => (&mut self.auctions, &mut self.counts.failed_auctions),
            false => (&mut self.updates, &mut self.counts.failed_updates),
        };
        histogram.saturating_record(nanos.div_ceil(1000).max(u64::from(failed) * FAILED_MICROS));
        *failures += u64::from(failed);
        self.under_way -= 1;
    }
}

/// The open ticks. Each is sent on, in order, when nothing can change it any more.
pub struct Ticks {
    first: u64,
    open: VecDeque<OpenTick>,
    ended: Sender<Tick>,
}

impl Ticks {
    pub const NANOS: u64 = TICK.as_nanos() as u64;

    pub fn new(ended: Sender<Tick>) -> Self {
        Self { first: 0, open: VecDeque::new(), ended }
    }

    #[inline]
    pub fn at(&mut self, nanos: u64) -> &mut OpenTick {
        let place = (nanos / Self::NANOS - self.first) as usize;
        while self.open.len() <= place {
            self.open.push_back(OpenTick::new());
        }
        &mut self.open[place]
    }

    /// Takes the promise that no request will begin, or end, before `nanos`.
    #[inline]
    pub fn close_before(&mut self, nanos: u64) {
        while (self.first + 1) * Self::NANOS <= nanos
            && self.open.front().is_none_or(|tick| tick.under_way == 0)
        {
            let close = |tick: OpenTick| Tick {
                auctions: (&tick.auctions).into(),
                updates: (&tick.updates).into(),
                ..tick.counts
            };
            // The receiver outlives the run.
            let _ = self.ended.send(self.open.pop_front().map(close).unwrap_or_default());
            self.first += 1;
        }
    }
}

/// Puts together the ticks of a generator's threads.
#[derive(Default)]
pub struct Merger {
    sources: Vec<(Receiver<Tick>, VecDeque<Tick>)>,
    merged: Vec<Tick>,
}

impl Merger {
    /// Where one more thread sends its ticks.
    pub fn source(&mut self) -> Sender<Tick> {
        let (sender, ticks) = mpsc::channel();
        self.sources.push((ticks, VecDeque::new()));
        sender
    }

    /// Tells `progress` of each further tick that every thread has sent.
    pub fn collect(&mut self, progress: &mut impl FnMut(u32, &Tick)) {
        self.merge(Iterator::min, progress);
    }

    /// All ticks, once the threads have ended. Some may have run for longer than others.
    pub fn finish(mut self, progress: &mut impl FnMut(u32, &Tick)) -> Vec<Tick> {
        self.merge(Iterator::max, progress);
        self.merged
    }

    fn merge(
        &mut self,
        count: fn(std::vec::IntoIter<usize>) -> Option<usize>,
        progress: &mut impl FnMut(u32, &Tick),
    ) {
        self.sources.iter_mut().for_each(|(ticks, waiting)| waiting.extend(ticks.try_iter()));
        let waiting: Vec<_> = self.sources.iter().map(|(_, waiting)| waiting.len()).collect();
        for _ in 0..count(waiting.into_iter()).unwrap_or(0) {
            let parts: Vec<_> = self.sources.iter_mut().filter_map(|it| it.1.pop_front()).collect();
            let tick = Tick::merged(parts.iter());
            progress(self.merged.len() as u32, &tick);
            self.merged.push(tick);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quick_refusal_is_late_and_holds_its_tick_open() {
        let (sender, ended) = std::sync::mpsc::channel();
        let mut ticks = Ticks::new(sender);
        ticks.at(5).under_way = 100;
        (0..98).for_each(|_| ticks.at(5).end(true, 100_000, false));
        ticks.at(5).end(true, 1000, true);
        ticks.close_before(3 * Ticks::NANOS);
        assert!(ended.try_recv().is_err());
        ticks.at(5).end(true, 1000, true);
        ticks.close_before(3 * Ticks::NANOS);
        let tick = Tick::merged(ended.try_iter().collect::<Vec<_>>().iter());
        assert_eq!((tick.auctions.count(), tick.failed_auctions), (100, 2));
        assert_eq!(tick.auctions.quantile_ms(0.98), 0.1);
        assert!(tick.auctions.quantile_ms(0.99) >= 2000.0);
        assert_eq!(tick.auctions.count_over(10.0), 2);
    }
}
