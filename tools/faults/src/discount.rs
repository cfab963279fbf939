//! A run's figures without what the [host](crate::host) did to it. A limit on time that is missed
//! only with the host's pauses is excused. With no pause, these are the run's own figures.

use std::ops::Range;

use serde::Serialize;

use crate::clients::{Batch, Log, Sweep};
use crate::figures::{Figures, Impairment, Timeline, millis};
use crate::scenario::{KnownIssue, Limit};

/// A process that is silent for 200 ms is suspected, and it may have said nothing for 100 ms
/// before. So a pause of this length is a fault that the scenario did not plan.
const FAULT: u64 = 100_000_000;
/// What the promises allow for getting over a paused process.
const AFTERMATH: u64 = 2_000_000_000;

/// In nanoseconds on the clients' clock.
pub struct Pauses {
    /// The times in which any core was withheld, in order, each with the length of all before it.
    any_core: Vec<(Range<u64>, u64)>,
    faults: Vec<Range<u64>>,
    longest: u64,
}

impl Pauses {
    pub fn new(mut pauses: Vec<Range<u64>>) -> Self {
        pauses.sort_by_key(|pause| pause.start);
        let mut any_core: Vec<(Range<u64>, u64)> = Vec::new();
        for pause in &pauses {
            match any_core.last_mut() {
                Some((last, _)) if pause.start <= last.end => last.end = last.end.max(pause.end),
                last => {
                    let before = last.map_or(0, |(last, before)| *before + length(last));
                    any_core.push((pause.clone(), before));
                }
            }
        }
        let longest = pauses.iter().map(length).max().unwrap_or(0);
        pauses.retain(|pause| length(pause) >= FAULT);
        Self { any_core, faults: pauses, longest }
    }

    fn withheld_before(&self, time: u64) -> u64 {
        let begun = self.any_core.partition_point(|(pause, _)| pause.start < time);
        let last = self.any_core[..begun].last();
        last.map_or(0, |(pause, before)| before + pause.end.min(time) - pause.start)
    }

    /// The time on a clock that stands still in every pause.
    fn net(&self, time: u64) -> u64 {
        time - self.withheld_before(time)
    }

    fn net_span(&self, span: &Range<u64>) -> Range<u64> {
        self.net(span.start)..self.net(span.end)
    }

    pub fn report(&self, figures: &mut Figures) {
        figures.add("host.withheld_ms", millis(self.withheld_before(u64::MAX)));
        figures.add("host.longest_pause_ms", millis(self.longest));
    }

    /// `watched` has the figures that do not come from the clients, such as `moves`. They have
    /// no times, so after a fault of the host's they say nothing, and are left out.
    pub fn discount(&self, log: &Log, timeline: &Timeline, watched: &Figures) -> Figures {
        // A deadline of a few milliseconds has run on in the pause.
        let is_fair = |it: &&Batch| {
            it.kind.is_patient() || self.withheld_before(it.call) == self.withheld_before(it.end)
        };
        let batch = |it: &Batch| Batch { call: self.net(it.call), end: self.net(it.end), ..*it };
        let sweep = |it: &Sweep| Sweep { call: self.net(it.call), end: self.net(it.end), ..*it };
        let nodes = log.batches.iter().map(|batch| batch.node + 1).max().unwrap_or(0);
        let log = Log {
            batches: log.batches.iter().filter(is_fair).map(batch).collect(),
            sweeps: log.sweeps.iter().map(sweep).collect(),
            bytes_put: log.bytes_put,
            ..Log::default()
        };

        let unplanned = self.faults.iter().flat_map(|fault| {
            (0..nodes).map(|node| Impairment {
                node,
                span: fault.start..fault.end + AFTERMATH,
                silent: true,
            })
        });
        let impairments = timeline.impairments.iter().cloned().chain(unplanned);
        let windows = timeline.windows.iter();
        let follows_no_fault = |span: &&Range<u64>| {
            self.faults.iter().all(|it| span.end < it.start || it.end + AFTERMATH < span.start)
        };
        let net_spans = |spans: &[Range<u64>]| spans.iter().map(|it| self.net_span(it)).collect();
        let timeline = Timeline {
            events: Vec::new(),
            faults: net_spans(&timeline.faults),
            impairments: impairments
                .map(|it| Impairment { span: self.net_span(&it.span), ..it })
                .collect(),
            windows: windows.map(|(name, span)| (name.clone(), self.net_span(span))).collect(),
            states: timeline.states.iter().map(|(name, spans)| (*name, net_spans(spans))).collect(),
            evictions: timeline.evictions.iter().filter(follows_no_fault).cloned().collect(),
        };
        let mut figures = if self.faults.is_empty() { watched.clone() } else { Figures::default() };
        figures.measure(&log, &timeline);
        figures
    }
}

fn length(span: &Range<u64>) -> u64 {
    span.end - span.start
}

/// The limits on time that were missed.
#[derive(Debug, Default, Serialize)]
pub struct Misses {
    #[serde(rename = "timing_misses")]
    pub late: Vec<String>,
    /// The host's pauses account for these.
    pub excused: Vec<String>,
    /// The pauses do not account for these, but the scenario names an open bug for each.
    pub expected: Vec<String>,
}

impl Misses {
    /// `discounted` is `None` if the host's pauses have left nothing to measure.
    pub fn judge(
        &mut self,
        name: &str,
        limit: Limit,
        [value, discounted]: [Option<f64>; 2],
        known_issue: Option<&KnownIssue>,
    ) {
        let Some(mut miss) = limit.complaint(name, value) else { return };
        if value.is_none() {
            return self.late.push(miss);
        }
        let Some(rest) = discounted else {
            return self.excused.push(format!("{miss}; the host's pauses left nothing to judge"));
        };
        if discounted != value {
            miss = format!("{miss}; it is {rest} without the host's pauses");
        }
        match (limit.complaint(name, discounted), known_issue.filter(|it| rest <= it.up_to)) {
            (None, _) => self.excused.push(miss),
            (Some(_), Some(KnownIssue { page, .. })) => {
                self.expected.push(format!("{miss}; see {page}"))
            }
            (Some(_), None) => self.late.push(miss),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::Kind;

    const MS: u64 = 1_000_000;

    fn batch(kind: Kind, call: u64, end: u64, refused: u32) -> Batch {
        let (call, end) = (call * MS, end * MS);
        let (unknown, out_of_memory, data_loss, unanswered) = (0, 0, 0, 0);
        let served = 10 - refused;
        Batch {
            node: 0,
            kind,
            call,
            end,
            served,
            refused,
            unknown,
            out_of_memory,
            data_loss,
            unanswered,
        }
    }

    /// A run with a fault at 1 s that takes 2.1 s to get over, a late auction, two refusals and an eviction at 7 s.
    fn discounted(pauses: &[(u64, u64)]) -> [Option<f64>; 4] {
        let batches = vec![
            batch(Kind::Auctions, 100, 110, 10),
            batch(Kind::Auctions, 200, 202, 0),
            batch(Kind::Cold, 5000, 5010, 1),
            batch(Kind::Cold, 9000, 9010, 1),
        ];
        let sweeps = vec![Sweep { node: 0, call: 1010 * MS, end: 3100 * MS }];
        let mut timeline = Timeline::default();
        timeline.faults.push(1000 * MS..1001 * MS);
        timeline.evictions.push(7000 * MS..7250 * MS);
        let watched = Figures::default();
        let pauses = Pauses::new(pauses.iter().map(|(from, to)| from * MS..to * MS).collect());
        let figures =
            pauses.discount(&Log { batches, sweeps, ..Log::default() }, &timeline, &watched);
        ["recovery_ms", "late_share", "try_again", "evictions"].map(|name| figures.get(name))
    }

    #[test]
    fn a_miss_is_excused_only_if_it_is_none_without_the_pauses() {
        let late_and_excused = |value, discounted| {
            let mut misses = Misses::default();
            misses.judge("ms", Limit { min: None, max: Some(20.0) }, [value, discounted], None);
            (misses.late.len(), misses.excused.len())
        };
        assert_eq!(late_and_excused(Some(20.0), None), (0, 0));
        assert_eq!(late_and_excused(Some(30.0), Some(30.0)), (1, 0));
        assert_eq!(late_and_excused(Some(30.0), Some(21.0)), (1, 0));
        assert_eq!(late_and_excused(None, None), (1, 0));
        assert_eq!(late_and_excused(Some(30.0), Some(20.0)), (0, 1));
        assert_eq!(late_and_excused(Some(30.0), None), (0, 1));
    }

    #[test]
    fn a_known_issue_covers_only_a_measured_miss_that_no_pause_accounts_for() {
        let late_excused_expected = |values| {
            let mut misses = Misses::default();
            let issue = KnownIssue { page: "bug.md".into(), up_to: 100.0 };
            misses.judge("ms", Limit { min: None, max: Some(20.0) }, values, Some(&issue));
            [misses.late, misses.excused, misses.expected].map(|list| list.len())
        };
        assert_eq!(late_excused_expected([Some(20.0); 2]), [0, 0, 0]);
        assert_eq!(late_excused_expected([None; 2]), [1, 0, 0]);
        assert_eq!(late_excused_expected([Some(101.0); 2]), [1, 0, 0]);
        assert_eq!(late_excused_expected([Some(30.0), Some(20.0)]), [0, 1, 0]);
        assert_eq!(late_excused_expected([Some(30.0), Some(21.0)]), [0, 0, 1]);
    }

    #[test]
    fn pauses_at_other_times_excuse_nothing() {
        let as_run = [2100.0, 0.5, 2.0, 1.0].map(Some);
        assert_eq!(discounted(&[]), as_run);
        assert_eq!(discounted(&[(0, 99), (900, 999), (3100, 3199)]), as_run);
    }

    #[test]
    fn short_pauses_count_for_their_length_and_once_on_all_cores() {
        let pauses = [(990, 1020), (2000, 2050), (2010, 2020), (2040, 2060), (4990, 5005)];
        assert_eq!(discounted(&pauses), [2020.0, 0.5, 2.0, 1.0].map(Some));
    }

    #[test]
    fn a_hurried_batch_that_met_a_pause_is_left_out() {
        assert_eq!(discounted(&[(105, 108)]), [2100.0, 0.0, 2.0, 1.0].map(Some));
    }

    #[test]
    fn a_state_is_shorter_by_the_pauses_within_it_even_after_a_long_one() {
        let mut timeline = Timeline::default();
        timeline.states.insert("short_ms", vec![1000 * MS..2000 * MS, 3000 * MS..4500 * MS]);
        let short_ms = |pauses| {
            let pauses = Pauses::new(pauses);
            pauses.discount(&Log::default(), &timeline, &Figures::default()).get("short_ms")
        };
        assert_eq!(short_ms(Vec::new()), Some(2500.0));
        assert_eq!(short_ms(vec![1980 * MS..2900 * MS, 4000 * MS..4010 * MS]), Some(2470.0));
    }

    #[test]
    fn a_long_pause_excuses_its_aftermath_and_nothing_later() {
        assert_eq!(discounted(&[(4000, 4100)]), [2100.0, 0.5, 1.0, 1.0].map(Some));
        assert_eq!(discounted(&[(6000, 6100)]), [2100.0, 0.5, 2.0, 0.0].map(Some));
        assert_eq!(discounted(&[(7300, 7400)]), [2100.0, 0.5, 1.0, 1.0].map(Some));
    }
}
