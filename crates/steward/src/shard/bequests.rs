//! The whole indexes of shards that this node has given away, or lost by its eviction. It keeps each, into
//! its next life if need be, until the [heir](super::custody) waives it or it is out of date.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_channel::pace::Every;
use hotshard_channel::session::Peer;
use hotshard_context::Context;
use hotshard_format::ids::{Epoch, Incarnation, MapVersion, ShardId};
use hotshard_format::peer::Message;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::table::positions_in;
use hotshard_map::Proposal;

use super::ShardState;
use super::index::{Index, Retired};
use super::reconcile::version_of_lost;

/// If the map waits for a life that is older still, an operator has to give that up.
const MOST_LIVES: usize = 4096;

struct Kept {
    index: Index,
    born: MapVersion,
    /// Its slots mean the segments that the map had in this version.
    version: MapVersion,
    /// The last epoch in which the shard's steward is known to have begun with this index.
    holds_in: Epoch,
    /// The map has shown the bequest in this life.
    was_shown: bool,
}

#[derive(Default)]
pub struct Bequests {
    kept: BTreeMap<ShardId, Kept>,
    /// The version that this node last followed as a member.
    followed: MapVersion,
    /// This node's lives. The map may come to wait for the indexes of any of them.
    lives: BTreeSet<Incarnation>,
    offering: Every,
    /// The indexes that nobody needs any more.
    pub retired: Retired,
}

fn is_shown(ctx: &Context, id: ShardId) -> bool {
    ctx.map.bequest(id).is_some_and(|bequest| bequest.giver == ctx.me)
}

impl Kept {
    /// A segment may have been freed while nobody had the index. Lost slots get their versions here.
    fn page(&self, ctx: &Context, id: ShardId, page: u32) -> Vec<Slot> {
        let buckets = self.index.page_range(page);
        let positions = positions_in(buckets.clone());
        let slots = positions.zip(buckets.flat_map(|bucket| self.index.slots(bucket)));
        Vec::from_iter(slots.map(|(position, slot)| {
            let is_freed = !(slot.is_empty() || slot.is_lost())
                && slot.parts().any(|part| ctx.map.known_record(part, self.version).is_none());
            match is_freed || slot.is_lost() && !slot.is_awaited() {
                true => {
                    self.index.geometry().lost_at(position).with_version(version_of_lost(ctx, id))
                }
                false => slot,
            }
        }))
    }
}

impl Bequests {
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.kept.keys().copied()
    }

    pub fn bytes(&self) -> u64 {
        self.kept.values().map(|kept| kept.index.bytes()).sum()
    }

    /// Takes the index of a shard that this node stewards no more. A recovery decides the changes at
    /// the `undecided` positions.
    pub fn add(&mut self, shard: ShardState, undecided: impl IntoIterator<Item = u32>) {
        let ShardState { id, mut index, born, epoch, .. } = shard;
        if index.keys().is_none() || !upheld(Rule::KeepForHeir) {
            return self.retired.add(index);
        }
        for position in undecided.into_iter().filter(|_| upheld(Rule::BequeathNoUndecided)) {
            index.set(position, index.geometry().lost_at(position).with_version(1));
        }
        let (version, holds_in) = (self.followed, epoch.next());
        let old = self.kept.insert(id, Kept { index, born, version, holds_in, was_shown: false });
        old.into_iter().for_each(|old| self.retired.add(old.index));
    }

    /// The map ends the bequests of an evicted life, so the next one offers them again.
    pub fn life_ended(&mut self) {
        self.kept.values_mut().for_each(|kept| kept.was_shown = false);
    }

    pub fn follow_map(&mut self, ctx: &Context) {
        self.followed = ctx.map.version;
        if self.lives.insert(ctx.me) && self.lives.len() > MOST_LIVES {
            self.lives.pop_first();
        }
        let ended = self.kept.extract_if(.., |&id, kept| {
            let (row, is_shown) = (ctx.shard(id), is_shown(ctx, id));
            if is_shown {
                (kept.holds_in, kept.was_shown) = (row.epoch, true);
            }
            let unchanged_since = ctx.map.stranded(id).and_then(|it| it.unchanged_since);
            if unchanged_since.is_some_and(|since| since <= kept.holds_in) {
                kept.holds_in = kept.holds_in.max(row.epoch);
            }
            row.tables.born != kept.born || row.epoch > kept.holds_in || kept.was_shown && !is_shown
        });
        ended.for_each(|(_, kept)| self.retired.add(kept.index));
    }

    /// Offers the indexes that the map does not show, and takes back those that are no longer here.
    pub fn review(&mut self, ctx: &mut Context) {
        if !ctx.is_member() || !self.offering.proposal_due(ctx.now) {
            return;
        }
        for (&shard, kept) in self.kept.iter().filter(|(_, kept)| !kept.was_shown) {
            if ctx.shard(shard).epoch == kept.holds_in {
                ctx.proposals.push(Proposal::Offer { shard, epoch: kept.holds_in });
            }
        }
        let stranded = ctx.map.stranded_indexes().filter(|(_, it)| self.lives.contains(&it.holder));
        let expected = ctx.map.bequests_of(ctx.me).chain(stranded.map(|(id, _)| id));
        for shard in expected.filter(|id| !self.kept.contains_key(id)) {
            let epoch = ctx.map.shards[shard.index()].epoch;
            ctx.proposals.push(Proposal::Waive { shard, epoch });
        }
    }

    /// Answers a claim, with no slots if this node's map does not bear it out.
    pub fn supply(&self, ctx: &mut Context, heir: Peer, id: ShardId, (epoch, page): (Epoch, u32)) {
        let kept = self.kept.get(&id).filter(|kept| kept.was_shown && kept.holds_in == epoch);
        let slots = kept.map(|kept| kept.page(ctx, id, page)).unwrap_or_default();
        ctx.peers.send(heir, &Message::Supply(id, epoch, page, slots));
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;

    use super::*;

    /// A known issue.
    #[test]
    #[should_panic(expected = "the part is dropped")]
    fn a_part_of_a_last_index_is_kept_for_the_heir() {
        let (id, mut ctx, mut bequests) = (ShardId(0), with_tables([]), Bequests::default());
        ctx.map.shards[0].tables.buckets = 128;
        let mut shard = ShardState::new(id, ctx.shard(id), true);
        shard.index.install_page(0, &[]);
        bequests.add(shard, []);
        assert_eq!(bequests.shards().next(), Some(id), "the part is dropped");
    }
}
