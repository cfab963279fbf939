//! The steward: orders the writes of its shards, and as an owner answers their lookups.

mod answer;
mod apply;
mod cache;
mod catch_up;
mod clean;
mod damage;
mod effort;
mod growth;
mod held;
mod index;
mod lane;
mod line;
mod load;
mod log;
mod missed;
mod order;
mod reap;
mod rebuild;
mod reshape;
mod reveal;
mod scan;
mod segments;
mod sketch;
mod streams;
mod tally;
mod turn;
mod walk;
mod write_back;

use std::borrow::Cow;
use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{Epoch, RequestId, SegmentId, ServerId, ShardId};
use hotshard_format::peer::{Cursor, Message};
use hotshard_format::time::Moment;
use hotshard_format::write::{Error, Outcome};
use hotshard_map::Report;
use rustc_hash::FxHashMap;

use self::cache::Hottest;
use self::catch_up::CatchUp;
use self::clean::Cleaner;
use self::growth::Growth;
use self::held::{STRIDE, Shards};
use self::index::Retired;
use self::lane::Lanes;
use self::line::Line;
use self::log::Log;
use self::missed::Missed;
use self::reap::Reaper;
use self::sketch::Sketch;
pub use self::write_back::Swap;
use self::write_back::WriteBack;
use crate::Copies;
use crate::context::Context;
use crate::pace::{Every, Pace};
use crate::pool::Unreadable;
use crate::session::Peer;

/// How often stalled lanes are tried again, and hidden changes looked at, with no other cause.
const RECHECK: Duration = Duration::from_millis(2);
/// Lanes are advanced this many strides at a time, so that lookups wait behind no more.
const STRIDES_AT_ONCE: usize = 8;
/// The evictor visits a tenth of the shards' caches this often.
const EVICT: Duration = Duration::from_millis(10);

/// A copy that goes unused is likely to last until its node has made this many lookups for each place.
const LOOKUPS_FOR_PLACE: usize = 4;

/// Whom to reply to.
#[derive(Clone, Copy, Debug)]
pub struct Asker {
    pub peer: Peer,
    pub request: RequestId,
}

impl Asker {
    fn reply(self, ctx: &mut Context, result: Result<Outcome, Error>) {
        let message = match result {
            Ok(outcome) => Message::Written(self.request, Cow::Owned(outcome)),
            Err(error) => Message::Failed(self.request, error),
        };
        ctx.peers.send_patiently(self.peer, &message);
    }

    fn turn_away(self, ctx: &mut Context, why: Unreadable) {
        match why {
            Unreadable::ForNow => ctx.peers.send(self.peer, &Message::Refused(self.request)),
            Unreadable::Lost => self.reply(ctx, Err(Error::DataLoss)),
        }
    }
}

/// Who waits for buckets from the primary table.
#[derive(Clone, Copy, Debug)]
pub enum Waiter {
    Lookup(Asker),
    Scan(Asker, Cursor, u32),
    Lane,
    Load,
    Cleaner,
    Reaper,
}

#[derive(Default)]
pub struct Steward {
    shards: Shards,
    /// Lookups to answer at the next poll, all together.
    lookups: Vec<(Asker, Fingerprint)>,
    sketch: Sketch,
    hottest: Hottest,
    lanes: Lanes,
    /// More lanes were ready than the last poll advanced.
    pub behind: bool,
    unstall: Every,
    line: Line,
    log: Log,
    write_back: WriteBack,
    missed: Missed,
    pub catch_up: CatchUp,
    /// Lanes whose change is committed but may not be visible yet.
    hidden: Vec<Fingerprint>,
    /// The shards that are advised or frozen.
    reshaping: Vec<ShardId>,
    /// Releases for epochs that this node's map has not reached.
    early_releases: FxHashMap<ShardId, Epoch>,
    rebuilding: Vec<ShardId>,
    /// An urgent rebuild cannot begin until others end.
    urgent_waits: bool,
    growth: Growth,
    loading: Vec<ShardId>,
    loads: u32,
    retired: Retired,
    /// For loads and urgent rebuilds, and for the other rebuilds, which must not hold those up.
    bulk: Pace,
    gentle: Pace,
    cleaner: Cleaner,
    reaper: Reaper,
    review: Every,
    evict: Every,
    evictor: usize,
    /// See [`cache::Cached::read`].
    horizon: u32,
    pub index_bytes: u64,
    pub cache_bytes: u64,
    cache_budget: u64,
    cache_room: u64,
    pub copy_budget: u64,
}

impl Steward {
    pub fn has_shards(&self) -> bool {
        !self.shards.ids.is_empty()
    }

    /// Whether lookups have come in since the last were answered.
    pub fn has_lookups(&self) -> bool {
        !self.lookups.is_empty()
    }

    /// Whether every write that it took has been replied to, and the reply confirmed.
    pub fn is_idle(&self) -> bool {
        self.lanes.is_empty() && self.log.is_empty()
    }

    /// Whether a write that is logged and not yet visible may be past its limit.
    pub fn has_overdue_write(&self, now: Moment) -> bool {
        now >= self.log.overdue_at()
    }

    /// The epoch in which this node answers for the shard, and whether it takes writes.
    pub fn serves(&self, ctx: &Context, shard: ShardId) -> Option<(Epoch, bool)> {
        let held = self.shards.get(shard)?;
        Some((held.epoch, held.frozen.is_none() && held.barriers_passed(ctx)))
    }

    /// Queues a lookup.
    #[inline]
    pub fn lookup(&mut self, asker: Asker, of: Fingerprint) {
        self.sketch.prefetch(of);
        self.shards.prefetch_held(of.shard());
        self.lookups.push((asker, of));
    }

    /// Starts to load a lane that is about to be advanced.
    #[inline]
    pub fn prefetch_lane(&self, of: Fingerprint) {
        self.lanes.prefetch(of);
        self.shards.get(of.shard()).map(|held| held.index.search(of.tag()));
        self.sketch.prefetch(of);
    }

    /// Some time after [`Self::prefetch_lane`], starts to load what that has shown the way to.
    #[inline]
    pub fn prefetch_turn(&self, of: Fingerprint) {
        self.lanes.prefetch_queue(of);
        let search = self.shards.get(of.shard()).and_then(|held| held.index.search(of.tag()));
        search.inspect(index::Search::prefetch_slots);
    }

    /// Credits a key with the lookups that an invalidated copy answered.
    pub fn copy_used(&mut self, ctx: &Context, of: Fingerprint, lookups: u32) {
        if let Some(cached) =
            self.shards.get_mut(of.shard()).and_then(|held| held.cache.get_mut(of.tag()))
        {
            cached.earn(lookups, ctx.peers.len());
        }
    }

    pub fn follow_segment(&mut self, ctx: &Context, id: SegmentId) {
        self.log.segments.follow(ctx, id);
    }

    /// Follows what may have changed in any version of the map, after its shards and segments.
    pub fn follow_map(&mut self, ctx: &mut Context) {
        self.log.segments.follow_servers(ctx);
        self.catch_up.follow_map(ctx);
        self.resume_write_back(ctx);
        self.unstall.reset();
    }

    pub fn link_broke(&mut self, server: ServerId) {
        self.log.segments.link_broke(server);
    }

    /// Does the work that requests wait for.
    pub fn serve(&mut self, ctx: &mut Context) {
        self.answer_all(ctx);
        if !self.hidden.is_empty() {
            self.reveal_hidden(ctx);
        }
        self.serve_line(ctx);
        let pause = RECHECK.max(Duration::from_micros(10) * self.lanes.stalled.len() as u32);
        if !self.lanes.stalled.is_empty() && self.unstall.due(ctx.now, pause) {
            self.lanes.ready.extend(self.lanes.stalled.drain(..));
        }
        for _ in 0..STRIDES_AT_ONCE {
            let count = self.lanes.ready.len().min(STRIDE);
            if count == 0 {
                break;
            }
            let stride: ArrayVec<_, STRIDE> = self.lanes.ready.drain(..count).collect();
            self.shards.prefetch(stride.iter().copied());
            for &of in &stride {
                let found = self.shards.get(of.shard()).and_then(|held| held.index.find(of.tag()));
                found.iter().flatten().for_each(|&(_, slot)| ctx.prefetch_segment(slot));
            }
            stride.iter().for_each(|&of| self.advance(ctx, of));
        }
        self.behind = !self.lanes.ready.is_empty();
    }

    /// Does the background work, serves, and appends.
    pub fn poll(&mut self, ctx: &mut Context) {
        self.poll_missed(ctx);
        self.poll_catch_up(ctx);
        self.poll_cleaner(ctx);
        self.poll_reaper(ctx);
        self.serve(ctx);
        self.log.append(ctx);
        self.log.poll(ctx, self.has_shards());
        self.review(ctx);
        self.poll_loads(ctx);
        self.poll_rebuilds(ctx);
        self.poll_reshapes(ctx);
        if self.evict.due(ctx.now, EVICT) {
            self.evict(ctx);
        }
        let waits = !(self.hidden.is_empty() && self.lanes.stalled.is_empty());
        if self.retired.free_some() || waits || !self.reshaping.is_empty() {
            ctx.wake_at(ctx.now + RECHECK);
        }
    }

    fn evict(&mut self, ctx: &mut Context) {
        self.lanes.shrink();
        // Other nodes are taken to have room for as many copies as this one.
        let lookups = LOOKUPS_FOR_PLACE * Copies::places(ctx.config.memory_budget);
        self.horizon = (lookups * self.shards.ids.len() / ctx.map.shards.len().max(1)) as u32;
        let pressed =
            self.cache_room < self.cache_budget / 16 || self.cache_bytes > self.cache_budget;
        for _ in 0..self.shards.ids.len().div_ceil(10) {
            self.evictor = (self.evictor + 1) % self.shards.ids.len();
            if let Some(held) = self.shards.get_mut(self.shards.ids[self.evictor]) {
                held.cache.evict(ctx, held.id, pressed, |seen| self.hottest.offer(seen));
            }
        }
    }

    /// Adds its part to a report, and starts counting again.
    pub fn report(&mut self, report: &mut Report) {
        (report.index_bytes, report.cache_bytes) = (self.index_bytes, self.cache_bytes);
        report.hot_keys = std::mem::take(&mut self.hottest.0);
        self.shards.for_each(|held| {
            if held.load.lookups > 0 || held.load.writes > 0 {
                report.shards.push(held.load);
                (held.load.lookups, held.load.writes) = (0, 0);
            }
        });
    }
}
