//! Writes the unused slots of a new cluster's tables, a run of pages at a time.
//!
//! The shard takes no write until that is done, so zeros in those tables hide nothing, and afterwards
//! they are damage. Each run is a swap that expects zeros, so a late one does nothing.

use arrayvec::ArrayVec;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::FreshRun;
use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::slot::Slot;
use hotshard_format::table::{Checks, positions_in};
use hotshard_map::Mark;
use hotshard_wire::verb::Verb;

use super::ShardState;
use super::index::{PAGE_BUCKETS, PAGE_BYTES};
use super::reconcile::may_get_late_swaps;

const RUN_PAGES: u32 = 4;
const RUN_BYTES: usize = RUN_PAGES as usize * PAGE_BYTES as usize;

static ZEROS: [u8; RUN_BYTES] = [0; RUN_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ended {
    /// All current tables have it.
    Written,
    /// A table has something else than zeros there, so its cells have to be judged one by one.
    Spoiled,
    Failed,
}

pub fn new_run(shard: &ShardState, checks: Checks, page: u32) -> FreshRun {
    let pages = page..(page + RUN_PAGES).min(shard.index.pages());
    let buckets = page * PAGE_BUCKETS..shard.index.page_range(pages.end - 1).end;
    let positions = positions_in(buckets);
    let unused = checks.encode(positions.start, positions.map(|_| Slot::UNUSED)).into();
    FreshRun { shard: shard.id, born: shard.born, pages, unused, done: ArrayVec::new() }
}

/// Sends a run to the next table that lacks it. It gives nothing if the run goes on.
pub fn send_run(run: FreshRun, ctx: &mut Context) -> Option<Ended> {
    let tables = &ctx.shard(run.shard).tables;
    if tables.born != run.born || tables.replicas.is_empty() {
        return Some(Ended::Failed);
    }
    let Some(&table) = tables.replicas.iter().find(|it| !run.done.contains(&it.server)) else {
        return Some(Ended::Written);
    };
    let (offset, new) =
        (table.offset + u64::from(run.pages.start) * PAGE_BYTES, run.unused.clone());
    let swap = Verb::Swap { offset, expected: &ZEROS[..new.len()], new: &new };
    (!ctx.pool.send(table.server, &[swap], Purpose::FreshRun(run))).then_some(Ended::Failed)
}

/// Takes in what the swap found on `server`, or nothing if its link broke.
pub fn run_swapped(
    mut run: FreshRun,
    ctx: &mut Context,
    (server, found): (ServerId, Option<&[u8]>),
) -> Option<Ended> {
    let Some(found) = found else { return Some(Ended::Failed) };
    if !ZEROS.starts_with(found) && *run.unused != *found {
        return Some(Ended::Spoiled);
    }
    run.done.push(server);
    send_run(run, ctx)
}

/// Whether an earlier steward's run could still arrive. It would make unused slots of wiped ones, so the
/// shard takes no write until none can.
pub fn may_get_late_runs(ctx: &Context, id: ShardId) -> bool {
    ctx.map.is_marked(Mark::Unwritten(id)) && may_get_late_swaps(ctx, id)
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;
    use hotshard_format::time::Moment;
    use hotshard_map::{Change, Extent};

    use super::*;

    fn new_shard() -> (Context, ShardState) {
        let mut ctx = with_tables([Extent { server: ServerId(1), offset: 0 }]);
        ctx.lease = Moment::NEVER;
        ctx.map.change(Change::Mark(Mark::Unwritten(ShardId(0)), true));
        let shard = ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
        (ctx, shard)
    }

    #[test]
    fn a_shard_takes_no_write_before_its_tables_are_written() {
        let (mut ctx, shard) = new_shard();
        assert!(!shard.takes_writes(&ctx) && shard.may_change(&ctx));
        ctx.map.change(Change::Mark(Mark::Unwritten(shard.id), false));
        assert!(shard.takes_writes(&ctx));
    }

    #[test]
    fn a_run_counts_only_if_the_table_had_all_zeros_or_all_of_it() {
        let (mut ctx, shard) = new_shard();
        let checks = ctx.map.checks(shard.id);
        let unused = checks.encode(0, [Slot::UNUSED; 8]);
        let mixed = [&unused[..128], &ZEROS[..128]].concat();
        for (found, ended) in [
            (Some(&ZEROS[..256]), Ended::Written),
            (Some(&unused), Ended::Written),
            (Some(&mixed), Ended::Spoiled),
            (None, Ended::Failed),
        ] {
            assert_eq!(
                run_swapped(new_run(&shard, checks, 0), &mut ctx, (ServerId(1), found)),
                Some(ended)
            );
        }
    }
}
