//! Raising slots of tables whose present content is not known. A slot only moves to a higher
//! version, so changes may come in any order, any number of times, and among late swaps.

use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::{SLOT_BYTES, Slot};
use hotshard_map::{Extent, Tables};
use hotshard_wire::verb::Verb;

use crate::context::Context;
use crate::purpose::Purpose;

/// The most swaps that may be unanswered.
const IN_FLIGHT: usize = 4096;

/// One slot of one table that must reach `new`.
#[derive(Clone, Copy, Debug)]
pub struct Advance {
    pub shard: ShardId,
    pub server: ServerId,
    position: u32,
    /// What the slot was last seen to hold.
    seen: Slot,
    new: Slot,
}

#[derive(Default)]
pub struct Advancing {
    todo: Vec<Advance>,
    unanswered: usize,
}

impl Advancing {
    pub fn push(&mut self, shard: ShardId, server: ServerId, position: u32, new: Slot) {
        self.todo.push(Advance { shard, server, position, seen: Slot::UNUSED, new });
    }

    pub fn is_done(&self) -> bool {
        self.todo.is_empty() && self.unanswered == 0
    }

    pub fn is_backed_up(&self) -> bool {
        self.todo.len() > IN_FLIGHT
    }

    /// Sends what can be sent. A change for which `table` finds no table is dropped.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        table: impl Fn(&Advance, &Tables) -> Option<Extent>,
        purpose: impl Fn(Advance) -> Purpose,
    ) {
        self.todo.retain(|&advance| {
            if self.unanswered >= IN_FLIGHT {
                return true;
            }
            let Some(table) = table(&advance, &ctx.shard(advance.shard).tables) else {
                return false;
            };
            let swap = Verb::Swap {
                offset: table.offset + u64::from(advance.position) * SLOT_BYTES as u64,
                expected: &advance.seen.to_bytes(),
                new: &advance.new.to_bytes(),
            };
            let sent = ctx.pool.send(advance.server, &[swap], purpose(advance));
            self.unanswered += usize::from(sent);
            !sent
        });
    }

    /// Takes in what a swap found, or nothing if its link broke.
    pub fn swapped(&mut self, advance: Advance, found: Option<&[u8]>) {
        self.unanswered -= 1;
        match found.and_then(|bytes| Slot::all_in(bytes).next()) {
            Some(found) if found == advance.seen || found == advance.new => {}
            Some(found) if found.version() > advance.new.version() && upheld(Rule::ForwardOnly) => {
            }
            found => self.todo.push(Advance { seen: found.unwrap_or(advance.seen), ..advance }),
        }
    }
}
