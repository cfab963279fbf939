//! Carries committed changes into the tables, by compare-and-swap and in the order of commit.
//!
//! Each swap expects what the one before it left. One that arrives late, after a recovery or a new
//! steward has moved the slot on, finds something else and does nothing. One that finds damage
//! is sent again to replace that. Damage may lie over a successor's
//! slot, and a lease that was counted on a stopped clock cannot rule that out. So it takes a [proof](hotshard_context::proof),
//! and before that a [placeholder](hotshard_context::placeholder).

use hotshard_context::Context;
use hotshard_context::placeholder::is_placeholder;
use hotshard_context::proof::Held;
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::{Advance, Brief, Bundle, Swap};
use hotshard_format::ids::{BatchNumber, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::table::{CELL_BYTES, Cell, as_cell, offset_of};
use hotshard_map::Extent;
use hotshard_wire::prefetch::{prefetch_span, prefetch_whole};
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashMap;

use super::Log;
use super::catch_up::CatchUp;
use super::changes::{Logged, Progress};
use super::missed::Missed;
use super::watermark::Poster;

fn swap_of(
    brief: Brief,
    server: ServerId,
    (batch, logged): (BatchNumber, &Logged),
    old: Cell,
) -> Swap {
    let (Brief { born, nth, awaited }, &Logged { of, position, new, .. }) = (brief, logged);
    Swap { of, batch, nth, server, born, position, old, new, awaited }
}

/// The same while they are gathered, each with its offset.
#[derive(Default)]
struct Gathered {
    swaps: Vec<(Brief, u64)>,
    /// The highest that a watermark has to cover there.
    version: u64,
}

#[derive(Default)]
pub struct WriteBack {
    /// For the batch at hand: each server's swaps, and each change's old and new cell.
    gathered: FxHashMap<ServerId, Gathered>,
    cells: Vec<[Cell; 2]>,
    /// Swaps for servers that are not ready, in order. They go first when a link is back.
    unsent: Vec<Swap>,
    missed: Missed,
    catch_up: CatchUp,
    pub poster: Poster,
}

impl WriteBack {
    /// Takes the changes of each batch that can be committed to their shards' tables.
    pub fn follow_commits(&mut self, ctx: &mut Context, log: &mut Log) {
        if log.holds_commits(ctx) {
            return;
        }
        while let Some((batch, at, mut changes)) = log.next_committed(ctx) {
            let (mut swaps, mut awaited) = (0, 0);
            prefetch_span(changes.list.as_ptr().cast(), size_of_val(&changes.list[..]));
            changes.list.iter().for_each(|it| prefetch_whole(&ctx.shard(it.of.shard()).tables));
            self.cells.resize(self.cells.len().max(changes.list.len()), Default::default());
            for ((nth, logged), progress) in (0..).zip(&mut changes.list).zip(&mut changes.progress)
            {
                if *progress == Progress::Abandoned {
                    continue;
                }
                logged.new = logged.new.placed(at.segment, at.offset);
                // An evicted steward may have loaded its heir's slot, but commits nothing after that.
                assert!(logged.new.is_after(logged.old), "a slot's version only rises");
                let (sent, awaits) = self.begin(ctx, log, (batch, nth), logged);
                *progress = Progress::Awaits(awaits);
                (swaps, awaited) = (swaps + sent, awaited + usize::from(awaits));
            }
            log.begin_swaps(ctx, batch, changes, [swaps, awaited]);
            self.send_gathered(ctx, log, batch);
        }
    }

    /// Returns how many swaps the change has, and how many tables it awaits.
    #[inline]
    fn begin(
        &mut self,
        ctx: &Context,
        log: &mut Log,
        (batch, nth): (BatchNumber, u32),
        logged @ &Logged { of, position, old, new, .. }: &Logged,
    ) -> (usize, u8) {
        let (tables, checks) = (&ctx.shard(of.shard()).tables, ctx.map.checks(of.shard()));
        let born = tables.born;
        let old = checks.cell(position, old);
        self.cells[nth as usize] = [old, checks.cell(position, new)];
        let mut awaited = 0;
        for table in &tables.replicas {
            let brief = Brief { born, nth, awaited: awaited == 0 || upheld(Rule::WriteThrough) };
            awaited += u8::from(brief.awaited);
            let Gathered { swaps, version } = self.gathered.entry(table.server).or_default();
            swaps.push((brief, table.offset + offset_of(position)));
            *version = new.version().max(*version);
        }
        for stale in &tables.stale {
            let brief = Brief { born, nth, awaited: true };
            let swap = swap_of(brief, stale.replica.server, (batch, logged), old);
            awaited += u8::from(self.missed.add(log, &self.catch_up, swap));
        }
        (tables.replicas.len(), awaited)
    }

    fn send_gathered(&mut self, ctx: &mut Context, log: &Log, batch: BatchNumber) {
        for (&server, Gathered { swaps, version }) in &mut self.gathered {
            if swaps.is_empty() {
                continue;
            }
            let cells = |brief: &Brief| &self.cells[brief.nth as usize];
            let verbs = swaps.iter().map(|(brief, offset)| verb(*offset, cells(brief)));
            let sent = swaps.iter().map(|(brief, _)| (*brief, cells(brief)[0]));
            let bundle = Bundle { batch, swaps: sent.clone().collect() };
            if !ctx.pool.send(server, &Vec::from_iter(verbs), Purpose::WriteBack(bundle)) {
                let whole = |(it, old): (Brief, _)| {
                    swap_of(it, server, (batch, log.change(batch, it.nth)), old)
                };
                self.unsent.extend(sent.map(whole));
            }
            self.poster.note_swap(server, *version);
            swaps.clear();
        }
    }

    /// Takes in what a bundle of swaps found, or nothing if its link broke.
    pub fn swapped(
        &mut self,
        ctx: &mut Context,
        log: &mut Log,
        Bundle { batch, swaps }: Bundle,
        (server, mut results): (ServerId, Option<&[u8]>),
    ) {
        prefetch_span(swaps.as_ptr().cast(), size_of_val(&*swaps));
        for &(brief, old) in &swaps {
            let whole = || swap_of(brief, server, (batch, log.change(batch, brief.nth)), old);
            let Some(results) = &mut results else {
                self.unsent.push(whole());
                continue;
            };
            let found = results.split_off(..CELL_BYTES);
            let found = as_cell(found.expect("each swap has a result"));
            if found == old || self.follow_up(ctx, whole(), found) {
                log.swapped((batch, brief.nth), brief.awaited);
            }
        }
    }

    /// Sends a swap again that has found something else, unless the table has its change, which it says.
    #[cold]
    fn follow_up(&mut self, ctx: &mut Context, swap: Swap, found: Cell) -> bool {
        if ctx.shard(swap.of.shard()).tables.born != swap.born {
            return true;
        }
        let (checks, Swap { position, new, .. }) = (ctx.map.checks(swap.of.shard()), swap);
        let sound = checks.slot(position, &found);
        let slot = sound.or_else(|| checks.corrected(position, &found));
        let has_it = slot.is_some_and(|slot| !new.is_after(slot));
        let is_news = !(has_it && sound.is_some() || is_placeholder(&found));
        ctx.note_damaged_slots(swap.of.shard(), (is_news && ctx.holds_lease()).into());
        if has_it {
            return true;
        }
        // No damage to a later slot can be expected to give the very version before.
        let before = checks.corrected(position, &swap.old).map(Slot::version);
        if slot.is_some_and(|slot| Some(slot.version()) == before) {
            self.send_again(ctx, Swap { old: found, ..swap });
        } else if slot.is_none() && !is_placeholder(&found) {
            if let Some(table) = current_table(ctx, &swap) {
                let cells = [found, ctx.new_placeholder()];
                let verb = verb(table.offset + offset_of(position), &cells);
                let _ = ctx.pool.send(swap.server, &[verb], Purpose::Nothing);
            }
            self.send_again(ctx, swap);
        } else {
            ctx.proofs.hold(Held::Swap(Box::new((swap, found))), ctx.now);
        }
        false
    }

    /// The caller must [`resume`](Self::resume) if the table may have gone out of use.
    pub fn send_again(&mut self, ctx: &mut Context, swap: Swap) {
        let Some(table) = current_table(ctx, &swap) else { return self.unsent.push(swap) };
        let checks = ctx.map.checks(swap.of.shard());
        let Swap { batch, nth, server, born, position, old, new, awaited, .. } = swap;
        let cells = [old, checks.cell(position, new)];
        let verb = verb(table.offset + offset_of(position), &cells);
        let bundle = Bundle { batch, swaps: [(Brief { born, nth, awaited }, old)].into() };
        if !ctx.pool.send(server, &[verb], Purpose::WriteBack(bundle)) {
            self.unsent.push(swap);
        }
        self.poster.note_swap(server, new.version());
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
            log.swapped((swap.batch, swap.nth), swap.awaited && !is_awaited);
        }
    }

    /// Logs what stale tables miss, and brings those that are back up to date.
    pub fn poll(&mut self, ctx: &mut Context, log: &mut Log, shards: &[ShardId]) {
        self.missed.poll(ctx, log, &mut self.catch_up);
        self.catch_up.poll(ctx, shards, (&log.segments, &self.missed));
    }

    pub fn follow_map(&mut self, ctx: &mut Context) {
        self.gathered.retain(|server, _| ctx.map.servers.contains_key(server));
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

#[inline]
fn verb(offset: u64, [old, new]: &[Cell; 2]) -> Verb<'_> {
    Verb::Swap { offset, expected: old, new }
}

/// The swap's table, if it is in the map and not stale.
fn current_table(ctx: &Context, swap: &Swap) -> Option<Extent> {
    let tables = &ctx.shard(swap.of.shard()).tables;
    let table = tables.replicas.iter().find(|replica| replica.server == swap.server);
    table.copied().filter(|_| tables.born == swap.born)
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;
    use hotshard_format::Fingerprint;
    use hotshard_format::time::Moment;

    use super::*;

    /// The lease never ends, as for a node whose clock stands still. No link is open, so what would be
    /// sent stays in `unsent`.
    #[test]
    fn damage_is_replaced_at_once_only_if_it_is_of_the_slot_before() {
        let slot = Slot::in_batch(7, 0, 24, false);
        let first = slot.after(Slot::UNUSED);
        let (old, new) = (slot.after(first), slot.after(slot.after(first)));
        let checks = with_tables([]).map.checks(ShardId(0));
        let flipped = |slot, bits: u8| {
            let mut cell = checks.cell(0, slot);
            cell[5] ^= bits;
            cell
        };
        for (found, is_replaced, is_held) in [
            (flipped(old, 1), true, false),
            (Cell::default(), false, false),
            (flipped(new.after(new), 3), false, false),
            (with_tables([]).new_placeholder(), false, true),
            (flipped(first, 1), false, true),
        ] {
            let (server, of) = (ServerId(1), Fingerprint::new(ShardId(0), 7));
            let mut ctx = with_tables([Extent { server, offset: 0 }]);
            ctx.lease = Moment::NEVER;
            let (batch, nth, born, position, awaited) = Default::default();
            let swap =
                Swap { of, batch, nth, server, born, position, old: flipped(old, 0), new, awaited };
            let mut write_back = WriteBack::default();
            assert!(!write_back.follow_up(&mut ctx, swap, found));
            assert_eq!(write_back.unsent().any(|it| it.old == found), is_replaced, "{found:?}");
            assert_eq!(ctx.proofs.is_empty(), !is_held);
            assert_eq!(write_back.unsent().count(), usize::from(!is_held));
        }
    }
}
