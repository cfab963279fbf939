//! A batch that release 0.1.0 wrote, which a recovery after an upgrade may have to read.

use hotshard_format::batch::{Entry, Stored};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::ids::{Incarnation, MapVersion, RequestId, SegmentId};
use hotshard_format::record::Record;
use hotshard_format::time::UnixMillis;
use hotshard_format::write::Error;

#[test]
fn a_batch_of_format_1_reads_as_it_was_written() {
    let (bytes, checksums) = (include_bytes!("fixtures/format-1.batch"), Checksums::new(7));
    let at = Address { segment: SegmentId(1), born: MapVersion(5), offset: 64 };
    let entries = Stored::decode(bytes, at, &checksums).unwrap().entries;
    let Entry::Update(update) = entries[0] else { panic!("{entries:?}") };
    let reply = |result| Entry::FormerReply(Incarnation(6), RequestId(8), result);
    let spent = Ok((true, true, -700, Some(b"1000".to_vec())));
    assert_eq!(entries[1..], [reply(spent), reply(Err(Error::TooManyKeys)), Entry::Missed(update)]);

    let (offset, expires) = (update.slot.offset(), Some(UnixMillis(5)));
    let record = Record::decode(&bytes[offset as usize..], at.plus(offset), &checksums);
    assert_eq!(
        record,
        Some(Record { key: b"budget", value: b"700", expires, ..Record::default() })
    );
    assert!(update.slot.is_visible());
}
