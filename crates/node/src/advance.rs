//! Raising slots of tables whose present content is not known. A slot only moves to a higher
//! version, so changes may come in any order, any number of times, and among late swaps.

use hotshard_format::cell::Cell;
use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::{BUCKET_SLOTS, SLOT_BYTES, Slot};
use hotshard_map::{Extent, Tables};
use hotshard_wire::verb::Verb;

use crate::context::Context;
use crate::damage::Bounds;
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
    seen: Cell,
    new: Slot,
    /// When the swap left, the table had no slots of an older pool format.
    has_checks: bool,
    /// Nor had it unwritten ones.
    is_written: bool,
    bounds: Bounds,
    /// It was not stale, so this is a replay.
    is_current: bool,
    /// It only makes sure that no correction brings back what `seen` was.
    ruins: bool,
}

#[derive(Default)]
pub struct Advancing {
    todo: Vec<Advance>,
    unanswered: usize,
    /// The shard of each damaged cell that was found since the last poll.
    damaged: Vec<ShardId>,
}

impl Advancing {
    pub fn push(&mut self, shard: ShardId, server: ServerId, position: u32, new: Slot) {
        let seen = Cell::of(Slot::UNUSED);
        self.todo.push(Advance {
            shard,
            server,
            position,
            seen,
            new,
            has_checks: false,
            is_written: false,
            bounds: Bounds::default(),
            ruins: false,
            is_current: false,
        });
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
        self.damaged.drain(..).for_each(|shard| ctx.note_damaged_slots(shard, 1));
        self.todo.retain(|&advance| {
            if self.unanswered >= IN_FLIGHT {
                return true;
            }
            let Some(table) = table(&advance, &ctx.shard(advance.shard).tables) else {
                return false;
            };
            let is_current = ctx.shard(advance.shard).tables.stale_on(advance.server).is_none();
            let has_checks = ctx.map.has_checks(advance.shard);
            let is_written = ctx.map.is_written(advance.shard);
            let bounds = Bounds::new(&ctx.map, ctx.shard(advance.shard).tables.buckets);
            let advance = Advance { has_checks, is_written, bounds, is_current, ..advance };
            let new = if advance.ruins { Cell::ruined() } else { Cell::of(advance.new) };
            let swap = Verb::Swap {
                offset: table.offset + u64::from(advance.position) * SLOT_BYTES as u64,
                expected: advance.seen.as_bytes(),
                new: new.as_bytes(),
            };
            let sent = ctx.pool.send(advance.server, &[swap], purpose(advance));
            self.unanswered += usize::from(sent);
            !sent
        });
    }

    /// Takes in what a swap found, or nothing if its link broke.
    pub fn swapped(&mut self, advance: Advance, found: Option<&[u8]>) {
        self.unanswered -= 1;
        let Some(found) = found.and_then(|bytes| Cell::all_in(bytes).next()) else {
            return self.todo.push(advance);
        };
        if found == advance.seen {
            return;
        }
        let is_damaged = advance.has_checks && found.sound().is_none() && !advance.is_unused(found);
        self.damaged.extend(is_damaged.then_some(advance.shard));
        let replaces = advance.replaces(found);
        if replaces || advance.has_checks && found.readings().next().is_some() {
            self.todo.push(Advance { seen: found, ruins: !replaces, ..advance });
        }
    }
}

impl Advance {
    fn is_unused(&self, found: Cell) -> bool {
        !self.is_written && found.is_blank()
    }

    /// A cell whose version cannot be told may be the newer one, so it is not replaced. It goes on
    /// failing its check until the steward mends it from the other table.
    fn replaces(&self, found: Cell) -> bool {
        if self.is_unused(found) {
            return true;
        }
        // Only a successor's change can be newer than a tail, and that is of this format.
        if self.is_current && !self.has_checks && !found.has_a_check() && found.sound().is_none() {
            return true;
        }
        let may_be = |slot: &Slot| self.bounds.admit(*slot, self.position / BUCKET_SLOTS as u32);
        let slot = if self.has_checks {
            found.corrected().filter(may_be)
        } else {
            Some(found.unchecked())
        };
        let is_outdone = |slot| self.new.is_after(slot) || slot == self.new;
        found != Cell::of(self.new)
            && slot.is_some_and(|slot| is_outdone(slot) || !upheld(Rule::ForwardOnly))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_keeps_an_older_slot_or_costs_a_newer_one() {
        let first = Slot::in_batch(7, 0, 24, false).after(Slot::UNUSED);
        let (new, later) = (first.after(first), first.after(first.after(first)));
        let (shard, server, position, seen) = Default::default();
        let (has_checks, is_written, is_current, ruins) = (true, true, true, false);
        let mut map = hotshard_map::Map::default();
        map.segments.push(None);
        let advance = Advance {
            bounds: Bounds::new(&map, 1),
            shard,
            server,
            position,
            seen,
            new,
            has_checks,
            is_written,
            is_current,
            ruins,
        };
        assert!(!advance.replaces(Cell::default()), "zeros may have been a newer slot");
        let flipped = |slot, bit: usize| {
            let mut bytes = *Cell::of(slot).as_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            Cell::all_in(&bytes).next().unwrap()
        };
        for bit in 0..128 {
            let replaced = [first, new, later].map(|slot| advance.replaces(flipped(slot, bit)));
            assert_eq!(replaced, [true, true, false], "bit {bit}");
        }
    }
}
