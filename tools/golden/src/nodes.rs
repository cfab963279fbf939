//! What nodes send and store. The coordinators' and ledgers' own types are checked in their crates.

use std::borrow::Cow;

use hotshard_format::batch::{Builder, Entry, Marks, Update};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::fields::FieldsBuf;
use hotshard_format::footer::Footer;
use hotshard_format::ids::{
    BatchNumber, Epoch, Incarnation, MapVersion, RequestId, SegmentId, ShardId,
};
use hotshard_format::peer::{Head, Message};
use hotshard_format::record::{Kind, Record};
use hotshard_format::table::Checks;
use hotshard_format::time::UnixMillis;
use hotshard_format::write::Outcome;
use hotshard_format::{Fingerprint, feed};
use hotshard_map::{Delta, Map, ToCoordinator, ToNode};
use hotshard_wire::verb::Verb;

use crate::Golden;

fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes);
    bytes
}

#[test]
fn golden() {
    let (checksums, shard, request) = (Checksums::new(1), ShardId(2), RequestId(3));
    let at = Address { segment: SegmentId(4), born: MapVersion(5), offset: 0 };
    let (of, fields) = (Fingerprint::of(b"key", 1, 64), FieldsBuf::from_iter([("a", "b")]));
    let outcome = Outcome { applied: true, number: 6, ..Outcome::default() };
    let marks = Marks { trim: BatchNumber(7), finished: BatchNumber(8) };

    let mut batch = Builder::default();
    let (value, expires) = (&fields.into_bytes(), Some(UnixMillis(9)));
    let record = Record { key: b"key", kind: Kind::Hash, value, expires, ..Record::default() };
    let slot = batch.record(of.tag(), record, &checksums).with_version(10);
    batch.entry(&Entry::Update(Update { shard, epoch: Epoch(11), position: 12, slot }));
    let result = Cow::Owned(Ok(outcome.clone()));
    batch.entry(&Entry::Reply { origin: Incarnation(13), request, result });
    let footer = Footer { trimmed: 14, end: 15, next: BatchNumber(16), marks };
    let usual = [
        Message::Lookup(request, of),
        Message::Found(request, slot),
        Message::Written(request, Cow::Owned(outcome)),
    ];
    let verbs = [
        Verb::Read { offset: 1, length: 2 },
        Verb::Write { offset: 3, bytes: b"a" },
        Verb::Swap { offset: 4, expected: b"b", new: b"c" },
    ];

    (Golden::default().shape::<Message>().shape::<Entry>())
        .shape::<(ToCoordinator, ToNode, Map, Delta)>()
        .shape::<(feed::Group, feed::Held, feed::Note, feed::Page)>()
        .bytes(
            "an append",
            batch.finish(BatchNumber(9), marks, &checksums).bytes_for(at, &checksums),
        )
        .bytes("a footer", &footer.encode(at, &checksums))
        .bytes("a cell", &Checks::new(1, shard, at.born).encode(12, [slot]))
        .bytes("the length of a frame's head", &[size_of::<Head>() as u8])
        .bytes("the usual messages", &written(|out| usual.iter().for_each(|it| it.encode(out))))
        .bytes("the verbs", &written(|out| verbs.iter().for_each(|it| it.encode(out))))
        .check("nodes");
}
