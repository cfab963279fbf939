//! Carries committed changes into the tables, by compare-and-swap and in the order of commit.
//!
//! Each swap expects what the one before it left. One that arrives late, after a recovery or a new
//! steward has moved the slot on, finds something else and does nothing. One that finds damage, or a
//! slot of an older pool format, is sent again to replace that. Damage may lie over a successor's
//! slot, and a lease that was counted on a stopped clock cannot rule that out. So it takes a [proof](crate::proof).

use hotshard_format::Fingerprint;
use hotshard_format::cell::Cell;
use hotshard_format::ids::{BatchNumber, MapVersion, ServerId, ShardId};
use hotshard_format::slot::{SLOT_BYTES, Slot};
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;

use super::Log;
use super::catch_up::CatchUp;
use super::missed::Missed;
use crate::advance::Advance;
use crate::context::Context;
use crate::proof::Held;
use crate::purpose::Purpose;
use crate::steward::write::work::Logged;

/// One change of one slot in one table.
#[derive(Clone, Copy, Debug)]
pub struct Swap {
    pub of: Fingerprint,
    pub batch: BatchNumber,
    pub server: ServerId,
    /// The birth of the tables.
    pub born: MapVersion,
    pub offset: u64,
    pub old: Cell,
    pub new: Slot,
    /// The key queue waits for it.
    pub awaited: bool,
}

#[derive(Default)]
pub struct WriteBack {
    /// Swaps for servers that are not ready, in order. They go first when a link is back.
    unsent: Vec<Swap>,
    missed: Missed,
    catch_up: CatchUp,
}

impl WriteBack {
    /// Takes a change that has just been committed to each of its shard's tables.
    #[inline]
    pub fn begin(&mut self, ctx: &mut Context, log: &mut Log, of: Fingerprint, logged: &Logged) {
        let tables = &ctx.shard(of.shard()).tables;
        let (born, replicas) = (tables.born, tables.replicas.clone());
        let Logged { batch, position, old, new, awaits_primary, .. } = *logged;
        let old = Cell::of(old);
        let swap = |Extent { server, offset }, awaited| {
            let offset = offset + u64::from(position) * SLOT_BYTES as u64;
            Swap { of, batch, server, born, offset, old, new, awaited }
        };
        for (which, &table) in replicas.iter().enumerate() {
            log.owes_swap(batch);
            self.send(ctx, swap(table, which == 0 && awaits_primary));
        }
        for stale in &ctx.shard(of.shard()).tables.stale {
            self.missed.add(log, swap(stale.replica, false));
        }
    }

    #[inline]
    fn send(&mut self, ctx: &mut Context, swap: Swap) {
        let new = Cell::of(swap.new);
        let verb =
            Verb::Swap { offset: swap.offset, expected: swap.old.as_bytes(), new: new.as_bytes() };
        if !ctx.pool.send(swap.server, &[verb], Purpose::WriteBack(swap)) {
            self.unsent.push(swap);
        }
    }

    /// Takes in what a swap found, or nothing if its link broke. Says whether the table has it.
    #[inline]
    pub fn swapped(
        &mut self,
        ctx: &mut Context,
        log: &mut Log,
        swap: Swap,
        found: Option<&[u8]>,
    ) -> bool {
        let Some(found) = found.and_then(|bytes| Cell::all_in(bytes).next()) else {
            self.unsent.push(swap);
            return false;
        };
        let has_it = found == swap.old || self.follow_up(ctx, swap, found);
        if has_it {
            log.swapped(swap.batch);
        }
        has_it
    }

    /// Sends a swap again that has found something else, unless the table has its change, which it says.
    #[cold]
    fn follow_up(&mut self, ctx: &mut Context, swap: Swap, found: Cell) -> bool {
        let has_checks = ctx.map.has_checks(swap.of.shard());
        let slot = if has_checks { found.corrected() } else { found.sound() };
        let has_it = slot.is_some_and(|slot| !swap.new.is_after(slot));
        let is_damaged = has_checks && ctx.holds_lease() && !(has_it && found.sound().is_some());
        ctx.note_damaged_slots(swap.of.shard(), is_damaged.into());
        if has_it {
            return true;
        }
        if is_predecessor(found, swap.new, has_checks) {
            self.send_again(ctx, Swap { old: found, ..swap });
        } else {
            ctx.proofs.hold(Held::Swap(Box::new((swap, found))), ctx.now);
        }
        false
    }

    pub fn send_again(&mut self, ctx: &mut Context, swap: Swap) {
        match is_current(ctx, &swap) {
            true => self.send(ctx, swap),
            false => self.unsent.push(swap),
        }
    }

    /// Sends the swaps that had to wait, unless their tables are stale or have left the map. A key
    /// queue that waited for one of those is shown to `release`.
    pub fn resume(
        &mut self,
        ctx: &mut Context,
        log: &mut Log,
        mut release: impl FnMut(Fingerprint),
    ) {
        let mut swaps = self.missed.recall(log);
        swaps.append(&mut self.unsent);
        swaps.sort_by_key(|swap| swap.batch);
        for swap in swaps {
            if is_current(ctx, &swap) {
                self.send(ctx, swap);
                continue;
            }
            let tables = &ctx.shard(swap.of.shard()).tables;
            if tables.born == swap.born && tables.stale_on(swap.server).is_some() {
                self.missed.add(log, swap);
            }
            log.swapped(swap.batch);
            if swap.awaited {
                release(swap.of);
            }
        }
    }

    /// Logs what stale tables miss, and brings those that are back up to date.
    pub fn poll(&mut self, ctx: &mut Context, log: &mut Log, shards: &[ShardId]) {
        self.missed.poll(ctx, log, &mut self.catch_up);
        self.catch_up.poll(ctx, shards, (&log.segments, &self.missed));
    }

    pub fn follow_map(&mut self, ctx: &mut Context) {
        self.catch_up.follow_map(ctx);
    }

    pub fn stale_swapped(&mut self, slot: Advance, found: Option<&[u8]>) {
        self.catch_up.slots.swapped(slot, found);
    }

    pub(super) fn unsent(&self) -> impl Iterator<Item = &Swap> {
        self.unsent.iter()
    }

    pub(super) fn missed(&self) -> impl Iterator<Item = &Swap> {
        self.missed.owed()
    }
}

/// Whether the swap's table is in the map, and not stale.
fn is_current(ctx: &Context, swap: &Swap) -> bool {
    let tables = &ctx.shard(swap.of.shard()).tables;
    tables.born == swap.born && tables.replicas.iter().any(|replica| replica.server == swap.server)
}

/// Whether the cell has the very version before `new`, which no damage to a later slot can be expected to give.
fn is_predecessor(found: Cell, new: Slot, has_checks: bool) -> bool {
    let is_old_format = !has_checks && found.is_bare() && !found.is_blank();
    let slot = if is_old_format { Some(found.unchecked()) } else { found.corrected() };
    slot.is_some_and(|slot| new.after(slot) == new)
}

#[cfg(test)]
mod tests {
    use hotshard_format::time::Moment;

    use super::*;
    use crate::steward::shard::with_tables;

    /// The lease never ends, as for a node whose clock stands still. No link is open, so what would be
    /// sent stays in `unsent`.
    #[test]
    fn damage_is_replaced_at_once_only_if_it_is_of_the_slot_before() {
        let slot = Slot::in_batch(7, 0, 24, false);
        let first = slot.after(Slot::UNUSED);
        let (old, new) = (slot.after(first), slot.after(slot.after(first)));
        let flipped = |slot, bits: u128| {
            let bytes = (u128::from_le_bytes(*Cell::of(slot).as_bytes()) ^ bits).to_le_bytes();
            Cell::all_in(&bytes).next().unwrap()
        };
        for (found, is_replaced) in [
            (flipped(old, 1 << 40), true),
            (Cell::default(), false),
            (flipped(new.after(new), 3 << 40), false),
            (flipped(first, 1 << 40), false),
        ] {
            let (server, of) = (ServerId(1), Fingerprint::new(ShardId(0), 7));
            let mut ctx = with_tables([Extent { server, offset: 0 }]);
            ctx.lease = Moment::NEVER;
            let (batch, born, offset, awaited) = Default::default();
            let swap = Swap { of, batch, server, born, offset, old: Cell::of(old), new, awaited };
            let mut write_back = WriteBack::default();
            assert!(!write_back.follow_up(&mut ctx, swap, found));
            assert_eq!(write_back.unsent().any(|it| it.old == found), is_replaced, "{found:?}");
            assert_eq!(ctx.proofs.is_empty(), is_replaced);
        }
    }
}
