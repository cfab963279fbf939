//! Carries committed changes into the tables, by compare-and-swap and in the order of commit.
//!
//! Each swap expects what the one before it left. One that arrives late, after a recovery or a new
//! steward has moved the slot on, finds something else and does nothing.

use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, MapVersion, ServerId};
use hotshard_format::slot::Slot;
use hotshard_wire::verb::Verb;

use crate::context::Context;
use crate::pool::Purpose;
use crate::steward::Steward;

/// One change of one slot in one table.
#[derive(Clone, Copy, Debug)]
pub struct Swap {
    pub of: Fingerprint,
    pub batch: BatchNumber,
    pub server: ServerId,
    /// The birth of the tables.
    pub born: MapVersion,
    pub offset: u64,
    pub old: Slot,
    pub new: Slot,
    /// The key queue waits for it.
    pub awaited: bool,
}

#[derive(Default)]
pub struct WriteBack {
    /// Swaps for servers that are not ready, in order. They go first when a link is back.
    unsent: Vec<Swap>,
}

impl WriteBack {
    #[inline]
    pub fn push(&mut self, ctx: &mut Context, swap: Swap) {
        let verb = Verb::Swap {
            offset: swap.offset,
            expected: &swap.old.to_bytes(),
            new: &swap.new.to_bytes(),
        };
        if !ctx.pool.send(swap.server, &[verb], Purpose::WriteBack(swap)) {
            self.unsent.push(swap);
        }
    }
}

impl Steward {
    /// Takes in what a swap found, or nothing if its link broke.
    #[inline]
    pub fn swapped(&mut self, ctx: &Context, swap: Swap, found: Option<&[u8]>) {
        let Some(found) = found.and_then(|bytes| Slot::all_in(bytes).next()) else {
            return self.write_back.unsent.push(swap);
        };
        assert!(
            found == swap.old || found.version() >= swap.new.version() || !ctx.holds_lease(),
            "a table lacks a change that was written back: {swap:?} found {found:?}"
        );
        self.written_back(&swap);
    }

    /// Sends the swaps that had to wait, unless their tables are stale or have left the map. This must
    /// run as soon as a link is ready or the map changes, before any newer swap or read of a table.
    pub fn resume_write_back(&mut self, ctx: &mut Context) {
        let mut swaps = self.recall_missed();
        swaps.append(&mut self.write_back.unsent);
        swaps.sort_by_key(|swap| swap.batch);
        for swap in swaps {
            let tables = &ctx.shard(swap.of.shard()).tables;
            let mapped = tables.born == swap.born;
            if mapped && tables.copies.iter().any(|copy| copy.server == swap.server) {
                self.write_back.push(ctx, swap);
                continue;
            }
            if mapped && tables.stale_on(swap.server).is_some() {
                self.miss(swap);
            }
            self.written_back(&swap);
        }
    }
}
