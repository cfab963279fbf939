//! The rule that picks the group from the links that are silent. It knows nothing of time.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hotshard_format::ids::ServerId;
use serde::{Deserialize, Serialize};

pub(super) type Servers = BTreeSet<ServerId>;

/// A member that the coordinators hear. Its place in the list breaks ties.
#[derive(Debug, Default)]
pub(super) struct Candidate {
    /// It can take shards. Two members that cannot have no need to reach each other.
    pub is_steward: bool,
    /// It was in the last group that was settled on.
    pub is_incumbent: bool,
    pub misses: Servers,
    /// The places of the members that it is cut from. Each of those lists it too.
    pub cut_from: BTreeSet<usize>,
}

/// What doing without some servers would cost. Less is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Damage {
    /// Segments and tables that only those servers have.
    pub unreadable: u64,
    /// Fewer than two servers would be left.
    pub stops_writes: bool,
}

/// Orders groups by size, halved for each server that they do without. Of equals, the larger is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Worth(u128, usize);

impl Worth {
    pub fn of(group: &[usize], down: &Servers) -> Self {
        Self(((group.len() as u128) << 100).unbounded_shr(down.len() as u32), group.len())
    }
}

/// The places of members that reach one another and every server but those that are `down`.
///
/// It takes the member that is cut from the fewest of those still open, closes those, and repeats.
/// A group is of no use without a steward, so it begins with one. Of a steward and another member
/// it keeps the other, since the steward's shards can move and the other's callers cannot.
pub(super) fn gather(all: &[Candidate], down: &Servers, incumbents_first: bool) -> Vec<usize> {
    let mut open: BTreeSet<usize> =
        (0..all.len()).filter(|at| all[*at].misses.is_subset(down)).collect();
    let mut cuts: Vec<usize> = (all.iter())
        .map(|one| one.cut_from.iter().filter(|other| open.contains(other)).count())
        .collect();
    let mut group = Vec::new();
    loop {
        let rank =
            |&at: &usize| (incumbents_first && !all[at].is_incumbent, cuts[at], all[at].is_steward);
        let eligible = open.iter().copied().filter(|at| all[*at].is_steward || !group.is_empty());
        let Some(next) = eligible.min_by_key(rank) else { return group };
        open.remove(&next);
        group.push(next);
        for closed in all[next].cut_from.iter().filter(|other| open.remove(other)) {
            all[*closed].cut_from.iter().for_each(|other| cuts[*other] -= 1);
        }
        group.extend(open.extract_if(.., |at| cuts[*at] == 0));
    }
}

/// The servers to do without, and the largest group that it finds with the rest. `None` if no steward
/// is among the candidates.
///
/// Each member proposes the servers that it misses. The proposal that does the least damage wins.
/// Among those, giving up one more server has to at least double the group.
pub(super) fn choose(
    all: &[Candidate],
    down_now: &Servers,
    damage: impl Fn(&Servers) -> Damage,
) -> Option<(Servers, Vec<usize>)> {
    let proposals = all.iter().flat_map(|one| [one.misses.clone(), &one.misses | down_now]);
    let options = proposals.collect::<BTreeSet<Servers>>().into_iter().map(|down| {
        let group = gather(all, &down, false);
        (down, group)
    });
    options.filter(|(_, group)| !group.is_empty()).max_by_key(|(down, group)| {
        (Reverse(damage(down)), Worth::of(group, down), down == down_now)
    })
}

#[cfg(test)]
mod tests {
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

    fn left_out(all: &[Candidate], incumbents_first: bool) -> Vec<usize> {
        let group = gather(all, &Servers::new(), incumbents_first);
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
        let (down, group) = choose(&all, &Servers::new(), damage).unwrap();
        (down.iter().map(|id| id.0 as _).collect(), group.len())
    }

    #[test]
    fn on_every_graph_of_six_the_group_is_whole_and_within_one_of_the_largest() {
        let pairs: Vec<_> = (0..6).flat_map(|a| (0..a).map(move |b| (a, b))).collect();
        for graph in 0..1u32 << pairs.len() {
            let cut = (0..).zip(&pairs).filter(|(bit, _)| graph >> bit & 1 == 1);
            let cuts: Vec<(usize, usize)> = cut.map(|(_, pair)| *pair).collect();
            let whole = |set: &u32| cuts.iter().all(|(a, b)| set >> a & set >> b & 1 == 0);
            let group = gather(&stewards(6, &cuts), &Servers::new(), false);
            let set: u32 = group.iter().map(|at| 1 << at).sum();
            assert!(whole(&set), "{cuts:?}");
            assert!((0..6).all(|at| group.contains(&at) || !whole(&(set | 1 << at))), "{cuts:?}");
            let largest = (0..64).filter(whole).map(u32::count_ones).max().unwrap();
            assert!(set.count_ones() + 1 >= largest, "{cuts:?}");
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
}
