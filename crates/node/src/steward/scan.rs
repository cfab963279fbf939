//! Answering scans from the index.

use hotshard_format::peer::{Cursor, Message};
use hotshard_format::rules::{Rule, upheld};

use super::index::PAGE_BUCKETS;
use super::{Asker, Steward, Waiter};
use crate::context::Context;
use crate::pool::Unreadable;

/// A page of a scan ends once its records add up to this.
const SCANNED_BYTES: u32 = 1 << 20;

impl Steward {
    /// Answers one request of a scan, from at most one page of the index.
    pub fn scan(&mut self, ctx: &mut Context, asker: Asker, cursor: Cursor, count: u32) {
        let is_final = !self.has_overdue_write(ctx.now) || !upheld(Rule::AwaitOverdue);
        let Some(held) = self.shards.get(cursor.shard()).filter(|_| ctx.may_answer() && is_final)
        else {
            return asker.turn_away(ctx, Unreadable::ForNow);
        };
        let (request, index) = (asker.request, &held.index);
        if let (0, Some(keys)) = (count, index.keys()) {
            let page = Message::Page { request, whole: true, keys, slots: Vec::new(), next: None };
            return ctx.peers.send(asker.peer, &page);
        }
        let first = cursor.bucket(held.born.0).min(index.buckets() - 1);
        let page = first / PAGE_BUCKETS;
        if !index.has_page(page) {
            let fetched = held.fetch_page(ctx, page, Waiter::Scan(asker, cursor, count));
            return fetched.unwrap_or_else(|why| asker.turn_away(ctx, why));
        }
        let (mut slots, mut bytes, mut bucket) = (Vec::new(), 0, first);
        while bucket < index.page_range(page).end
            && (count == 0 || slots.len() < count as usize && bytes < SCANNED_BYTES)
        {
            let used = index.slots(bucket).filter(|slot| !slot.is_empty());
            slots.extend(used.inspect(|slot| bytes = slot.size().saturating_add(bytes)));
            bucket += 1;
        }
        let keys = slots.len() as u32;
        slots.truncate(if count == 0 { 0 } else { slots.len() });
        let next = (bucket < index.buckets()).then(|| Cursor::new(held.id, held.born.0, bucket));
        ctx.peers
            .send(asker.peer, &Message::Page { request, whole: first == 0, keys, slots, next });
    }
}
