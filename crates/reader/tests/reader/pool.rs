//! A host with four memory servers in vectors, and one shard whose table and segment lie on the first two.

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::batch::Builder;
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::ids::{
    BatchNumber, Incarnation, MapVersion, Seat, SegmentId, ServerId, ShardId,
};
use hotshard_format::lease::Lease;
use hotshard_format::location::Location;
use hotshard_format::peer::Message;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::table::{BUCKET_CELLS, CELL_BYTES, Checks, Geometry, Layout};
use hotshard_format::time::{Moment, NotAhead, UnixMillis};
use hotshard_map::*;
use hotshard_reader::{Host, Lookups, Pace, ParcelId, Reach, Reader, Route};
use hotshard_wire::region;
use hotshard_wire::verb::{Encoded, Verb};

pub const STEWARD: Incarnation = Incarnation(1);
pub const START: u64 = 10;
const GEOMETRY: Geometry = Geometry { buckets: 26, layout: Layout::Narrow };
const TABLE: u64 = region::FIRST_EXTENT;
const SEGMENT: u64 = 2 * TABLE;
const MILLI: u64 = 1_000_000;

/// An offset and a length.
type Range = (u64, u32);

pub struct Pool {
    pub map: Map,
    pub now: Moment,
    pub wall: UnixMillis,
    pub is_leased: bool,
    /// Its lease is the oldest, and ends before the circle is back.
    pub lapsing: Option<Incarnation>,
    /// It answers nothing, and the host knows.
    pub stuck: Option<ServerId>,
    pub is_budget_spent: bool,
    /// It answers nothing, and the host does not know.
    pub silent: Option<ServerId>,
    pub missed: Duration,
    pub room: usize,
    /// What the owner says of every key, if it answers.
    pub location: Option<Location>,
    /// What the last batch has asked for.
    pub verbs: usize,
    pub bytes: u32,
    pub fingerprints: usize,
    /// Its drafts, one after each round trip that left it with any.
    pub drafts: Vec<(Lookups, usize)>,
    /// What has been written to bypass words.
    pub bypasses: Vec<Vec<u8>>,
    pub reader: Option<Reader>,
    pub has_index: bool,
    pub pace: Pace,
    replies: Vec<(ParcelId, Vec<u8>)>,
    memories: [Vec<u8>; 4],
    checksums: Checksums,
    written: u32,
    sent: Vec<(ServerId, Vec<Range>, ParcelId)>,
}

impl Pool {
    pub fn new(route: Route) -> Self {
        let mut reader = Reader::new(route, 1 << 20);
        reader.age(Moment(0), 1 << 20);
        let (missed, location, bytes, fingerprints, replies, has_index, pace) = Default::default();
        let mut map = Map { version: MapVersion(5), ..Map::default() };
        (map.settings.shards, map.settings.segment_bytes) = (1, 1 << 20);
        for id in 0..4 {
            let (address, incarnation, region_bytes, draining, swept, berth) = Default::default();
            let row =
                Server { address, incarnation, region_bytes, up: true, draining, swept, berth };
            map.servers.insert(ServerId(id), row);
        }
        map.circles.current =
            [[0, 1, 2], [1, 2, 3], [0, 2, 3]].map(|it| it.map(ServerId).into()).into();
        let applicant = Applicant {
            nonce: 0,
            release: hotshard_wire::Release::THIS,
            redis_address: None,
            address: String::new(),
            index_budget: 1,
        };
        let (seat, trim, allocations, rack) = Default::default();
        let member =
            Member { applicant, seat, state: MemberState::Active, trim, allocations, rack };
        map.members.insert(STEWARD, member);
        let pair = |offset| [0, 1].map(|id| Extent { server: ServerId(id), offset });
        let tables = Tables::new(MapVersion(1), GEOMETRY.buckets, pair(TABLE));
        let (epoch, draft, retabled, handed_over) = Default::default();
        let placement = Placement { steward: STEWARD, owned: true };
        map.shards.push(Shard {
            placement,
            epoch,
            tables,
            draft,
            retabled,
            handed_over,
            start: START,
        });
        let (replicas, state) = (pair(SEGMENT).into(), SegmentState::Sealed);
        map.segments.push(Some(Segment { born: MapVersion(1), replicas, state }));
        let (now, wall, stuck, silent, verbs, written, sent) = Default::default();
        let (memories, checksums) = ([(); 4].map(|_| vec![0; 2 << 20]), Checksums::new(0));
        let is_leased = true;
        let mut pool = Self {
            drafts: Vec::new(),
            bypasses: Vec::new(),
            reader: Some(reader),
            room: usize::MAX,
            missed,
            location,
            bytes,
            fingerprints,
            replies,
            has_index,
            pace,
            map,
            now,
            wall,
            is_leased,
            lapsing: None,
            stuck,
            is_budget_spent: false,
            silent,
            verbs,
            memories,
            checksums,
            written,
            sent,
        };
        (0..GEOMETRY.buckets * BUCKET_CELLS as u32).for_each(|at| pool.set_slot(at, Slot::UNUSED));
        pool
    }

    /// Writes to every server.
    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        for memory in &mut self.memories {
            memory[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    pub fn cell_offset(position: u32) -> u64 {
        TABLE + u64::from(position) * CELL_BYTES as u64
    }

    pub fn set_slot(&mut self, position: u32, slot: Slot) {
        let cell = Checks::new(0, ShardId(0), MapVersion(1)).cell(position, slot);
        self.write(Self::cell_offset(position), &cell);
    }

    /// The first positions of the key's home and of one of its overflow buckets.
    pub fn places(key: &str) -> [u32; 2] {
        let tag = Fingerprint::of(key.as_bytes(), 0, 1).tag();
        let [home, _, overflow] = GEOMETRY.cells_of(tag);
        [home.start, overflow.start]
    }

    /// Gives `key` a slot that points at this record, and returns the record's offset.
    pub fn put(&mut self, key: &str, record: Record<'_>, position: u32, version: u64) -> u64 {
        let mut builder = Builder::default();
        let slot =
            builder.record(Fingerprint::of(key.as_bytes(), 0, 1).tag(), record, &self.checksums);
        let mut batch = builder.finish(BatchNumber(version), Default::default(), &self.checksums);
        let at = Address { segment: SegmentId(0), born: MapVersion(1), offset: self.written };
        self.written += batch.length();
        let bytes = batch.bytes_for(at, &self.checksums).to_vec();
        self.write(SEGMENT + u64::from(at.offset), &bytes);
        let slot = slot.placed(at.segment, at.offset).with_version(version);
        self.set_slot(position, slot);
        SEGMENT + u64::from(slot.offset())
    }

    pub fn slot_at(&self, position: u32) -> Slot {
        Slot::from_bytes(
            *self.memories[0][Self::cell_offset(position) as usize..].first_chunk().unwrap(),
        )
    }

    pub fn post(&mut self, version: u64) {
        self.write(region::watermark(0), &Watermarks::post(&self.map, STEWARD, version));
    }

    /// One round and its results, which take a millisecond.
    pub fn round_trip(&mut self, reader: &mut Reader) {
        reader.follow(&self.map, &[ShardId(0)]);
        reader.round(self, self.pace);
        self.now.0 += MILLI;
        let away = [self.stuck, self.silent];
        for (server, reads, id) in
            Vec::from_iter(self.sent.extract_if(.., |it| !away.contains(&Some(it.0))))
        {
            let memory = &self.memories[server.index()];
            let results =
                reads.iter().flat_map(|&(at, length)| &memory[at as usize..][..length as usize]);
            reader.received(self, id, Some(&Vec::from_iter(results.copied())));
        }
        for (id, reply) in std::mem::take(&mut self.replies) {
            reader.received(self, id, Some(&reply));
        }
        reader.poll(self);
    }

    /// Looks keys up with 20 ms of time, and calls `between` after each round trip with their number so far.
    /// A `#` before a key asks only for its length.
    pub fn look_up(
        &mut self,
        keys: &[&str],
        mut between: impl FnMut(&mut Self, usize),
    ) -> (Lookups, usize) {
        let (mut reader, mut lookups) = (self.reader.take().unwrap(), Lookups::new());
        for key in keys {
            lookups.push(key.trim_start_matches('#').as_bytes()).unwrap();
            key.starts_with('#').then(|| lookups.spare_last_value());
        }
        lookups.keep_versions();
        (self.verbs, self.bytes, self.fingerprints) = Default::default();
        assert!(reader.submit(7, lookups, [self.now, Moment(self.now.0 + 20 * MILLI)]).is_none());
        let mut drafts = Vec::new();
        for trips in 1.. {
            self.round_trip(&mut reader);
            if let Some(finished) = reader.finished.pop() {
                assert!(finished.ticket == 7 && reader.is_empty());
                (self.reader, self.drafts) = (Some(reader), drafts);
                return (finished.lookups, trips);
            }
            reader.drafts(self, |_, draft| drafts.extend(draft().map(|it| (it, trips))));
            between(self, trips);
        }
        unreachable!()
    }
}

impl Host for Pool {
    fn now(&self) -> Moment {
        self.now
    }

    fn map(&self) -> &Map {
        &self.map
    }

    fn seat(&self) -> Option<Seat> {
        Some(Seat(0))
    }

    fn checksums(&self) -> &Checksums {
        &self.checksums
    }

    fn time_missed(&self) -> Duration {
        self.missed
    }

    fn lease(&self, steward: Incarnation) -> Option<Lease> {
        self.is_leased.then(|| Lease { asked: Moment(u64::from(self.lapsing != Some(steward))) })
    }

    fn upholds(&self, lease: Lease, _: ServerId) -> bool {
        self.is_leased && lease != Lease::default()
    }

    fn window(&self) -> usize {
        40_000
    }

    fn room(&self, _: ServerId) -> usize {
        self.room
    }

    fn seat_of(&self, _: Incarnation) -> Option<Seat> {
        Some(Seat(1))
    }

    fn ask(&mut self, _: Incarnation, question: &Message<'_>) -> bool {
        let mut reply = Vec::new();
        let (parcel, is_answered) = match *question {
            Message::Locate(parcel, fingerprints) => {
                self.fingerprints += fingerprints.len() / 8;
                let all = fingerprints.chunks(8).filter_map(|_| self.location);
                all.for_each(|location| location.encode(&mut reply));
                (parcel, self.location.is_some())
            }
            Message::Tags(parcel, _, ref buckets) => {
                let cells = buckets.start * BUCKET_CELLS as u32..buckets.end * BUCKET_CELLS as u32;
                let known = cells.filter(|_| self.has_index);
                reply.extend(known.flat_map(|at| self.slot_at(at).tag().to_le_bytes()));
                (parcel, true)
            }
            _ => unreachable!(),
        };
        self.replies.extend(is_answered.then_some((ParcelId(parcel), reply)));
        true
    }

    fn doubted_from(&self) -> NotAhead {
        NotAhead(self.wall)
    }

    fn reach(&self, server: ServerId) -> Reach {
        if self.stuck == Some(server) { Reach::Stuck } else { Reach::Prompt }
    }

    fn may_hedge(&self) -> bool {
        !self.is_budget_spent
    }

    fn charge_repeat(&self, _: usize, _: usize) {}

    fn send(&mut self, server: ServerId, reads: &Encoded, parcel: ParcelId) -> bool {
        let mut bytes = reads.bytes();
        let reads = Vec::from_iter(std::iter::from_fn(|| Verb::decode(&mut bytes).ok()));
        for verb in &reads {
            if let Verb::Write { bytes, .. } = verb {
                self.bypasses.push(bytes.to_vec());
            }
        }
        self.verbs += reads.len();
        self.bytes += reads.iter().map(|read| read.range().1).sum::<u32>();
        self.sent.push((server, reads.iter().map(Verb::range).collect(), parcel));
        true
    }
}
