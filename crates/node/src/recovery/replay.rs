//! Replaying a decided tail into all current tables. Any node may do this any number of times, at
//! the same time as the evicted node's late swaps. A stale table reads the tail when it catches up.

use hotshard_format::ids::Incarnation;
use hotshard_map::{Proposal, Recovery};

use super::Changes;
use crate::advance::Advancing;
use crate::context::Context;
use crate::purpose::{Purpose, Step};

pub struct Replaying {
    changes: Changes,
    pub slots: Advancing,
}

impl Replaying {
    pub fn new(changes: Changes) -> Self {
        Self { changes, slots: Advancing::default() }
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
            |slot| Purpose::Recovery(evicted, Step::Replay(slot)),
        );
        if !is_whole && row.tail.as_ref().is_some_and(|tail| !tail.lost) {
            return Some(Proposal::TailDamaged { evicted });
        }
        self.slots.is_done().then_some(Proposal::Recovered { evicted })
    }
}
