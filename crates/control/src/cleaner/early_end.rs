//! Ends a round without the victims that its late stewards have yet to empty.
//!
//! The other victims are then freed, and the other stewards get new ones. What is left is cheaper than
//! before, so the next round takes it again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, SegmentId, ShardId};
use hotshard_map::Proposal;
use tracing::debug;

use super::Cleaner;
use crate::clock::Awake;
use crate::command::Step;
use crate::state::Round;
use crate::view::View;

/// While most stewards are at work, a round ends early only if that gains this share of what it was to gain.
const ENOUGH: f64 = 0.5;
/// The least time between two looks, each of which may go over all shards.
const LOOK: Duration = Duration::from_millis(30);

/// The last [`Proposal::Emptied`] of each late steward.
#[derive(Debug, Default)]
pub(super) struct Late {
    stewards: BTreeMap<Incarnation, (Vec<ShardId>, Vec<SegmentId>)>,
    next_look: Awake,
}

impl Late {
    /// The stewards that the round waits for, if each has spoken for all its pending shards.
    fn awaited(&self, round: &Round, view: View) -> Option<BTreeSet<Incarnation>> {
        let steward_of = |id: &ShardId| {
            let steward = view.map.shards[id.index()].placement.steward;
            self.stewards.get(&steward)?.0.binary_search(id).ok().map(|_| steward)
        };
        let all: BTreeSet<_> = round.pending.iter().map(steward_of).collect::<Option<_>>()?;
        all.iter().all(|&steward| view.state.may_propose(steward)).then_some(all)
    }
}

impl Cleaner {
    /// Keeps back a proposal that would end the round early, and passes any other on.
    pub fn unless_early(&mut self, from: Incarnation, proposal: Proposal) -> Option<Proposal> {
        let Proposal::Emptied { round, shards, victims } = proposal else { return Some(proposal) };
        let running = self.running.as_mut().filter(|it| it.round == round)?;
        running.late.stewards.insert(from, (shards, victims));
        None
    }

    pub(super) fn end_early(&mut self, round: &Round, view: View) -> Option<Vec<Step>> {
        let owed = self.owed(view) as f64;
        let running = self.running.as_mut().filter(|it| it.late.next_look <= view.awake)?;
        let late = &mut running.late;
        late.next_look = view.awake + LOOK;
        let awaited = late.awaited(round, view)?;
        let mut freed = round.victims.clone();
        for (_, emptied) in awaited.iter().map(|steward| &late.stewards[steward]) {
            freed.retain(|id| emptied.binary_search(id).is_ok());
        }
        let (freed, all) = (freed.len(), round.victims.len());
        let live = round.live_bytes as f64 / f64::from(view.map.settings.segment_bytes);
        let (gain, planned) = (freed as f64 - (live - owed), all as f64 - live);
        let most_are_idle = 2 * round.pending.len() <= view.map.shards.len();
        let enough = if most_are_idle { 1.0 } else { (planned * ENOUGH).max(1.0) };
        if freed < all && gain < enough {
            return None;
        }
        debug!(freed, all, late = awaited.len(), "ending a cleaning round early");
        self.planned.promised = None;
        let told = std::mem::take(&mut late.stewards).into_iter();
        let steps =
            told.filter(|(from, _)| awaited.contains(from)).map(|(from, (shards, victims))| {
                Step::Proposal(from, Proposal::Emptied { round: running.round, shards, victims })
            });
        let steps = steps.collect();
        if most_are_idle {
            self.slow = awaited;
        }
        Some(steps)
    }
}
