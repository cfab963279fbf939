//! For how long the pool keeps room for nodes that have gone.
//!
//! Nothing tells a node that is away from one that has left for good, so room is kept for as long as
//! it was needed. Nodes are counted and not named, since one that comes back may have a new address.

use std::time::Duration;

use crate::State;
use crate::clock::Awake;
use crate::command::Step;
use crate::pool::Crew;

/// The bounds of that time. The least outlasts a restart.
const LEAST: Duration = Duration::from_secs(15);
const MOST: Duration = Duration::from_secs(3600);
const COUNT_EVERY: Duration = Duration::from_millis(250);

/// For how much longer room is kept for a first node, a second, and so on.
#[derive(Debug, Default)]
struct Places(Vec<Duration>);

impl Places {
    fn follow(&mut self, kept: u64, taken: u64, passed: Duration) {
        self.0.resize(kept as usize, LEAST);
        for (nth, left) in (0..).zip(&mut self.0) {
            *left = if nth < taken {
                (*left + passed).clamp(LEAST, MOST)
            } else {
                left.saturating_sub(passed)
            };
        }
    }

    /// How many of the `kept` places stay. Those that are newer than the last count do.
    fn staying(&self, kept: u64, least: u64) -> u64 {
        let has_lapsed = |nth: u64| self.0.get(nth as usize).is_some_and(Duration::is_zero);
        (least..kept).rfind(|nth| !has_lapsed(*nth)).map_or(least.min(kept), |last| last + 1)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Tenure {
    members: Places,
    stewards: Places,
    counted: Awake,
}

impl Tenure {
    pub fn follow(&mut self, state: &State, now: Awake) {
        let passed = now - self.counted;
        if passed >= COUNT_EVERY {
            let (kept, present) = (state.crew, state.present_crew());
            self.members.follow(kept.members, present.members, passed);
            self.stewards.follow(kept.stewards, present.stewards, passed);
            self.counted = now;
        }
    }

    /// The nodes that the cluster is set to form with keep their room however long they are away.
    pub fn lapse(&self, kept: Crew, first_nodes: u32) -> Option<Step> {
        let least = u64::from(first_nodes);
        let staying = Crew {
            members: self.members.staying(kept.members, least),
            stewards: self.stewards.staying(kept.stewards, least),
        };
        (staying != kept).then_some(Step::KeepRoomFor(staying))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_place_is_kept_for_as_long_as_it_was_taken_within_bounds() {
        let mut places = Places::default();
        places.follow(3, 3, MOST * 24);
        places.follow(11, 11, LEAST);
        for (passed, staying) in [(LEAST, 11), (LEAST, 3), (MOST - LEAST * 3, 3), (LEAST, 1)] {
            places.follow(11, 1, passed);
            assert_eq!(places.staying(11, 0), staying);
        }
        assert_eq!([2, 20].map(|least| places.staying(11, least)), [2, 11]);
        assert_eq!(places.staying(12, 0), 12);
    }
}
