//! Cached records get their slots back when lost tables are given up, and nothing keeps that from ending.

use std::time::Duration;

use hotshard_context::Context;
use hotshard_context::testing::with_tables;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{MapVersion, Seat, SegmentId, ServerId, ShardId};
use hotshard_format::location::Location;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::table::BUCKET_CELLS;
use hotshard_format::time::Moment;
use hotshard_map::{Change, Extent, Mark, Proposal, Segment, SegmentState, Server};

use super::ShardState;
use super::reshape::begin_epoch;
use crate::Steward;

const ID: ShardId = ShardId(0);
const CACHED: u32 = 99;

/// A steward whose shard has one cached record and no tables, and whose log has no segment yet.
fn without_tables() -> (Steward, Context) {
    let (mut steward, mut ctx) = (Steward::default(), with_tables([]));
    (ctx.lease, ctx.map.settings.segment_bytes) = (Moment::NEVER, 1 << 20);
    (ctx.config.memory_budget, ctx.map.settings.first_buckets) = (64 << 20, 1);
    for id in [1, 2] {
        let (address, incarnation, region_bytes, draining, swept, berth) = Default::default();
        let row = Server { address, incarnation, region_bytes, up: true, draining, swept, berth };
        ctx.map.servers.insert(ServerId(id), row);
    }
    steward.follow_shard(&mut ctx, ID);
    let record = Record { key: b"budget", value: b"1000", ..Record::default() };
    shard(&mut steward).cache.admit(CACHED, record.into(), &mut { u64::MAX });
    (steward, ctx)
}

fn shard(steward: &mut Steward) -> &mut ShardState {
    steward.shards.get_mut(ID).unwrap()
}

fn run(steward: &mut Steward, ctx: &mut Context) {
    for _ in 0..3 {
        ctx.now = ctx.now + Duration::from_millis(10);
        steward.poll(ctx);
    }
}

fn accept_loss(steward: &mut Steward, ctx: &mut Context) {
    shard(steward).forfeit(ctx, ctx.shard(ID).epoch);
    run(steward, ctx);
}

fn give_log_room(steward: &mut Steward, ctx: &mut Context) {
    let replicas = [1, 2].map(|id| Extent { server: ServerId(id), offset: 0 }).into();
    let row = Segment { born: MapVersion(0), replicas, state: SegmentState::Open(ctx.me) };
    ctx.map.change(Change::Segment(SegmentId(0), Some(row)));
    ctx.map.change(Change::Footed(SegmentId(0)));
    steward.follow_segment(ctx, SegmentId(0));
    steward.follow_map(ctx);
    run(steward, ctx);
}

#[test]
fn a_record_whose_buckets_have_filled_is_given_up() {
    let (mut steward, mut ctx) = without_tables();
    accept_loss(&mut steward, &mut ctx);
    assert!(shard(&mut steward).is_slotless(CACHED));
    for position in 0..BUCKET_CELLS as u32 {
        let slot = Slot::in_batch(1 + position, 0, 24, false).after(Slot::UNUSED);
        shard(&mut steward).index.set(position, slot);
    }
    give_log_room(&mut steward, &mut ctx);
    let shard = shard(&mut steward);
    assert!(!shard.is_restoring() && shard.in_upkeep == 0);
    assert!(shard.cache.get(CACHED).is_none() && shard.cache.bytes == 0);
}

#[test]
fn an_owner_does_not_call_a_record_absent_while_it_is_restored() {
    let (mut steward, mut ctx) = without_tables();
    accept_loss(&mut steward, &mut ctx);
    let locations = [CACHED, CACHED + 1].map(|tag| {
        steward.reads.locate(&mut ctx, &mut steward.shards, Seat(1), Fingerprint::new(ID, tag))
    });
    assert!(matches!(locations, [None, Some(Location::Absent)]), "{locations:?}");
}

#[test]
fn lost_slots_are_deleted_only_after_the_records_are_restored() {
    let (mut steward, mut ctx) = without_tables();
    // A walk has found a lost slot in its last page, and the map does not have that yet.
    let lost = Slot::LOST;
    shard(&mut steward).index.settle(0, lost.after(lost));
    shard(&mut steward).renewal.page = 1;
    accept_loss(&mut steward, &mut ctx);
    assert!(shard(&mut steward).is_slotless(CACHED));

    ctx.map.change(Change::Mark(Mark::LostSlots(ID), true));
    accept_loss(&mut steward, &mut ctx);
    give_log_room(&mut steward, &mut ctx);
    assert_eq!(ctx.counters.records, 1, "the cached record is not written anew");
}

#[test]
fn scans_wait_for_tables_of_another_size_once_cached_keys_get_new_places() {
    let (mut steward, mut ctx) = without_tables();
    accept_loss(&mut steward, &mut ctx);
    give_log_room(&mut steward, &mut ctx);
    let drafts = Vec::from_iter(ctx.proposals.iter().filter_map(|it| match it {
        Proposal::Draft { buckets, .. } => Some(*buckets),
        _ => None,
    }));
    assert!(!drafts.is_empty() && !drafts.contains(&1), "{drafts:?}");
    shard(&mut steward).give_up_slotless(&mut ctx, CACHED);
    assert!(!shard(&mut steward).is_in_order());
}

/// A shard with a lost slot first gets tables of the old size.
#[test]
fn scans_go_on_waiting_if_the_next_tables_have_the_same_size() {
    let (mut steward, mut ctx) = without_tables();
    accept_loss(&mut steward, &mut ctx);
    shard(&mut steward).give_up_slotless(&mut ctx, CACHED);
    for (buckets, is_in_order) in [(1, false), (4, true)] {
        let row = &mut ctx.map.shards[ID.index()];
        (row.epoch, row.tables.born) = (row.epoch.next(), row.tables.born.next());
        row.tables.buckets = buckets;
        begin_epoch(shard(&mut steward), row, &mut Default::default());
        assert_eq!(shard(&mut steward).is_in_order(), is_in_order, "{buckets} buckets");
        assert_eq!(shard(&mut steward).fill.crowded, !is_in_order);
    }
}
