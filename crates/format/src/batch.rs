//! A batch, the unit of the log: a 40-byte head, records, and a trailer that says which slots the
//! batch changes and which requests it answers.

mod trailer;

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use self::trailer::Packer;
use crate::checksum::{Address, Checksums};
use crate::ids::{BatchNumber, Epoch, Incarnation, RequestId, ShardId};
use crate::record::{Kind, Record, Role};
use crate::slot::Slot;
use crate::write::{Error, Outcome};

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    /// Covers the rest of the head and the trailer. Each record has its own.
    checksum: U64,
    number: U64,
    /// By how much the trim mark and the first unfinished batch lag the number, with all ones for a
    /// mark of zero. Pool formats 1 and 2 have the trim mark here.
    lags: [U32; 2],
    /// The number xor the hash of the address. It shows that a batch was written here even when the
    /// checksum fails, which old bytes cannot. Pool formats 1 and 2 have the first unfinished batch here.
    stamp: U64,
    trailer_at: U32,
    trailer_length: U32,
}

/// The length of a batch's head.
pub const HEAD: usize = size_of::<Head>();
/// A builder keeps the buffers of this many batches for use again, unless they are larger than this.
const SPARES: usize = 6;
const MOST_KEPT: usize = 256 << 10;

/// The most that a reply takes in a batch, apart from an old value.
pub const MOST_REPLY: usize = 48;
/// The most that a change takes in a batch, apart from its key, a value that it puts, and replies.
pub const MOST_FRAMING: usize = 128;
/// About what a reply usually takes in a batch, and an update with its record's padding.
pub const USUAL_REPLY: usize = 6;
pub const USUAL_UPDATE: usize = 16;

/// The new content of one slot. Its offset counts from the start of the batch, unless it is [buried](Slot::buried).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// The slot's place in the table, which is the number of cells before it.
    pub position: u32,
    pub slot: Slot,
}

/// An [`Update`] as the logs of pool formats 1 to 3 have it. Its cell is the first 128 bits of a [`Slot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerUpdate(ShardId, Epoch, u32, [u8; 16]);

impl From<FormerUpdate> for Update {
    fn from(FormerUpdate(shard, epoch, position, cell): FormerUpdate) -> Self {
        /// Format 3 has a check above the version, and below the version of an empty slot a pattern.
        const CHECK: u128 = 0xFF << 119;
        const CONTENT: u128 = (1 << 84) - 1;
        const EMPTY: u128 = 0xD_B6A5_C396_5AE1 << 32;
        let bits = u128::from_le_bytes(cell);
        let pattern = if bits & CONTENT == EMPTY { EMPTY } else { 0 };
        Self { shard, epoch, position, slot: Slot::from_low_bits(bits & !(CHECK | pattern)) }
    }
}

/// An outcome in pool format 1, which had no kinds.
type FormerOutcome = (bool, bool, i64, Option<Vec<u8>>);

/// An entry of the trailer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// An update of pool formats 1 to 3. It is read as an [`Self::Update`].
    FormerUpdate(FormerUpdate),
    /// A reply as pool format 1 wrote it. Its origin ran that format too, so nobody waits for it.
    FormerReply(Incarnation, RequestId, Result<FormerOutcome, Error>),
    /// The same for a [`Self::Missed`].
    FormerMissed(FormerUpdate),
    Reply {
        origin: Incarnation,
        request: RequestId,
        result: Cow<'a, Result<Outcome, Error>>,
    },
    Update(Update),
    /// A committed change that a stale table did not get. Its slot is placed already, and it is true
    /// whether or not this batch commits.
    Missed(Update),
    Feed(crate::feed::Part),
}

impl Entry<'_> {
    /// The same with a slot of this pool format.
    pub fn modern(self) -> Self {
        match self {
            Self::FormerUpdate(update) => Self::Update(update.into()),
            Self::FormerMissed(update) => Self::Missed(update.into()),
            entry => entry,
        }
    }
}

/// The number of every batch in the copy of a recovered tail. No batch of a log has it.
pub const IN_TAIL: BatchNumber = BatchNumber(u64::MAX);

/// How far a batch's writer had come when it wrote the batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// Recovery needs nothing from earlier batches.
    pub trim: BatchNumber,
    /// All tables have the earlier batches, so recovery needs only their replies.
    pub finished: BatchNumber,
}

/// A batch that is being filled.
#[derive(Debug, Default)]
pub struct Builder {
    bytes: Vec<u8>,
    trailer: Vec<u8>,
    packer: Packer,
    /// The slot and the padded length of the last record.
    last: Option<(Slot, u32)>,
    /// Where the records start.
    starts: Vec<u32>,
    spares: Vec<Batch>,
}

impl Builder {
    pub fn is_empty(&self) -> bool {
        self.trailer.is_empty()
    }

    /// The length that the batch would have now.
    pub fn length(&self) -> usize {
        self.bytes.len().max(HEAD) + self.trailer.len().next_multiple_of(8)
    }

    /// For prefetching.
    pub fn buffer(&self) -> &Vec<u8> {
        &self.bytes
    }

    /// Adds a record, and returns a slot for it with no version yet.
    #[inline]
    pub fn record(&mut self, tag: u32, record: Record<'_>, checksums: &Checksums) -> Slot {
        self.bytes.resize(self.bytes.len().max(HEAD), 0);
        let start = self.bytes.len() as u32;
        self.starts.push(start);
        record.encode(&mut self.bytes, checksums);
        let slot = Self::slot_of(record, (tag, start), checksums);
        self.last = Some((slot, self.bytes.len() as u32 - start));
        slot
    }

    #[inline]
    fn slot_of(record: Record<'_>, (tag, start): (u32, u32), checksums: &Checksums) -> Slot {
        let slot = record.slot(tag, start);
        let is_plain = record.role == Role::Value && record.ids.is_empty() && record.loss.is_none();
        // A proof comes with one bit for the kind, so only its record says that a key holds a set.
        match is_plain && record.kind != Kind::Set {
            true => slot.with_proof(checksums.of_key(record.key), record.kind == Kind::Hash),
            false => slot,
        }
    }

    /// Adds bytes that fail their checksum, in place of the record of `slot`, which is damaged in
    /// every replica. Returns a slot for them with no version yet.
    pub fn damaged_record(&mut self, slot: Slot, checksums: &Checksums) -> Slot {
        self.record(slot.tag(), Record::default(), checksums);
        let damaged =
            Record::default().slot(slot.tag(), self.starts.pop().expect("it was just added"));
        if slot.is_hidden() { damaged.hidden() } else { damaged }
    }

    #[inline(always)]
    pub fn entry(&mut self, entry: &Entry<'_>) {
        self.packer.pack(entry, self.last, &mut self.trailer);
    }

    /// Ends the batch, and leaves the builder empty.
    pub fn finish(&mut self, number: BatchNumber, marks: Marks, checksums: &Checksums) -> Batch {
        let next = self.spares.pop().unwrap_or_else(|| Batch {
            bytes: Vec::with_capacity((2 * self.length()).min(MOST_KEPT)),
            ..Batch::default()
        });
        let lag = |mark: BatchNumber| u32::try_from(number.0 - mark.0).unwrap_or(u32::MAX).into();
        let mut head = Head {
            checksum: 0.into(),
            number: number.0.into(),
            lags: [marks.trim, marks.finished].map(lag),
            stamp: number.0.into(),
            trailer_at: (self.bytes.len().max(HEAD) as u32).into(),
            trailer_length: (self.trailer.len() as u32).into(),
        };
        head.checksum = head.content(&self.trailer, checksums).into();
        let mut bytes = std::mem::replace(&mut self.bytes, next.bytes);
        bytes.resize(bytes.len().max(HEAD), 0);
        bytes[..HEAD].copy_from_slice(head.as_bytes());
        bytes.extend_from_slice(&self.trailer);
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        self.trailer.clear();
        (self.packer, self.last) = Default::default();
        Batch { bytes, starts: std::mem::replace(&mut self.starts, next.starts), address: None }
    }

    /// Takes back a batch that has been written. Its buffers are likelier than new ones to be in the
    /// processor's cache.
    pub fn recycle(&mut self, mut batch: Batch) {
        if self.spares.len() < SPARES && batch.bytes.capacity() <= MOST_KEPT {
            batch.bytes.clear();
            batch.starts.clear();
            self.spares.push(batch);
        }
    }
}

impl Head {
    fn content(&self, trailer: &[u8], checksums: &Checksums) -> u64 {
        checksums.of_content(&self.as_bytes()[8..]).rotate_left(1) ^ checksums.of_content(trailer)
    }

    /// Adds the hash of an address, or takes it off again.
    fn toggle(&mut self, address: u64) {
        self.checksum ^= address;
        self.stamp ^= address;
    }

    /// The head as it was hashed, and its marks, unless no release could have written it at `at`.
    fn opened(mut self, at: Address, checksums: &Checksums) -> Option<(Self, Marks)> {
        let (number, address) = (self.number.get(), checksums.of_address(at));
        let [trim, finished] = if self.stamp == number ^ address {
            self.toggle(address);
            self.lags
                .map(|lag| if lag == u32::MAX { 0 } else { number.wrapping_sub(lag.get().into()) })
        } else {
            self.checksum ^= address;
            [U64::get(zerocopy::transmute!(self.lags)), self.stamp.get()]
        };
        let start = self.trailer_at.get() as usize;
        let marks = Marks { trim: BatchNumber(trim), finished: BatchNumber(finished) };
        (trim.max(finished) <= number && start >= HEAD && start.is_multiple_of(8))
            .then_some((self, marks))
    }

    fn length(&self) -> u64 {
        (u64::from(self.trailer_at.get()) + u64::from(self.trailer_length.get()))
            .next_multiple_of(8)
    }
}

/// A finished batch, which can be written to any address.
#[derive(Debug, Default)]
pub struct Batch {
    bytes: Vec<u8>,
    /// Where the records' checksums are.
    starts: Vec<u32>,
    address: Option<Address>,
}

impl Batch {
    pub fn length(&self) -> u32 {
        self.bytes.len() as u32
    }

    /// The bytes to write at `address`.
    pub fn bytes_for(&mut self, address: Address, checksums: &Checksums) -> &[u8] {
        for covered in self.address.replace(address).into_iter().chain([address]) {
            let head = Head::mut_from_prefix(&mut self.bytes).expect("a batch has a head").0;
            head.toggle(checksums.of_address(covered));
            for &start in &self.starts {
                let word = U64::mut_from_prefix(&mut self.bytes[start as usize..]);
                *word.expect("a checksum starts here").0 ^=
                    checksums.of_address(covered.plus(start));
            }
        }
        &self.bytes
    }
}

/// A batch that was read back and checked.
#[derive(Debug)]
pub struct Stored {
    pub number: BatchNumber,
    pub marks: Marks,
    pub length: u32,
    pub entries: Vec<Entry<'static>>,
}

/// Why bytes are not a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// They may be the start of a batch of this length.
    Short(u64),
    Invalid,
}

impl Stored {
    /// Reads the batch at the start of `bytes`, if one was written at that address.
    pub fn decode(bytes: &[u8], at: Address, checksums: &Checksums) -> Result<Self, Unreadable> {
        let (head, _) = Head::read_from_prefix(bytes).or(Err(Unreadable::Short(HEAD as u64)))?;
        let (head, marks) = head.opened(at, checksums).ok_or(Unreadable::Invalid)?;
        let length = head.length();
        let whole = bytes.get(..length as usize).ok_or(Unreadable::Short(length))?;
        let mut trailer =
            &whole[head.trailer_at.get() as usize..][..head.trailer_length.get() as usize];
        if head.checksum != head.content(trailer, checksums) {
            return Err(Unreadable::Invalid);
        }
        let complete = |slot: Slot| {
            let bytes = whole.get(slot.offset() as usize..).unwrap_or_default();
            Record::decode(bytes, at.plus(slot.offset()), checksums)
                .map_or(slot, |it| Builder::slot_of(it, (slot.tag(), slot.offset()), checksums))
        };
        let (mut entries, mut packer) = (Vec::new(), Packer::default());
        while !trailer.is_empty() {
            entries.push(packer.unpack(&mut trailer, complete).ok_or(Unreadable::Invalid)?);
        }
        Ok(Self { number: BatchNumber(head.number.get()), marks, length: length as u32, entries })
    }
}

/// What a head says that has its address's stamp, or nearly. Nothing else of it is checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamped {
    /// The batch's number by each of the two words that hold it.
    pub numbers: [BatchNumber; 2],
    pub trailer: Range<usize>,
    pub length: u64,
}

impl Stamped {
    /// The head at the start of `bytes`. Other bytes pass for one once in 3 billion times.
    pub fn at_start(bytes: &[u8], at: Address, checksums: &Checksums) -> Option<Self> {
        Self::within(8, bytes, at, checksums)
    }

    /// How far into `bytes` the first head is. A search tries many places, so it is stricter.
    pub fn search(bytes: &[u8], at: Address, checksums: &Checksums) -> Option<u32> {
        let is_head = |&skipped: &u32| {
            Self::within(2, &bytes[skipped as usize..], at.plus(skipped), checksums).is_some()
        };
        (0..bytes.len() as u32).step_by(8).find(is_head)
    }

    fn within(flips: u32, bytes: &[u8], at: Address, checksums: &Checksums) -> Option<Self> {
        let (head, _) = Head::ref_from_prefix(bytes).ok()?;
        let numbers = [head.number.get(), head.stamp.get() ^ checksums.of_address(at)];
        let start = head.trailer_at.get() as usize;
        let trailer = start..start + head.trailer_length.get() as usize;
        ((numbers[0] ^ numbers[1]).count_ones() <= flips).then(|| Self {
            numbers: numbers.map(BatchNumber),
            trailer,
            length: head.length(),
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::ids::{MapVersion, SegmentId};

    const FIRST: Address = Address { segment: SegmentId(1), born: MapVersion(5), offset: 64 };

    #[test]
    fn only_a_plain_value_has_a_proof_of_its_key() {
        let (checksums, mut builder) = (Checksums::new(1), Builder::default());
        let plain = Record { key: b"budget", ..Record::default() };
        let slot = builder.record(7, plain, &checksums);
        assert_eq!(slot.proof(), Some(checksums.of_key(b"budget")));
        assert_ne!(slot.proof(), Some(checksums.of_key(b"budgets")));
        assert_ne!(slot.proof(), Some(Checksums::new(2).of_key(b"budget")));
        assert_eq!(builder.damaged_record(slot, &checksums).proof(), None);
        let loss = Some(crate::seen::LossMark(std::num::NonZeroU16::MIN));
        for record in [
            Record { ids: &[1], ..plain },
            Record { loss, ..plain },
            Record { role: Role::Tombstone, ..plain },
            Record { role: Role::Chunk, ..plain },
        ] {
            assert_eq!(builder.record(7, record, &checksums).proof(), None);
        }
    }

    proptest! {
        #[test]
        fn a_batch_reads_back_only_at_its_last_address(
            pairs in vec((vec(any::<u8>(), 0..20), vec(any::<u8>(), 0..600)), 1..8), seed: u64,
        ) {
            let checksums = Checksums::new(seed);
            let mut builder = Builder::default();
            for _ in 0..2 {
                builder.record(7, Record { value: &[0xFF; 99], ..Record::default() }, &checksums);
                let mut earlier = builder.finish(BatchNumber(0), Marks::default(), &checksums);
                earlier.bytes_for(FIRST, &checksums);
                builder.recycle(earlier);
            }
            let records = pairs.iter().map(|(key, value)| Record { key, value, ..Record::default() });
            for record in records.clone() {
                let slot = builder.record(7, record, &checksums);
                let update = Update { shard: ShardId(0), epoch: Epoch(1), position: 3, slot };
                builder.entry(&Entry::Update(update));
            }
            let marks = Marks { trim: BatchNumber(4), finished: BatchNumber(7) };
            let mut batch = builder.finish(BatchNumber(9), marks, &checksums);
            batch.bytes_for(FIRST, &checksums);
            let last = Address { born: MapVersion(6), ..FIRST };
            let bytes = batch.bytes_for(last, &checksums);

            prop_assert_eq!(Stored::decode(bytes, FIRST, &checksums).err(), Some(Unreadable::Invalid));
            let cut = Stored::decode(&bytes[..bytes.len() - 1], last, &checksums);
            prop_assert_eq!(cut.err(), Some(Unreadable::Short(bytes.len() as u64)));
            let stored = Stored::decode(bytes, last, &checksums).unwrap();
            prop_assert_eq!((stored.number.0, stored.marks, stored.entries.len()), (9, marks, pairs.len()));
            for (entry, record) in stored.entries.iter().zip(records) {
                let Entry::Update(Update { slot, .. }) = entry else { panic!("not an update") };
                let rest = &bytes[slot.offset() as usize..];
                prop_assert_eq!(Record::decode(rest, last.plus(slot.offset()), &checksums), Some(record));
                prop_assert_eq!(Record::decode(rest, FIRST.plus(slot.offset()), &checksums), None);
            }
        }

        #[test]
        fn noise_is_neither_batch_nor_record(noise in vec(prop_oneof![Just(0u8), any::<u8>()], 0..200)) {
            let checksums = Checksums::new(1);
            prop_assert!(Stored::decode(&noise, FIRST, &checksums).is_err());
            prop_assert!(Record::decode(&noise, FIRST, &checksums).is_none());
        }
    }
}
