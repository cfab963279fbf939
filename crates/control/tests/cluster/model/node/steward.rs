//! A model node's log, its part in cleaning rounds, and the repair of its tables.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{BatchNumber, Incarnation, MapVersion, SegmentId, ShardId};
use hotshard_format::time::Moment;
use hotshard_map::{Change, Counters, Map, Pacer, Proposal, SegmentState, Space, Survey};
use rand::RngExt;
use rand_distr::{Distribution, Poisson};

use super::super::{STEP, World};

const OPEN: usize = 3;
/// This many changes that a stale table misses take the room of one record.
const MISSED_FOR_RECORD: u32 = 16;
/// The least and the most time that a walk takes, apart from its relocations.
const WALK_SECONDS: (f64, f64) = (0.01, 0.1);
/// The least and the most bytes that are relocated in a second. The most is 400,000 records.
const RELOCATION_RATES: (f64, f64) = (12e6, 150e6);

struct Walk {
    round: MapVersion,
    /// The share of it that is left, and the records that it had to move at first.
    left: f64,
    found: usize,
    searched: u32,
    shards: Vec<ShardId>,
    to_move: Vec<usize>,
    survey: Option<Survey>,
}

#[derive(Default)]
pub struct Steward {
    pub shards: BTreeSet<ShardId>,
    pub counters: Counters,
    pub is_stuck: bool,
    pub shortest_walk: Duration,
    /// The steps of its search for an awaited slot's record in each round, and how many of them it can take.
    pub search: (u32, u32),
    /// With the number of records in each.
    open: BTreeMap<(MapVersion, SegmentId), u32>,
    /// Those of them that hold missed changes, and how many changes were missed.
    kept: BTreeSet<(MapVersion, SegmentId)>,
    missed: u32,
    walk: Option<Walk>,
    cleaned: (MapVersion, BTreeSet<ShardId>),
    pacer: Pacer,
    /// In segments, since the last step.
    stored: f64,
    unwritten: Option<Vec<usize>>,
}

fn has_room(id: SegmentId, used: u32, map: &Map, world: &World) -> bool {
    used < world.records.per_segment() && map.is_whole(&map.segment(id).unwrap().replicas)
}

impl Steward {
    pub fn has_log(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn close(&mut self, segments: &[(SegmentId, MapVersion)]) {
        for &(id, born) in segments {
            self.open.entry((born, id)).and_modify(|used| *used = u32::MAX);
        }
    }

    pub fn see(&mut self, change: &Change, me: Option<Incarnation>) {
        match change {
            Change::Shard(id, row) if Some(row.placement.steward) == me => {
                let is_new = self.shards.insert(*id);
                self.unwritten.take_if(|_| is_new);
            }
            Change::Shard(id, _) => _ = self.shards.remove(id),
            Change::Segment(id, Some(row)) if Some(row.state) == me.map(SegmentState::Open) => {
                self.open.entry((row.born, *id)).or_insert(0);
            }
            Change::Segment(id, Some(row)) => _ = self.open.remove(&(row.born, *id)),
            _ => {}
        }
    }

    pub fn see_all(&mut self, map: &Map, me: Option<Incarnation>) {
        map.all_shards().for_each(|(id, row)| self.see(&Change::Shard(id, row.clone()), me));
        map.all_segments()
            .for_each(|(id, row)| self.see(&Change::Segment(id, Some(row.clone())), me));
    }

    pub fn step(
        &mut self,
        me: Incarnation,
        map: &Map,
        now: Moment,
        beat: bool,
        world: &mut World,
        proposals: &mut Vec<Proposal>,
    ) -> Option<Survey> {
        let survey = self.clean(map, now, beat, world, proposals);
        self.put(map, world);
        let (usable, closed): (Vec<_>, Vec<_>) =
            self.open.iter().partition(|((_, id), used)| has_room(*id, **used, map, world));
        if !closed.is_empty() && !world.records.seals_wait {
            let those = |kept| {
                let listed = closed.iter().filter(|(key, _)| self.kept.contains(key) == kept);
                listed.map(|((born, id), _)| (*id, *born)).collect::<Vec<_>>()
            };
            let (trim, segments) = (BatchNumber(now.0), those(true));
            proposals.extend((!segments.is_empty()).then_some(Proposal::Seal { trim, segments }));
            proposals.push(Proposal::SealPlain { trim, segments: those(false) });
        }
        let most = if world.records.huge && world.records.loading { 16 * OPEN } else { OPEN };
        let wanted = if map.packed.is_some() { 1 } else { most + world.records.extra_spares };
        if usable.len() < wanted
            && map.members[&me].applicant.index_budget > 0
            && (beat || !closed.is_empty())
        {
            let avoid = vec![None; wanted - usable.len()];
            proposals.push(Proposal::Allocate { ordinal: map.members[&me].allocations, avoid });
        }
        if beat {
            proposals.extend(self.shards.iter().filter_map(|id| repair(*id, map, world)));
        }
        survey
    }

    fn append(&mut self, key: usize, map: &Map, world: &mut World) -> bool {
        let Some((born, id)) = self.take_room(false, map, world) else { return false };
        world.records.homes[key] = Some((id, born));
        if map.shards[key % map.shards.len()].tables.stale.is_empty() {
            return true;
        }
        if self.missed.is_multiple_of(MISSED_FOR_RECORD) {
            let segment = self.take_room(true, map, world);
            self.kept.extend(segment);
        }
        self.missed += 1;
        true
    }

    /// Takes the room of one record. Records and missed changes share a segment only if they must.
    fn take_room(
        &mut self,
        missed: bool,
        map: &Map,
        world: &World,
    ) -> Option<(MapVersion, SegmentId)> {
        let rank = |key, used| match self.kept.contains(key) {
            true => {
                if missed {
                    0
                } else {
                    2
                }
            }
            false => 1 + u32::from(missed && used > 0),
        };
        let fit = self.open.iter_mut().filter(|((_, id), used)| has_room(*id, **used, map, world));
        let (key, used) = fit.min_by_key(|(key, used)| rank(*key, **used))?;
        *used += 1;
        Some(*key)
    }

    fn put(&mut self, map: &Map, world: &mut World) {
        let due = Poisson::new(world.records.put_rate * STEP.as_secs_f64());
        for _ in 0..due.map_or(0, |due| due.sample(&mut world.random) as u64) {
            let Some(key) = self.next_key(map, world) else { continue };
            if key < world.records.cold {
                continue;
            }
            self.counters.writes += 1;
            match map.globals.space {
                // New keys go on too, as if the word were late, so that a pool can fill.
                Space::Ample | Space::Crowded if self.append(key, map, world) => {
                    world.records.puts += 1;
                    self.stored += 1.0 / f64::from(world.records.per_segment());
                    self.counters.stored_bytes += u64::from(crate::model::RECORD_BYTES);
                }
                Space::Full => world.records.refused += 1,
                _ => world.records.held += 1,
            }
        }
    }

    fn next_key(&mut self, map: &Map, world: &mut World) -> Option<usize> {
        let records = &world.records;
        if records.loading {
            let mine = || self.shards.iter().flat_map(|id| records.keys_of(*id, map)).collect();
            let unwritten = self.unwritten.get_or_insert_with(mine);
            while unwritten.pop_if(|key| records.homes[*key].is_some()).is_some() {}
            return unwritten.last().copied();
        }
        self.unwritten = None;
        let shard =
            *self.shards.iter().nth(world.random.random_range(0..self.shards.len().max(1)))?;
        let count = records.keys_of(shard, map).count();
        records.keys_of(shard, map).nth(world.random.random_range(0..count.max(1)))
    }

    fn clean(
        &mut self,
        map: &Map,
        now: Moment,
        beat: bool,
        world: &mut World,
        proposals: &mut Vec<Proposal>,
    ) -> Option<Survey> {
        let scale = map.shards.len() as f64 / self.shards.len().max(1) as f64;
        self.pacer.follow(&map.globals, std::mem::take(&mut self.stored) * scale, now);
        self.walk.take_if(|walk| Some(walk.round) != map.globals.round);
        let round = map.globals.round?;
        if self.cleaned.0 != round {
            self.cleaned = (round, BTreeSet::new());
        }
        let Some(mut walk) = self.walk.take() else {
            self.cleaned.1.retain(|id| self.shards.contains(id));
            if beat {
                proposals.push(Proposal::Cleaned {
                    round,
                    shards: self.cleaned.1.iter().copied().collect(),
                });
            }
            let shards: Vec<ShardId> = self.shards.difference(&self.cleaned.1).copied().collect();
            self.walk = (!shards.is_empty()).then(|| Walk::new(round, shards, map, world));
            return None;
        };
        if walk.searched < self.search.0 {
            if walk.searched < self.search.1 {
                walk.searched += 1;
                self.counters.search_steps += 1;
            }
            self.walk = Some(walk);
            return None;
        }
        self.relocate(&mut walk, map, world);
        if let Some(key) = walk.to_move.last().filter(|_| beat) {
            // The keys are in the order of their shards, and are moved from the last.
            let done = walk.shards.iter().filter(|id| id.index() > key % map.shards.len());
            proposals.push(Proposal::Cleaned { round, shards: done.copied().collect() });
        }
        if !walk.to_move.is_empty() || walk.left > 0.0 {
            let is_late = self.pacer.is_late(walk.left) || !map.globals.space.has_room();
            let survey = (beat && is_late).then(|| walk.tell_emptied(map, world, proposals));
            self.walk = Some(walk);
            return survey.flatten();
        }
        self.cleaned.1.extend(&walk.shards);
        proposals.push(Proposal::Cleaned { round, shards: walk.shards });
        walk.survey
    }

    fn relocate(&mut self, walk: &mut Walk, map: &Map, world: &mut World) {
        let bytes = walk.found as f64 * f64::from(world.records.bytes());
        let slowest = 1.0 / (WALK_SECONDS.1 + bytes / RELOCATION_RATES.0);
        let fastest = 1.0 / (WALK_SECONDS.0 + bytes / RELOCATION_RATES.1);
        let least = if map.globals.space == Space::Ample { slowest } else { fastest };
        let keys = &mut walk.to_move;
        // A walk that is held up by a record does not run ahead.
        walk.left = walk.left.max((keys.len() as f64 - 1.0) / walk.found.max(1) as f64);
        let scale = map.shards.len() as f64 / walk.shards.len() as f64;
        let moves = scale * bytes / f64::from(map.settings.segment_bytes);
        let speed =
            self.pacer.speed(walk.left, moves, std::time::Duration::ZERO).clamp(least, fastest);
        walk.left -= speed.min(1.0 / self.shortest_walk.as_secs_f64()) * STEP.as_secs_f64();
        let later = (walk.left * walk.found as f64) as usize;
        keys.retain(|key| *key < world.records.homes.len());
        while let Some(&key) = keys[later.min(keys.len())..].last() {
            let home = world.records.homes[key].and_then(|(id, _)| map.segment(id));
            if let Some(home) = home.filter(|row| row.state == SegmentState::Victim) {
                if self.is_stuck
                    || !home.replicas.iter().any(|replica| map.servers[&replica.server].up)
                {
                    return;
                } else if self.append(key, map, world) {
                    world.records.moved += 1;
                    self.counters.relocations += 1;
                } else {
                    return;
                }
            }
            keys.pop();
        }
    }
}

impl Walk {
    fn new(round: MapVersion, shards: Vec<ShardId>, map: &Map, world: &World) -> Self {
        let (mut live, mut to_move) = (BTreeMap::new(), Vec::new());
        let mut sums = BTreeMap::from_iter(shards.iter().map(|id| (*id, 0)));
        let keys = |&id| world.records.keys_of(id, map).map(move |key| (id, key));
        for (shard, key) in shards.iter().flat_map(keys) {
            let Some((id, _)) = world.records.homes[key] else { continue };
            *sums.entry(shard).or_insert(0) += u64::from(world.records.bytes());
            if map.segment(id).is_some_and(|row| row.state == SegmentState::Victim) {
                to_move.push(key);
            } else {
                *live.entry(id).or_insert(0) += world.records.bytes();
            }
        }
        let survey = Survey {
            round,
            shards: sums.into_iter().collect(),
            live: live.into_iter().collect(),
            grown: 0,
        };
        let found = to_move.len();
        Self { round, left: 1.0, found, searched: 0, shards, to_move, survey: Some(survey) }
    }

    /// The first call also gives the survey, with what is left in the victims.
    fn tell_emptied(
        &mut self,
        map: &Map,
        world: &World,
        proposals: &mut Vec<Proposal>,
    ) -> Option<Survey> {
        let victims = map.all_segments().filter(|(_, row)| row.state.is_victim());
        let mut left = BTreeMap::from_iter(victims.map(|(id, _)| (id, 0)));
        for (id, _) in self.to_move.iter().filter_map(|key| *world.records.homes.get(*key)?) {
            left.entry(id).and_modify(|bytes| *bytes += world.records.bytes());
        }
        let victims = left.extract_if(.., |_, bytes| *bytes == 0).map(|(id, _)| id).collect();
        proposals.push(Proposal::Emptied {
            round: self.round,
            shards: self.shards.clone(),
            victims,
        });
        let mut survey = self.survey.take()?;
        survey.live.extend(left);
        Some(survey)
    }
}

/// The next step in rebuilding a shard's tables, if they are short of a replica .
fn repair(shard: ShardId, map: &Map, world: &World) -> Option<Proposal> {
    let row = &map.shards[shard.index()];
    let (epoch, placement) = (row.epoch, row.placement);
    match &row.draft {
        Some(draft)
            if !draft
                .replicas
                .iter()
                .chain(&row.tables.replicas)
                .all(|it| world.reaches(it, map)) =>
        {
            None
        }
        Some(draft) => Some(Proposal::EndEpoch {
            shard,
            epoch,
            placement,
            adopt: Some(draft.born),
            sees_table: None,
            start: 0,
            fed: Default::default(),
        }),
        None if map.is_whole(&row.tables.replicas) || map.stranded(shard).is_some() => None,
        None => Some(Proposal::Draft { shard, epoch, buckets: row.tables.buckets }),
    }
}
