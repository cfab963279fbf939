//! Answering scans from the index.

use std::ops::Range;

use hotshard_channel::pool::Unreadable;
use hotshard_context::asker::{Asker, Waiter};
use hotshard_context::{Context, Page};
use hotshard_format::ids::ShardId;
use hotshard_format::peer::{Cursor, Message};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;

use crate::log::Log;
use crate::shard::Shards;
use crate::shard::index::{Index, PAGE_BUCKETS};

/// What a scan has found in a run of buckets.
#[derive(Default)]
struct Finds {
    keys: u32,
    slots: Vec<Slot>,
    /// The first bucket that it has not looked at.
    end: u32,
}

fn may_list(ctx: &Context, log: &Log) -> bool {
    ctx.may_answer() && (!ctx.is_overdue(log.oldest_stamp()) || !upheld(Rule::AwaitOverdue))
}

/// Answers one request of a scan, with at most one read of the table.
pub fn scan(
    ctx: &mut Context,
    (shards, log): (&Shards, &Log),
    asker: Asker,
    cursor: Cursor,
    count: u32,
) {
    let Some(shard) =
        shards.get(cursor.shard()).filter(|it| may_list(ctx, log) && it.is_in_order())
    else {
        return asker.turn_away(ctx, Unreadable::ForNow);
    };
    let (request, buckets) = (asker.request, shard.index.buckets());
    let first = cursor.bucket(buckets);
    let Finds { keys, slots, end } = gather(&shard.index, first, count);
    if end == first {
        let waiter = Waiter::Scan(asker, cursor, count);
        let fetched = shard.fetch_page(ctx, first / PAGE_BUCKETS, waiter);
        return fetched.unwrap_or_else(|why| asker.turn_away(ctx, why));
    }
    if shard.index.awaits_in(first..end) {
        return asker.turn_away(ctx, Unreadable::ForNow);
    }
    if shard.index.lost_in(first..end).next().is_some() {
        return asker.turn_away(ctx, Unreadable::Lost);
    }
    let next = (end < buckets).then(|| cursor.at(end, buckets));
    ctx.peers.send(asker.peer, &Message::Page { request, whole: first == 0, keys, slots, next });
}

/// Tells a scan or a count which of these shards it need not ask about.
pub fn survey(ctx: &mut Context, (shards, log): (&Shards, &Log), asker: Asker, asked: Range<u32>) {
    if !may_list(ctx, log) {
        return;
    }
    let tally = |id| {
        let shard = shards.get(id).filter(|it| !it.is_restoring() && !it.index.has_lost_slots())?;
        Some((id, shard.index.tally.of_table()?))
    };
    let tallies = asked.map(ShardId).filter_map(tally).collect();
    ctx.peers.send(asker.peer, &Message::Tallies(asker.request, tallies));
}

/// Takes the slots of about `count` keys from bucket `first` on, or with zero only counts all keys.
/// It stops at a page that would have to be read.
fn gather(index: &Index, first: u32, count: u32) -> Finds {
    let (mut finds, mut bytes) = (Finds { end: first, ..Finds::default() }, 0);
    while finds.end < index.buckets() && (count == 0 || !Page::is_full(finds.keys, bytes, count)) {
        let page = finds.end / PAGE_BUCKETS;
        match index.tally.of_page(page) {
            // A count goes from page to page, so it is never in the middle of one.
            Some(keys) if keys == 0 || count == 0 => {
                (finds.keys, finds.end) = (finds.keys + keys, index.page_range(page).end);
            }
            _ if index.has_page(page) => {
                let used = index.slots(finds.end).filter(|slot| slot.is_visible());
                finds.slots.extend(used.inspect(|slot| bytes += u64::from(slot.size())));
                (finds.keys, finds.end) = (finds.slots.len() as u32, finds.end + 1);
            }
            _ => break,
        }
    }
    finds
}
