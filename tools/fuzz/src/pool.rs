//! What a node reads from the pool.

use hotshard_format::batch::{Builder, Entry, Marks, Stored};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::fields::Fields;
use hotshard_format::ids::{BatchNumber, MapVersion, SegmentId};
use hotshard_format::record::Record;

use crate::wire::read_back;

const AT: Address = Address { segment: SegmentId(1), born: MapVersion(5), offset: 64 };

/// The bytes are read as they are, which a fuzzer that sees comparisons can take past a checksum.
/// They are also made into a good batch, which must read back, and as nothing else when damaged.
pub fn batch(bytes: &[u8]) {
    let checksums = Checksums::new(1);
    let batch_length = Stored::decode(bytes, AT, &checksums).map_or(0, |batch| batch.length);
    let record_length = Record::decode(bytes, AT, &checksums).map_or(0, |record| record.length());
    assert!(record_length.max(batch_length as usize) <= bytes.len());
    assert_eq!(Fields::new(bytes).len(), Fields::new(bytes).iter().count());

    let Some((&[place, flip], rest)) = bytes.split_first_chunk() else { return };
    let Some(entry) = read_back::<Entry>(rest) else { return };
    let (key, value) = rest.split_at(rest.len().min(place.into()));
    let (mut builder, record) = (Builder::default(), Record { key, value, ..Record::default() });
    let offset = builder.record(7, record, &checksums).offset();
    builder.entry(&entry);
    let mut batch = builder.finish(BatchNumber(9), Marks::default(), &checksums);
    let mut written = batch.bytes_for(AT, &checksums).to_vec();

    let length = written.len();
    written[usize::from(place) * length / 256] ^= flip;
    let stored = Stored::decode(&written, AT, &checksums).ok().map(|stored| stored.entries);
    let read = Record::decode(&written[offset as usize..], AT.plus(offset), &checksums);
    assert!(stored.map_or(flip != 0, |entries| entries == [entry.modern()]));
    assert!(read.map_or(flip != 0, |read| read == record));
}
