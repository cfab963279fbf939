//! Spreads live records over the memory servers, so that one that is new takes its share of the reads
//! even if nothing is overwritten.
//!
//! While a server has too little, cleaning also empties segments that lie elsewhere, and it is favoured
//! for the new ones. Segments that lie on one side go first, and afterwards too if the sides are even.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::{MapVersion, SegmentId, ServerId};
use hotshard_map::SegmentState;

use super::victims::Candidate;
use crate::command::Step;
use crate::pool::sides_are_even;
use crate::state::{Homes, Kind};
use crate::stock::Findings;
use crate::view::View;

/// Spreading begins when a server has less than the first of these parts of its share, and ends when
/// it has the second. It must also lack this many segments, since a few cannot be divided evenly.
const UNEVEN: (f64, f64) = (0.8, 0.95);
const LEAST_LACK: f64 = 2.0;
/// The most that is moved for each steward on the findings of one survey.
const STEWARD_BYTES: f64 = (128 << 20) as f64;
/// The favoured server gets an extra replica of one in this many new segments. With a replica of every one,
/// it would take all the appends of the cluster.
const FAVOUR_EVERY: u64 = 2;
/// Once clients write this many bytes a second, even that would crowd its link. It then gets only half of its share
/// extra, which with the lead of an emptier server makes twice its share.
const HEAVY_WRITES: f64 = 32e6;

#[derive(Debug, Default)]
pub(super) struct Balance {
    /// The survey whose findings it goes by, or the last version in which one of the `chosen` was queued.
    reviewed: MapVersion,
    /// The segments that are to be emptied on those findings.
    chosen: Option<BTreeSet<SegmentId>>,
    /// By how many live segments each server is over its share, or short of enough.
    excess: BTreeMap<ServerId, f64>,
    favoured: Option<ServerId>,
    /// How many segments had ever been opened when it was last favoured.
    opened: u64,
    /// The fewest segments that a survey has found on one side, and whether those are emptied.
    lopsided: Option<u64>,
    splits: bool,
}

impl Balance {
    pub fn is_wanted(&self) -> bool {
        self.favoured.is_some() || self.splits
    }

    /// Whether there are records to share, and no findings since the last server came.
    pub fn needs_survey(&self, findings: Option<&Findings>, view: View) -> bool {
        let since = view.state.pool.arenas.values().map(|arena| arena.since).max();
        findings.map(|found| found.name) < since && view.state.tally.segments_sealed > 0
    }

    /// Takes in the newest findings. Nothing is spread unless all is `calm`.
    pub fn review(&mut self, findings: Option<&Findings>, calm: bool, view: View) {
        let Some(findings) = findings.filter(|_| calm) else {
            return *self = Self::default();
        };
        // Findings from while records were being moved would have them moved again.
        let is_chosen = |id| self.chosen.as_ref().is_some_and(|chosen| chosen.contains(id));
        if view.state.victims.keys().any(is_chosen) {
            self.reviewed = view.map.version;
        }
        if findings.name <= self.reviewed {
            return;
        }
        (self.reviewed, self.chosen) = (findings.name, None);
        let (map, block) = (view.map, f64::from(view.map.settings.segment_bytes));
        let mut held: BTreeMap<ServerId, (f64, f64)> = BTreeMap::new();
        let mut sealed = 0.0;
        for (id, row) in map.all_segments().filter(|(_, row)| row.born <= findings.name) {
            let live = f64::from(findings.seen(id)) / block;
            let movable = if row.state == SegmentState::Sealed { live } else { 0.0 };
            sealed += movable;
            for replica in &row.replicas {
                let (all, own_sealed) = held.entry(replica.server).or_default();
                (*all, *own_sealed) = (*all + live, *own_sealed + movable);
            }
        }
        let live: f64 = held.values().map(|(all, _)| all).sum();
        let mut lacking = Vec::new();
        for &id in map.servers.keys() {
            let share = live * view.state.pool.share(id, map);
            let (has, own_sealed) = held.get(&id).copied().unwrap_or_default();
            self.excess.insert(id, has - has.clamp(UNEVEN.1 * share, share));
            let enough = if self.favoured == Some(id) { UNEVEN.1 } else { UNEVEN.0 };
            if has < enough * share && (share - has).min(sealed - own_sealed) >= LEAST_LACK {
                lacking.push((has / share, id));
            }
        }
        self.favoured = lacking.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, id)| id);
        // A full server can make their successors lopsided too, so it goes on only while it gains.
        let lopsided =
            view.state.census.count(|kind, homes| kind == Kind::Segment && homes.on_one_side(map));
        let gains = self.lopsided.is_none_or(|fewest| lopsided < fewest);
        let was_splitting = std::mem::replace(
            &mut self.splits,
            gains && lopsided > 0 && self.favoured.is_none() && sides_are_even(map),
        );
        if was_splitting && gains {
            self.lopsided = Some(lopsided);
        }
    }

    /// Those of the chosen segments that are yet to be queued.
    pub fn victims<'a>(&mut self, all: &'a [Candidate], view: View) -> Vec<&'a Candidate> {
        if self.chosen.is_none() {
            self.chosen = Some(self.choose(all, view).into_iter().map(|it| it.id).collect());
        }
        let chosen = self.chosen.get_or_insert_default();
        let left = Vec::from_iter(all.iter().filter(|it| chosen.contains(&it.id)));
        // A freed segment's number may come back.
        *chosen = left
            .iter()
            .map(|it| it.id)
            .chain(chosen.iter().copied().filter(|id| view.state.victims.contains_key(id)))
            .collect();
        left
    }

    /// The segments to empty for the favoured server's sake, or else for the sides'.
    fn choose<'a>(&self, all: &'a [Candidate], view: View) -> Vec<&'a Candidate> {
        let most = STEWARD_BYTES / f64::from(view.map.settings.segment_bytes)
            * view.state.holdings().count() as f64;
        let on_one_side =
            |wanted| all.iter().filter(move |it| it.homes.on_one_side(view.map) == wanted);
        let Some(favoured) = self.favoured else {
            return on_one_side(true).take(if self.splits { most as usize } else { 0 }).collect();
        };
        let mut left = (-self.excess[&favoured]).min(most);
        let mut excess = self.excess.clone();
        let has_too_much = |homes: Homes, excess: &BTreeMap<_, f64>| {
            homes.servers().filter_map(|id| excess.get(&id)).sum::<f64>() > 0.0
        };
        let take = |each: &&Candidate| {
            let takes =
                left > 0.0 && !each.homes.include(favoured) && has_too_much(each.homes, &excess);
            if takes {
                left -= each.live;
                // One of its two replicas goes to the favoured server, and the other to any.
                each.homes
                    .servers()
                    .for_each(|id| *excess.entry(id).or_default() -= each.live / 2.0);
            }
            takes
        };
        on_one_side(true).chain(on_one_side(false)).filter(take).collect()
    }

    /// Clients' writes fill `demand` segments a second.
    pub fn favour(&mut self, demand: f64, view: View) -> Option<Step> {
        let is_heavy = demand * f64::from(view.map.settings.segment_bytes) >= HEAVY_WRITES;
        let every = FAVOUR_EVERY.max(if is_heavy { view.map.servers.len() as u64 } else { 0 });
        let opened = view.state.tally.segments_opened;
        let server = self.favoured.filter(|_| opened - self.opened >= every)?;
        let turns = (opened - std::mem::replace(&mut self.opened, opened)) / every;
        Some(Step::Favour { server, turns })
    }
}
