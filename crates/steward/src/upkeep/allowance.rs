//! Bounds the records that expiry reads by what the pool's links are seen to carry.
//!
//! Each is read whole, since only its checksum vouches for its time and its ids. Lookups share the links,
//! and cannot pass a read that has been sent.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_channel::pace::{Pace, Rate};
use hotshard_channel::pool::BULKY;
use hotshard_context::Context;
use hotshard_format::Fingerprint;
use hotshard_format::time::Moment;

use crate::write::key_queue::KeyQueues;

/// The bytes that may be under way however full the links are, so that expiry never stops.
const LEAST: usize = 16 << 10;
/// Otherwise it may have this part of the window for bulk reads, which is half of each link's own.
const PART: usize = 4;
/// A bulky record that took longer than this is followed by a rest of so many times the excess. One record
/// from each of many stewards would otherwise be a long queue on slow links.
const REST: (Duration, u32) = (Duration::from_millis(25), 3);
/// The longest rest, and the longest that a check counts as under way. It may wait for a server that is away.
const LONGEST: Duration = Duration::from_secs(1);
/// Expiry counts as rewriting for this long after it has stored most of what it read again.
const REWRITING: Duration = Duration::from_millis(100);

struct Check {
    of: Fingerprint,
    bytes: u32,
    began: Moment,
}

#[derive(Default)]
pub struct Allowance {
    under_way: VecDeque<Check>,
    /// Their sum.
    bytes: usize,
    rests_until: Moment,
    /// The bytes of records that clients write with an expiry time. As many may be read on top, or the
    /// expired ones would pile up.
    written: Rate,
    keeping_up: Pace,
    /// The bytes of the checks that began since the last review.
    begun: u64,
    /// Until when it has only the least. What is stored again goes to two servers, and a hash may be due again at
    /// once, so more would keep the links full for as long as fields expire.
    rewrites_until: Moment,
}

impl Allowance {
    /// Takes in the bytes `written` by clients and `rewritten` by expiry since the last call, and forgets all checks that have ended.
    pub fn review(&mut self, now: Moment, queues: &KeyQueues, written: u64, rewritten: u64) {
        if 2 * rewritten > std::mem::take(&mut self.begun) {
            self.rewrites_until = now + REWRITING;
        }
        self.written.count(written, now);
        let mut under_way = std::mem::take(&mut self.under_way);
        under_way.retain(|check| !self.ends(check, now, queues));
        self.under_way = under_way;
    }

    /// Forgets the oldest checks if they have ended. Most end in the order in which they began.
    pub fn follow(&mut self, now: Moment, queues: &KeyQueues) {
        while let Some(check) = self.under_way.pop_front() {
            if !self.ends(&check, now, queues) {
                return self.under_way.push_front(check);
            }
        }
    }

    fn ends(&mut self, check: &Check, now: Moment, queues: &KeyQueues) -> bool {
        let took = now - check.began;
        if took < LONGEST && queues.is_in_upkeep(check.of) {
            return false;
        }
        self.bytes -= check.bytes as usize;
        if check.bytes >= BULKY {
            let rest = LONGEST.min(took.saturating_sub(REST.0) * REST.1);
            self.rests_until = self.rests_until.max(now + rest);
        }
        true
    }

    /// Whether the check of a record of this size may begin, which it then must.
    pub fn admits(&mut self, ctx: &Context, of: Fingerprint, bytes: u32) -> bool {
        let has_room = self.bytes < LEAST
            || self.bytes + (bytes as usize) <= ctx.pool.bulk_window() / PART
                && self.rewrites_until <= ctx.now
                && !ctx.pool.is_congested(ctx.now);
        if has_room && self.rests_until <= ctx.now {
            self.bytes += bytes as usize;
            self.begun += u64::from(bytes);
            self.under_way.push_back(Check { of, bytes, began: ctx.now });
            return true;
        }
        // A rate that would not pay for this record soon is no measure of when it has been paid for.
        let rate = self.written.per_second();
        let keeps_up = rate >= u64::from(bytes) && self.keeping_up.free_at() <= ctx.now;
        if keeps_up {
            self.keeping_up.spend(ctx.pacing.last_pool_round, bytes.into(), rate);
        }
        keeps_up
    }
}
