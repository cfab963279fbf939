//! The choice of a round's victims.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ServerId};
use hotshard_map::{Extent, SegmentState};

use super::marks::Marks;
use super::survey::Findings;
use crate::command::Step;
use crate::pool::{Supply, usable};
use crate::state::{Homes, State};

/// The most victims in a round, which bounds the size of its deltas.
const MAX_VICTIMS: usize = 4096;
/// Victims for space are chosen among this many of the emptiest segments.
const SHORTLIST: usize = 4 * MAX_VICTIMS;
/// A segment with no more than this share live is taken even by a round that has enough. Waiting
/// could save next to nothing, and beside a stream of dead segments its turn would never come.
const NEARLY_DEAD: f64 = 1.0 / 64.0;
/// To even out the stewards' work, a round takes victims that gain down to this share of what its worst
/// victim would otherwise have gained.
const LESSER_GAIN: f64 = 0.5;

/// A sealed segment that could be emptied. Sizes are in segments.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub id: SegmentId,
    born: MapVersion,
    pub homes: Homes,
    /// A replica is in the way of a table.
    pub in_site: bool,
    /// At most this much is live.
    pub live: f64,
    /// What its extents add to the supply. That is one, unless it is short of a replica or in a site, or
    /// the servers are unevenly full.
    frees: f64,
    /// A ledger has yet to read it, so emptying it only has it retained.
    is_held: bool,
    mover: Option<Incarnation>,
}

impl Candidate {
    pub fn gain(&self) -> f64 {
        self.frees - self.live
    }

    pub fn is_dead(&self) -> bool {
        self.live == 0.0
    }

    /// What must be moved for each segment that is freed.
    fn cost(&self) -> f64 {
        self.live / self.frees.max(f64::EPSILON)
    }

    /// Whether emptying it costs less than `dense` for each segment that it frees.
    pub fn pays(&self, dense: f64) -> bool {
        self.live < dense * self.frees
    }
}

/// The sealed segments that are readable or dead, the cheapest space first. Unless the caller `needs_all`,
/// those of a large pool that no round would take for space are left out.
pub(super) fn candidates(
    state: &State,
    findings: Option<&Findings>,
    supply: Supply,
    needs_all: bool,
) -> Vec<Candidate> {
    let map = &state.map;
    // While one domain has more room than can be paired, a block anywhere else makes a whole pair.
    let idle = supply.surplus.filter(|(_, blocks)| *blocks > supply.reserve).map(|(id, _)| id);
    let worth = |id: ServerId| match idle {
        _ if !usable(&map.servers[&id]) => 0.0,
        Some(idle) => f64::from(u8::from(map.domain_of(id) != idle)),
        None => 0.5,
    };
    let in_site = |replica: &Extent| state.pool.is_in_site(replica, map);
    let sealed = map.all_segments().filter(|(_, row)| row.state == SegmentState::Sealed);
    let live = |id| findings.and_then(|findings| findings.live(id, state));
    let mut sealed =
        Vec::from_iter(sealed.map(|(id, _)| (live(id).unwrap_or(map.settings.segment_bytes), id)));
    if !needs_all && sealed.len() > SHORTLIST {
        sealed.select_nth_unstable(SHORTLIST);
        sealed.truncate(SHORTLIST);
    }
    let mut all: Vec<Candidate> = sealed
        .into_iter()
        .filter_map(|(live, id)| {
            let row = map.segment(id)?;
            let homes = Homes::of(&row.replicas);
            let live = f64::from(live) / f64::from(map.settings.segment_bytes);
            let frees =
                row.replicas.iter().filter(|it| !in_site(it)).map(|it| worth(it.server)).sum();
            (live == 0.0 || homes.readable(map)).then_some(Candidate {
                id,
                born: row.born,
                homes,
                in_site: row.replicas.iter().any(in_site),
                live,
                frees,
                is_held: state.topic_of(id).is_some(),
                mover: findings.and_then(|findings| findings.mover(id)),
            })
        })
        .collect();
    // The bits of floats that are not negative sort as the floats do.
    all.sort_by_cached_key(|each| each.cost().to_bits());
    all
}

/// Keeps each steward's candidates in order, but gives the next turn to the one with the least to move.
/// A round lasts as long as its busiest steward takes.
fn in_turns<'a>(all: impl Iterator<Item = &'a Candidate>) -> impl Iterator<Item = &'a Candidate> {
    let mut moved = BTreeMap::new();
    let mut all = Vec::from_iter(all.map(|each| {
        let sum: &mut f64 = moved.entry(each.mover).or_default();
        *sum += each.live;
        (*sum, each)
    }));
    all.sort_by(|a, b| a.0.total_cmp(&b.0));
    all.into_iter().map(|(_, each)| each)
}

/// The victims picked so far. Sizes are in segments.
#[derive(Debug, Default)]
pub(super) struct Selection {
    victims: BTreeMap<SegmentId, MapVersion>,
    live: f64,
    pub gain: f64,
    slow: BTreeSet<Incarnation>,
    /// What is freed even if the round does not wait for those stewards.
    surely_freed: f64,
}

impl Selection {
    /// These stewards get their turns, but the others get enough to do without them.
    pub fn beside(slow: BTreeSet<Incarnation>) -> Self {
        Self { slow, ..Self::default() }
    }

    fn surely_frees(&self, candidate: &Candidate) -> f64 {
        let is_slow = candidate.mover.is_some_and(|mover| self.slow.contains(&mover));
        if is_slow || candidate.is_held { 0.0 } else { candidate.frees }
    }

    /// Adds a victim, unless that would take the live bytes over `budget`.
    fn offer(&mut self, candidate: &Candidate, budget: f64) {
        let fits = candidate.is_dead() || self.live + candidate.live <= budget;
        if fits && !self.is_full() && self.victims.insert(candidate.id, candidate.born).is_none() {
            self.live += candidate.live;
            self.gain += candidate.gain();
            self.surely_freed += self.surely_frees(candidate);
        }
    }

    /// Takes a batch of the cheapest victims, and all that are nearly dead. With `repair` to do, it
    /// takes more to make room for that, and leaves it a part of the budget.
    pub fn pick_for_space(&mut self, all: &[Candidate], marks: Marks, dense: f64, repair: bool) {
        let (extra, budget) = match repair && marks.free > marks.floor {
            true => (marks.repair_budget, marks.repair_budget / 2.0),
            false if repair => (marks.repair_budget, marks.budget),
            false => (0.0, marks.budget),
        };
        let wanted = marks.batch + extra - (marks.free - marks.low).max(0.0);
        let mut freed = 0.0;
        let needed = all.iter().take_while(|each| {
            let is_needed = freed < wanted;
            freed += self.surely_frees(each);
            is_needed
        });
        let worst = needed.last().map_or(0.0, Candidate::cost);
        let dense = dense.min(1.0 - (1.0 - worst) * LESSER_GAIN);
        for each in in_turns(all.iter().filter(|each| each.pays(dense))) {
            // A large pool has enough cheap victims to fill every round, and repair would get no turn.
            if repair && self.victims.len() >= MAX_VICTIMS / 2 {
                break;
            }
            if self.surely_freed < wanted || each.live <= NEARLY_DEAD {
                self.offer(each, budget);
            }
        }
    }

    /// Repair may use what lies above the floor, and what this round frees besides.
    pub fn pick_for_repair<'a>(
        &mut self,
        short: impl Iterator<Item = &'a Candidate>,
        marks: Marks,
    ) {
        for each in in_turns(short) {
            if each.gain() >= 0.0 || marks.free + self.gain + each.gain() >= marks.floor {
                self.offer(each, marks.repair_budget);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.victims.is_empty()
    }

    fn is_full(&self) -> bool {
        self.victims.len() >= MAX_VICTIMS
    }

    pub fn into_step(self, state: &State) -> Step {
        Step::BeginRound {
            ordinal: state.tally.rounds_begun,
            victims: self.victims.into_iter().collect(),
            live_bytes: (self.live * f64::from(state.map.settings.segment_bytes)) as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes candidates from their stewards and live shares.
    fn listed(candidates: &[(u64, f64)]) -> Vec<Candidate> {
        let candidate = |(id, &(steward, live))| Candidate {
            id: SegmentId(id),
            born: MapVersion(1),
            homes: Homes::of(&[]),
            in_site: false,
            live,
            frees: 1.0,
            is_held: false,
            mover: Some(Incarnation(steward)),
        };
        (0..).zip(candidates).map(candidate).collect()
    }

    /// The victims of a round that frees `batch`.
    fn picked(candidates: &[(u64, f64)], batch: f64) -> Vec<u32> {
        let all = listed(candidates);
        let (budget, repair_budget) = (4.0, 3.0);
        let marks = Marks { free: 10.0, floor: 5.0, low: 11.0, batch, budget, repair_budget };
        let mut selection = Selection::default();
        selection.pick_for_space(&all, marks, 0.9, false);
        selection.victims.into_keys().map(|id| id.0).collect()
    }

    #[test]
    fn a_nearly_dead_segment_is_taken_though_dead_ones_would_do() {
        assert_eq!(
            picked(&[(1, 0.0), (1, 0.0), (1, 0.0), (1, 0.001), (1, 0.2)], 2.0),
            [0, 1, 2, 3]
        );
    }

    #[test]
    fn repair_gets_its_turn_in_a_pool_of_the_full_size() {
        let all = listed(&[vec![(1, 0.4); 20_000], vec![(1, 0.7); 20_000]].concat());
        let (free, floor, low, batch) = (12_000.0, 8800.0, 12_400.0, 5600.0);
        let marks = Marks { free, floor, low, batch, budget: 6000.0, repair_budget: 4600.0 };
        let mut selection = Selection::default();
        selection.pick_for_space(&all, marks, 0.9, true);
        selection.pick_for_repair(all[20_000..].iter(), marks);
        assert_eq!(selection.victims.range(SegmentId(20_000)..).count(), MAX_VICTIMS / 2);
    }

    #[test]
    fn stewards_share_a_round_unless_that_gains_much_less() {
        let mut all = vec![(1, 0.5); 4];
        all.extend([(2, 0.55), (3, 0.7), (4, 0.8)]);
        assert_eq!(picked(&all, 4.0), [0, 1, 4, 5]);
    }
}
