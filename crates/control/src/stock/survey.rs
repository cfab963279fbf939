//! What the stewards have counted.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ShardId};
use hotshard_map::Survey;

use crate::state::{Kind, State};

/// The sum of the answers to one survey.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    /// The version in which it began.
    pub name: MapVersion,
    /// It counts no records of shards that had left their stewards by then.
    pub is_exact: bool,
    /// What each steward has told.
    parts: BTreeMap<Incarnation, Vec<(SegmentId, u32)>>,
    /// By segment id.
    live: Vec<u32>,
    /// By segment id: the steward that reported the most at once, and how much.
    movers: Vec<(u32, Incarnation)>,
    /// The shards that `live_bytes` counts. One that moved is counted again by its heir.
    shards: BTreeSet<ShardId>,
    pub live_bytes: u64,
    /// How many segments had ever been opened when it began.
    pub opened: u64,
}

impl Findings {
    /// For the survey that has just begun. Only the segments that exist now can be judged by it.
    pub fn new(state: &State) -> Self {
        Self {
            opened: state.tally.segments_opened,
            name: state.map.version,
            is_exact: state.map.globals.cleaning.is_exact,
            parts: BTreeMap::new(),
            live: vec![0; state.map.segments.len()],
            movers: vec![Default::default(); state.map.segments.len()],
            shards: BTreeSet::new(),
            live_bytes: 0,
        }
    }

    pub fn add(&mut self, from: Incarnation, survey: &Survey) {
        for &(shard, bytes) in &survey.shards {
            self.live_bytes += if self.shards.insert(shard) { bytes } else { 0 };
        }
        self.parts.entry(from).or_default().extend(&survey.live);
        for &(id, bytes) in &survey.live {
            if let Some(live) = self.live.get_mut(id.index()) {
                *live = live.saturating_add(bytes);
                self.movers[id.index()] = self.movers[id.index()].max((bytes, from));
            }
        }
    }

    /// How many shards it lacks, and of how many.
    pub fn missing(&self, state: &State) -> (u64, u64) {
        // Tables that are out of reach count too: their records are as live as any.
        let indexed = state.census.total(Kind::Tables)
            - state.census.count_short(&state.map, |kind, homes| {
                kind == Kind::Tables && homes.servers().count() == 0
            });
        (indexed.saturating_sub(self.shards.len() as u64), indexed)
    }

    /// Whether nearly every shard is in it. With less, full segments would look empty.
    pub fn is_usable(&self, state: &State) -> bool {
        let (missing, all) = self.missing(state);
        missing <= all / 16
    }

    /// Who would have to empty a segment. Unless shards have moved, one steward has all its records.
    pub fn mover(&self, id: SegmentId) -> Option<Incarnation> {
        self.movers.get(id.index()).filter(|(bytes, _)| *bytes > 0).map(|(_, steward)| *steward)
    }

    /// The bytes that these stewards have in each segment, by its id. It is empty if they are none.
    pub fn held_by(&self, stewards: &BTreeSet<Incarnation>) -> Vec<u32> {
        let mut held = vec![0_u32; if stewards.is_empty() { 0 } else { self.live.len() }];
        for (id, bytes) in stewards.iter().filter_map(|id| self.parts.get(id)).flatten() {
            held.get_mut(id.index()).into_iter().for_each(|sum| *sum = sum.saturating_add(*bytes));
        }
        held
    }

    /// What was counted in a segment that is older than the survey.
    pub fn seen(&self, id: SegmentId) -> u32 {
        self.live.get(id.index()).copied().unwrap_or(0)
    }

    /// The most that can be live in a sealed segment. One that was sealed after the survey began may
    /// have been written after it was counted.
    pub fn live(&self, id: SegmentId, state: &State) -> Option<u32> {
        let live = *self.live.get(id.index())?;
        (state.sealed_at[id.index()] <= self.name)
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
            let (name, live) = (findings.name, vec![(SegmentId(0), 200)]);
            let shards = shards.map(|id| (ShardId(id), 100)).into();
            findings.add(Incarnation(steward), &Survey { name, shards, live, grown: 0 });
        }
        assert_eq!(findings.live_bytes, 300);
    }
}
