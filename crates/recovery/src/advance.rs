//! Raising slots of tables whose present content is not known. A slot only moves to a higher
//! version, so changes may come in any order, any number of times, and among late swaps.

use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::Advance;
use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::slot::Slot;
use hotshard_format::table::{CELL_BYTES, Cell, as_cell, offset_of};
use hotshard_map::{Extent, Tables};
use hotshard_wire::verb::Verb;

/// The most swaps that may be unanswered.
const IN_FLIGHT: usize = 4096;

/// What a damaged cell becomes once it has missed a change. No correction makes a slot of it, it cannot pass for
/// unwritten memory, and no mend expects it, since those expect a [placeholder](hotshard_context::placeholder).
const RUIN: Cell = [0xFF; CELL_BYTES];

#[derive(Default)]
pub struct Advancing {
    todo: Vec<Advance>,
    unanswered: usize,
    /// The shard of each damaged cell that was found since the last poll.
    damaged: Vec<ShardId>,
}

impl Advancing {
    pub fn push(&mut self, shard: ShardId, server: ServerId, position: u32, new: Slot) {
        self.todo.push(Advance::new(shard, server, position, new));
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
            let Advance { position, new, seen, is_seen, ruins, .. } = advance;
            let checks = ctx.map.checks(advance.shard);
            let seen = if is_seen { seen } else { checks.cell(position, Slot::UNUSED) };
            let advance = Advance { checks, seen, ..advance };
            let new = if ruins { RUIN } else { checks.cell(position, new) };
            let offset = table.offset + offset_of(position);
            let swap = Verb::Swap { offset, expected: &seen, new: &new };
            let sent = ctx.pool.send(advance.server, &[swap], purpose(advance));
            self.unanswered += usize::from(sent);
            !sent
        });
    }

    /// Takes in what a swap found, or nothing if its link broke.
    pub fn swapped(&mut self, advance: Advance, found: Option<&[u8]>) {
        self.unanswered -= 1;
        let Some(found) = found.map(as_cell) else {
            return self.todo.push(advance);
        };
        if found == advance.seen {
            return;
        }
        let Advance { checks, position, .. } = advance;
        let sound = checks.slot(position, &found);
        let slot = sound.or_else(|| checks.corrected(position, &found));
        self.damaged.extend(sound.is_none().then_some(advance.shard));
        // A cell whose version cannot be told may be the newer one, so it is not replaced. It goes on
        // failing its check until the steward mends it from the other table.
        let ruins = slot.is_none() && found != RUIN;
        if ruins || slot.is_some_and(|slot| advance.replaces(slot, sound.is_some())) {
            self.todo.push(Advance { seen: found, is_seen: true, ruins, ..advance });
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::placeholder::may_recur;
    use hotshard_context::testing::with_tables;

    use super::*;

    /// A mend is a swap that expects a placeholder, and an earlier steward's may come after a replay or a catch-up.
    #[test]
    fn a_change_leaves_no_damage_as_a_late_mend_expects_it() {
        let table = Extent { server: ServerId(0), offset: 0 };
        let ctx = &mut with_tables([table]);
        ctx.pool.add_healthy(table.server);
        let (checks, placeholder) = (ctx.map.checks(ShardId(0)), ctx.new_placeholder());
        let mut raise = |mut cell: Cell, version| {
            let mut slots = Advancing::default();
            slots.push(
                ShardId(0),
                table.server,
                0,
                Slot::in_batch(7, 0, 24, false).with_version(version),
            );
            while !slots.is_done() {
                slots.poll(ctx, |_, _| Some(table), Purpose::CatchUp);
                let (mut purposes, verb) = ctx.pool.take_unsent(table.server);
                let (Some(Purpose::CatchUp(advance)), Ok(Verb::Swap { expected, new, .. })) =
                    (purposes.pop(), Verb::decode(&mut &verb[..]))
                else {
                    panic!("no swap was sent")
                };
                slots.swapped(advance, Some(&cell));
                if cell == expected {
                    cell.copy_from_slice(new);
                }
            }
            assert_eq!(checks.corrected(0, &cell), None, "it may have been a newer slot");
            cell
        };
        for damage in [[0; CELL_BYTES], [7; CELL_BYTES], placeholder] {
            let once = raise(damage, 255);
            assert!(once != damage && may_recur(checks, 0, &once));
            assert_eq!([255, 256].map(|version| raise(once, version)), [once; 2]);
        }
    }

    #[test]
    fn the_changes_of_one_damaged_cell_take_two_round_trips_together() {
        const CHANGES: u64 = 100;
        let table = Extent { server: ServerId(0), offset: 0 };
        let ctx = &mut with_tables([table]);
        ctx.pool.add_healthy(table.server);
        let (mut slots, mut cell, mut trips) = (Advancing::default(), Cell::default(), 0);
        for version in 1..=CHANGES {
            let new = Slot::in_batch(7, 0, 24, false).with_version(version);
            slots.push(ShardId(0), table.server, 0, new);
        }
        while !slots.is_done() {
            slots.poll(ctx, |_, _| Some(table), Purpose::CatchUp);
            let (purposes, verbs) = ctx.pool.take_unsent(table.server);
            let verbs = &mut &verbs[..];
            trips += 1;
            for purpose in purposes {
                let (Purpose::CatchUp(advance), Ok(Verb::Swap { expected, new, .. })) =
                    (purpose, Verb::decode(verbs))
                else {
                    panic!("no swap was sent")
                };
                slots.swapped(advance, Some(&cell));
                if cell == expected {
                    cell.copy_from_slice(new);
                }
            }
        }
        assert_eq!((cell, trips), (RUIN, 2));
    }

    #[test]
    fn damage_neither_keeps_an_older_slot_nor_costs_a_newer_one() {
        let first = Slot::in_batch(7, 0, 24, false).after(Slot::UNUSED);
        let (new, later) = (first.after(first), first.after(first.after(first)));
        let checks = with_tables([]).map.checks(ShardId(0));
        // Whether the next swap ruins the cell, if there is one.
        let follows = |found: Cell| {
            let mut slots = Advancing { unanswered: 1, ..Advancing::default() };
            slots.push(ShardId(0), ServerId(0), 0, new);
            let advance =
                Advance { checks, seen: checks.cell(0, Slot::UNUSED), ..slots.todo.remove(0) };
            slots.swapped(advance, Some(&found));
            slots.todo.first().map(|next| next.ruins)
        };
        let flipped = |slot, bits: &[usize]| {
            let mut cell = checks.cell(0, slot);
            bits.iter().for_each(|bit| cell[bit / 8] ^= 1 << (bit % 8));
            follows(cell)
        };
        assert_eq!(
            [Cell::default(), RUIN].map(follows),
            [Some(true), None],
            "either may have been a newer slot"
        );
        assert_eq!([first, new, later].map(|slot| flipped(slot, &[])), [Some(false), None, None]);
        for bit in 1..8 * CELL_BYTES {
            let once = [first, new, later].map(|slot| flipped(slot, &[bit]));
            assert_eq!(once, [Some(false), Some(false), None], "bit {bit}");
            assert_eq!(flipped(first, &[0, bit]), Some(true), "bits 0 and {bit}");
        }
    }
}
