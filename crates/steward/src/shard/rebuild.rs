//! Replaces a shard's tables, to grow or shrink them or to get back to two replicas.
//!
//! The steward builds an image of the new table in memory and writes it to a draft, page by page,
//! while writes go on. It mirrors each write in the image, so at the freeze only the buckets that
//! changed lately are left to write.

use std::collections::BTreeSet;
use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_channel::pace::{Every, Pace};
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::{MapVersion, ShardId};
use hotshard_format::peer::Cursor;
use hotshard_format::slot::Slot;
use hotshard_format::table::{Geometry, bucket_of, positions_in};
use hotshard_format::time::Moment;
use hotshard_map::{MemberState, Proposal, Space, Tables};
use hotshard_wire::verb::Verb;

use super::forecast::{Forecast, Leap};
use super::growth::Growth;
use super::index::{Index, PAGE_BYTES, prefetch_slots};
use super::load::bulk_rate;
use super::reshape::Reshaper;
use super::stage::Stage;
use super::{STRIDE, ShardState, Shards, size};
use crate::log::segments::is_usable;
use crate::spare::Spare;
use crate::write::key_queue::KeyQueues;

/// Writes that have waited this long go before a new table is adopted, which would hold them up again.
const LONG_WAIT: Duration = Duration::from_millis(250);
/// How many tables are rebuilt at once, gently and urgently.
const GENTLE_AT_ONCE: usize = 4;
const URGENT_AT_ONCE: usize = 16;
/// A small table's rebuild is nearly all waiting for two changes of the map, so urgent ones go on
/// together until they add up to this many bytes, or are this many.
const SMALL_AT_ONCE: (u64, u64) = (8 << 20, 512);
/// The most writes to a draft that may be unanswered.
const IN_FLIGHT: u32 = 16;
/// The freeze begins once at most this many buckets are left to write.
const LEFT_AT_FREEZE: usize = 256;
/// Beside lookups, a repair takes this much of the full pace in a round, and never under one part in this many.
/// At the full pace a long round would earn a long burst, which would make the next round longer.
const SLICE: (Duration, u64) = (Duration::from_micros(250), 4);
/// A slice lasts at least this many of the shortest round trips. It costs the thread a small part of its length, which
/// lookups that cross long links do not notice.
const SLICE_TRIPS: u32 = 4;

#[derive(Default)]
pub struct Rebuild {
    asking: Every,
    has_asked: bool,
    image: Option<Image>,
    /// When it could first have frozen the shard.
    ready_at: Option<Moment>,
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
            self.dirty.insert(bucket_of(position));
        }
    }

    fn insert(&mut self, slot: Slot) {
        match self.index.vacancy(slot.tag(), |_| false) {
            Some((position, ..)) => self.set(position, slot),
            None => self.overflowed = true,
        }
    }

    /// Inserts the slots of one page of the old table.
    fn copy(&mut self, old: &Index, page: u32) {
        if self.keeps_places {
            let first = positions_in(old.page_range(page)).start;
            let slots = (first..).zip(old.page_range(page).flat_map(|bucket| old.slots(bucket)));
            return slots.for_each(|(position, slot)| self.set(position, slot));
        }
        let slots: Vec<Slot> = old.used_slots(page).collect();
        let geometry = self.index.geometry();
        for stride in slots.chunks(STRIDE) {
            let buckets = stride.iter().filter_map(|slot| geometry.buckets_of(slot.tag()).next());
            let places = buckets.map(|at| (&self.index, positions_in(at..at + 1)));
            prefetch_slots(&ArrayVec::<_, STRIDE>::from_iter(places));
            stride.iter().for_each(|&slot| self.insert(slot));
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
        let first = positions_in(buckets.clone()).start;
        let slots = buckets.flat_map(|bucket| self.index.slots(bucket));
        let bytes = self.draft.checks(ctx.map.settings.seed, shard).encode(first, slots);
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
    let can_wait = stays(ctx) && !shard.fill.full && !lacks_a_replica(ctx, shard);
    growth.gentle_rate(bulk_rate(ctx), ctx.now).filter(|_| can_wait)
}

/// The pace of a repair that gives way to lookups.
fn sliced_rate(ctx: &Context) -> u64 {
    let slice = SLICE.0.max(SLICE_TRIPS * ctx.pool.waits(ctx.now).0);
    let (full, round) = (bulk_rate(ctx), slice.max(ctx.now - ctx.pacing.last_pool_round));
    ((full as f64 * slice.div_duration_f64(round)) as u64).max(full / SLICE.1)
}

/// How many rebuilds may be under way when one of a table of this size begins.
fn most_at_once(bytes: u64, urgent: bool) -> usize {
    let small = (SMALL_AT_ONCE.0 / bytes).min(SMALL_AT_ONCE.1) as usize;
    if urgent { URGENT_AT_ONCE.max(small) } else { GENTLE_AT_ONCE }
}

fn grown(ctx: &Context, old: Geometry) -> Geometry {
    size::grown(old, |buckets| {
        ctx.map.globals.space == Space::Ample && ctx.map.affords_narrow(buckets)
    })
}

/// The table that the cluster was made with, for a shard that lost its draft of that and has outgrown its small one.
fn expected(ctx: &Context, shard: &ShardState, next: Geometry) -> Option<Geometry> {
    let first = ctx.map.settings.first_buckets;
    let skips = (shard.index.buckets() + 1..first).contains(&next.buckets)
        && size::stands_in(shard.index.buckets(), first)
        && ctx.map.globals.space == Space::Ample;
    let of_size = if ctx.map.affords_narrow(first) { Geometry::narrow } else { Geometry::wide };
    skips.then(|| of_size(first))
}

/// The size to ask for, once the shard's `keys` are counted.
fn next_size(ctx: &Context, shard: &ShardState, keys: u32) -> Geometry {
    let old @ Geometry { buckets, .. } = shard.index.geometry();
    let is_tight = shard.fill.crowded || u64::from(keys) > size::most_keys(old);
    let size = if shard.index.has_lost_slots() {
        None
    } else if is_tight {
        Some(grown(ctx, old))
    } else if lacks_a_replica(ctx, shard) && !ctx.map.globals.space.has_room() {
        // The log of a stale table cannot be cleaned until the shard has two replicas again.
        size::snug(buckets, keys, ctx.map.settings.first_buckets)
    } else {
        shard.fill.sparse.wanted
    };
    let too_small = shard.fill.too_small;
    size.map_or(old, |size| match (buckets + 1..=too_small).contains(&size.buckets) {
        true => Geometry::new(size::larger(too_small), size.layout),
        false => size,
    })
}

/// Whether the shard's tables are too small, far too large or short of a replica, and new ones can be had.
fn is_due(ctx: &Context, shard: &ShardState) -> bool {
    let row = ctx.shard(shard.id);
    let readable = shard.index.keys().is_some()
        || shard.loading.forfeit
        || row.tables.replicas.iter().any(|replica| ctx.pool.is_ready(replica.server));
    let grows = shard.fill.crowded && shard.index.buckets() < Cursor::BUCKETS;
    // A full pool may never grant the draft, and a shard cannot move while it waits for one.
    let space = ctx.map.globals.space;
    let shrinks = shard.fill.sparse.wanted.is_some()
        && (space.has_room() || space == Space::Full && stays(ctx));
    // Nobody knows where a lost slot would belong in a table of another size.
    let resizes = (grows || shrinks) && !shard.index.has_lost_slots();
    // A new cluster's drafts would take the links from its first tables, for which all writes wait.
    let has_draft = row.draft.is_some() && ctx.map.unwritten_shards().next().is_none();
    (resizes || lacks_a_replica(ctx, shard) || has_draft)
        && readable
        && shard.index.awaited().len() == 0
        && ctx.map.servers.keys().filter(|&&server| is_usable(ctx, server)).count() >= 2
}

/// Whether the freeze waits for the writes that were already old when it could have begun. They have waited out a
/// server's loss, and may not have the time for another change of the map. None waits if it needs the new tables.
fn yields(ctx: &Context, shard: &mut ShardState, queues: &mut KeyQueues) -> bool {
    let tables = &ctx.shard(shard.id).tables.replicas;
    let old_ones_serve = shard.takes_writes(ctx)
        && !shard.fill.full
        && !tables.is_empty()
        && tables.iter().all(|table| ctx.pool.is_healthy(table.server));
    shard.rebuild.as_mut().filter(|_| old_ones_serve).is_some_and(|rebuild| {
        let ready_at = *rebuild.ready_at.get_or_insert(ctx.now);
        queues.has_write_before(ctx, shard.id, ready_at.before(LONG_WAIT))
    })
}

#[derive(Default)]
pub struct Rebuilder {
    /// The shards that have a rebuild, oldest first.
    rebuilding: Vec<ShardId>,
    /// An urgent rebuild cannot begin until others end.
    urgent_waits: bool,
    /// This review has found a table that must grow.
    any_crowded: bool,
    /// The cluster has lookups, and neither inserts nor room nor a drain waits for the repair of tables.
    gives_way: bool,
    /// The vacancies that this review has found taken.
    inserts: u64,
    growth: Growth,
    pub forecast: Forecast,
    /// No live requests are coming.
    is_undisturbed: bool,
    /// While a load has the cluster to itself.
    leap: Option<Leap>,
    /// For the rebuilds that can wait, which must not hold up loads and urgent ones.
    gentle: Pace,
}

impl Rebuilder {
    /// Rebuilds spare a node that answers lookups.
    #[inline]
    pub fn note_lookups(&mut self, now: Moment) {
        self.growth.looked_up = now;
    }

    pub fn begin_review(&mut self, ctx: &Context, shards: &Shards, spare: &Spare) {
        self.urgent_waits = false;
        let leap = self.forecast.leap(ctx, shards.ids.len() as u64);
        self.is_undisturbed = spare.rate().is_none();
        self.leap = leap.filter(|_| self.is_undisturbed);
    }

    /// The same, if the shard's tables only need to grow.
    fn leap(&self, ctx: &Context, shard: &ShardState) -> Option<Leap> {
        let grows = shard.fill.crowded;
        self.leap.filter(|_| grows && !lacks_a_replica(ctx, shard))
    }

    /// Begins or gives up the shard's rebuild, and returns the memory that this will need beside the
    /// `planned` bytes.
    pub fn review(&mut self, ctx: &Context, shard: &mut ShardState, planned: u64) -> u64 {
        self.any_crowded |= shard.fill.crowded;
        self.inserts += u64::from(std::mem::take(&mut shard.fill.inserts));
        let is_full = ctx.map.globals.space == Space::Full;
        shard.fill.sparse.follow(&shard.index, ctx.map.settings.first_buckets, is_full, ctx.now);
        if !is_full && self.forecast.would_fill(&ctx.map, shard.index.buckets(), ctx.now) {
            shard.fill.sparse.put_off();
        }
        let tables = &ctx.shard(shard.id).tables;
        if tables.replicas.is_empty() && shard.index.keys().is_none() && !shard.loading.forfeit {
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
            let next = grown(ctx, tables.geometry());
            let size = self.leap(ctx, shard).map_or(next, |it| it.size(tables.buckets, next));
            let most =
                most_at_once(tables.bytes() * u64::from(size.buckets / next.buckets), urgent);
            if self.rebuilding.is_empty() || self.rebuilding.len() < most && fits {
                shard.rebuild = Some(Box::default());
                self.rebuilding.push(shard.id);
            } else {
                self.urgent_waits |= urgent;
            }
        }
        if shard.rebuild.is_some() { need } else { 0 }
    }

    pub fn end_review(&mut self, ctx: &Context, has_lookups: bool) {
        self.growth.inserts.count(std::mem::take(&mut self.inserts), ctx.now);
        self.gives_way = !std::mem::take(&mut self.any_crowded)
            && has_lookups
            && ctx.map.globals.space == Space::Ample
            && stays(ctx);
    }

    /// Takes each rebuild as far as the pace allows, the oldest first.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        bulk: &mut Pace,
        (reshaper, queues): (&mut Reshaper, &mut KeyQueues),
    ) {
        self.rebuilding.retain(|&id| shards.get(id).is_some_and(|shard| shard.rebuild.is_some()));
        for at in 0..self.rebuilding.len() {
            let shard = shards.get_mut(self.rebuilding[at]).expect("it was there a moment ago");
            if self.rebuild(ctx, shard, bulk) == Some(true) && !yields(ctx, shard, queues) {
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
        let (id, leap) = (shard.id, self.leap(ctx, shard));
        let (pace, rate) = match gentle_rate(ctx, shard, &self.growth) {
            Some(rate) if !self.urgent_waits => (&mut self.gentle, rate),
            _ if self.gives_way && lacks_a_replica(ctx, shard) => (bulk, sliced_rate(ctx)),
            _ => (bulk, bulk_rate(ctx)),
        };
        let next = next_size(ctx, shard, shard.index.keys()?);
        let expected = expected(ctx, shard, next);
        let rebuild = shard.rebuild.as_mut()?;
        // New tables would drop the stale one, which alone has the awaited slots.
        if matches!(shard.stage, Stage::Proposed { .. }) || shard.index.awaited().len() > 0 {
            return None;
        }
        let draft = ctx.shard(id).draft.clone();
        rebuild.image.take_if(|image| draft.as_ref() != Some(&image.draft));
        let Some(draft) = draft else {
            if rebuild.asking.proposal_due(ctx.now) {
                // The pool may have room only for the next size.
                let is_first = !std::mem::replace(&mut rebuild.has_asked, true);
                let far = expected.or(leap.map(|it| it.size(shard.index.buckets(), next)));
                let Geometry { buckets, layout } = far.filter(|_| is_first).unwrap_or(next);
                ctx.proposals.push(Proposal::Draft {
                    shard: id,
                    epoch: shard.epoch,
                    buckets,
                    layout,
                });
            }
            return None;
        };
        let image = rebuild.image.get_or_insert_with(|| {
            let (index, dirty) = (Index::new(draft.geometry()), BTreeSet::new());
            let (made, copied, sent, in_flight) = Default::default();
            let keeps_places = draft.geometry() == shard.index.geometry();
            let overflowed = !keeps_places && shard.index.has_lost_slots();
            assert!(
                keeps_places || Cursor::tells_apart(shard.index.buckets(), draft.buckets),
                "a table changes its size only in a way that scans notice"
            );
            Image { draft, index, made, copied, sent, dirty, in_flight, overflowed, keeps_places }
        });
        // A new cluster's first load waits for the tables that it was made for.
        let is_first = !image.keeps_places && image.draft.buckets == ctx.map.settings.first_buckets;
        let hurries = leap.is_some() || is_first && self.is_undisturbed;
        while !image.overflowed {
            let is_early = !shard.stage.is_frozen() && pace.free_at() > ctx.now;
            if is_early && (!hurries || ctx.turn.is_half_spent()) {
                ctx.wake_at(pace.free_at());
                break;
            }
            let Some(bytes) = image.step(ctx, id, &shard.index) else { break };
            match is_early {
                true => ctx.turn.pay(bytes as usize),
                false => pace.spend(ctx.pacing.last_pool_round, bytes, rate),
            }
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

#[cfg(test)]
mod tests {
    use hotshard_channel::clocks::cutoff::Dates;
    use hotshard_channel::session::Peer;
    use hotshard_context::asker::Asker;
    use hotshard_context::testing::with_tables;
    use hotshard_format::Fingerprint;
    use hotshard_format::ids::{RequestId, ServerId};
    use hotshard_format::write::Write;
    use hotshard_map::{Extent, Server};

    use super::*;
    use crate::write::work::Queued;

    #[test]
    fn a_load_gets_its_tables_at_once_unless_others_use_the_cluster_or_the_draft_is_refused() {
        assert_eq!(asked_sizes(false, 1, 1), [256, 4]);
        assert_eq!(asked_sizes(true, 1, 1), [4, 4]);
    }

    #[test]
    fn a_shard_that_lost_its_first_draft_grows_to_the_expected_size_in_one_step() {
        assert_eq!(asked_sizes(true, 64, 6400), [6400, 128]);
    }

    /// The first two drafts that a crowded table of so many buckets asks for while a load runs.
    fn asked_sizes(others_look_up: bool, buckets: u32, first: u32) -> [u32; 2] {
        let (id, servers) = (ShardId(0), [1, 2].map(ServerId));
        let ctx = &mut with_tables(servers.map(|server| Extent { server, offset: 0 }));
        (ctx.map.settings.first_buckets, ctx.config.memory_budget) = (first, 1 << 20);
        let mut row = ctx.shard(id).clone();
        row.tables.buckets = buckets;
        ctx.map.change(hotshard_map::Change::Shard(id, row));
        for server in servers {
            let (address, incarnation, draining, swept, berth) = Default::default();
            let (region_bytes, up) = (1 << 30, true);
            let row = Server { address, incarnation, region_bytes, up, draining, swept, berth };
            ctx.map.servers.insert(server, row);
            ctx.pool.add_healthy(server);
        }
        let mut shard = ShardState::new(id, ctx.shard(id), true);
        shard.index.install_page(0, &[]);
        shard.fill.crowded = true;
        let (mut shards, mut spare) = (Shards::default(), Spare::default());
        let (mut pace, mut reshaper, mut queues) = Default::default();
        shards.insert(shard);
        if others_look_up {
            spare.hear_of_lookups(ctx.now);
        }
        let mut rebuilder = Rebuilder::default();
        rebuilder.forecast.hear(667, ctx.now);
        [(); 2].map(|()| {
            rebuilder.begin_review(ctx, &shards, &spare);
            shards.for_each(|shard| _ = rebuilder.review(ctx, shard, 0));
            rebuilder.poll(ctx, &mut shards, &mut pace, (&mut reshaper, &mut queues));
            let Some(Proposal::Draft { buckets, .. }) = ctx.proposals.pop() else { panic!() };
            ctx.now = ctx.now + Duration::from_millis(100);
            buckets
        })
    }

    #[test]
    fn a_freeze_waits_only_for_old_writes_that_the_old_tables_can_take_in_time() {
        let at = |millis| Moment::default() + Duration::from_millis(millis);
        for (came, is_full, waits) in [(200, false, true), (200, true, false), (900, false, false)]
        {
            let (id, server) = (ShardId(0), ServerId(1));
            let ctx = &mut with_tables([Extent { server, offset: 0 }]);
            ctx.pool.add_healthy(server);
            (ctx.now, ctx.lease) = (at(1000), Moment::NEVER);
            let mut shard = ShardState::new(id, ctx.shard(id), true);
            (shard.rebuild, shard.fill.full) = (Some(Box::default()), is_full);
            let peer = Peer { seat: Default::default(), incarnation: ctx.me };
            let mut queues = KeyQueues::default();
            queues.push_write(Queued {
                of: Fingerprint::new(id, 1),
                asker: Asker { peer, request: RequestId(0) },
                key: b"key"[..].into(),
                write: Write::Increment(1),
                deadline: at(2000),
                dates: Dates { stamp: at(came), limit: at(2000) },
                came: at(came),
                length: 3,
            });
            for (now, waits) in [(1000, waits), (1500, waits), (2100, false)] {
                ctx.now = at(now);
                assert_eq!(yields(ctx, &mut shard, &mut queues), waits, "{came} at {now}");
            }
        }
    }

    #[test]
    fn a_repair_gives_way_to_lookups_in_long_rounds_unless_something_waits_for_it() {
        let pages = |round_micros, has_lookups, change: fn(&mut Context, &mut ShardState)| {
            let (id, extent) = (ShardId(0), Extent { server: ServerId(1), offset: 0 });
            let ctx = &mut with_tables([extent]);
            let mut row = ctx.shard(id).clone();
            (row.tables.buckets, ctx.map.settings.first_buckets) = (1 << 12, 1 << 12);
            row.draft = Some(row.tables.clone());
            ctx.map.change(hotshard_map::Change::Shard(id, row));
            let (address, seat, trim, allocations, rack) = Default::default();
            let applicant = hotshard_map::Applicant {
                nonce: 0,
                release: hotshard_wire::Release::THIS,
                redis_address: None,
                address,
                index_budget: 1,
            };
            let state = MemberState::Active;
            let me = hotshard_map::Member { applicant, seat, state, trim, allocations, rack };
            ctx.map.members.insert(ctx.me, me);
            ctx.now = ctx.pacing.last_pool_round + Duration::from_micros(round_micros);
            let mut shard = ShardState::new(id, ctx.shard(id), true);
            (0..shard.index.pages()).for_each(|page| shard.index.install_page(page, &[]));
            shard.rebuild = Some(Box::default());
            change(ctx, &mut shard);
            let mut rebuilder = Rebuilder::default();
            rebuilder.review(ctx, &mut shard, 0);
            rebuilder.end_review(ctx, has_lookups);
            rebuilder.rebuild(ctx, &mut shard, &mut Pace::default());
            shard.rebuild.unwrap().image.unwrap().made
        };
        let by_round = |has_lookups| [200, 900, 4000].map(|it| pages(it, has_lookups, |_, _| {}));
        assert_eq!([by_round(false), by_round(true)], [[3, 12, 52], [3, 4, 13]]);
        assert_eq!(pages(4000, true, |_, shard| shard.fill.crowded = true), 52);
        assert_eq!(pages(4000, true, |ctx, _| ctx.map.globals.space = Space::Crowded), 52);
        assert_eq!(pages(4000, true, |ctx, _| ctx.map.members.clear()), 52);
    }
}
