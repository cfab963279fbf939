//! When the heir of a shard may write without the word of the steward that gave it up.
//!
//! That giver answers reads until it sees the move, or finds its fence raised. A settled barrier shows
//! the first only while the giver is a member. If it is evicted before that, its clock may have stood still
//! and its fence words are as they were. So the heir then waits for its tail to be decided, which follows the fence.

use hotshard_format::ids::{Incarnation, MapVersion, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::Shard;

use super::State;

impl State {
    /// Returns the barrier that the heir waits for.
    pub(super) fn hand_over(&mut self, id: ShardId, giver: Incarnation) -> MapVersion {
        self.givers.insert(id, giver);
        self.barrier()
    }

    /// Holds up the moves that an evicted node may not have seen.
    pub(super) fn await_fence(&mut self, evicted: Incarnation) {
        let is_undecided = self.map.recoveries[&evicted].tail.is_none();
        for (id, row) in self.given_by(evicted) {
            if is_undecided
                && row.handed_over > self.map.globals.settled
                && upheld(Rule::FenceBeforeHeir)
            {
                self.put_shard(id, Shard { handed_over: Shard::AWAITS_FENCE, ..row });
            }
        }
    }

    pub(super) fn fenced(&mut self, evicted: Incarnation) {
        for (id, row) in self.given_by(evicted) {
            if row.handed_over == Shard::AWAITS_FENCE {
                let handed_over = self.barrier();
                self.put_shard(id, Shard { handed_over, ..row });
            }
        }
    }

    fn given_by(&self, giver: Incarnation) -> Vec<(ShardId, Shard)> {
        let given = self.givers.iter().filter(|(_, by)| **by == giver);
        given.map(|(id, _)| (*id, self.map.shards[id.index()].clone())).collect()
    }
}
