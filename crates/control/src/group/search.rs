//! The search for the largest set of members that reach one another.
//!
//! A rule of thumb would not do. It can find more once some members have gone, and each such find
//! would change the group or the leader again although no link has changed.

use std::collections::BTreeSet;

use hotshard_format::ids::ServerId;

pub(super) type Servers = BTreeSet<ServerId>;

/// A member that the coordinators hear. Its place in the list breaks ties.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Candidate {
    /// It can take shards. Two members that cannot have no need to reach each other.
    pub is_steward: bool,
    /// It was in the last group that was settled on.
    pub is_incumbent: bool,
    pub misses: Servers,
    /// The places of the members that it is cut from. Each of those lists it too.
    pub cut_from: BTreeSet<usize>,
}

/// The pairs of members that a search may look at after its first find, which is a few milliseconds.
const EFFORT: usize = 4_000_000;

struct Search<'a> {
    all: &'a [Candidate],
    is_cut: Vec<Vec<bool>>,
    weights: Vec<usize>,
    best: Vec<usize>,
    effort_left: usize,
}

/// The largest group among the `open` places, or with `incumbents_first`, the largest of those that
/// have the most incumbents. It has a steward, or is empty.
pub(super) fn largest(all: &[Candidate], open: Vec<usize>, incumbents_first: bool) -> Vec<usize> {
    let row = |one: &Candidate| {
        let mut row = vec![false; all.len()];
        one.cut_from.iter().for_each(|other| row[*other] = true);
        row
    };
    let weight = |one: &Candidate| if incumbents_first && one.is_incumbent { all.len() } else { 1 };
    let (is_cut, weights) = (all.iter().map(row).collect(), all.iter().map(weight).collect());
    let mut search = Search { all, is_cut, weights, best: Vec::new(), effort_left: EFFORT };
    search.extend(Vec::new(), open);
    search.best
}

impl Search<'_> {
    /// Tries the groups that add some of `open` to `group`. The first one found wins a tie, so the
    /// order matters: it begins with the member that has the fewest cut links. Of a steward and
    /// another member it keeps the other, since the steward's shards can move and the other's callers
    /// cannot.
    fn extend(&mut self, mut group: Vec<usize>, mut open: Vec<usize>) {
        loop {
            if !self.best.is_empty() {
                self.effort_left = self.effort_left.saturating_sub(open.len().pow(2));
                let most = self.weight(&group) + self.most_among(&open);
                if self.effort_left == 0 || most <= self.weight(&self.best) {
                    return;
                }
            }
            let cuts = |at: usize| open.iter().filter(|other| self.is_cut[at][**other]).count();
            let mut ranked = Vec::from_iter(open.iter().map(|at| (*at, cuts(*at))));
            if !group.is_empty() {
                group.extend(ranked.extract_if(.., |(_, cuts)| *cuts == 0).map(|(at, _)| at));
            }
            open = ranked.iter().map(|(at, _)| *at).collect();
            ranked.retain(|(at, _)| self.all[*at].is_steward || !group.is_empty());
            let rank = |&&(at, cuts): &&(usize, usize)| {
                (self.weights[at] == 1, cuts, self.all[at].is_steward)
            };
            let Some(&(next, _)) = ranked.iter().min_by_key(rank) else { break };
            open.retain(|at| *at != next);
            let reached = open.iter().copied().filter(|at| !self.is_cut[next][*at]).collect();
            self.extend([&group[..], &[next]].concat(), reached);
        }
        if self.weight(&group) > self.weight(&self.best) {
            self.best = group;
        }
    }

    fn weight(&self, group: &[usize]) -> usize {
        group.iter().map(|at| self.weights[*at]).sum()
    }

    /// The most that a group of these could weigh. It sorts them into sets whose members are all cut
    /// from one another, and a group has at most one of each set.
    fn most_among(&self, open: &[usize]) -> usize {
        let mut sets: Vec<Vec<usize>> = Vec::new();
        for &at in open {
            match sets.iter_mut().find(|set| set.iter().all(|other| self.is_cut[at][*other])) {
                Some(set) => set.push(at),
                None => sets.push(vec![at]),
            }
        }
        sets.iter().filter_map(|set| set.iter().map(|at| self.weights[*at]).max()).sum()
    }
}
