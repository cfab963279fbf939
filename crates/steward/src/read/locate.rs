//! An owner's answers to a reader. They need no proof, since the reader checks its own map afterwards.

use std::ops::Range;

use hotshard_channel::session::Peer;
use hotshard_context::Context;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{Seat, ShardId};
use hotshard_format::location::Location;
use hotshard_format::peer::Message;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;

use super::Reads;
use crate::Steward;
use crate::shard::{STRIDE, Shards};

impl Steward {
    pub fn list_tags(
        &mut self,
        ctx: &mut Context,
        (peer, parcel): (Peer, u64),
        shard: ShardId,
        buckets: Range<u32>,
    ) {
        let mut tags = Vec::new();
        if let Some(index) = self.shards.get_mut(shard).map(|shard| &shard.index)
            && buckets.clone().all(|at| at < index.buckets() && index.has_bucket(at))
        {
            let slots = buckets.flat_map(|at| index.slots(at)).filter(|slot| slot.is_visible());
            tags.extend(slots.map(|slot| slot.tag()).chain([0]).flat_map(u32::to_le_bytes));
        }
        ctx.peers.send(peer, &Message::Located(parcel, &tags));
    }
}

impl Reads {
    pub fn locate_all(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        (peer, parcel): (Peer, u64),
        fingerprints: &[u8],
    ) {
        for stride in fingerprints.as_chunks().0.chunks(STRIDE) {
            let stride = stride.iter().map(|bytes| Fingerprint(u64::from_le_bytes(*bytes)));
            stride.clone().for_each(|of| self.sketch.prefetch(of));
            shards.prefetch_for_lookups(stride.clone()).prefetch_homes();
            for of in stride {
                let location = self.locate(ctx, shards, peer.seat, of);
                location.unwrap_or(Location::Unknown).encode(&mut self.locations);
            }
        }
        ctx.peers.send(peer, &Message::Located(parcel, &self.locations));
        self.locations.clear();
    }

    #[inline]
    pub fn locate(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        asker: Seat,
        of: Fingerprint,
    ) -> Option<Location> {
        let shard = shards.get_mut(of.shard()).filter(|_| ctx.may_answer())?;
        // Another reader may have bypassed the watermark for such a change.
        let is_changing = shard.is_changing(of.tag());
        (!is_changing || !upheld(Rule::LocateUnchanging)).then_some(())?;
        // As with a table, the reader learns from the record whether the slot is its key's.
        let mut found = shard.index.find_sure(of.tag(), Slot::is_visible)?;
        found.retain(|(_, slot)| slot.is_visible() || slot.is_lost());
        let may_grant = shard.cache.may_have(of.tag()) && shard.grants_copies() && !is_changing;
        let location = match (&found[..], shard.cache.get_mut(of.tag())) {
            // A cached record has no slot while it is restored, after a loss of the tables.
            ([], None) => Location::Absent,
            (&[(_, slot)], None) if !slot.is_lost() => {
                self.warm_if_hot(ctx, of, slot);
                Location::At(slot)
            }
            (&[(_, slot)], Some(cached)) if !slot.is_lost() => {
                cached.requested();
                if cached.read(ctx, self.horizon) && may_grant {
                    cached.share_with(asker);
                    ctx.counters.grants += 1;
                    Location::Granted(slot)
                } else {
                    Location::At(slot)
                }
            }
            _ => return None,
        };
        // A lookup that gets a grant will not come again, so it is no reason to move the shard.
        shard.load.lookups += u32::from(!matches!(location, Location::Granted(_)));
        ctx.counters.lookups_served += 1;
        Some(location)
    }
}
