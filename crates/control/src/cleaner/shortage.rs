//! Whether cleaning can end a shortage of space, or the pool is full.
//!
//! The findings say what cleaning should gain, but records may pack worse than their sizes suggest.
//! So a shortage also learns from rounds that gain nothing. Those can have other causes, and what
//! was learnt is therefore put to the test again and again, and forgotten when the pool changes.

use std::time::Duration;

use hotshard_format::ids::{MapVersion, ServerId};

use super::DENSE;
use super::crowding::densest;
use super::victims::Candidate;
use crate::clock::Awake;
use crate::leader::View;
use crate::pool::{Supply, usable};

/// How far the densest segment that is cleaned falls at a time, and how far in all.
const STEP: f64 = 0.1;
const LEAST_DENSE: f64 = DENSE / 2.0;
/// The first and the longest wait before denser segments are tried again.
const RETRY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));

/// A spell in which puts are stopped, so that the free space shows what cleaning really gains.
#[derive(Debug)]
pub(super) struct Shortage {
    pub since: Awake,
    /// Cleaning cannot end it.
    pub hopeless: bool,
    /// Segments with more than this share live are left alone for now.
    pub dense: f64,
    /// The lowest that `dense` has been. The pool stays full while denser segments are tried again.
    learnt: f64,
    /// When to try them, and the wait after that.
    retry: (Awake, Duration),
    /// Only later rounds count, and only while these are the usable servers.
    began: MapVersion,
    servers: Vec<ServerId>,
    best_free: f64,
    /// What finished rounds should have gained since `best_free` was reached.
    promised: f64,
}

fn usable_servers(view: View) -> impl Iterator<Item = ServerId> {
    view.map.servers.iter().filter(|(_, row)| usable(row)).map(|(id, _)| *id)
}

impl Shortage {
    pub fn new(supply: Supply, view: View) -> Self {
        Self {
            since: view.awake,
            hopeless: false,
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

    /// Takes in a finished round that was planned to gain this many segments.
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

    /// Judges by the candidates that the findings of this round give.
    pub fn judge(&mut self, all: &[Candidate], round: MapVersion, supply: Supply, view: View) {
        if round > self.began {
            let paying = all.iter().filter(|each| each.pays(self.learnt));
            let gain: f64 = paying.map(Candidate::gain).sum();
            self.hopeless = supply.soon_free as f64 + gain < supply.reserve as f64 + 1.0;
        }
        if self.dense < densest(view) && view.awake >= self.retry.0 {
            (self.dense, self.retry.1) = (densest(view), (self.retry.1 * 2).min(RETRY.1));
        }
    }
}
