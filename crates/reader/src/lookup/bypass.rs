//! Getting past the watermark of a steward that has fallen silent between a swap and its post.
//!
//! A change that both tables have reached is committed, and no later read of a table gives an older one. Only its
//! steward still might, if it has not heard that from both. So the reader also changes that steward's *bypass word*
//! on both servers, and the steward reads it on one of them before it gives such an answer.

use hotshard_format::ids::{MapVersion, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::table::CELL_BYTES;
use hotshard_map::Shard;
use rustc_hash::FxHashMap;

use super::{Lookup, Means};
use crate::Host;
use crate::atlas::Atlas;
use crate::batch::{Batch, Claim, Key};
use crate::parcels::{NOWHERE, Step};

/// The most slots that are remembered. One that is forgotten takes two more round trips again.
const REMEMBERED: usize = 4096;

/// By shard and position, a version that was bypassed, and when the shard had last been retabled.
pub(crate) type Bypassed = FxHashMap<(ShardId, u32), (u64, MapVersion)>;

impl Means {
    /// Calls the stewards whose watermarks a batch lacks, and begins the keys of silent ones anew. Says whether
    /// a call has yet to show which a steward is.
    #[cold]
    pub fn doubt_stewards(
        &mut self,
        host: &impl Host,
        atlas: &Atlas,
        batch: &mut Batch,
        place: u32,
    ) -> bool {
        let (map, mut is_calling) = (host.map(), false);
        let (is_first, called) = (batch.called.is_none(), *batch.called.get_or_insert(host.now()));
        for part in 0..batch.claims.len() {
            let (Some(lookups), claim) = (&mut batch.lookups, &mut batch.claims[part]) else {
                break;
            };
            let of = lookups.fingerprint(part, &map.settings);
            let is_settled = self.circles.settles(atlas.row(of), claim.version);
            if is_settled || claim.is_repeated || lookups.is_open(part) {
                continue;
            }
            let steward = atlas.row(of).steward;
            match host.seat_of(steward).map_or(Some(true), |_| self.parcels.is_overdue(steward)) {
                Some(true) => {
                    lookups.take_back(part);
                    let lease = claim.lease;
                    *claim = Claim::default();
                    (claim.lease, claim.is_repeated) = (lease, true);
                    let key = Key::new(of, place, part).with_way(self.copies.find(of));
                    Lookup::new(host, atlas, self, batch, key).and_then(|mut it| it.read_home());
                }
                None if is_first => {
                    self.parcels.call(steward);
                    is_calling = true;
                }
                None => {}
                Some(false) => is_calling |= host.now() - called < 2 * self.routes.patience(),
            }
        }
        is_calling
    }
}

impl<'a, H: Host> Lookup<'a, H> {
    fn shard(&self) -> &'a Shard {
        &self.host.map().shards[self.key.of.shard().index()]
    }

    /// Goes on with a silent steward's slot that no watermark is known to settle.
    #[cold]
    pub(super) fn bypass(mut self, server: ServerId, position: u32, slot: Slot) -> Option<()> {
        let known = self.means.bypassed.get(&(self.key.of.shard(), position));
        if known == Some(&(slot.version(), self.shard().retabled)) || !upheld(Rule::BypassInBoth) {
            self.own_claim().version = 0;
            return self.found(slot);
        }
        self.compare(server, position, false).or_else(|| self.found(slot))
    }

    /// Reads the cell in the table that is not on this server, and then changes the word there.
    #[cold]
    fn compare(&mut self, server: ServerId, position: u32, is_second: bool) -> Option<()> {
        let (shard, globals) = (self.shard(), &self.host.map().globals);
        (shard.retabled <= globals.floor && shard.handed_over <= globals.settled).then_some(())?;
        let other = match shard.tables.replicas[..] {
            [this, other] | [other, this] if this.server == server => other,
            _ => return None,
        };
        self.means.parcels.choose([other, NOWHERE], 0)?;
        let cell = (other.offset + u64::from(position) * CELL_BYTES as u64, CELL_BYTES as u32);
        self.means.parcels.read(other.server, [cell], self.key, Step::Other(position, is_second));
        self.means.parcels.bypass(other.server, shard.placement.steward);
        self.batch.reads += 1;
        Some(())
    }

    /// The `second` such read follows one of the other table, whose version the claim has.
    #[cold]
    pub fn compared(
        mut self,
        server: ServerId,
        (position, is_second): (u32, bool),
        bytes: &[u8],
    ) -> Option<()> {
        let slot = self.checked(self.row.checks.slot(position, bytes.first_chunk()?))?;
        let is_own = slot.tag() == self.key.of.tag() && slot.is_visible();
        (is_own && self.shard().is_same_since(self.batch.asked)).then_some(())?;
        let other = std::mem::take(&mut self.own_claim().version);
        if self.claim(Some((server, slot.version()))) {
            return self.found(slot);
        }
        if !is_second || slot.version() > other {
            return self.compare(server, position, true);
        }
        if self.means.bypassed.len() >= REMEMBERED {
            self.means.bypassed.clear();
        }
        self.means
            .bypassed
            .insert((self.key.of.shard(), position), (slot.version(), self.shard().retabled));
        self.own_claim().version = 0;
        self.found(slot)
    }
}
