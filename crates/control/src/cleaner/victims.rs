//! The choice of victims.

use std::collections::BTreeMap;

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ServerId};
use hotshard_map::{Extent, SegmentState};

use super::marks::Marks;
use super::supervision::Backlog;
use crate::pool::{Supply, usable};
use crate::state::{Homes, State};
use crate::stock::Findings;

/// The most victims in a batch or in the queue, which bounds the size of deltas and reports.
pub(super) const MAX_VICTIMS: usize = 4096;
/// Victims for space are chosen among this many of the emptiest segments.
const SHORTLIST: usize = 4 * MAX_VICTIMS;
/// A segment with no more than this share live is taken even by a batch that has enough. Waiting
/// could save next to nothing, and beside a stream of dead segments its turn would never come.
const NEARLY_DEAD: f64 = 1.0 / 64.0;
/// To even out the stewards' work, a batch takes victims that gain down to this share of what its worst
/// victim would otherwise have gained.
const LESSER_GAIN: f64 = 0.5;
/// What a laggard has to move counts so many times. It so gets none of its own segments, and few with much of its data.
const LAGGING: f64 = 16.0;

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
    /// The part of that which laggards have.
    lagging: f64,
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

    /// The same, but for room that comes only once a ledger has read it.
    fn prompt_gain(&self) -> f64 {
        if self.is_held { -self.live } else { self.gain() }
    }

    pub fn is_dead(&self) -> bool {
        self.live == 0.0
    }

    /// What must be moved for each segment that is freed.
    fn cost(&self) -> f64 {
        (self.live + LAGGING * self.lagging) / self.frees.max(f64::EPSILON)
    }

    /// Whether laggards would have too much to do for what it frees.
    fn would_wait(&self) -> bool {
        self.lagging > 0.0 && LAGGING * self.lagging >= self.frees
    }

    /// Whether emptying it costs less than `dense` for each segment that it frees.
    pub fn pays(&self, dense: f64) -> bool {
        self.live < dense * self.frees
    }
}

/// The emptiest sealed segments. Until the next survey, no other would be taken for space.
pub(super) fn shortlist(state: &State, findings: &Findings) -> Vec<SegmentId> {
    let sealed = state.map.all_segments().filter(|(_, row)| row.state.writer().is_none());
    let mut all =
        Vec::from_iter(sealed.filter_map(|(id, _)| Some((findings.live(id, state)?, id))));
    if all.len() > SHORTLIST {
        all.select_nth_unstable(SHORTLIST);
        all.truncate(SHORTLIST);
    }
    all.into_iter().map(|(_, id)| id).collect()
}

/// Those of these segments that are sealed, and readable or dead, the cheapest space first.
pub(super) fn candidates(
    state: &State,
    findings: Option<&Findings>,
    supply: Supply,
    backlog: &Backlog,
    among: impl Iterator<Item = SegmentId>,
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
    let lagging = findings.map(|it| it.held_by(&backlog.laggards)).unwrap_or_default();
    let block = f64::from(map.settings.segment_bytes);
    let mut all: Vec<Candidate> = among
        .filter_map(|id| {
            let row = map.segment(id).filter(|row| row.state == SegmentState::Sealed)?;
            let live = findings.and_then(|findings| findings.live(id, state));
            let live = live.unwrap_or(map.settings.segment_bytes);
            let homes = Homes::of(&row.replicas);
            let live = f64::from(live) / block;
            let frees =
                row.replicas.iter().filter(|it| !in_site(it)).map(|it| worth(it.server)).sum();
            (live == 0.0 || homes.readable(map)).then_some(Candidate {
                id,
                born: row.born,
                homes,
                in_site: row.replicas.iter().any(in_site),
                live,
                lagging: live.min(lagging.get(id.index()).map_or(0.0, |it| f64::from(*it) / block)),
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

/// The victims picked so far, beside those in the queue. Sizes are in segments.
#[derive(Debug)]
pub(super) struct Selection<'a> {
    backlog: &'a Backlog,
    victims: BTreeMap<SegmentId, (MapVersion, f64)>,
    pub live: f64,
    pub gain: f64,
    pub prompt_gain: f64,
}

impl<'a> Selection<'a> {
    pub fn beside(backlog: &'a Backlog) -> Self {
        Self { backlog, victims: BTreeMap::new(), live: 0.0, gain: 0.0, prompt_gain: 0.0 }
    }

    /// Keeps each steward's candidates in order, but gives the next turn to the one with the least to move.
    /// Those that would wait for a laggard get none.
    fn in_turns<'b>(&self, all: impl Iterator<Item = &'b Candidate>) -> Vec<&'b Candidate> {
        let mut moved = self.backlog.by_mover.clone();
        let prompt = all.filter(|each| !each.would_wait());
        let mut all = Vec::from_iter(prompt.map(|each| {
            let sum: &mut f64 = moved.entry(each.mover).or_default();
            *sum += each.live;
            (*sum, each)
        }));
        all.sort_by(|a, b| a.0.total_cmp(&b.0));
        all.into_iter().map(|(_, each)| each).collect()
    }

    /// Adds a victim, unless that would take the live bytes over `budget`.
    fn offer(&mut self, candidate: &Candidate, budget: f64) {
        let fits = candidate.is_dead() || self.live + candidate.live <= budget;
        let picked = (candidate.born, candidate.live);
        if fits && !self.is_full() && self.victims.insert(candidate.id, picked).is_none() {
            self.live += candidate.live;
            self.gain += candidate.gain();
            self.prompt_gain += candidate.prompt_gain();
        }
    }

    /// Takes the cheapest victims until it has gained what is `wanted`, and all that are nearly dead.
    pub fn pick_for_space(&mut self, all: &[Candidate], wanted: f64, budget: f64, dense: f64) {
        let mut gained = 0.0;
        let prompt = all.iter().filter(|each| !each.would_wait());
        let needed = prompt.take_while(|each| {
            let is_needed = gained < wanted;
            gained += each.prompt_gain();
            is_needed
        });
        let worst = needed.last().map_or(0.0, Candidate::cost);
        let dearest = worst.max(1.0 - (1.0 - worst) * LESSER_GAIN);
        for each in self.in_turns(all.iter().filter(|it| it.pays(dense) && it.cost() <= dearest)) {
            // A large pool has enough cheap victims to fill every batch, and repair would get no turn.
            if self.victims.len() >= MAX_VICTIMS / 2 {
                break;
            }
            if self.prompt_gain < wanted || each.live <= NEARLY_DEAD {
                self.offer(each, budget);
            }
        }
    }

    /// Repair may use what lies above the floor, and what this batch frees besides.
    pub fn pick_for_repair<'b>(
        &mut self,
        short: impl Iterator<Item = &'b Candidate>,
        marks: Marks,
    ) {
        for each in self.in_turns(short) {
            if each.gain() >= 0.0 || marks.free + self.gain + each.gain() >= marks.floor {
                self.offer(each, marks.repair_budget);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.victims.len()
    }

    fn is_full(&self) -> bool {
        self.victims.len() >= MAX_VICTIMS
    }

    /// Each with its birth and its live bytes.
    pub fn into_victims(self, state: &State) -> Vec<(SegmentId, MapVersion, u32)> {
        let block = f64::from(state.map.settings.segment_bytes);
        let all = self.victims.into_iter();
        all.map(|(id, (born, live))| (id, born, (live * block).ceil() as u32)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes candidates from their stewards and live shares.
    fn listed(candidates: &[(u64, f64)], backlog: &Backlog) -> Vec<Candidate> {
        let candidate = |(id, &(steward, live))| Candidate {
            id: SegmentId(id),
            born: MapVersion(1),
            homes: Homes::of(&[]),
            in_site: false,
            live,
            lagging: if backlog.laggards.contains(&Incarnation(steward)) { live } else { 0.0 },
            frees: 1.0,
            is_held: false,
            mover: Some(Incarnation(steward)),
        };
        (0..).zip(candidates).map(candidate).collect()
    }

    /// The victims of a batch that gains what is `wanted`.
    fn picked(candidates: &[(u64, f64)], wanted: f64, backlog: &Backlog) -> Vec<u32> {
        let mut selection = Selection::beside(backlog);
        selection.pick_for_space(&listed(candidates, backlog), wanted, 4.0, 0.9);
        selection.victims.into_keys().map(|id| id.0).collect()
    }

    #[test]
    fn a_nearly_dead_segment_is_taken_though_dead_ones_would_do() {
        assert_eq!(
            picked(&[(1, 0.0), (1, 0.0), (1, 0.0), (1, 0.001), (1, 0.2)], 2.0, &Backlog::default()),
            [0, 1, 2, 3]
        );
    }

    #[test]
    fn repair_gets_its_turn_in_a_pool_of_the_full_size() {
        let backlog = Backlog::default();
        let all = listed(&[vec![(1, 0.4); 20_000], vec![(1, 0.7); 20_000]].concat(), &backlog);
        let marks =
            Marks { free: 12_000.0, floor: 8800.0, repair_budget: 4600.0, ..Marks::default() };
        let mut selection = Selection::beside(&backlog);
        selection.pick_for_space(&all, 5600.0, 2300.0, 0.9);
        selection.pick_for_repair(all[20_000..].iter(), marks);
        assert_eq!(selection.victims.range(SegmentId(20_000)..).count(), MAX_VICTIMS / 2);
    }

    #[test]
    fn stewards_share_a_batch_unless_that_gains_much_less() {
        let mut all = vec![(1, 0.5); 4];
        all.extend([(2, 0.55), (3, 0.7), (4, 0.8)]);
        assert_eq!(picked(&all, 1.7, &Backlog::default()), [0, 1, 4, 5]);
    }

    #[test]
    fn a_steward_with_a_backlog_goes_last_and_a_laggard_gets_nothing() {
        let (all, first) = ([(1, 0.4), (2, 0.5), (2, 0.5)], Incarnation(1));
        let mut backlog = Backlog { by_mover: [(Some(first), 0.3)].into(), ..Backlog::default() };
        assert_eq!([0.5, 1.0].map(|wanted| picked(&all, wanted, &backlog)), [vec![1], vec![0, 1]]);
        backlog.laggards.insert(first);
        assert_eq!(picked(&all, 9.0, &backlog), [1, 2]);
    }
}
