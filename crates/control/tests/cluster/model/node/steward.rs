//! A model node's log, its part in cleaning, and the repair of its tables.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{BatchNumber, Incarnation, MapVersion, SegmentId, ShardId};
use hotshard_format::time::Moment;
use hotshard_map::{Change, Counters, Map, Proposal, SegmentState, Space, Survey};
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
/// A record here stands for many of this size.
const USUAL_RECORD: u64 = 400;
const OVERDUE: Duration = Duration::from_millis(200);

struct Pass {
    as_of: MapVersion,
    /// The share of it that is left, and the records that it had to move at first.
    left: f64,
    found: usize,
    steps: u32,
    wait: Duration,
    searched: u32,
    victims: BTreeSet<SegmentId>,
    to_move: Vec<usize>,
}

#[derive(Default)]
pub struct Steward {
    pub shards: BTreeSet<ShardId>,
    pub counters: Counters,
    pub is_stuck: bool,
    /// The least time that a whole pass takes.
    pub slowness: Duration,
    /// What each pass waits for, and what one with a new shard does.
    pub waits: (Duration, Duration),
    has_new_shard: bool,
    /// The most records that it relocates in a second.
    pub most_moved: Option<f64>,
    /// The steps of its search for an awaited slot's record in each pass, and how many of them it can take.
    pub search: (u32, u32),
    /// With the number of records in each.
    open: BTreeMap<(MapVersion, SegmentId), u32>,
    /// Those of them that hold missed changes, and how many changes were missed.
    kept: BTreeSet<(MapVersion, SegmentId)>,
    missed: u32,
    pass: Option<Pass>,
    /// The map and the victims of the last pass, and whether something was not in that.
    cleaned: (MapVersion, Vec<SegmentId>),
    is_wanted: bool,
    /// The last survey, and the shards that it has answered that for.
    surveyed: (MapVersion, BTreeSet<ShardId>),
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
                self.is_wanted |= is_new;
                self.has_new_shard |= is_new;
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
        let survey = self.clean(map, beat, world, proposals);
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
                    self.counters.records += u64::from(crate::model::RECORD_BYTES) / USUAL_RECORD;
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
        beat: bool,
        world: &mut World,
        proposals: &mut Vec<Proposal>,
    ) -> Option<Survey> {
        let cleaning = map.globals.cleaning;
        self.is_wanted |= self.pass.take_if(|pass| pass.as_of < cleaning.withdrawn).is_some();
        if beat && !self.cleaned.1.is_empty() {
            let (as_of, victims) = &mut self.cleaned;
            victims.retain(|id| map.segment(*id).is_some_and(|row| row.state.is_victim()));
            proposals.push(Proposal::Cleaned { as_of: *as_of, victims: victims.clone() });
        }
        let Some(mut pass) = self.pass.take() else {
            if std::mem::take(&mut self.is_wanted) || cleaning.queued > self.cleaned.0 {
                self.pass = Some(self.begin_pass(map, world));
                self.has_new_shard = false;
            }
            return self.survey(map, world);
        };
        if let Some(wait) = pass.wait.checked_sub(STEP) {
            self.pass = Some(Pass { wait, ..pass });
            return None;
        }
        if pass.searched < self.search.0 && !pass.victims.is_empty() {
            if pass.searched < self.search.1 {
                pass.searched += 1;
                self.counters.search_steps += 1;
            }
            self.pass = Some(pass);
            return None;
        }
        self.relocate(&mut pass, map, world);
        pass.steps += 1;
        // One that is overdue leaves what it has not emptied to the next, unless a relocation is stuck.
        let is_overdue = STEP * pass.steps > (2 * cleaning.usual_pass()).max(OVERDUE);
        if is_overdue && pass.to_move.len() <= (pass.left * pass.found as f64) as usize {
            let homes = pass.to_move.drain(..).filter_map(|key| world.records.homes[key]);
            homes.for_each(|(id, _)| self.is_wanted |= pass.victims.remove(&id));
        } else if !pass.to_move.is_empty() || pass.left > 0.0 {
            self.pass = Some(pass);
            return None;
        }
        self.cleaned = (pass.as_of, pass.victims.into_iter().collect());
        proposals.push(Proposal::Cleaned { as_of: pass.as_of, victims: self.cleaned.1.clone() });
        None
    }

    /// The keys of its shards that have a record, each with its shard and its segment.
    fn records<'a>(
        &'a self,
        map: &'a Map,
        world: &'a World,
    ) -> impl Iterator<Item = (ShardId, usize, SegmentId)> {
        let keys = move |&id| world.records.keys_of(id, map).map(move |key| (id, key));
        let all = self.shards.iter().flat_map(keys);
        all.filter_map(|(shard, key)| Some((shard, key, world.records.homes[key]?.0)))
    }

    fn begin_pass(&self, map: &Map, world: &World) -> Pass {
        let victims = map.all_segments().filter(|(_, row)| row.state.is_victim());
        let victims = BTreeSet::from_iter(victims.map(|(id, _)| id));
        let all = self.records(map, world).take_while(|_| !victims.is_empty());
        let mut to_move = Vec::from_iter(all.filter(|(.., id)| victims.contains(id)));
        let mut counts: BTreeMap<_, u32> = BTreeMap::new();
        to_move.iter().for_each(|(.., id)| *counts.entry(*id).or_default() += 1);
        to_move.sort_by_key(|(.., id)| (Reverse(counts[id]), *id));
        let to_move = Vec::from_iter(to_move.into_iter().map(|(_, key, _)| key));
        let (found, as_of) = (to_move.len(), map.version);
        let wait = if self.has_new_shard { self.waits.1 } else { self.waits.0 };
        Pass { as_of, left: 1.0, found, steps: 0, wait, searched: 0, victims, to_move }
    }

    fn relocate(&mut self, pass: &mut Pass, map: &Map, world: &mut World) {
        let bytes = pass.found as f64 * f64::from(world.records.bytes());
        let slowest = 1.0 / (WALK_SECONDS.1 + bytes / RELOCATION_RATES.0);
        let fastest = 1.0 / (WALK_SECONDS.0 + bytes / RELOCATION_RATES.1);
        let least = if map.globals.space == Space::Ample { slowest } else { fastest };
        let keys = &mut pass.to_move;
        // A pass that is held up by a record does not run ahead.
        pass.left = pass.left.max((keys.len() as f64 - 1.0) / pass.found.max(1) as f64);
        let speed = (1.0 / map.globals.cleaning.usual_pass().as_secs_f64()).clamp(least, fastest);
        let most = 1.0 / self.slowness.as_secs_f64();
        let most = self.most_moved.map_or(most, |records| records / pass.found as f64);
        pass.left -= speed.min(most) * STEP.as_secs_f64();
        let later = (pass.left * pass.found as f64) as usize;
        keys.retain(|key| *key < world.records.homes.len());
        while let Some(&key) = keys[later.min(keys.len())..].last() {
            let home = world.records.homes[key].and_then(|(id, _)| map.segment(id));
            let is_own = self.shards.contains(&ShardId((key % map.shards.len()) as u32));
            if let Some(home) = home.filter(|row| row.state == SegmentState::Victim && is_own) {
                if self.is_stuck
                    || !home.replicas.iter().any(|replica| map.servers[&replica.server].up)
                {
                    return;
                } else if self.append(key, map, world) {
                    world.records.moved += 1;
                    self.counters.relocations += 1;
                    self.counters.relocated_bytes += u64::from(world.records.bytes());
                } else {
                    return;
                }
            }
            keys.pop();
        }
    }

    /// Answers the survey for the shards that are not in it yet.
    fn survey(&mut self, map: &Map, world: &World) -> Option<Survey> {
        let name = map.globals.cleaning.survey?;
        if self.surveyed.0 != name {
            self.surveyed = (name, BTreeSet::new());
        }
        let new = self.shards.difference(&self.surveyed.1);
        let (mut sums, mut live) = (BTreeMap::from_iter(new.map(|id| (*id, 0))), BTreeMap::new());
        (!sums.is_empty()).then_some(())?;
        for (shard, _, id) in self.records(map, world) {
            if let Some(sum) = sums.get_mut(&shard) {
                *sum += u64::from(world.records.bytes());
                *live.entry(id).or_insert(0) += world.records.bytes();
            }
        }
        self.surveyed.1.extend(sums.keys());
        Some(Survey {
            name,
            shards: sums.into_iter().collect(),
            live: live.into_iter().collect(),
            grown: 0,
        })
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
        None => Some(Proposal::Draft {
            shard,
            epoch,
            buckets: row.tables.buckets,
            layout: row.tables.layout,
        }),
    }
}
