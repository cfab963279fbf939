//! The newest report of each member.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::Incarnation;
use hotshard_map::{Counters, LastIndex, Report};

use crate::clock::Awake;
use crate::view::View;

/// An older report says nothing of the present.
const FRESH: Duration = Duration::from_millis(350);

#[derive(Debug)]
pub(crate) struct Heard {
    pub report: Report,
    at: Awake,
}

impl Heard {
    /// What turns the report's counts into rates.
    pub fn per_second(&self) -> f32 {
        1e6 / self.report.micros.max(10_000) as f32
    }
}

#[derive(Debug, Default)]
pub(crate) struct Reports {
    heard: BTreeMap<Incarnation, Heard>,
    /// What all members have counted since this coordinator came to lead, and the earlier ids that may still be young.
    pub totals: Counters,
}

impl Reports {
    pub fn record(&mut self, from: Incarnation, report: Report, now: Awake) {
        if let Some(last) = self.heard.get(&from) {
            let new = report.counters.zip(&last.report.counters, u64::saturating_sub);
            self.totals = self.totals.zip(&new, u64::wrapping_add);
        } else if report.has_young_ids {
            let Counters { ids_taken, id_seconds, .. } = report.counters;
            let earlier = Counters { ids_taken, id_seconds, ..Counters::default() };
            self.totals = self.totals.zip(&earlier, u64::wrapping_add);
        }
        self.heard.insert(from, Heard { report, at: now });
    }

    pub fn follow(&mut self, view: View) {
        self.heard.retain(|id, _| view.state.may_propose(*id));
    }

    pub fn last(&self, id: Incarnation) -> Option<&Report> {
        self.heard.get(&id).map(|heard| &heard.report)
    }

    pub fn last_indexes(&self, id: Incarnation) -> impl Iterator<Item = LastIndex> {
        self.last(id).into_iter().flat_map(|report| &report.last_indexes).copied()
    }

    pub fn is_fresh(&self, id: Incarnation, now: Awake) -> bool {
        self.heard.get(&id).is_some_and(|heard| now - heard.at <= FRESH)
    }

    pub fn fresh(&self, now: Awake) -> impl Iterator<Item = (Incarnation, &Heard)> {
        self.heard.iter().filter(move |(_, heard)| now - heard.at <= FRESH).map(|(id, h)| (*id, h))
    }
}
