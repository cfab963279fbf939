//! Carries committed changes into the tables, by compare-and-swap and in the order of commit.
//!
//! Each swap expects what the one before it left. One that arrives late, after a recovery or a new
//! steward has moved the slot on, finds something else and does nothing. One that finds damage, or a
//! former table's cell that has no check, is sent again to replace that. Damage may lie over a successor's
//! slot, and a lease that was counted on a stopped clock cannot rule that out. So it takes a [proof](crate::proof).

use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, MapVersion, ServerId, ShardId};
use hotshard_format::layout::{Layout, padded};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::table::Cell;
use hotshard_map::Extent;
use hotshard_wire::prefetch::prefetch_whole;
use hotshard_wire::verb::Verb;

use super::Log;
use super::catch_up::CatchUp;
use super::changes::{Logged, Progress};
use super::missed::Missed;
use super::watermark::Poster;
use crate::advance::Advance;
use crate::context::Context;
use crate::proof::Held;
use crate::purpose::Purpose;

/// One change of one slot in one table.
#[derive(Clone, Copy, Debug)]
pub struct Swap {
    pub of: Fingerprint,
    pub batch: BatchNumber,
    /// Which of the batch's changes it is.
    pub nth: u32,
    pub server: ServerId,
    /// The birth of the tables.
    pub born: MapVersion,
    pub position: u32,
    pub old: Cell,
    /// How many bytes of a cell the table has.
    pub width: u8,
    pub new: Slot,
    /// The change is not published before the table has it, or is out of use.
    pub awaited: bool,
}

/// The swaps for one server that are about to be sent together, each with its offset and its new cell.
#[derive(Default)]
struct Bundle {
    swaps: Vec<Swap>,
    targets: Vec<(u64, Cell)>,
    /// The highest that a watermark has to cover there.
    version: u64,
}

#[derive(Default)]
pub struct WriteBack {
    /// They are empty between calls.
    bundles: Vec<(ServerId, Bundle)>,
    /// Swaps for servers that are not ready, in order. They go first when a link is back.
    unsent: Vec<Swap>,
    missed: Missed,
    catch_up: CatchUp,
    pub poster: Poster,
}

impl WriteBack {
    /// Takes the changes of each batch that can be committed to their shards' tables.
    pub fn follow_commits(&mut self, ctx: &mut Context, log: &mut Log) {
        while let Some((batch, at, mut changes)) = log.next_committed(ctx.now) {
            let (mut swaps, mut awaited) = (0, 0);
            changes.list.iter().for_each(|it| prefetch_whole(&ctx.shard(it.of.shard()).tables));
            for (nth, logged) in (0..).zip(&mut changes.list) {
                if logged.progress == Progress::Abandoned {
                    continue;
                }
                logged.new = logged.new.placed(at.segment, at.offset);
                // An evicted steward may have loaded its heir's slot, but commits nothing after that.
                assert!(logged.new.is_after(logged.old), "a slot's version only rises");
                let (sent, awaits) = self.begin(ctx, log, (batch, nth), logged);
                logged.progress = Progress::Awaits(awaits);
                (swaps, awaited) = (swaps + sent, awaited + usize::from(awaits));
            }
            log.begin_swaps(ctx, batch, changes, [swaps, awaited]);
            self.send_bundles(ctx);
        }
    }

    /// Returns how many swaps the change has, and how many tables it awaits.
    #[inline]
    fn begin(
        &mut self,
        ctx: &Context,
        log: &mut Log,
        (batch, nth): (BatchNumber, u32),
        &Logged { of, position, old, new, .. }: &Logged,
    ) -> (usize, u8) {
        let (tables, layout) = (&ctx.shard(of.shard()).tables, ctx.map.layout(of.shard()));
        let (born, width) = (tables.born, layout.shape().cell_bytes() as u8);
        let (old, cell) = (layout.cell(position, old), layout.cell(position, new));
        let swap = |Extent { server, .. }, awaited| Swap {
            of,
            batch,
            nth,
            server,
            born,
            position,
            old,
            width,
            new,
            awaited,
        };
        let mut awaited = 0;
        for &table in &tables.replicas {
            let is_awaited = awaited == 0 || upheld(Rule::WriteThrough);
            awaited += u8::from(is_awaited);
            self.bundle((table, layout), swap(table, is_awaited), cell);
        }
        for stale in &tables.stale {
            awaited += u8::from(self.missed.add(log, &self.catch_up, swap(stale.replica, true)));
        }
        (tables.replicas.len(), awaited)
    }

    #[inline]
    fn bundle(&mut self, (table, layout): (Extent, Layout), swap: Swap, new: Cell) {
        let at = self.bundles.iter().position(|it| it.0 == swap.server).unwrap_or_else(|| {
            self.bundles.push((swap.server, Bundle::default()));
            self.bundles.len() - 1
        });
        let Bundle { swaps, targets, version } = &mut self.bundles[at].1;
        swaps.push(swap);
        targets.push((table.offset + layout.shape().offset(swap.position), new));
        if layout.checks.is_some() {
            *version = swap.new.version().max(*version);
        }
    }

    fn send_bundles(&mut self, ctx: &mut Context) {
        for (server, bundle) in self.bundles.iter_mut().filter(|it| !it.1.swaps.is_empty()) {
            let verbs = bundle.swaps.iter().zip(&bundle.targets).map(|(swap, (offset, new))| {
                let width = usize::from(swap.width);
                Verb::Swap { offset: *offset, expected: &swap.old[..width], new: &new[..width] }
            });
            let purpose = Purpose::WriteBack(bundle.swaps[..].into());
            if !ctx.pool.send(*server, &Vec::from_iter(verbs), purpose) {
                self.unsent.extend(&bundle.swaps);
            }
            self.poster.note_swap(*server, bundle.version);
            bundle.swaps.clear();
            bundle.targets.clear();
        }
    }

    /// Takes in what a bundle of swaps found, or nothing if its link broke.
    pub fn swapped(
        &mut self,
        ctx: &mut Context,
        log: &mut Log,
        swaps: &[Swap],
        results: Option<&[u8]>,
    ) {
        let Some(mut results) = results else { return self.unsent.extend(swaps) };
        for swap in swaps {
            let found = results.split_off(..usize::from(swap.width));
            let found = padded(found.expect("each swap has a result"));
            if found == swap.old || self.follow_up(ctx, *swap, found) {
                log.swapped(swap, swap.awaited);
            }
        }
    }

    /// Sends a swap again that has found something else, unless the table has its change, which it says.
    #[cold]
    fn follow_up(&mut self, ctx: &mut Context, swap: Swap, found: Cell) -> bool {
        if ctx.shard(swap.of.shard()).tables.born != swap.born {
            return true;
        }
        let (layout, Swap { position, new, .. }) = (ctx.map.layout(swap.of.shard()), swap);
        let (shape, sound) = (layout.shape(), layout.sound(position, &found));
        let slot = sound.or_else(|| layout.legible(position, &found));
        // A cell without a check may look newer for a flipped bit.
        let believed = if shape.is_former { sound } else { slot };
        let has_it = believed.is_some_and(|slot| !shape.is_after(new, slot));
        let is_whole = if shape.is_former { slot.is_some() } else { has_it && sound.is_some() };
        ctx.note_damaged_slots(swap.of.shard(), (!is_whole && ctx.holds_lease()).into());
        if has_it {
            return true;
        }
        // No damage to a later slot can be expected to give the very version before.
        let before = layout.legible(position, &swap.old).map(Slot::version);
        if found != Cell::default() && slot.is_some_and(|slot| Some(slot.version()) == before) {
            self.send_again(ctx, Swap { old: found, ..swap });
        } else {
            ctx.proofs.hold(Held::Swap(Box::new((swap, found))), ctx.now);
        }
        false
    }

    /// The caller must [`resume`](Self::resume) if the table may have gone out of use.
    pub fn send_again(&mut self, ctx: &mut Context, swap: Swap) {
        let Some(table) = current_table(ctx, &swap) else { return self.unsent.push(swap) };
        let layout = ctx.map.layout(swap.of.shard());
        self.bundle((table, layout), swap, layout.cell(swap.position, swap.new));
        self.send_bundles(ctx);
    }

    /// Sends the swaps that had to wait, unless their tables are stale or have left the map.
    pub fn resume(&mut self, ctx: &mut Context, log: &mut Log) {
        let mut swaps = self.missed.recall(log);
        swaps.append(&mut self.unsent);
        swaps.sort_by_key(|swap| swap.batch);
        for swap in swaps {
            if current_table(ctx, &swap).is_some() {
                self.send_again(ctx, swap);
                continue;
            }
            let tables = &ctx.shard(swap.of.shard()).tables;
            let is_stale = tables.born == swap.born && tables.stale_on(swap.server).is_some();
            let is_awaited = is_stale && self.missed.add(log, &self.catch_up, swap);
            log.swapped(&swap, swap.awaited && !is_awaited);
        }
    }

    /// Logs what stale tables miss, and brings those that are back up to date.
    pub fn poll(&mut self, ctx: &mut Context, log: &mut Log, shards: &[ShardId]) {
        self.missed.poll(ctx, log, &mut self.catch_up);
        self.catch_up.poll(ctx, shards, (&log.segments, &self.missed));
    }

    pub fn follow_map(&mut self, ctx: &mut Context) {
        self.bundles.retain(|(server, _)| ctx.map.servers.contains_key(server));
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

/// The swap's table, if it is in the map and not stale.
fn current_table(ctx: &Context, swap: &Swap) -> Option<Extent> {
    let tables = &ctx.shard(swap.of.shard()).tables;
    let table = tables.replicas.iter().find(|replica| replica.server == swap.server);
    table.copied().filter(|_| tables.born == swap.born)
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
        let layout = with_tables([]).map.layout(ShardId(0));
        let flipped = |slot, bits: u8| {
            let mut cell = layout.cell(0, slot);
            cell[5] ^= bits;
            cell
        };
        for (found, is_replaced) in [
            (flipped(old, 1), true),
            (Cell::default(), false),
            (flipped(new.after(new), 3), false),
            (flipped(first, 1), false),
        ] {
            let (server, of) = (ServerId(1), Fingerprint::new(ShardId(0), 7));
            let mut ctx = with_tables([Extent { server, offset: 0 }]);
            ctx.lease = Moment::NEVER;
            let (batch, nth, born, position, width, awaited) = Default::default();
            let swap = Swap {
                of,
                batch,
                nth,
                server,
                born,
                position,
                old: flipped(old, 0),
                width,
                new,
                awaited,
            };
            let mut write_back = WriteBack::default();
            assert!(!write_back.follow_up(&mut ctx, swap, found));
            assert_eq!(write_back.unsent().any(|it| it.old == found), is_replaced, "{found:?}");
            assert_eq!(ctx.proofs.is_empty(), is_replaced);
        }
    }
}
