//! A pool that release 0.3.0 wrote: the table of its one shard, and its one segment without the zeros
//! between the batches and the footer.

use std::collections::BTreeMap;

use hotshard_format::batch::{Entry, FormerUpdate, Stored, Update};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::fields::FieldsBuf;
use hotshard_format::footer::{FOOTER, Footer};
use hotshard_format::ids::{MapVersion, SegmentId};
use hotshard_format::record::{Record, Role};
use hotshard_format::seen::{Chunks, IdUse, Seen};
use hotshard_format::slot::Slot;
use hotshard_format::time::UnixMillis;
use hotshard_format::write::{Error, WriteId};
use hotshard_format::{Fingerprint, MIN_SEGMENT_BYTES};

const TABLE: &[u8] = include_bytes!("fixtures/format-3.table");
const SEGMENT: &[u8] = include_bytes!("fixtures/format-3.segment");
const SEED: u64 = 0x7d21_72b1_7eda_d055;
const START: Address = Address { segment: SegmentId(0), born: MapVersion(5), offset: 0 };

/// The used slots, by position.
fn slots() -> BTreeMap<u32, Slot> {
    // An update has a cell just as the table does.
    let slot = |cell: &[u8]| postcard::from_bytes::<FormerUpdate>(&[&[0; 3], cell].concat());
    let all = (0..).zip(TABLE.chunks(16).map(|cell| Update::from(slot(cell).unwrap()).slot));
    all.filter(|(_, slot)| !slot.is_empty()).collect()
}

#[test]
fn its_slots_lead_to_the_records_that_were_written() {
    let mut records = BTreeMap::new();
    for slot in slots().into_values() {
        let (bytes, at) = (&SEGMENT[slot.offset() as usize..], START.plus(slot.offset()));
        let record = Record::decode(bytes, at, &Checksums::new(SEED)).unwrap();
        assert_eq!(slot.tag(), Fingerprint::of(record.key, SEED, 1).tag());
        assert_eq!(slot.is_visible(), record.role == Role::Value);
        assert_eq!(slot.is_expiring(), record.expires.is_some());
        assert!(slot.segment() == START.segment && slot.size() as usize >= record.length());
        records.insert(str::from_utf8(record.key).unwrap(), record);
    }
    assert!(records.keys().eq(&["budget", "buried", "expiring", "plain", "profile"]));
    assert_eq!(records["plain"], Record { key: b"plain", value: b"second", ..Record::default() });
    assert_eq!(records["expiring"].expires, Some(UnixMillis(4_102_444_800_000)));
    let fields = records["profile"].content().fields().unwrap();
    assert_eq!(fields.as_bytes(), FieldsBuf::from_iter([("age", "31")]).into_bytes());
    assert_eq!((records["budget"].value, records["buried"].role), (&b"900"[..], Role::Tombstone));
    for (key, used) in [("budget", IdUse::Spend), ("buried", IdUse::Add)] {
        let [seen] = Seen::all_in(&records[key].ids[size_of::<Chunks>()..]) else { panic!() };
        assert_eq!(seen.id(), WriteId::new("auction").unwrap().digest());
        assert_eq!(seen.reply_to(used), Err(Error::IdUnclear));
    }
}

#[test]
fn its_batches_add_up_to_its_table_and_end_where_the_footer_says() {
    let (checksums, (log, footer)) =
        (Checksums::new(SEED), SEGMENT.split_at(SEGMENT.len() - FOOTER));
    let (mut at, mut replayed, mut numbers) = (START, BTreeMap::new(), Vec::new());
    while (at.offset as usize) < log.len() {
        let batch = Stored::decode(&log[at.offset as usize..], at, &checksums).unwrap();
        for entry in batch.entries {
            match entry {
                Entry::Update(it) => _ = replayed.insert(it.position, (it.slot, at.offset)),
                Entry::Reply { result, .. } => numbers.push(result.into_owned().unwrap().number),
                other => panic!("{other:?}"),
            }
        }
        at = at.plus(batch.length);
    }
    let used = replayed.into_iter().filter(|(_, (slot, _))| !slot.is_empty());
    let placed =
        used.map(|(position, (slot, batch))| (position, slot.placed(START.segment, batch)));
    assert_eq!(BTreeMap::from_iter(placed), slots());
    assert!(numbers.len() == 10 && numbers[7..9] == [900, 7], "{numbers:?}");
    let footer = Footer::decode(footer, Footer::address(START, MIN_SEGMENT_BYTES), &checksums);
    assert_eq!(footer.map(|it| it.end), Some(at.offset));
}
