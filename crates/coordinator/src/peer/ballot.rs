//! The votes that this coordinator has counted in its newest campaign.
//!
//! A voter may restart, forget its vote and not hear from this candidate. But each of those that it
//! does hear from knows it as a new run from then on, and no majority lacks them all. So two votes
//! count together only if their voters took each other for the runs that voted.

use super::Run;

#[derive(Default)]
pub struct Ballot {
    term: u64,
    /// Each voter's id, and the run that it took for each coordinator after it had voted.
    votes: Vec<(usize, Vec<Option<Run>>)>,
}

impl Ballot {
    /// Counts a vote if it can be, and says whether it was.
    pub fn count(&mut self, term: u64, voter: u64, runs: Vec<Option<Run>>) -> bool {
        if term > self.term {
            *self = Self { term, votes: Vec::new() };
        }
        let voter = voter as usize;
        let agrees = |(other, theirs): &(usize, Vec<_>)| {
            [voter, *other].into_iter().all(|id| runs.get(id) == theirs.get(id))
        };
        let counts = term == self.term && self.votes.iter().all(agrees);
        if counts {
            self.votes.push((voter, runs));
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_vote_does_not_count_beside_one_from_a_witness_of_the_restart() {
        let runs =
            |second, last| vec![Some(Run(0)), Some(Run(second)), Some(Run(2)), Some(Run(3)), last];
        let (forgotten, witness) = ((1, runs(1, None)), (2, runs(11, None)));
        for [first, second] in [[&forgotten, &witness], [&witness, &forgotten]] {
            let mut ballot = Ballot::default();
            assert!(ballot.count(7, first.0, first.1.clone()));
            assert!(!ballot.count(7, second.0, second.1.clone()));
            assert!(ballot.count(8, second.0, second.1.clone()));
            assert!(!ballot.count(7, 3, second.1.clone()));
        }
        // Voters need not agree about one that has not voted.
        let mut ballot = Ballot::default();
        assert!(ballot.count(7, 1, runs(1, None)) && ballot.count(7, 2, runs(1, Some(Run(4)))));
    }
}
