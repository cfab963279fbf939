//! The numbers that a run is judged by.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::clients::{Batch, Kind, Log};

const SECOND: u64 = 1_000_000_000;

/// What happened when, in nanoseconds on the clients' clock.
#[derive(Default)]
pub struct Timeline {
    pub events: Vec<(u64, String)>,
    /// From when each began to be made until it was in force.
    pub faults: Vec<Range<u64>>,
    pub impairments: Vec<Impairment>,
    pub windows: Vec<(String, Range<u64>)>,
    pub states: States,
    /// For each eviction, the time between the two looks at the status in which it happened.
    pub evictions: Vec<Range<u64>>,
}

/// The times in which the cluster was in some state, by the figure that sums them.
pub type States = BTreeMap<&'static str, Vec<Range<u64>>>;

/// A time in which a node's own clients cannot expect service. Their replies must still be right.
#[derive(Clone)]
pub struct Impairment {
    pub node: usize,
    pub span: Range<u64>,
    /// The process was not running, so it could not even refuse them in time.
    pub silent: bool,
}

impl Timeline {
    fn impaired(&self, node: usize, call: u64, end: u64) -> impl Iterator<Item = &Impairment> {
        let overlaps = move |it: &&Impairment| it.span.start <= end && call <= it.span.end;
        self.impairments.iter().filter(move |it| it.node == node).filter(overlaps)
    }

    fn survived(&self, node: usize, call: u64, end: u64) -> bool {
        self.impaired(node, call, end).next().is_none()
    }

    /// Adds an event for each second and kind of client that counts towards `try_again`.
    pub fn note_refusals(&mut self, log: &Log) {
        let mut counts: BTreeMap<(u64, Kind), u32> = BTreeMap::new();
        for batch in log.batches.iter().filter(|it| it.refused > 0 && it.kind.is_patient()) {
            if self.survived(batch.node, batch.call, batch.end) {
                *counts.entry((batch.end / SECOND, batch.kind)).or_default() += batch.refused;
            }
        }
        self.events.extend(counts.into_iter().map(|((second, kind), count)| {
            (second * SECOND, format!("{kind:?} got {count} TRYAGAIN in this second"))
        }));
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures(pub BTreeMap<String, f64>);

impl Figures {
    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name).copied()
    }

    fn combine(&mut self, name: &str, value: f64, with: fn(f64, f64) -> f64) {
        let value = self.get(name).map_or(value, |old| with(old, value));
        self.0.insert(name.to_owned(), (value * 1e4).round() / 1e4 + 0.0);
    }

    pub fn raise(&mut self, name: &str, value: f64) {
        self.combine(name, value, f64::max);
    }

    pub fn lower(&mut self, name: &str, value: f64) {
        self.combine(name, value, f64::min);
    }

    pub fn add(&mut self, name: &str, value: f64) {
        self.combine(name, value, |a, b| a + b);
    }

    /// Adds what the clients saw, and how long each state lasted.
    pub fn measure(&mut self, log: &Log, timeline: &Timeline) {
        let total = |count: fn(&Batch) -> u32| sum(&log.batches, count);
        self.add("out_of_memory", total(|batch| batch.out_of_memory));
        self.add("data_loss", total(|batch| batch.data_loss));
        let running = log.batches.iter().filter(|batch| {
            !timeline.impaired(batch.node, batch.call, batch.end).any(|it| it.silent)
        });
        self.add("unanswered", sum(running.clone(), |batch| batch.unanswered));
        self.raise("longest_request_ms", running.map(duration).fold(0.0, f64::max));

        let survivors = log.batches.iter().filter(|it| timeline.survived(it.node, it.call, it.end));
        self.survivors("", survivors.clone().collect());
        for (name, span) in &timeline.windows {
            let inside = survivors.clone().filter(|batch| span.contains(&batch.call));
            self.survivors(&format!("{name}."), inside.collect());
        }
        self.outages(log, timeline);
        self.pace(log);
        self.add("evictions", timeline.evictions.len() as f64);
        for (name, spans) in &timeline.states {
            self.add(name, millis(spans.iter().map(|span| span.end - span.start).sum()));
        }
        if let Some(pool) = self.get("pool_bytes") {
            self.add("pool_overwrites", 2.0 * log.bytes_put as f64 / pool);
        }
    }

    /// The requests served in the median second of the load.
    fn pace(&mut self, log: &Log) {
        let mut seconds = BTreeMap::new();
        for batch in log.batches.iter().filter(|batch| batch.kind != Kind::Bulk) {
            *seconds.entry(batch.end / SECOND).or_insert(0) += batch.served;
        }
        let span = seconds.keys().next().copied().zip(seconds.keys().next_back().copied());
        let Some((first, last)) = span else { return };
        let mut counts: Vec<_> = (first..=last).map(|n| seconds.remove(&n).unwrap_or(0)).collect();
        counts.sort_unstable();
        self.add("served_per_s", counts[counts.len() / 2].into());
    }

    /// Of several windows with one name, the worst counts.
    fn survivors(&mut self, prefix: &str, batches: Vec<&Batch>) {
        let of = |kind| batches.iter().copied().filter(move |batch| batch.kind == kind);
        let all = || batches.iter().copied();
        self.lower(&format!("{prefix}served"), sum(all(), |batch| batch.served));
        let mut raise = |name: &str, value| self.raise(&format!("{prefix}{name}"), value);
        raise("unknown", sum(all(), |batch| batch.unknown));
        raise("overwritten", sum(of(Kind::Overwrites), |batch| batch.served));
        let patient = all().filter(|batch| batch.kind.is_patient());
        raise("try_again", sum(patient, |batch| batch.refused));
        if let Some(longest) = of(Kind::HotWrites).map(duration).reduce(f64::max) {
            raise("longest_hot_write_ms", longest);
        }
        if let Some([spoiled, all]) = spoiled_traffic(of(Kind::Bids)) {
            raise("spoiled_ms", spoiled);
            raise("spoiled_share", spoiled / all);
        }
        let mut times: Vec<_> = of(Kind::Auctions).map(duration).collect();
        times.sort_by(f64::total_cmp);
        if let Some(p99) = times.get(times.len() * 99 / 100) {
            let late = sum(of(Kind::Auctions), |batch| batch.refused);
            raise("auction_p99_ms", *p99);
            raise("late_share", late / (late + sum(of(Kind::Auctions), |it| it.served)).max(1.0));
        }
    }

    /// A fault is recovered from when each surviving node has ended a sweep that it began with the
    /// fault in force. The time that it took to make the fault counts too.
    fn outages(&mut self, log: &Log, timeline: &Timeline) {
        let sweeps = log.sweeps.iter().filter(|it| timeline.survived(it.node, it.call, it.end));
        for sweep in sweeps.clone() {
            self.raise("longest_sweep_ms", millis(sweep.end - sweep.call));
        }
        for (number, fault) in timeline.faults.iter().enumerate() {
            let mut first_ends = BTreeMap::new();
            for sweep in sweeps.clone().filter(|sweep| sweep.call >= fault.end) {
                let end = first_ends.entry(sweep.node).or_insert(sweep.end);
                *end = sweep.end.min(*end);
            }
            first_ends.retain(|&node, &mut end| timeline.survived(node, fault.start, end));
            if let Some(end) = first_ends.into_values().max() {
                self.raise("recovery_ms", millis(end - fault.start));
                if number == 0 {
                    self.raise("first_recovery_ms", millis(end - fault.start));
                }
            }
        }
    }
}

fn sum<'a>(batches: impl IntoIterator<Item = &'a Batch>, count: fn(&Batch) -> u32) -> f64 {
    batches.into_iter().map(|batch| f64::from(count(batch))).sum()
}

/// For how many milliseconds a node's bids lacked a key, and for how many it bid, on average over the nodes. Its
/// client sends fewer while they are slow, so each stands for the time until the next.
fn spoiled_traffic<'a>(bids: impl Iterator<Item = &'a Batch>) -> Option<[f64; 2]> {
    /// After a bid has ended, more time than this is a gap in what is measured.
    const LONGEST_PAUSE: u64 = SECOND / 100;
    let mut bids = Vec::from_iter(bids);
    bids.sort_by_key(|bid| (bid.node, bid.call));
    let (mut spoiled, mut all, mut nodes) = (0, 0, 0);
    for own in bids.chunk_by(|one, other| one.node == other.node) {
        nodes += 1;
        for (nth, bid) in own.iter().enumerate() {
            let next = own.get(nth + 1).map_or(bid.end, |next| next.call);
            let span = next.min(bid.end + LONGEST_PAUSE) - bid.call;
            all += span;
            spoiled += span * u64::from(bid.refused + bid.data_loss + bid.unanswered > 0);
        }
    }
    (all > 0).then(|| [spoiled, all].map(|nanos| millis(nanos / nodes)))
}

fn duration(batch: &Batch) -> f64 {
    millis(batch.end - batch.call)
}

pub fn millis(nanos: u64) -> f64 {
    (nanos / 10_000) as f64 / 100.0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::Sweep;

    #[test]
    fn a_sweep_that_fits_in_while_a_fault_is_made_is_no_recovery() {
        const MS: u64 = 1_000_000;
        let sweep = |call: u64, end: u64| Sweep { node: 0, call: call * MS, end: end * MS };
        let log = Log { sweeps: vec![sweep(101, 111), sweep(160, 700)], ..Log::default() };
        let mut timeline = Timeline::default();
        timeline.faults.push(100 * MS..130 * MS);
        let mut figures = Figures::default();
        figures.measure(&log, &timeline);
        assert_eq!(figures.get("recovery_ms"), Some(600.0));
    }

    #[test]
    fn refusals_are_listed_by_second_unless_the_client_was_in_a_hurry() {
        let batch = |kind, millis: u64, refused| Batch {
            node: 0,
            kind,
            call: 0,
            end: millis * 1_000_000,
            served: 0,
            refused,
            unknown: 0,
            out_of_memory: 0,
            data_loss: 0,
            unanswered: 0,
        };
        let batches = vec![
            batch(Kind::Cold, 500, 0),
            batch(Kind::Cold, 1100, 2),
            batch(Kind::Auctions, 1200, 7),
            batch(Kind::Cold, 1900, 3),
        ];
        let mut timeline = Timeline::default();
        timeline.note_refusals(&Log { batches, ..Log::default() });
        assert_eq!(timeline.events, [(1_000_000_000, "Cold got 5 TRYAGAIN in this second".into())]);
    }
}
