//! What the stewards have counted.

use std::collections::BTreeSet;

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ShardId};
use hotshard_map::Survey;

use crate::state::{Kind, State};

/// The sum of one round's surveys.
#[derive(Debug, Default)]
pub(super) struct Findings {
    pub round: MapVersion,
    /// By segment id.
    live: Vec<u32>,
    /// By segment id: the steward that reported the most at once, and how much.
    movers: Vec<(u32, Incarnation)>,
    /// The shards that `live_bytes` counts. One that moved is counted again by its heir.
    shards: BTreeSet<ShardId>,
    pub live_bytes: u64,
    /// The part of that which was in the round's victims.
    pub moved_bytes: u64,
    /// How many segments had ever been opened when the round began.
    pub opened: u64,
}

impl Findings {
    /// For the round that has just begun. Only the segments that exist now can be judged by it.
    pub fn new(state: &State) -> Self {
        let moved_bytes = state.round.as_ref().map_or(0, |round| round.live_bytes);
        Self {
            opened: state.tally.segments_opened,
            round: state.map.version,
            live: vec![0; state.map.segments.len()],
            movers: vec![Default::default(); state.map.segments.len()],
            shards: BTreeSet::new(),
            live_bytes: 0,
            moved_bytes,
        }
    }

    pub fn add(&mut self, from: Incarnation, survey: &Survey) {
        for &(shard, bytes) in &survey.shards {
            self.live_bytes += if self.shards.insert(shard) { bytes } else { 0 };
        }
        for &(id, bytes) in &survey.live {
            if let Some(live) = self.live.get_mut(id.index()) {
                *live = live.saturating_add(bytes);
                self.movers[id.index()] = self.movers[id.index()].max((bytes, from));
            }
        }
    }

    /// Whether nearly every shard is in it. With less, full segments would look empty.
    pub fn complete(&self, state: &State) -> bool {
        // Tables that are out of reach count too: their records are as live as any.
        let indexed =
            state.census.count(|kind, homes| kind == Kind::Tables && homes.servers().count() > 0);
        self.shards.len() as u64 >= indexed - indexed / 16
    }

    /// Who would have to empty a segment. Unless shards have moved, one steward has all its records.
    pub fn mover(&self, id: SegmentId) -> Option<Incarnation> {
        self.movers.get(id.index()).map(|(_, steward)| *steward)
    }

    /// What was counted in a segment that is older than the round.
    pub fn seen(&self, id: SegmentId) -> u32 {
        self.live.get(id.index()).copied().unwrap_or(0)
    }

    /// The most that can be live in a sealed segment. One that was sealed after the round began may
    /// have been written after the survey.
    pub fn live(&self, id: SegmentId, state: &State) -> Option<u32> {
        let live = *self.live.get(id.index())?;
        (state.sealed_at[id.index()] <= self.round)
            .then(|| live.min(state.map.settings.segment_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_that_two_stewards_walk_counts_once() {
        let mut findings = Findings::default();
        for (steward, shards) in [(1, [0, 1]), (2, [1, 2])] {
            let (round, live) = (findings.round, vec![(SegmentId(0), 200)]);
            let shards = shards.map(|id| (ShardId(id), 100)).into();
            findings.add(Incarnation(steward), &Survey { round, shards, live, grown: 0 });
        }
        assert_eq!(findings.live_bytes, 300);
    }
}
