//! A shard's hot records, who has copies of them, and whether copies are worth having.

use hotshard_context::Context;
use hotshard_context::owned_record::OwnedRecord;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{Seat, ShardId};
use hotshard_format::rules::{Rule, upheld};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// What a write costs a key that has copies, in lookups for each member: an invalidation and the
/// lookup that fetches the copy again.
const WRITE_COST: i32 = 2;
/// How many writes' worth of credit or debt a key can build up.
const MEMORY: i32 = 4;
/// The debt that a key can build up by being read only now and then.
const LUKEWARM: i32 = 5;
/// The visits of the evictor that an entry may go unused for: without sharers, and with them. An
/// owner does not see the lookups that copies answer.
const IDLE_VISITS: (u16, u16) = (10, 600);
/// While the caches have room, the evictor goes over the entries on one visit in this many.
const CALM_VISITS: u16 = 4;

/// The visible record of a fingerprint that exactly one slot has.
pub struct Cached {
    pub record: OwnedRecord,
    sharers: SmallVec<[Seat; 12]>,
    /// Lookups earn it and writes cost it. Copies are granted while it is above zero.
    credit: i32,
    /// The count of the steward's lookups at this key's last.
    read_at: u32,
    idle: u16,
}

impl Cached {
    fn bytes(&self) -> u64 {
        self.record.bytes() + 2 * size_of::<(u32, Self)>() as u64
    }

    /// Notes a lookup, and says whether the key is read enough to be worth copying.
    ///
    /// A copy pays only if it is used again before others push it out. So a lookup earns credit if
    /// the last one was among the steward's last `horizon`, and otherwise costs a little.
    #[inline]
    pub fn read(&mut self, ctx: &Context, horizon: u32) -> bool {
        let served = ctx.counters.lookups_served as u32;
        if served.wrapping_sub(std::mem::replace(&mut self.read_at, served)) <= horizon {
            self.earn(1, ctx.peers.count());
        } else {
            self.credit -= i32::from(self.credit > -LUKEWARM);
        }
        self.credit > 0
    }

    #[inline]
    pub fn earn(&mut self, lookups: u32, members: usize) {
        let most = MEMORY * WRITE_COST * members as i32;
        self.credit = self.credit.saturating_add_unsigned(lookups).min(most);
    }

    pub fn written(&mut self, members: usize) {
        let cost = WRITE_COST * members as i32;
        self.credit = (self.credit - cost).max(-MEMORY * cost);
    }

    #[inline]
    pub fn requested(&mut self) {
        self.idle = 0;
    }

    pub fn share_with(&mut self, seat: Seat) {
        if !self.sharers.contains(&seat) {
            self.sharers.push(seat);
        }
    }

    /// Invalidates all copies.
    pub fn recall(&mut self, ctx: &mut Context, of: Fingerprint) {
        let alone = !ctx.config.tuning.batches_invalidations();
        for seat in self.sharers.drain(..).filter(|_| upheld(Rule::Recall)) {
            ctx.counters.invalidations += 1;
            ctx.peers.invalidate(seat, of, alone);
        }
    }
}

/// A bit for each group of tags that has an entry, which spares most cold keys the search.
#[derive(Default)]
struct Filter([u64; 8]);

impl Filter {
    fn add(&mut self, tag: u32) {
        self.0[tag as usize / 64 % 8] |= 1 << (tag % 64);
    }

    #[inline]
    fn may_have(&self, tag: u32) -> bool {
        self.0[tag as usize / 64 % 8] >> (tag % 64) & 1 != 0
    }
}

#[derive(Default)]
#[repr(C)]
pub struct Cache {
    filter: Filter,
    entries: FxHashMap<u32, Cached>,
    pub bytes: u64,
    /// The evictor's visits since it last went over the entries.
    visits: u16,
}

impl Cache {
    #[inline]
    pub fn get(&self, tag: u32) -> Option<&Cached> {
        self.filter.may_have(tag).then(|| self.entries.get(&tag))?
    }

    #[inline]
    pub fn get_mut(&mut self, tag: u32) -> Option<&mut Cached> {
        self.filter.may_have(tag).then(|| self.entries.get_mut(&tag))?
    }

    #[inline]
    pub fn may_have(&self, tag: u32) -> bool {
        self.filter.may_have(tag)
    }

    /// Adds a record if it fits in `room`, and takes its size from that.
    pub fn admit(&mut self, tag: u32, record: OwnedRecord, room: &mut u64) {
        let cached = Cached { record, sharers: SmallVec::new(), credit: 0, read_at: 0, idle: 0 };
        if let Some(left) = room.checked_sub(cached.bytes())
            && !self.entries.contains_key(&tag)
        {
            (*room, self.bytes) = (left, self.bytes + cached.bytes());
            self.entries.insert(tag, cached);
            self.filter.add(tag);
        }
    }

    /// Follows a write that has become visible, so whose copies are recalled. The entry goes if
    /// there is no record to put in it, or no room for a longer one.
    pub fn replace(&mut self, tag: u32, record: Option<OwnedRecord>, room: &mut u64) {
        let Some(cached) = self.may_have(tag).then(|| self.entries.get_mut(&tag)).flatten() else {
            return record.into_iter().for_each(|record| self.admit(tag, record, room));
        };
        self.bytes -= cached.bytes();
        *room += cached.record.bytes();
        match record.filter(|record| record.bytes() <= *room) {
            Some(record) => {
                *room -= record.bytes();
                cached.record = record;
                self.bytes += cached.bytes();
            }
            None => drop(self.entries.remove(&tag)),
        }
    }

    /// Drops an entry, and recalls its copies.
    pub fn remove(&mut self, ctx: &mut Context, of: Fingerprint) {
        if let Some(mut cached) = self.entries.remove(&of.tag()) {
            cached.recall(ctx, of);
            self.bytes -= cached.bytes();
        }
    }

    pub fn tags(&self) -> impl Iterator<Item = u32> {
        self.entries.keys().copied()
    }

    pub fn recount(&self) -> u64 {
        self.entries.values().map(Cached::bytes).sum()
    }

    pub fn recall_all(&mut self, ctx: &mut Context, shard: ShardId) {
        for (&tag, cached) in &mut self.entries {
            cached.recall(ctx, Fingerprint::new(shard, tag));
        }
    }

    /// Drops idle entries, or when `pressed` all that were unused since the last visit, and recalls
    /// their copies.
    pub fn evict(&mut self, ctx: &mut Context, shard: ShardId, pressed: bool) {
        self.visits += 1;
        if !pressed && self.visits < CALM_VISITS {
            return;
        }
        let visits = if pressed { 1 } else { self.visits };
        (self.filter, self.visits) = (Filter::default(), 0);
        self.entries.retain(|&tag, cached| {
            self.filter.add(tag);
            cached.idle = cached.idle.saturating_add(visits);
            let limit = match (pressed, cached.sharers.is_empty()) {
                (true, true) => 1,
                // A change of a patched hash costs little, unless its base has to be read.
                (false, true) if !cached.record.get().patch.is_empty() => IDLE_VISITS.1,
                (true, false) | (false, true) => IDLE_VISITS.0,
                (false, false) => IDLE_VISITS.1,
            };
            // Tags spread the recalls of keys that turned hot together over time.
            if cached.idle <= limit + (tag % u32::from(limit)) as u16 {
                return true;
            }
            cached.recall(ctx, Fingerprint::new(shard, tag));
            self.bytes -= cached.bytes();
            false
        });
        self.entries.shrink_to(self.entries.len() * 2);
    }
}
