//! Whether cleaning can end a shortage of space, or the pool is full.
//!
//! The findings say what cleaning should gain, but records may pack worse than their sizes suggest.
//! So a shortage also learns from batches that gain nothing. Those can have other causes, and what
//! was learnt is therefore put to the test again and again, and forgotten when the pool changes.
//!
//! The findings also take each segment that was open during their survey for a full one. In a crowded
//! pool those can hold all the room that there is, so it is not called full before they are sealed.
//! Nor is it while the ids that have filled it are about to go. No pool is called full on findings that
//! leave a sealed segment out, or may count the records of a shard that has moved twice.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ServerId};
use hotshard_format::seen::Seen;
use hotshard_format::time::REMEMBER_IDS_FOR;
use hotshard_map::{Counters, SegmentState};

use super::crowding::{densest, is_crowded_but_fits};
use super::victims::Candidate;
use super::{Cleaner, DENSE};
use crate::clock::Awake;
use crate::pool::{Supply, usable};
use crate::view::View;

/// How far the densest segment that is cleaned falls at a time, and how far in all.
const STEP: f64 = 0.1;
const LEAST_DENSE: f64 = DENSE / 2.0;
/// The first and the longest wait before denser segments are tried again.
const RETRY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
/// How long stewards get to seal their surplus segments, and how much longer while the map still shows some.
const SEALING: Duration = Duration::from_secs(1);
const SLOW_SEALING: Duration = Duration::from_secs(10);
/// Ids age by a count that runs slow, so they stay for up to this many times as long as they must.
const OVERSTAY: f64 = 1.25;

/// The findings show too little room, though the live data should fit.
#[derive(Clone, Copy, Debug)]
enum Doubt {
    SealingUntil(Awake),
    /// The next survey decides.
    Settling,
}

/// A spell in which puts are stopped, so that the free space shows what cleaning really gains.
#[derive(Debug)]
pub(super) struct Shortage {
    pub since: Awake,
    /// Cleaning cannot end it.
    pub hopeless: bool,
    doubt: Option<Doubt>,
    /// The last findings show too little room, but may have counted too much.
    pub needs_recount: bool,
    /// Segments with more than this share live are left alone for now.
    pub dense: f64,
    /// The lowest that `dense` has been. The pool stays full while denser segments are tried again.
    learnt: f64,
    /// When to try them, and the wait after that.
    retry: (Awake, Duration),
    /// Only later surveys count, and only while these are the usable servers.
    began: MapVersion,
    servers: Vec<ServerId>,
    best_free: f64,
    /// What finished batches should have gained since `best_free` was reached.
    promised: f64,
}

fn usable_servers(view: View) -> impl Iterator<Item = ServerId> {
    view.map.servers.iter().filter(|(_, row)| usable(row)).map(|(id, _)| *id)
}

/// Whether a segment was sealed or a shard has moved since this survey began.
fn is_blurred(survey: MapVersion, view: View) -> bool {
    let mut sealed = view.map.all_segments().filter(|(_, row)| row.state == SegmentState::Sealed);
    sealed.any(|(id, _)| view.state.sealed_at[id.index()] > survey)
        || view.map.shards.iter().any(|row| row.handed_over > survey)
}

/// Each steward's open segments but for its newest, by their births.
fn all_but_newest(view: View) -> BTreeMap<Incarnation, Vec<(SegmentId, MapVersion)>> {
    let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (id, row) in view.map.all_segments() {
        if let SegmentState::Open(writer) = row.state {
            all.entry(writer).or_default().push((id, row.born));
        }
    }
    all.retain(|_, open| {
        open.sort_by_key(|(_, born)| *born);
        open.pop();
        !open.is_empty()
    });
    all
}

impl Shortage {
    pub fn new(supply: Supply, view: View) -> Self {
        Self {
            since: view.awake,
            hopeless: false,
            doubt: None,
            needs_recount: false,
            dense: densest(view),
            learnt: densest(view),
            retry: (view.awake, RETRY.0),
            began: view.map.version,
            servers: usable_servers(view).collect(),
            best_free: supply.soon_free as f64,
            promised: 0.0,
        }
    }

    /// Starts afresh if the pool has changed, or is `unsettled` and about to.
    pub fn follow(&mut self, unsettled: bool, supply: Supply, view: View) {
        if unsettled || !usable_servers(view).eq(self.servers.iter().copied()) {
            *self = Self { since: self.since, ..Self::new(supply, view) };
        }
    }

    /// Takes in a finished batch that was planned to gain this many segments.
    pub fn learn(&mut self, gain: f64, supply: Supply, view: View) {
        let free = supply.soon_free as f64;
        self.promised += gain;
        // Each member may have opened a segment that it has yet to fill.
        let broken = self.promised > view.map.members.len() as f64 + 1.0;
        if free <= self.best_free && broken {
            self.dense = (self.dense - STEP).max(LEAST_DENSE);
            self.learnt = self.learnt.min(self.dense);
            self.retry.0 = view.awake + self.retry.1;
        }
        if free > self.best_free || broken {
            (self.best_free, self.promised) = (free, 0.0);
        }
    }

    /// Judges by the candidates that the findings of this survey give. No victim may be queued.
    pub fn judge(
        &mut self,
        all: &[Candidate],
        survey: MapVersion,
        supply: Supply,
        ids_will_go: bool,
        view: View,
    ) {
        if survey > self.began {
            let paying = all.iter().filter(|each| each.pays(self.learnt));
            let gain: f64 = paying.map(Candidate::gain).sum();
            // What is moved first fills the open segments, which are half empty on average. So while
            // cleaning can still free a segment, a near miss is left for it to settle.
            let is_open = gain >= 1.0 && !self.hopeless;
            let room = if is_open { view.state.crew.stewards as f64 / 2.0 } else { 0.0 };
            let falls_short = supply.soon_free as f64 + gain + room < supply.reserve as f64 + 1.0;
            let is_exact = view.stock.found().is_some_and(|found| found.is_exact);
            self.needs_recount =
                falls_short && !self.hopeless && (!is_exact || is_blurred(survey, view));
            self.hopeless = falls_short
                && !self.needs_recount
                && (self.hopeless || self.confirm(supply, ids_will_go, view));
        }
        if self.dense < densest(view) && view.awake >= self.retry.0 {
            (self.dense, self.retry.1) = (densest(view), (self.retry.1 * 2).min(RETRY.1));
        }
    }

    /// Takes in findings that show too little room, and says whether to believe them.
    fn confirm(&mut self, supply: Supply, ids_will_go: bool, view: View) -> bool {
        self.doubt = match self.doubt {
            _ if !is_crowded_but_fits(supply, ids_will_go, view) => None,
            None => Some(Doubt::SealingUntil(view.awake + SEALING)),
            Some(Doubt::SealingUntil(end)) if view.awake < end || ids_will_go => self.doubt,
            Some(Doubt::SealingUntil(end))
                if view.awake < end + SLOW_SEALING && !all_but_newest(view).is_empty() =>
            {
                self.doubt
            }
            Some(Doubt::SealingUntil(_)) => {
                self.began = view.map.version;
                Some(Doubt::Settling)
            }
            Some(Doubt::Settling) => None,
        };
        self.doubt.is_none()
    }
}

impl Cleaner {
    pub(super) fn follow_ids(&mut self, totals: &Counters, view: View) {
        let each = u64::from(view.map.settings.segment_bytes) / size_of::<Seen>() as u64;
        let memory = (totals.id_seconds / totals.ids_taken.max(1)).min(u32::MAX.into());
        // Ids that are remembered for longer than usual count as if they came that much later.
        let longer = Duration::from_secs(memory).saturating_sub(REMEMBER_IDS_FOR);
        self.ids.follow(totals.ids_taken / each.max(1), view.awake + longer.mul_f64(OVERSTAY));
    }

    /// Whether ids have lately filled a segment, which comes back when they are forgotten.
    pub(super) fn ids_will_go(&self, view: View) -> bool {
        self.ids.value > 0 && view.awake < self.ids.since + REMEMBER_IDS_FOR.mul_f64(OVERSTAY)
    }

    pub(super) fn doubts_verdict(&self) -> bool {
        self.shortage.as_ref().is_some_and(|shortage| shortage.doubt.is_some())
    }

    /// The open segments that stewards should close to settle a doubt: all but the newest of each.
    pub fn surplus(&self, view: View) -> BTreeMap<Incarnation, Vec<(SegmentId, MapVersion)>> {
        let is_wanted = self.doubts_verdict() && view.map.packed.is_some();
        if is_wanted { all_but_newest(view) } else { BTreeMap::new() }
    }
}
