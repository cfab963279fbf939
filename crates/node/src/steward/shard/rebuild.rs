//! Replaces a shard's tables, to grow, shrink or convert them or to get back to two replicas.
//!
//! The steward builds an image of the new table in memory and writes it to a draft, page by page,
//! while writes go on. It mirrors each write in the image, so at the freeze only the buckets that
//! changed lately are left to write.

use std::collections::BTreeSet;

use hotshard_format::ids::{MapVersion, ShardId};
use hotshard_format::layout::Shape;
use hotshard_format::peer::Cursor;
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_format::{BUCKET_BYTES, POOL_FORMAT};
use hotshard_map::{MemberState, Proposal, Space, Tables};
use hotshard_wire::verb::Verb;

use super::growth::Growth;
use super::index::{Index, PAGE_BYTES};
use super::load::bulk_rate;
use super::reshape::Reshaper;
use super::size;
use super::stage::Stage;
use super::{ShardState, Shards};
use crate::context::Context;
use crate::pace::{Every, Pace};
use crate::purpose::Purpose;
use crate::steward::log::segments::is_usable;

/// How many tables are rebuilt at once, gently and urgently.
const GENTLE_AT_ONCE: usize = 4;
const URGENT_AT_ONCE: usize = 16;
/// A small table's rebuild is nearly all waiting for two changes of the map, so urgent ones go on
/// together until they add up to this many bytes, or are this many.
const SMALL_AT_ONCE: (u64, u64) = (8 << 20, 512);
const AHEAD: usize = 8;
/// The most writes to a draft that may be unanswered.
const IN_FLIGHT: u32 = 16;
/// The freeze begins once at most this many buckets are left to write.
const LEFT_AT_FREEZE: usize = 256;

#[derive(Default)]
pub struct Rebuild {
    /// It only converts the tables. It may wait long for room, and must not keep other rebuilds waiting.
    only_converts: bool,
    asking: Every,
    image: Option<Image>,
}

struct Image {
    draft: Tables,
    index: Index,
    /// The pages of the image that have their memory. Copying begins when all do.
    made: u32,
    /// The pages of the old table that are in the image, and of the image that were sent.
    copied: u32,
    sent: u32,
    /// Buckets that changed after their page was sent.
    dirty: BTreeSet<u32>,
    in_flight: u32,
    /// A key found no slot, so this draft is too small. Or a lost slot has no place in it.
    overflowed: bool,
    /// The size stays, and so must each slot's place: a scan notices only a change of size.
    keeps_places: bool,
}

impl Image {
    fn set(&mut self, position: u32, slot: Slot) {
        self.index.set(position, slot);
        if self.index.page_of(position) < self.sent {
            self.dirty.insert(self.index.shape().bucket_of(position));
        }
    }

    fn insert(&mut self, slot: Slot) {
        match self.index.vacancy(slot.tag(), |_| false) {
            Some((position, ..)) => self.set(position, slot),
            None => self.overflowed = true,
        }
    }

    /// Inserts the slots of one page of the old table. Each goes to two places far apart, so those
    /// of the next few are on their way while one is inserted.
    fn copy(&mut self, old: &Index, page: u32) {
        if self.keeps_places {
            let first = old.shape().positions(old.page_range(page)).start;
            let slots = (first..).zip(old.page_range(page).flat_map(|bucket| old.slots(bucket)));
            return slots.for_each(|(position, slot)| self.set(position, slot));
        }
        let slots: Vec<Slot> = old.used_slots(page).collect();
        for (at, &slot) in slots.iter().enumerate() {
            slots.get(at + AHEAD).map(|later| self.index.search(later.tag()));
            self.insert(slot);
        }
    }

    /// Writes these buckets to each copy of the draft, and returns their size, unless a server is not ready.
    fn send(
        &mut self,
        ctx: &mut Context,
        shard: ShardId,
        buckets: std::ops::Range<u32>,
    ) -> Option<u64> {
        self.draft.replicas.iter().all(|replica| ctx.pool.is_ready(replica.server)).then_some(())?;
        let start = u64::from(buckets.start) * BUCKET_BYTES;
        let first = self.index.shape().positions(buckets.clone()).start;
        let slots = buckets.flat_map(|bucket| self.index.slots(bucket));
        let bytes = self.draft.layout(ctx.map.settings.seed, shard).encode(first, slots);
        for replica in &self.draft.replicas {
            let write = Verb::Write { offset: replica.offset + start, bytes: &bytes };
            let purpose = Purpose::Draft { shard, born: self.draft.born };
            self.in_flight += u32::from(ctx.pool.send(replica.server, &[write], purpose));
        }
        Some((self.draft.replicas.len() * bytes.len()) as u64)
    }

    /// Does one piece of the work, and returns its size in bytes.
    fn step(&mut self, ctx: &mut Context, shard: ShardId, old: &Index) -> Option<u64> {
        if self.made < self.index.pages() {
            self.index.install_page(self.made, &[]);
            self.made += 1;
            return Some(PAGE_BYTES.min(self.draft.bytes()));
        }
        if self.copied < old.pages() {
            self.copy(old, self.copied);
            self.copied += 1;
            return Some(PAGE_BYTES.min(self.draft.bytes()));
        }
        if self.sent < self.index.pages() {
            let bytes = (self.in_flight < IN_FLIGHT)
                .then(|| self.send(ctx, shard, self.index.page_range(self.sent)))??;
            self.sent += 1;
            return Some(bytes);
        }
        let bucket = *self.dirty.first()?;
        let bytes = self.send(ctx, shard, bucket..bucket + 1)?;
        self.dirty.remove(&bucket);
        Some(bytes)
    }

    fn is_sent(&self) -> bool {
        self.sent == self.index.pages()
    }
}

impl Rebuild {
    /// Follows a change in this page of the old table.
    pub fn mirror(&mut self, (page, position): (u32, u32), old: Slot, new: Slot) {
        let Some(image) = self.image.as_mut().filter(|image| page < image.copied) else {
            return;
        };
        if image.keeps_places {
            return image.set(position, new);
        }
        if old.is_empty() {
            return if new.is_empty() {
            } else {
                image.insert(new)
            };
        }
        let found =
            image.index.find(old.tag()).into_iter().flatten().find(|&(_, slot)| slot == old);
        match found {
            Some((position, _)) => image.set(position, new),
            None => assert!(image.overflowed, "the image has every slot of the pages copied"),
        }
    }

    /// The draft that a reshape may adopt, if any; or `None` while it is still being written.
    pub fn verdict(&self) -> Option<Option<MapVersion>> {
        let Some(image) = self.image.as_ref().filter(|image| !image.overflowed) else {
            return Some(None);
        };
        (image.is_sent() && image.dirty.is_empty() && image.in_flight == 0)
            .then_some(Some(image.draft.born))
    }

    fn has_draft(&self) -> bool {
        self.image.is_some()
    }

    pub fn into_image(self, born: MapVersion) -> Option<Index> {
        self.image.filter(|image| image.draft.born == born).map(|image| image.index)
    }

    pub fn bytes(&self) -> u64 {
        self.image.as_ref().map_or(0, |image| image.index.bytes())
    }
}

pub(super) fn stays(ctx: &Context) -> bool {
    ctx.map.members.get(&ctx.me).is_some_and(|me| me.state == MemberState::Active)
}

fn lacks_a_replica(ctx: &Context, shard: &ShardState) -> bool {
    !ctx.map.is_whole(&ctx.shard(shard.id).tables.replicas)
}

/// The pace of the shard's rebuild, unless it is urgent and gets the full one. A shard cannot
/// move while it is rebuilt, so on a node that is leaving, all are urgent.
fn gentle_rate(ctx: &Context, shard: &ShardState, growth: &Growth) -> Option<u64> {
    let can_wait = stays(ctx)
        && !shard.fill.full
        && !lacks_a_replica(ctx, shard)
        && !shard.index.shape().is_former;
    growth.gentle_rate(bulk_rate(ctx), ctx.now).filter(|_| can_wait)
}

/// How many rebuilds may be under way when one of a table of this size begins.
fn most_at_once(bytes: u64, urgent: bool) -> usize {
    let small = (SMALL_AT_ONCE.0 / bytes).min(SMALL_AT_ONCE.1) as usize;
    if urgent { URGENT_AT_ONCE.max(small) } else { GENTLE_AT_ONCE }
}

/// The size to convert the shard's tables to, if they are of a former pool format and the pool has room.
/// Larger tables must not take what a crowded pool keeps for its writes.
fn conversion(ctx: &Context, shard: &ShardState) -> Option<u32> {
    let (Shape { buckets, is_former }, settings) = (shard.index.shape(), &ctx.map.settings);
    let keys = shard.index.keys().or(shard.index.tally.of_table()).unwrap_or(0);
    let size = is_former.then(|| size::converted(buckets, keys, settings.first_buckets))??;
    let has_room = match ctx.map.globals.space {
        Space::Ample => true,
        Space::Crowded | Space::Full => size <= buckets,
        Space::Tight => false,
    };
    let is_offered = settings.pool_format == POOL_FORMAT && has_room && stays(ctx);
    (shard.fill.crowded || is_offered).then_some(size)
}

/// The size to ask for, once the shard's `keys` are counted.
fn next_size(ctx: &Context, shard: &ShardState, keys: u32) -> u32 {
    let Shape { buckets, is_former } = shard.index.shape();
    let is_tight = shard.fill.crowded || keys > buckets * size::MOST_KEYS_FOR_BUCKET;
    let size = if shard.index.has_lost_slots() {
        None
    } else if let Some(size) = conversion(ctx, shard) {
        Some(size)
    } else if is_tight && !is_former {
        Some(size::larger(buckets))
    } else if lacks_a_replica(ctx, shard) && !ctx.map.globals.space.has_room() {
        // The log of a stale table cannot be cleaned until the shard has two replicas again.
        size::snug(buckets, keys, ctx.map.settings.first_buckets)
    } else {
        shard.fill.sparse.wanted
    };
    let too_small = shard.fill.too_small;
    size.map_or(buckets, |size| {
        if (buckets + 1..=too_small).contains(&size) { size::larger(too_small) } else { size }
    })
}

/// Whether the shard's tables are too small, far too large, of a former format or short of a replica, and new ones can be had.
fn is_due(ctx: &Context, shard: &ShardState) -> bool {
    let row = ctx.shard(shard.id);
    let readable = shard.index.keys().is_some()
        || shard.loading.forfeit
        || row.tables.suffice()
            && row.tables.replicas.iter().any(|replica| ctx.pool.is_ready(replica.server));
    let grows = match shard.index.shape().is_former {
        true => conversion(ctx, shard).is_some(),
        false => shard.fill.crowded && shard.index.buckets() < Cursor::BUCKETS,
    };
    // A full pool may never grant the draft, and a shard cannot move while it waits for one.
    let space = ctx.map.globals.space;
    let shrinks = shard.fill.sparse.wanted.is_some()
        && (space.has_room() || space == Space::Full && stays(ctx));
    // Nobody knows where a lost slot would belong in a table of another size.
    let resizes = (grows || shrinks) && !shard.index.has_lost_slots();
    (resizes || lacks_a_replica(ctx, shard) || row.draft.is_some())
        && readable
        && shard.index.awaited().len() == 0
        && ctx.map.servers.keys().filter(|&&server| is_usable(ctx, server)).count() >= 2
}

#[derive(Default)]
pub struct Rebuilder {
    /// The shards that have a rebuild, oldest first.
    rebuilding: Vec<ShardId>,
    /// How many of those only convert.
    converting: usize,
    /// An urgent rebuild cannot begin until others end.
    urgent_waits: bool,
    /// The vacancies that this review has found taken.
    inserts: u64,
    growth: Growth,
    /// For the rebuilds that can wait, which must not hold up loads and urgent ones.
    gentle: Pace,
}

impl Rebuilder {
    /// Rebuilds spare a node that answers lookups.
    #[inline]
    pub fn note_lookups(&mut self, now: Moment) {
        self.growth.looked_up = now;
    }

    pub fn begin_review(&mut self) {
        self.urgent_waits = false;
    }

    /// Begins or gives up the shard's rebuild, and returns the memory that this will need beside the
    /// `planned` bytes.
    pub fn review(&mut self, ctx: &Context, shard: &mut ShardState, planned: u64) -> u64 {
        self.inserts += u64::from(std::mem::take(&mut shard.fill.inserts));
        let is_full = ctx.map.globals.space == Space::Full;
        shard.fill.sparse.follow(&shard.index, ctx.map.settings.first_buckets, is_full, ctx.now);
        let tables = &ctx.shard(shard.id).tables;
        if !tables.suffice() && shard.index.keys().is_none() && !shard.loading.forfeit {
            // There is nothing left to rebuild from.
            shard.rebuild = None;
        }
        if shard.index.awaited().len() > 0 && !shard.is_frozen() {
            shard.rebuild = None;
        }
        if tables.replicas.len() == 2 && !shard.is_frozen() && !is_due(ctx, shard) {
            // A stale table has caught up first.
            shard.rebuild.take_if(|rebuild| !rebuild.has_draft());
        }
        let need = tables.index_bytes() * if shard.loading.keep { 2 } else { 3 };
        if shard.rebuild.is_none() && !shard.is_frozen() && is_due(ctx, shard) {
            let urgent = gentle_rate(ctx, shard, &self.growth).is_none();
            let fits = planned + need <= ctx.config.memory_budget;
            let only_converts =
                tables.is_former() && !shard.fill.crowded && !lacks_a_replica(ctx, shard);
            let (others, most) = match only_converts {
                true => (self.converting, URGENT_AT_ONCE),
                false => {
                    (self.rebuilding.len() - self.converting, most_at_once(tables.bytes(), urgent))
                }
            };
            if others == 0 || others < most && fits {
                shard.rebuild = Some(Box::new(Rebuild { only_converts, ..Rebuild::default() }));
                self.rebuilding.push(shard.id);
                self.converting += usize::from(only_converts);
            } else {
                self.urgent_waits |= urgent && !only_converts;
            }
        }
        if shard.rebuild.is_some() { need } else { 0 }
    }

    pub fn end_review(&mut self, now: Moment) {
        self.growth.inserts.count(std::mem::take(&mut self.inserts), now);
    }

    /// Takes each rebuild as far as the pace allows, the oldest first.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        bulk: &mut Pace,
        reshaper: &mut Reshaper,
    ) {
        self.rebuilding.retain(|&id| shards.get(id).is_some_and(|shard| shard.rebuild.is_some()));
        let rebuilds = self.rebuilding.iter().filter_map(|&id| shards.get(id)?.rebuild.as_ref());
        self.converting = rebuilds.filter(|rebuild| rebuild.only_converts).count();
        for at in 0..self.rebuilding.len() {
            let shard = shards.get_mut(self.rebuilding[at]).expect("it was there a moment ago");
            if self.rebuild(ctx, shard, bulk) == Some(true) {
                reshaper.freeze(ctx, shard, ctx.shard(shard.id).placement);
            }
        }
    }

    /// Says whether the shard should be frozen now.
    fn rebuild(
        &mut self,
        ctx: &mut Context,
        shard: &mut ShardState,
        bulk: &mut Pace,
    ) -> Option<bool> {
        let id = shard.id;
        let (pace, rate) = match gentle_rate(ctx, shard, &self.growth) {
            Some(rate) if !self.urgent_waits => (&mut self.gentle, rate),
            _ => (bulk, bulk_rate(ctx)),
        };
        let buckets = next_size(ctx, shard, shard.index.keys()?);
        let rebuild = shard.rebuild.as_mut()?;
        // New tables would drop the stale one, which alone has the awaited slots.
        if matches!(shard.stage, Stage::Proposed { .. }) || shard.index.awaited().len() > 0 {
            return None;
        }
        let draft = ctx.shard(id).draft.clone();
        rebuild.image.take_if(|image| draft.as_ref() != Some(&image.draft));
        let Some(draft) = draft else {
            if rebuild.asking.proposal_due(ctx.now) {
                ctx.proposals.push(Proposal::Draft { shard: id, epoch: shard.epoch, buckets });
            }
            return None;
        };
        let image = rebuild.image.get_or_insert_with(|| {
            let (index, dirty) = (Index::new(draft.shape()), BTreeSet::new());
            let (made, copied, sent, in_flight) = Default::default();
            let keeps_places = draft.shape() == shard.index.shape();
            let overflowed = !keeps_places && shard.index.has_lost_slots();
            assert!(
                keeps_places || Cursor::tells_apart(shard.index.buckets(), draft.buckets),
                "a table changes its size only in a way that scans notice"
            );
            Image { draft, index, made, copied, sent, dirty, in_flight, overflowed, keeps_places }
        });
        while !image.overflowed {
            if !shard.stage.is_frozen() && pace.free_at() > ctx.now {
                ctx.wake_at(pace.free_at());
                break;
            }
            let Some(bytes) = image.step(ctx, id, &shard.index) else { break };
            pace.spend(ctx.last_pool_round, bytes, rate);
        }
        if image.overflowed {
            shard.fill.crowded |= image.draft.buckets >= shard.index.buckets();
            (shard.fill.too_small, shard.fill.sparse) = (image.draft.buckets, Default::default());
        }
        let is_ready = image.is_sent() && image.dirty.len() <= LEFT_AT_FREEZE;
        Some(image.overflowed || is_ready && !shard.is_restoring())
    }

    /// No rebuild is left without a poll.
    pub fn audit(&self, shards: &Shards) {
        assert!(shards.all().all(|it| it.rebuild.is_none() || self.rebuilding.contains(&it.id)));
    }
}

/// Takes in the answer to a write to a draft. If one failed, all pages are sent again.
pub fn draft_written(shard: &mut ShardState, born: MapVersion, stored: bool) {
    let rebuild = shard.rebuild.as_mut();
    if let Some(image) =
        rebuild.and_then(|one| one.image.as_mut()).filter(|image| image.draft.born == born)
    {
        image.in_flight -= 1;
        if !stored {
            image.sent = 0;
            image.dirty.clear();
        }
    }
}
