//! Answering scans from the index.

use std::ops::Range;
use std::time::Duration;

use hotshard_format::ids::{BatchNumber, ShardId};
use hotshard_format::peer::{Cursor, Message};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;

use crate::Page;
use crate::channel::pool::Unreadable;
use crate::context::Context;
use crate::steward::log::Log;
use crate::steward::shard::Shards;
use crate::steward::shard::index::{Index, PAGE_BUCKETS};
use crate::steward::{Asker, Waiter};

/// How long a request waits for a change. Its origin then asks again, if it has time left.
const PATIENCE: Duration = Duration::from_millis(500);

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

/// The requests that wait for changes which a direct reader may have seen, and the index lacks.
#[derive(Default)]
pub struct Scans {
    /// Each goes on once the batches before its own are in the tables, or is refused at its time.
    waiting: Vec<(BatchNumber, Moment, Asker, Cursor, u32)>,
}

impl Scans {
    /// Takes a request. Changes that are logged later do not hold it up.
    pub fn ask(
        &mut self,
        ctx: &mut Context,
        (shards, log): (&Shards, &Log),
        asker: Asker,
        cursor: Cursor,
        count: u32,
    ) {
        match shards.get(cursor.shard()).filter(|shard| shard.has_exposed_changes()) {
            Some(shard) => {
                self.waiting.push((shard.needed(), ctx.now + PATIENCE, asker, cursor, count));
            }
            None => scan(ctx, (shards, log), asker, cursor, count),
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, (shards, log): (&Shards, &Log)) {
        if self.waiting.is_empty() {
            return;
        }
        let published = log.in_tables();
        self.waiting.retain(|&(needed, until, asker, cursor, count)| {
            let is_exposed = shards.get(cursor.shard()).is_some_and(|it| it.has_exposed_changes());
            if needed <= published || !is_exposed {
                scan(ctx, (shards, log), asker, cursor, count);
            } else if ctx.now >= until {
                asker.turn_away(ctx, Unreadable::ForNow);
            } else {
                ctx.wake_at(until);
                return true;
            }
            false
        });
    }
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
        shards.get(cursor.shard()).filter(|it| may_list(ctx, log) && !it.is_restoring())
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

/// Tells a scan which of these shards it need not ask about.
pub fn survey(ctx: &mut Context, (shards, log): (&Shards, &Log), asker: Asker, asked: Range<u32>) {
    if !may_list(ctx, log) {
        return;
    }
    let is_empty = |&id: &ShardId| {
        let settled = shards.get(id).filter(|it| !it.has_exposed_changes() && !it.is_restoring());
        settled.is_some_and(|shard| {
            shard.index.tally.of_table() == Some(0) && !shard.index.has_lost_slots()
        })
    };
    let empty = asked.map(ShardId).filter(is_empty).collect();
    ctx.peers.send(asker.peer, &Message::Empty(asker.request, empty));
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
