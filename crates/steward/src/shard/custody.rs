//! When a steward may let go of an index, and how an heir takes one from its giver.
//!
//! An index goes from memory only once something else has been seen to hold it: a table whose server has
//! answered since, or the heir of its shard. The map alone does not show that, since it is late with a loss.
//!
//! An heir loads from the tables, and claims from the [giver](super::bequests) what they can no longer give.
//! It keeps each bucket that it changes until then. So a bucket that it lacks is still as the giver left it.

use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::ids::{BatchNumber, Epoch, Incarnation, ShardId};
use hotshard_format::peer::Message;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::table::{BUCKET_CELLS, positions_in};
use hotshard_format::time::Moment;
use hotshard_map::{BequestKind, Proposal};

use super::reconcile::version_of_lost;
use super::{ShardState, Shards};
use crate::upkeep::victims::Victims;

/// The most shards that have a claim under way. Each claims one page at a time.
const CLAIMS_AT_ONCE: usize = 8;
/// For how long the records of an evicted steward's lost index are kept, in case it joins again. No victim
/// is freed meanwhile, so this cannot be long.
const REJOINING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Custody {
    /// When the shard came to this node.
    pub(super) came: Moment,
    /// Since when the index has been in memory only for want of word from the pool.
    unwanted_since: Option<Moment>,
    /// No bequest is taken any more, since a bucket that is not in memory may have changed.
    takes_none: bool,
    /// The giver that has yet to answer a claim.
    claimed_of: Option<Incarnation>,
    waiving: Every,
    /// A report has told the leader that this node has the last index.
    is_reported: bool,
}

impl Custody {
    /// In new tables, slots have other places.
    pub fn tables_replaced(&mut self) {
        self.takes_none = true;
    }
}

/// Whether a current table of the shard has been within reach after that moment.
pub fn pool_has_held(ctx: &Context, id: ShardId, since: Moment) -> bool {
    let (tables, pool) = (&ctx.shard(id).tables, &ctx.pool);
    ctx.map.can_load(tables) && tables.replicas.iter().any(|it| pool.has_answered(it.server, since))
}

impl ShardState {
    /// Whether a giver has the buckets that are not in memory.
    pub fn awaits_bequest(&self, ctx: &Context) -> bool {
        ctx.map.bequest(self.id).is_some() && self.takes_bequest()
    }

    fn takes_bequest(&self) -> bool {
        !(self.custody.takes_none || self.loading.forfeit || self.index.keys().is_some())
    }

    /// Whether what is not in memory is lost.
    pub fn has_no_source(&self, ctx: &Context) -> bool {
        ctx.shard(self.id).tables.are_lost() && !self.may_be_supplied(ctx)
    }

    /// Whether another node has what is not in memory, or may come back with it.
    pub fn may_be_supplied(&self, ctx: &Context) -> bool {
        self.awaits_bequest(ctx) || ctx.map.stranded(self.id).is_some()
    }

    /// Whether the whole index is lost, so that nothing points at any record.
    pub fn is_index_gone(&self, ctx: &Context) -> bool {
        let may_be_offered =
            !ctx.map.recoveries.is_empty() && ctx.now < self.custody.came + REJOINING;
        self.has_no_source(ctx) && self.index.bytes() == 0 && !may_be_offered
    }

    /// Whether the whole index is in memory, or can be had with no table.
    pub fn has_custody(&self, ctx: &Context) -> bool {
        self.index.keys().is_some() || self.awaits_bequest(ctx)
    }

    /// Whether a change would void a bequest that has to outlast this steward.
    #[inline]
    pub(super) fn must_stay_as_bequeathed(&self, ctx: &Context) -> bool {
        (ctx.map.bequest(self.id).is_some_and(|bequest| bequest.kind == BequestKind::Sole)
            || ctx.map.stranded(self.id).is_some_and(|it| it.unchanged_since.is_some()))
            && upheld(Rule::SoleBequestUnchanged)
    }

    pub fn note_reported(&mut self) {
        self.custody.is_reported = true;
    }

    /// The leader must know who has a last index by the time that its giver has left, since it judges drains by that.
    fn may_waive(&self, ctx: &Context) -> bool {
        let is_last = self.index.keys().is_some() && !ctx.map.can_load(&ctx.shard(self.id).tables);
        !self.awaits_bequest(ctx) && (self.custody.is_reported || !is_last)
    }

    pub(super) fn keep_index(&mut self) {
        self.custody.unwanted_since = None;
    }

    /// Drops what the tables have too, given that the log has finished the batches before `finished`.
    pub(super) fn shed_index(&mut self, ctx: &Context, finished: BatchNumber) {
        // With no table to load it from again, even a part of an index is all that some keys have. It also has
        // the changes that a bequest lacks.
        if ctx.shard(self.id).tables.replicas.is_empty() && upheld(Rule::InheritUnchanged) {
            return;
        }
        if self.has_custody(ctx) {
            let since = *self.custody.unwanted_since.get_or_insert(ctx.now);
            if !pool_has_held(ctx, self.id, since) && upheld(Rule::ShedAfterAnswer) {
                return;
            }
        }
        self.custody.unwanted_since = None;
        self.custody.takes_none |= ctx.map.bequest(self.id).is_some()
            || self.needed() > BatchNumber(0) && upheld(Rule::InheritUnchanged);
        self.index.shed(finished);
        self.loading.cursor = 0;
    }

    fn supplier(&self, ctx: &Context) -> Option<Incarnation> {
        ctx.map.supplier(self.id).filter(|_| self.awaits_bequest(ctx))
    }

    /// Claims the first page from `from` on that is not in memory.
    fn claim(&mut self, ctx: &mut Context, from: u32) {
        let giver = self.supplier(ctx).and_then(|giver| ctx.peers.named(giver));
        let page = (from..self.index.pages()).find(|&page| !self.index.has_page(page));
        if let Some((giver, page)) = giver.zip(page) {
            ctx.peers.send(giver, &Message::Claim(self.id, self.epoch, page));
            self.custody.claimed_of = Some(giver.incarnation);
        }
    }

    /// Whether a supplied slot's segment is freed or may be at any moment. A recovery may have pointed the tables at
    /// a copy of its record, so that a pass which went by those has found nothing there.
    fn comes_too_late(&self, ctx: &Context, victims: &Victims, slot: Slot) -> bool {
        !(slot.is_empty() || slot.is_lost())
            && slot.parts().map(Slot::segment).any(|segment| {
                ctx.map.segment(segment).is_none()
                    || self.cleaning.has_let_go(ctx, victims, segment)
            })
    }

    /// Takes in a giver's answer to a claim.
    pub fn supplied(
        &mut self,
        ctx: &mut Context,
        victims: &Victims,
        giver: Incarnation,
        (epoch, page): (Epoch, u32),
        slots: &[Slot],
    ) {
        self.custody.claimed_of.take_if(|asked| *asked == giver);
        if slots.is_empty() || epoch != self.epoch || self.supplier(ctx) != Some(giver) {
            return;
        }
        let (buckets, geometry) = (self.index.page_range(page), self.index.geometry());
        let width = BUCKET_CELLS;
        assert_eq!(slots.len(), buckets.len() * width, "a giver supplies whole pages");
        let mut absent = Vec::from_iter(buckets.zip(slots.chunks(width)));
        absent.retain(|&(bucket, _)| !self.index.has_bucket(bucket));
        self.index.install_page(page, &[]);
        for (bucket, slots) in absent {
            let positions = positions_in(bucket..bucket + 1);
            for (position, &slot) in positions.zip(slots) {
                let lost =
                    || geometry.lost_at(position).with_version(version_of_lost(ctx, self.id));
                let slot = if self.comes_too_late(ctx, victims, slot) { lost() } else { slot };
                self.index.set(position, slot);
            }
        }
        // What they have read may be older than a change that is now made in memory.
        self.unproven.clear();
        self.census.doubt();
        ctx.counters.supplied_pages += 1;
        self.claim(ctx, page + 1);
    }
}

/// Begins the claims that are due, and waives the bequests that are no longer needed.
pub fn review_bequests(ctx: &mut Context, shards: &mut Shards) {
    let (mut idle, mut under_way) = (Vec::new(), 0);
    for id in Vec::from_iter(ctx.map.bequests().map(|(id, _)| id)) {
        let Some(shard) = shards.get_mut(id) else { continue };
        if let Some(giver) = shard.supplier(ctx) {
            match shard.custody.claimed_of == Some(giver) {
                true => under_way += 1,
                false => idle.push(id),
            }
        } else if shard.may_waive(ctx) && shard.custody.waiving.proposal_due(ctx.now) {
            ctx.proposals.push(Proposal::Waive { shard: id, epoch: shard.epoch });
        }
    }
    for (id, _) in Vec::from_iter(ctx.map.stranded_indexes()) {
        if let Some(shard) = shards.get_mut(id).filter(|shard| !shard.takes_bequest())
            && shard.custody.waiving.proposal_due(ctx.now)
        {
            ctx.proposals.push(Proposal::Waive { shard: id, epoch: shard.epoch });
        }
    }
    for id in idle.into_iter().take(CLAIMS_AT_ONCE.saturating_sub(under_way)) {
        shards.get_mut(id).into_iter().for_each(|shard| shard.claim(ctx, 0));
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;
    use hotshard_format::ids::{MapVersion, SegmentId};
    use hotshard_map::{Bequest, Change, Mark, Segment, SegmentState};

    use super::*;
    use crate::Steward;

    #[test]
    fn an_heir_reports_a_last_index_before_it_lets_the_giver_go() {
        let (id, mut steward, ctx) = (ShardId(0), Steward::default(), &mut with_tables([]));
        let bequest = Bequest { giver: Incarnation(9), kind: BequestKind::Sole };
        ctx.map.change(Change::Mark(Mark::Bequeathed(id, bequest), true));
        steward.follow_shard(ctx, id);
        steward.shards.get_mut(id).unwrap().index.install_page(0, &[]);
        for is_reported in [false, true] {
            ctx.now = ctx.now + Duration::from_secs(1);
            review_bequests(ctx, &mut steward.shards);
            assert_eq!(
                ctx.proposals.iter().any(|it| matches!(it, Proposal::Waive { .. })),
                is_reported
            );
            steward.report(ctx, &mut Default::default());
        }
    }

    #[test]
    fn a_part_of_an_index_is_kept_while_no_table_has_it() {
        let (id, mut ctx) = (ShardId(0), with_tables([]));
        ctx.map.shards[0].tables.buckets = 128;
        let mut shard = ShardState::new(id, ctx.shard(id), true);
        shard.index.install_page(0, &[]);
        shard.shed_index(&ctx, BatchNumber(0));
        assert!(shard.index.has_page(0) && shard.index.keys().is_none());
    }

    #[test]
    fn a_late_bequest_points_at_no_segment_that_is_freed_or_about_to_be() {
        let (mut steward, ctx) = (Steward::default(), &mut with_tables([]));
        let (id, giver) = (ShardId(0), Incarnation(9));
        for (nth, state) in (0..).zip([SegmentState::Sealed, SegmentState::Victim]) {
            let row = Segment { born: MapVersion(0), replicas: Default::default(), state };
            ctx.map.change(Change::Segment(SegmentId(nth), Some(row)));
        }
        (ctx.map.version, ctx.map.settings.segment_bytes) = (MapVersion(1), 1 << 20);
        steward.follow_shard(ctx, id);
        steward.follow_segment(ctx, SegmentId(1));
        for _ in 0..2 {
            ctx.now = ctx.now + Duration::from_secs(1);
            steward.cleaner.poll(ctx, (&mut steward.shards, &mut steward.log, &mut steward.writes));
        }
        assert!(ctx.proposals.iter().any(|it| matches!(it, Proposal::Cleaned { .. })));

        ctx.map.change(Change::Mark(
            Mark::Bequeathed(id, Bequest { giver, kind: BequestKind::Late }),
            true,
        ));
        let mut slots = [Slot::UNUSED; 8];
        for nth in 0..3 {
            slots[nth as usize] = Slot::in_batch(7 + nth, 0, 64, false).placed(SegmentId(nth), 0);
        }
        let shard = steward.shards.get_mut(id).unwrap();
        shard.supplied(ctx, &steward.cleaner.victims, giver, (shard.epoch, 0), &slots);
        let lost = [0, 1, 2].map(|position| shard.index.get(position).unwrap().is_lost());
        assert_eq!(lost, [false, true, true]);
    }
}
