//! The path of one key: its slot, from a table or from the owner, and then its record.
//!
//! Each step returns `None` to leave the key open, for the node.

mod bypass;

use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_format::location::Location;
use hotshard_format::record::Record;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::table::{CELL_BYTES, Checks, Geometry, Search};
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::Shard;
use hotshard_wire::prefetch::prefetch_whole;

use crate::batch::{Batch, Claim, Key, Way};
use crate::circles::Circles;
use crate::copies::Grant;
use crate::lookups::LARGE;
use crate::parcels::{Parcels, Want};
use crate::routes::Routes;
use crate::{Copies, Host, Version};

/// What all keys' steps share.
pub(crate) struct Means {
    pub parcels: Parcels,
    pub circles: Circles,
    pub routes: Routes,
    pub copies: Copies,
    pub bypassed: bypass::Bypassed,
    /// The host's, as of the last round.
    pub window: usize,
    /// The bytes of large values that copies may give until the next round.
    pub may_copy: usize,
    /// The slots that results have just given, whose segments' rows and copies are loading.
    pub found: Vec<(Key, Slot)>,
}

/// An open key, with all that its next step may need.
pub(crate) struct Lookup<'a, H> {
    host: &'a H,
    means: &'a mut Means,
    batch: &'a mut Batch,
    key: Key,
    of: Fingerprint,
    shard: &'a Shard,
}

impl<'a, H: Host> Lookup<'a, H> {
    /// `None` if the batch has left, or the key has its answer.
    #[inline]
    pub fn new(host: &'a H, means: &'a mut Means, batch: &'a mut Batch, key: Key) -> Option<Self> {
        let lookups = batch.lookups.as_mut().filter(|it| it.is_open(key.part.into()))?;
        let of = lookups.fingerprint(key.part.into(), &host.map().settings);
        let shard = &host.map().shards[of.shard().index()];
        Some(Self { host, means, batch, key, of, shard })
    }

    /// The lease must be one that was held before the slot is read.
    #[inline]
    pub fn begin(&mut self) -> Option<()> {
        let steward = self.means.routes.meet(self.host, self.shard.placement.steward);
        self.batch.lease = self.batch.lease.min(steward.lease?);
        let copy = self.means.copies.seek(self.of).map(|copy| (copy.seen_at, copy.granter()));
        self.own_claim().has_copy = copy.is_some();
        let (seen_at, granter) = copy.unwrap_or_default();
        let may_ask = self.shard.placement.owned && steward.is_there;
        if !(may_ask && steward.is_chosen) {
            let read = match seen_at.filter(|it| Some(it.0) == self.shard.tables.generation) {
                Some((_, position)) => self.read_cell(position),
                None => self.read_home(),
            };
            if read.is_some() || !may_ask {
                return read;
            }
        }
        let owner = self.shard.placement.steward;
        self.means.parcels.ask(owner, self.key, (granter != Some(owner)).then_some(self.of));
        self.batch.reads += 1;
        Some(())
    }

    #[inline]
    pub fn read_home(&mut self) -> Option<()> {
        let home = self.geometry()?.home(self.of.tag());
        self.read_table([home], BUCKET_BYTES, Want::Home(self.key))
    }

    #[inline]
    pub fn home_read(&mut self, server: ServerId, bytes: &[u8]) -> Option<()> {
        let home = self.geometry()?.home(self.of.tag());
        match self.checks()?.search(self.of.tag(), [home], bytes)? {
            Search::Hit(position, slot) => self.seen(server, position, slot),
            Search::Miss { newest } => {
                self.missed(server, newest);
                self.read_overflow()
            }
        }
    }

    pub fn read_overflow(&mut self) -> Option<()> {
        let both = self.geometry()?.overflow(self.of.tag());
        self.read_table(both, BUCKET_BYTES, Want::Overflow(self.key))
    }

    pub fn overflow_read(&mut self, server: ServerId, bytes: &[u8]) -> Option<()> {
        let both = self.geometry()?.overflow(self.of.tag());
        match self.checks()?.search(self.of.tag(), both, bytes)? {
            Search::Hit(position, slot) => return self.seen(server, position, slot),
            // The circle that was read beside these buckets does for slots that no steward is still changing.
            Search::Miss { newest } if newest <= self.shard.start => {}
            Search::Miss { newest } => self.missed(server, newest),
        }
        self.absent()
    }

    #[inline]
    fn read_cell(&mut self, position: u32) -> Option<()> {
        self.read_table([position], CELL_BYTES as u64, Want::Cell(self.key, position))
    }

    #[inline]
    pub fn cell_read(&mut self, server: ServerId, position: u32, bytes: &[u8]) -> Option<()> {
        let slot = self.checks()?.slot(position, bytes.first_chunk()?)?;
        if slot.tag() == self.of.tag() && slot.is_visible() {
            return self.in_table(server, position, slot);
        }
        self.means.copies.get(self.of).into_iter().for_each(|copy| copy.seen_at = None);
        self.read_home()
    }

    #[inline]
    pub fn located(&mut self, owner: Incarnation, bytes: &[u8]) -> Option<()> {
        let location = Location::from_bytes(*bytes.first_chunk()?);
        if let Location::Granted(slot) = location
            && let Some(copy) = self.means.copies.get(self.of)
        {
            let record = self.host.map().known_record(slot, self.batch.asked)?;
            copy.grant =
                Some(Grant { owner, record, version: Version::of(slot, self.shard), uses: 0 });
        }
        match location {
            Location::Unknown => self.read_home(),
            Location::Absent => self.told().absent(),
            Location::At(slot) | Location::Granted(slot) => self.told().found(slot),
        }
    }

    /// The owner has replied, so a grant that is still there is current.
    #[inline]
    pub fn vouched(&mut self, owner: Incarnation) -> Option<()> {
        let grant = self.means.copies.get(self.of).and_then(|copy| copy.grant.as_mut());
        let Some(grant) = grant.filter(|grant| grant.owner == owner) else { return self.begin() };
        grant.uses = grant.uses.saturating_add(1);
        let Grant { record, version, .. } = *grant;
        self.own_claim().of_slot = version;
        self.told().fetch(record, true)
    }

    /// An owner tells only of what it has published.
    #[inline]
    fn told(&mut self) -> &mut Self {
        let claim = self.own_claim();
        (claim.way, claim.is_told) = (Way::Owner, true);
        self.claim(None);
        self
    }

    #[inline]
    fn seen(&mut self, server: ServerId, position: u32, slot: Slot) -> Option<()> {
        if self.own_claim().has_copy
            && let Some(copy) = self.means.copies.get(self.of)
        {
            copy.seen_at = Some((self.shard.tables.generation?, position));
        }
        self.in_table(server, position, slot)
    }

    #[inline]
    fn in_table(&mut self, server: ServerId, position: u32, slot: Slot) -> Option<()> {
        match self.claim(Some((server, slot.version()))) {
            true => self.found(slot),
            false => self.unsettled(server, position, slot),
        }
    }

    fn missed(&mut self, server: ServerId, newest: u64) {
        self.claim(upheld(Rule::SettledAbsence).then_some((server, newest)));
    }

    fn absent(&mut self) -> Option<()> {
        self.batch.lookups.as_mut()?.set_content(self.key.part.into(), Ok(None));
        Some(())
    }

    #[inline]
    fn found(&mut self, slot: Slot) -> Option<()> {
        self.own_claim().of_slot = Version::of(slot, self.shard);
        if self.own_claim().has_copy {
            self.means.copies.prefetch_record(self.of);
            self.batch.lookups.as_mut()?.expect(slot.size());
        }
        self.host.map().segments.get(slot.segment().index()).into_iter().for_each(prefetch_whole);
        self.means.found.push((self.key, slot));
        self.batch.reads += 1;
        Some(())
    }

    #[inline]
    pub fn follow(&mut self, slot: Slot) -> Option<()> {
        self.fetch(self.host.map().known_record(slot, self.batch.asked)?, slot.proof().is_some())
    }

    /// Unless its slot is known to be the key's only one, it takes the whole record from the pool to show that.
    /// If a slot has no proof and its record is lost, its key may get a second.
    #[inline]
    fn fetch(&mut self, (at, length): (Address, u32), is_only: bool) -> Option<()> {
        self.own_claim().has_copy &= is_only;
        let large = if length as usize >= LARGE { length as usize } else { 0 };
        let (has_copy, means) = (self.own_claim().has_copy, &mut *self.means);
        let lookups = self.batch.lookups.as_mut()?;
        if large > 0 && is_only && lookups.is_for_length(self.key.part.into()) {
            let start = Record::start_length(lookups.key(self.key.part.into()));
            return self.read_record(at, length.min(start as u32));
        }
        if has_copy
            && large <= means.may_copy
            && let Some(record) = means.copies.get(self.of).and_then(|copy| copy.record(at))
        {
            means.may_copy -= large;
            self.batch.claims[usize::from(self.key.part)].way = Way::Copy;
            lookups.note_copied(self.key.part.into());
            return self.batch.answer(self.host, self.key, record);
        }
        (large == 0 || means.parcels.bytes + large <= means.window).then_some(())?;
        if lookups.reserve(self.key.part.into(), length) {
            self.read_record(at, length)
        } else {
            Some(())
        }
    }

    #[inline]
    pub fn read_record(&mut self, at: Address, length: u32) -> Option<()> {
        let map = self.host.map();
        let replicas = &map.segment(at.segment).filter(|row| row.born == at.born)?.replicas;
        let whole = replicas.iter().filter(|replica| !map.owes(at.segment, replica.server));
        let replica = self.means.parcels.choose(whole, self.toss())?;
        let range = (replica.offset + u64::from(at.offset), length);
        self.means.parcels.read(replica.server, [range], Want::Record(self.key, at));
        self.batch.reads += 1;
        Some(())
    }

    #[inline]
    pub fn record_read(&mut self, at: Address, bytes: &[u8]) -> Option<()> {
        let Some(record) = Record::decode(bytes, at, self.host.checksums()) else {
            let (start, length) = Record::decode_start(bytes, at, self.host.checksums())?;
            (bytes.len() == Record::start_length(start.key)).then_some(())?;
            return self.batch.answer_length(self.host, self.key, start, length);
        };
        self.batch.answer(self.host, self.key, record)?;
        self.own_claim().has_copy.then(|| self.means.copies.keep(self.of, at, record));
        Some(())
    }

    /// Makes the key's answer depend on a circle that is read from now on, and perhaps on a version from a
    /// server's table being settled. Says whether that is so already.
    #[inline]
    fn claim(&mut self, from_table: Option<(ServerId, u64)>) -> bool {
        let circles = &mut self.means.circles;
        let claim = &mut self.batch.claims[usize::from(self.key.part)];
        claim.check = if upheld(Rule::CircleAfterSlot) { circles.next() } else { circles.any() };
        self.batch.check = self.batch.check.max(claim.check);
        let Some((server, version)) = from_table else { return true };
        if !circles.watermarks.settles(self.shard, version) {
            claim.version = claim.version.max(version);
            self.batch.fresh_on = Some(server);
            circles.watch(server);
            return false;
        }
        true
    }

    /// Reads the buckets or cells with these numbers, which have this `size`.
    #[inline]
    fn read_table<const N: usize>(
        &mut self,
        numbers: [u32; N],
        size: u64,
        want: Want,
    ) -> Option<()> {
        let table = self.means.parcels.choose(self.shard.tables.replicas.iter(), self.toss())?;
        let range = |number| (table.offset + u64::from(number) * size, size as u32);
        self.means.parcels.read(table.server, numbers.map(range), want);
        self.batch.reads += 1;
        Some(())
    }

    #[inline]
    fn own_claim(&mut self) -> &mut Claim {
        &mut self.batch.claims[usize::from(self.key.part)]
    }

    /// `None` for the tables of a former format.
    #[inline]
    fn geometry(&self) -> Option<Geometry> {
        self.shard.tables.generation.map(|_| Geometry { buckets: self.shard.tables.buckets })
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
