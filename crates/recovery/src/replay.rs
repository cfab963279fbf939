//! Replaying a decided tail into all current tables. Any node may do this any number of times, at
//! the same time as the evicted node's late swaps. A stale table reads the tail when it catches up.

use hotshard_context::Context;
use hotshard_context::purpose::{Purpose, Step};
use hotshard_context::tokens::Advance;
use hotshard_format::ids::Incarnation;
use hotshard_map::{Proposal, Recovery};

use super::Changes;
use crate::advance::Advancing;

pub struct Replaying {
    changes: Changes,
    slots: Advancing,
    /// The attempt in which it began. A recovery may be taken from a node and given back while swaps are unanswered.
    attempt: u32,
}

impl Replaying {
    pub fn new(changes: Changes, attempt: u32) -> Self {
        Self { changes, slots: Advancing::default(), attempt }
    }

    pub fn swapped(&mut self, attempt: u32, slot: Advance, found: Option<&[u8]>) {
        if attempt == self.attempt {
            self.slots.swapped(slot, found);
        }
    }

    /// Goes on, and returns the proposal that is due.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        evicted: Incarnation,
        row: &Recovery,
    ) -> Option<Proposal> {
        let (changes, is_whole) = self.changes.poll(ctx)?;
        for update in changes {
            for replica in &ctx.shard(update.shard).tables.replicas {
                self.slots.push(update.shard, replica.server, update.position, update.slot);
            }
        }
        self.slots.poll(
            ctx,
            |slot, tables| {
                tables.replicas.iter().copied().find(|replica| replica.server == slot.server)
            },
            |slot| Purpose::Recovery(evicted, Step::Replay { attempt: self.attempt, slot }),
        );
        if !is_whole && row.tail.as_ref().is_some_and(|tail| !tail.lost) {
            return Some(Proposal::TailDamaged { evicted });
        }
        self.slots.is_done().then_some(Proposal::Recovered { evicted })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_to_an_earlier_replay_counts_for_nothing() {
        let (shard, server, position, slot) = Default::default();
        let mut replaying = Replaying::new(Changes::none(), 4);
        replaying.swapped(2, Advance::new(shard, server, position, slot), None);
        assert!(replaying.slots.is_done());
    }
}
