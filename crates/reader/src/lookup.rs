//! The path of one key: its home bucket, and then its record or the overflow buckets.
//!
//! Each step returns `None` to leave the key open, for the node.

use hotshard_format::checksum::Address;
use hotshard_format::ids::ServerId;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::table::{Checks, Geometry, Search};
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::Shard;

use crate::Host;
use crate::batch::{Batch, Claim, Key};
use crate::circles::Circles;
use crate::lookups::LARGE;
use crate::parcels::{Parcels, Want};

/// An open key, with all that its next step may need.
pub(crate) struct Lookup<'a, H> {
    host: &'a H,
    parcels: &'a mut Parcels,
    circles: &'a mut Circles,
    batch: &'a mut Batch,
    key: Key,
    of: Fingerprint,
    shard: &'a Shard,
}

impl<'a, H: Host> Lookup<'a, H> {
    /// `None` if the batch has left, or the key has its answer.
    #[inline]
    pub fn new(
        host: &'a H,
        parcels: &'a mut Parcels,
        circles: &'a mut Circles,
        batch: &'a mut Batch,
        key: Key,
    ) -> Option<Self> {
        let lookups = batch.lookups.as_mut().filter(|it| it.is_open(key.part.into()))?;
        let of = lookups.fingerprint(key.part.into(), &host.map().settings);
        let shard = &host.map().shards[of.shard().index()];
        Some(Self { host, parcels, circles, batch, key, of, shard })
    }

    #[inline]
    pub fn read_home(self) -> Option<()> {
        let (home, key) = (self.geometry().home(self.of.tag()), self.key);
        self.read_buckets([home], Want::Home(key))
    }

    #[inline]
    pub fn home_read(mut self, server: ServerId, bytes: &[u8]) -> Option<()> {
        self.host.is_leased(self.shard.placement.steward, server).then_some(())?;
        let home = self.geometry().home(self.of.tag());
        match self.checks()?.search(self.of.tag(), [home], bytes)? {
            Search::Hit(slot) => self.found(server, slot),
            Search::Miss { newest } => {
                self.claim(server, newest);
                self.read_overflow()
            }
        }
    }

    pub fn read_overflow(self) -> Option<()> {
        let (both, key) = (self.geometry().overflow(self.of.tag()), self.key);
        self.read_buckets(both, Want::Overflow(key))
    }

    pub fn overflow_read(mut self, server: ServerId, bytes: &[u8]) -> Option<()> {
        self.host.is_leased(self.shard.placement.steward, server).then_some(())?;
        let both = self.geometry().overflow(self.of.tag());
        match self.checks()?.search(self.of.tag(), both, bytes)? {
            Search::Hit(slot) => return self.found(server, slot),
            // The circle that was read beside these buckets does for slots that no steward is still changing.
            Search::Miss { newest } if newest <= self.shard.start => {}
            Search::Miss { newest } => self.claim(server, newest),
        }
        self.batch.lookups.as_mut()?.set_content(self.key.part.into(), Ok(None));
        Some(())
    }

    #[inline]
    fn found(mut self, server: ServerId, slot: Slot) -> Option<()> {
        let (at, length) = self.host.map().known_record(slot, self.batch.asked)?;
        ((length as usize) < LARGE).then_some(())?;
        self.claim(server, slot.version());
        if !self.batch.lookups.as_mut()?.reserve(self.key.part.into(), length) {
            return Some(());
        }
        self.read_record(at, length)
    }

    #[inline]
    pub fn read_record(self, at: Address, length: u32) -> Option<()> {
        let map = self.host.map();
        let replicas = &map.segment(at.segment).filter(|row| row.born == at.born)?.replicas;
        let whole = replicas.iter().filter(|replica| !map.owes(at.segment, replica.server));
        let replica = self.parcels.choose(whole, self.toss())?;
        let range = (replica.offset + u64::from(at.offset), length);
        self.parcels.read(replica.server, [range], Want::Record(self.key, at));
        self.batch.reads += 1;
        Some(())
    }

    #[inline]
    pub fn record_read(self, at: Address, bytes: &[u8]) -> Option<()> {
        let (lookups, part) = (self.batch.lookups.as_mut()?, self.key.part.into());
        let record = Record::decode(bytes, at, self.host.checksums())?;
        let is_live = !record.has_expired(self.host.doubted_from());
        (is_live && record.key == lookups.key(part))
            .then(|| lookups.set_content(part, Ok(Some(record.content()))))
    }

    /// Makes the key's answer depend on a circle that is read from now on, and on this version being settled.
    #[inline]
    fn claim(&mut self, server: ServerId, version: u64) {
        let claim = &mut self.batch.claims[usize::from(self.key.part)];
        *claim = Claim { check: self.circles.next(), version: version.max(claim.version) };
        self.batch.check = claim.check;
        if !self.circles.watermarks.settles(self.shard, version) {
            self.batch.fresh_on = Some(server);
            self.circles.watch(server);
        }
    }

    #[inline]
    fn read_buckets<const N: usize>(self, buckets: [u32; N], want: Want) -> Option<()> {
        self.shard.tables.generation?;
        let table = self.parcels.choose(self.shard.tables.replicas.iter(), self.toss())?;
        let range = |bucket| (table.offset + u64::from(bucket) * BUCKET_BYTES, BUCKET_BYTES as u32);
        self.parcels.read(table.server, buckets.map(range), want);
        self.batch.reads += 1;
        Some(())
    }

    #[inline]
    fn geometry(&self) -> Geometry {
        Geometry { buckets: self.shard.tables.buckets }
    }

    #[inline]
    fn checks(&self) -> Option<Checks> {
        let generation = self.shard.tables.generation?;
        Some(Checks::new(self.host.map().settings.seed, self.of.shard(), generation))
    }

    /// Spreads a hot key's reads over both replicas.
    #[inline]
    fn toss(&self) -> u32 {
        self.key.batch + u32::from(self.key.part)
    }
}
