//! The rule that picks the group from the links that are silent. It knows nothing of time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::search::{self, Candidate, Servers};
use crate::standing::{Damage, Worth};

/// The candidates, and the groups that have been found among them. Reports seldom change, so most
/// reviews search for nothing.
#[derive(Debug, Default)]
pub(super) struct Choice {
    pub all: Vec<Candidate>,
    found: BTreeMap<(Servers, bool), Vec<usize>>,
}

impl Choice {
    pub fn update(&mut self, all: Vec<Candidate>) {
        if all != self.all {
            *self = Self { all, ..Self::default() };
        }
    }

    /// The places of members that reach one another and every server but those that are `down`.
    pub fn gather(&mut self, down: &Servers, incumbents_first: bool) -> Vec<usize> {
        let all = &self.all;
        let open = || (0..all.len()).filter(|at| all[*at].misses.is_subset(down)).collect();
        let found = self.found.entry((down.clone(), incumbents_first));
        found.or_insert_with(|| search::largest(all, open(), incumbents_first)).clone()
    }

    /// The servers to do without, and the largest group with the rest. `None` if no steward is among
    /// the candidates.
    ///
    /// Each member proposes the servers that it misses. The proposal that does the least damage wins.
    /// Among those, giving up one more server has to at least double the group.
    pub fn choose(
        &mut self,
        down_now: &Servers,
        damage: impl Fn(&Servers) -> Damage,
    ) -> Option<(Servers, Vec<usize>)> {
        let (mut proposals, mut base) = (BTreeSet::new(), down_now.clone());
        loop {
            proposals
                .extend(self.all.iter().flat_map(|it| [it.misses.clone(), &it.misses | &base]));
            let options = proposals.iter().map(|down| (down.clone(), self.gather(down, false)));
            let best =
                options.filter(|(_, group)| !group.is_empty()).max_by_key(|(down, group)| {
                    (Reverse(damage(down)), Worth::of(group, down), down == down_now)
                })?;
            // What would be proposed once these are down is proposed now, or each step would wait in turn.
            if self.all.iter().all(|it| proposals.contains(&(&it.misses | &best.0))) {
                return Some(best);
            }
            base = best.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use hotshard_format::ids::ServerId;

    use super::*;

    fn stewards(count: usize, cuts: &[(usize, usize)]) -> Vec<Candidate> {
        let steward = |_| Candidate { is_steward: true, ..Candidate::default() };
        let mut all: Vec<Candidate> = (0..count).map(steward).collect();
        for &(a, b) in cuts {
            all[a].cut_from.insert(b);
            all[b].cut_from.insert(a);
        }
        all
    }

    fn gather(all: &[Candidate], incumbents_first: bool) -> Vec<usize> {
        Choice { all: all.to_vec(), ..Choice::default() }.gather(&Servers::new(), incumbents_first)
    }

    fn left_out(all: &[Candidate], incumbents_first: bool) -> Vec<usize> {
        let group = gather(all, incumbents_first);
        (0..all.len()).filter(|at| !group.contains(at)).collect()
    }

    /// What each member misses, in a pool where any two of five servers share some data.
    fn chosen(misses: &[&[u32]]) -> (Vec<u32>, usize) {
        let mut all = stewards(misses.len(), &[]);
        for (one, misses) in all.iter_mut().zip(misses) {
            one.misses = misses.iter().map(|id| ServerId(*id as _)).collect();
        }
        let damage = |down: &Servers| Damage {
            unreadable: down.len().saturating_sub(1) as u64,
            stops_writes: false,
        };
        let mut choice = Choice { all, ..Choice::default() };
        let (down, group) = choice.choose(&Servers::new(), damage).unwrap();
        (down.iter().map(|id| id.0 as _).collect(), group.len())
    }

    #[test]
    fn on_every_graph_of_six_the_group_is_whole_and_the_largest() {
        let pairs: Vec<_> = (0..6).flat_map(|a| (0..a).map(move |b| (a, b))).collect();
        for graph in 0..1u32 << pairs.len() {
            let cut = (0..).zip(&pairs).filter(|(bit, _)| graph >> bit & 1 == 1);
            let cuts: Vec<(usize, usize)> = cut.map(|(_, pair)| *pair).collect();
            let whole = |set: &u32| cuts.iter().all(|(a, b)| set >> a & set >> b & 1 == 0);
            let group = gather(&stewards(6, &cuts), false);
            let set: u32 = group.iter().map(|at| 1 << at).sum();
            assert!(whole(&set), "{cuts:?}");
            let largest = (0..64).filter(whole).map(u32::count_ones).max().unwrap();
            assert_eq!(set.count_ones(), largest, "{cuts:?}");
        }
    }

    /// Links among `count` members, each cut with this chance.
    fn random_cuts(count: usize, chance: f64, random: &mut impl RngExt) -> Vec<(usize, usize)> {
        let pairs = (0..count).flat_map(|a| (0..a).map(move |b| (a, b)));
        pairs.filter(|_| random.random_bool(chance)).collect()
    }

    #[test]
    fn among_forty_the_going_of_a_member_never_reveals_a_larger_group() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for percent in (5..80).step_by(3) {
            let mut all = stewards(40, &random_cuts(40, f64::from(percent) / 100.0, &mut random));
            let size = gather(&all, false).len();
            for gone in left_out(&all, false) {
                all[gone].misses.insert(ServerId(1));
                assert_eq!(gather(&all, false).len(), size, "with {percent}% cut");
            }
        }
    }

    #[test]
    fn a_search_that_is_cut_short_leaves_out_nobody_who_would_fit() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for chance in [0.02, 0.1, 0.5] {
            let all = stewards(300, &random_cuts(300, chance, &mut random));
            let group = gather(&all, false);
            for (at, one) in all.iter().enumerate() {
                assert_eq!(group.contains(&at), group.iter().all(|it| !one.cut_from.contains(it)));
            }
        }
    }

    #[test]
    fn the_member_that_several_miss_is_left_out_unless_they_are_new() {
        let mut all = stewards(9, &[(0, 1), (0, 2)]);
        all[0].is_incumbent = true;
        assert_eq!((left_out(&all, false), left_out(&all, true)), (vec![0], vec![1, 2]));
    }

    #[test]
    fn a_steward_gives_way_to_a_member_without_shards_unless_it_is_the_last() {
        for (count, out) in [(3, 0), (2, 1)] {
            let mut all = stewards(count, &[(0, 1)]);
            all[1].is_steward = false;
            assert_eq!(left_out(&all, false), [out]);
        }
    }

    #[test]
    fn a_server_is_given_up_if_that_doubles_the_group_and_loses_no_data() {
        assert_eq!(chosen(&[&[1], &[], &[]]), (vec![], 2));
        assert_eq!(chosen(&[&[1], &[1], &[], &[]]), (vec![1], 4));
        assert_eq!(chosen(&[&[1, 2], &[1, 2], &[1, 2], &[1]]), (vec![1], 1));
        assert_eq!(chosen(&[&[1], &[2], &[2], &[3]]), (vec![2], 2));
    }

    #[test]
    fn two_servers_that_would_be_given_up_in_turn_are_given_up_at_once() {
        let mut all = stewards(2, &[]);
        (all[0].misses, all[1].misses) = ([ServerId(1)].into(), [ServerId(2)].into());
        let mut choice = Choice { all, ..Choice::default() };
        let (down, group) = choice.choose(&Servers::new(), |_| Damage::default()).unwrap();
        assert_eq!((down.len(), group.len()), (2, 2));
    }
}
