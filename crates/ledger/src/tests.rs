mod restoring;

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroU32;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hotshard_client::{Content, Kind, Outcome, UnixMillis, Write, WriteId};
use hotshard_control::{Era, Status};
use hotshard_format::feed::{Notes, Page};
use hotshard_format::ids::MapVersion;
use hotshard_format::seen::{IdUse, Seen, Until};
use hotshard_node::Beginning;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::feed::{Block, Reader, Writer};
use crate::scan::Need;
use crate::sorter::Found;
use crate::values::{Stamp, Value, Values};
use crate::{Ids, Last, Present, Retention, Saved, Selection, Tail};

const CLUSTER: u64 = 7;
const ALL: Retention = Retention { age: Duration::MAX, bytes: u64::MAX };

fn selection() -> Selection {
    Selection { prefixes: vec![Vec::new()], part: (NonZeroU32::MIN, NonZeroU32::MIN) }
}

fn stamp(version: u64) -> Stamp {
    Stamp { cluster: CLUSTER, version: MapVersion(version) }
}

fn present(cluster: u64, began: u64) -> Present {
    let era_began = MapVersion(began);
    let era = Some(Era::new(cluster, era_began));
    Present::of(&Status { era, era_began, leading: true, ..Status::default() }).unwrap()
}

/// One spend, in this second and version. With nothing `left`, it is refused by an absent key.
fn spend(second: u64, key: &[u8], left: Option<i64>) -> Block {
    let (id, mut notes) = (WriteId::new(format!("bid-{second}")).unwrap(), Notes::default());
    let result =
        Ok(Outcome { applied: left.is_some(), number: left.unwrap_or(0), ..Outcome::default() });
    let note = notes.begin(&Write::SpendOnce { amount: 1, id }, Default::default()).unwrap();
    notes.end(note, &result, None, &[Seen::new(id.digest(), IdUse::Spend, &result, Until::NEVER)]);
    let value = left.map(|left| left.to_string());
    let left =
        value.as_ref().map(|value| Content { value: value.as_bytes(), ..Content::default() });
    let (time, groups) = (UnixMillis(1000 * second), notes.into_group(key, left, usize::MAX));
    let pages = vec![Page { version: MapVersion(second), time, groups }];
    Block { cluster: CLUSTER, time, follows_gap: false, pages, ..Block::default() }
}

fn found(key: &[u8]) -> Found {
    Found {
        key: key.into(),
        value: Value { kind: Kind::String, bytes: b"2".into(), expires: None },
    }
}

struct Folder {
    writer: Writer,
    reader: Reader,
    values: Values,
    dir: TempDir,
    second: u64,
    /// For how long the cluster remembers ids.
    span: Duration,
}

impl Folder {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let writer = Writer::open(dir.path(), &selection()).unwrap();
        let reader = Reader::open(dir.path()).unwrap();
        Self {
            values: Values::create(dir.path(), &reader).unwrap(),
            writer,
            reader,
            dir,
            second: 0,
            span: Duration::from_secs(60),
        }
    }

    fn add(&mut self, mut block: Block, retention: Retention) {
        // Its version is its second, whatever the wall clock says.
        let (standing, version) = (&mut self.writer.head.standing, block.pages[0].version);
        standing.count(version.0 - std::mem::replace(&mut self.second, version.0));
        if block.follows_gap {
            standing.begin((Beginning::Late, stamp(version.0)), self.values.head.scanned, false);
        }
        block.kept = Some(standing.keep(Some(self.span), block.follows_gap));
        self.writer.commit(block, retention, self.values.head.folded).unwrap();
    }

    fn fold(&mut self) {
        self.values.fold(&self.reader).unwrap();
    }
}

fn lines(folder: &Path, cursor: Option<&Path>) -> Result<Vec<Json>> {
    let (mut tail, mut out) = (Tail::open(folder, cursor)?, Vec::new());
    let end = tail.end()?;
    while tail.next(end, &mut out)? {}
    tail.save_cursor()?;
    parse(&out)
}

fn parse(out: &[u8]) -> Result<Vec<Json>> {
    Ok(str::from_utf8(out)?.lines().map(|line| line.parse().unwrap()).collect())
}

/// Each key's value, which is empty if it is deleted, and the number of its ids.
fn saved(folder: &Path, present: Present) -> Result<BTreeMap<String, (Option<String>, usize)>> {
    let (mut all, text) = (BTreeMap::new(), |bytes: &[u8]| bytes.escape_ascii().to_string());
    Saved::open(folder)?.each(present, Duration::from_secs(60), |key, value, ids| {
        let value = match value {
            Last::Earlier(value) => Some(value.map(|it| text(&it.bytes)).unwrap_or_default()),
            Last::GivenUp(value) => Some(format!("{}, given up", text(&value.bytes))),
            Last::Present if ids.all.is_empty() => return Ok(()),
            Last::Present => None,
        };
        all.insert(text(key), (value, ids.all.len()));
        Ok(())
    })?;
    Ok(all)
}

fn expected<const N: usize>(
    rows: [(&str, Option<&str>, usize); N],
) -> BTreeMap<String, (Option<String>, usize)> {
    rows.map(|(key, value, ids)| (key.into(), (value.map(Into::into), ids))).into()
}

#[test]
fn a_cursor_goes_on_where_it_stopped_and_shows_what_the_retention_took() {
    let mut folder = Folder::new();
    let (path, cursor) = (folder.dir.path().to_owned(), folder.dir.path().join("cursor"));
    folder.add(spend(1, b"\xFF", Some(9)), ALL);
    let first = json!({
        "key": "\u{FFFD}", "key_base64": "/w==", "op": "spend", "id": "bid-1", "amount": 1, "value": 9,
        "time_ms": 1000, "block": 0, "line": 1
    });
    assert_eq!(lines(&path, Some(&cursor)).unwrap(), [first]);
    assert!(lines(&path, Some(&cursor)).unwrap().is_empty());

    let brief = Retention { age: Duration::from_secs(10), ..ALL };
    folder.add(spend(2, b"a", Some(8)), brief);
    folder.add(spend(120, b"b", Some(7)), brief);
    assert_eq!(folder.writer.head.blocks, 0..3, "what is not folded stays");
    folder.fold();
    folder.add(spend(121, b"b", Some(6)), brief);
    let ops =
        Vec::from_iter(lines(&path, Some(&cursor)).unwrap().into_iter().map(|it| it["op"].clone()));
    assert_eq!(ops, ["gap", "spend", "spend"]);
    folder.add(spend(222, b"b", Some(5)), Retention { bytes: 0, ..ALL });
    assert_eq!(folder.writer.head.blocks, 3..5);
    assert_eq!(saved(&path, present(8, 0)).unwrap()["a"], (Some("8".into()), 0));

    let error = lines(Folder::new().dir.path(), Some(&cursor)).unwrap_err();
    assert!(format!("{error:#}").contains("another ledger"));
}

#[test]
fn the_retention_bounds_the_file_and_its_gap_comes_after_all_that_it_took() {
    let (mut folder, retention) = (Folder::new(), Retention { bytes: 1 << 20, ..ALL });
    folder.span = Duration::ZERO;
    for nth in 1..150 {
        // It takes just over half of a page.
        folder.add(spend(1000 * nth, &[b'k'; 8300], Some(1)), retention);
        folder.fold();
    }
    let file = crate::database::open(&folder.dir.path().join("feed.db")).unwrap();
    let size = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
    let bytes: u64 = file.query_row(size, [], |row| row.get(0)).unwrap();
    assert!(bytes <= retention.bytes * 11 / 10, "{bytes}");
    let gap = &lines(folder.dir.path(), None).unwrap()[0];
    assert_eq!(
        (&gap["op"], &gap["block"]),
        (&"gap".into(), &folder.writer.head.blocks.start.into())
    );
}

#[test]
fn a_gap_holds_no_room_beyond_the_retention_and_its_ids_still_count_as_missing() {
    let (mut folder, none) = (Folder::new(), Retention { bytes: 0, ..ALL });
    let mut gap = Block { follows_gap: true, ..spend(1, b"a", Some(9)) };
    gap.pages[0].groups.clear();
    for block in [gap, spend(2, b"a", Some(8)), spend(3, b"a", Some(7))] {
        folder.add(block, none);
        folder.fold();
    }
    assert_eq!(folder.writer.head.blocks, 1..3);
    let (saved, mut lacking) = (Saved::open(folder.dir.path()).unwrap(), Vec::new());
    let ended = saved.each(present(8, 0), folder.span, |_, _, ids| {
        lacking.push(ids.lack_some);
        Ok(())
    });
    assert!(ended.is_ok() && lacking == [true]);
}

#[test]
fn only_what_the_cluster_may_have_lost_is_restored_with_its_last_ids() {
    let mut folder = Folder::new();
    for (second, key, left) in [(1, b"a", Some(9)), (100, b"a", Some(8)), (110, b"b", Some(5))] {
        folder.add(spend(second, key, left), ALL);
    }
    folder.fold();
    // After the loss, one key refuses a spend since it is absent, and the other is written anew.
    folder.add(spend(900, b"a", None), ALL);
    folder.add(spend(901, b"b", Some(70)), ALL);
    let after_loss = saved(folder.dir.path(), present(CLUSTER, 500)).unwrap();
    assert_eq!(after_loss, expected([("a", Some("8"), 1), ("b", None, 1)]));
    assert_eq!(saved(folder.dir.path(), present(CLUSTER, 0)).unwrap(), expected([]));
}

#[test]
fn ids_are_whole_up_to_the_first_gap_in_their_span() {
    for (gap, left) in [(0, Some(6)), (1, Some(6)), (100, None), (110, Some(8)), (120, Some(7))] {
        let (mut folder, mut whole_to) = (Folder::new(), None);
        for (second, left) in [(1, 9), (100, 8), (110, 7), (120, 6)] {
            folder
                .add(Block { follows_gap: second == gap, ..spend(second, b"a", Some(left)) }, ALL);
        }
        let saved = Saved::open(folder.dir.path()).unwrap();
        let note = |_: &[u8], _, ids: Ids| {
            whole_to = ids.whole_to.map(|id| Seen::all_in(&id)[0].reply_to(IdUse::Spend).unwrap());
            Ok(())
        };
        saved.each(present(8, 0), Duration::from_secs(60), note).unwrap();
        assert_eq!(whole_to.map(|it| it.number), left, "with a gap before {gap}");
    }
}

#[test]
fn a_scan_yields_to_the_feed_and_deletes_no_key_that_may_have_been_lost() {
    let mut folder = Folder::new();
    for (second, key) in [(1, "lost"), (20, "deleted"), (21, "changed"), (40, "fed")] {
        folder.add(spend(second, key.as_bytes(), Some(1)), ALL);
    }
    folder.fold();
    // A scan can meet a key twice.
    let found = ["changed", "fed", "new", "new"].map(|key| found(key.as_bytes()));
    let need = Need { since: stamp(30), from: stamp(30), is_restored: false };
    folder.values.merge(found.into(), need.since, (need.from, UnixMillis(0))).unwrap();
    need.meet(present(CLUSTER, 10), &selection(), &mut folder.values).unwrap();
    let rows = [
        ("lost", "1, given up", 1),
        ("deleted", "", 1),
        ("changed", "2", 1),
        ("fed", "1", 1),
        ("new", "2", 0),
    ];
    let rows = expected(rows.map(|(key, value, ids)| (key, Some(value), ids)));
    assert_eq!(saved(folder.dir.path(), present(8, 0)).unwrap(), rows);
}

#[test]
fn a_full_disk_is_an_error_and_loses_nothing_that_was_stored() {
    let mut folder = Folder::new();
    folder.add(spend(1, b"a", Some(9)), ALL);
    folder.writer.fill_disk();
    let error = folder.writer.commit(spend(2, &[0; 100_000], Some(8)), ALL, 0).unwrap_err();
    assert!(error.to_string().contains("disk is full"), "{error}");
    assert_eq!(saved(folder.dir.path(), present(8, 0)).unwrap(), expected([("a", Some("9"), 1)]));
}

#[test]
fn a_damaged_or_shortened_file_gives_an_error_or_the_truth() {
    let mut folder = Folder::new();
    for second in 0..12 {
        folder.add(spend(second, &[b'a' + second as u8 % 8; 3000], Some(second as i64)), ALL);
        if second == 8 {
            folder.fold();
            for name in ["feed.db", "values.db"] {
                let database = rusqlite::Connection::open(folder.dir.path().join(name)).unwrap();
                database.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
            }
        }
    }
    let read = |path: &Path| (saved(path, present(8, 0)).ok(), lines(path, None).ok());
    let truth = read(folder.dir.path());
    let names = ["feed.db", "feed.db-wal", "values.db", "synced"];
    let files = names.map(|name| fs::read(folder.dir.path().join(name)).unwrap());
    let mut errors = 0;
    for (victim, nth) in (0..files.len()).flat_map(|victim| (0..60).map(move |nth| (victim, nth))) {
        let (mut files, copy) = (files.clone(), TempDir::new().unwrap());
        let at = files[victim].len() * nth / 60;
        match nth % 3 {
            0 => files[victim].truncate(at),
            1 => files[victim][at] ^= 4,
            _ => files[victim][at..].iter_mut().take(4096).for_each(|byte| *byte = 0),
        }
        names
            .iter()
            .zip(files)
            .for_each(|(name, file)| fs::write(copy.path().join(name), file).unwrap());
        let (values, lines) = read(copy.path());
        errors += usize::from(values.is_none());
        assert!(values.is_none() || values == truth.0, "{} at {at}", names[victim]);
        assert!(lines.is_none() || lines == truth.1, "{} at {at}", names[victim]);
    }
    assert!(truth.0.is_some() && truth.1.is_some() && errors > 60, "{errors}");
}

#[test]
fn a_paused_reader_does_not_fill_the_disk() {
    let (mut folder, retention) = (Folder::new(), Retention { bytes: 4 << 20, ..ALL });
    let paused = Tail::open(folder.dir.path(), None).unwrap();
    paused.pause_in_a_read();
    for nth in 1..40 {
        folder.add(spend(1000 * nth, &vec![b'k'; 2 << 20], Some(1)), retention);
        folder.values.head.folded = folder.writer.head.blocks.end;
    }
    let bytes = folder.dir.path().join("feed.db-wal").metadata().unwrap().len();
    assert!(bytes < 64 << 20, "the log has outgrown the retention");
}

/// Runs `store` as a ledger that has yet to witness its blocks, since it stalls or has died.
fn without_witness(folder: &mut Folder, store: impl FnOnce(&mut Folder)) {
    let path = folder.dir.path().join("synced");
    let before = fs::read(&path).unwrap();
    store(folder);
    fs::write(path, before).unwrap();
}

#[test]
fn a_consumer_gets_the_block_that_a_ledger_stored_as_it_died() {
    let mut folder = Folder::new();
    folder.add(spend(1, b"a", Some(9)), ALL);
    without_witness(&mut folder, |it| it.add(spend(2, b"a", Some(8)), ALL));
    let Folder { dir, writer, reader, .. } = folder;
    drop((writer, reader));
    assert_eq!(lines(dir.path(), None).unwrap().last().unwrap()["value"], 8);
}

#[test]
fn the_places_rise_although_the_feed_is_pruned_past_what_a_consumer_knows() {
    let mut folder = Folder::new();
    folder.add(spend(1, b"a", Some(9)), ALL);
    let (mut tail, mut out) = (Tail::open(folder.dir.path(), None).unwrap(), Vec::new());
    let end = tail.end().unwrap();
    without_witness(&mut folder, |it| {
        it.fold();
        it.add(spend(1000, b"a", Some(8)), Retention { bytes: 0, ..ALL });
        it.add(Block { follows_gap: true, ..spend(1001, b"a", Some(7)) }, ALL);
    });
    // Its view is renewed only by this.
    tail.end().unwrap();
    while tail.next(end, &mut out).unwrap() {}
    folder.add(spend(1002, b"a", Some(6)), ALL);
    let end = tail.end().unwrap();
    while tail.next(end, &mut out).unwrap() {}
    let all = parse(&out).unwrap();
    let places = all.iter().map(|it| (it["block"].as_u64(), it["line"].as_u64()));
    assert!(places.is_sorted_by(|a, b| a < b) && all.len() == 5, "{all:?}");
}

#[test]
fn a_consumer_gets_every_line_while_the_log_is_reused_under_it() {
    const BLOCKS: i64 = 300;
    let mut folder = Folder::new();
    let (mut tail, mut next) = (Tail::open(folder.dir.path(), None).unwrap(), 0);
    std::thread::scope(|scope| {
        let ledger = scope.spawn(|| {
            (0..BLOCKS).for_each(|nth| folder.add(spend(1, &[b'k'; 200_000], Some(nth)), ALL));
        });
        let mut has_ended = false;
        while !has_ended {
            has_ended = ledger.is_finished();
            let (end, mut out) = (tail.end().unwrap(), Vec::new());
            while tail.next(end, &mut out).unwrap() {
                let line: Json = serde_json::from_slice(&std::mem::take(&mut out)).unwrap();
                assert_eq!(line["value"], next);
                next += 1;
            }
        }
    });
    assert_eq!(next, BLOCKS);
}

/// A consumer has one block more than the backup, which is put into new files or over the old ones.
/// Returns what the lines are that it does not skip.
fn news_after_a_backup(in_place: bool) -> Vec<Json> {
    let mut folder = Folder::new();
    folder.add(spend(1, b"a", Some(9)), ALL);
    let paths = ["feed.db", "feed.db-wal", "synced"].map(|name| folder.dir.path().join(name));
    let backup = paths.map(|path| (fs::read(&path).unwrap(), path));
    folder.add(spend(2, b"a", Some(8)), ALL);
    let Folder { dir, writer, reader, .. } = folder;
    drop((writer, reader));
    for (bytes, path) in backup {
        let draft = if in_place { path.clone() } else { dir.path().join("draft") };
        fs::write(&draft, bytes).and_then(|()| fs::rename(draft, path)).unwrap();
    }
    for second in [3, 4] {
        let mut writer = Writer::open(dir.path(), &selection()).unwrap();
        writer.commit(spend(second, b"a", Some(7)), ALL, 0).unwrap();
    }
    let mut news = lines(dir.path(), None).unwrap();
    news.retain(|line| line["block"].as_u64() > Some(1));
    news.iter().map(|line| line["op"].clone()).collect()
}

#[test]
fn a_copy_of_the_folder_goes_on_with_a_gap() {
    assert_eq!(news_after_a_backup(false), ["gap", "spend", "spend"]);
}

#[test]
fn a_folder_that_is_rolled_back_in_place_gives_no_number_twice() {
    assert_eq!(news_after_a_backup(true), ["spend", "spend"]);
}

/// The map makes a gap of any rollback past what it has recorded.
#[test]
fn only_blocks_that_the_map_knows_of_count_as_recorded_also_after_a_restart() {
    let mut folder = Folder::new();
    for number in 1..=3 {
        folder.writer.head.position.number = 10 * number;
        folder.add(spend(number, b"a", Some(9)), ALL);
    }
    let Folder { dir, mut writer, .. } = folder;
    let recorded = || Tail::open(dir.path(), None).unwrap().recorded(3);
    for (number, blocks) in [(9, 0), (10, 1), (29, 2), (0, 2)] {
        writer.record(number).unwrap();
        assert_eq!(recorded(), blocks);
    }
    drop(writer);
    let mut writer = Writer::open(dir.path(), &selection()).unwrap();
    for (number, blocks) in [(29, 2), (30, 3)] {
        writer.record(number).unwrap();
        assert_eq!(recorded(), blocks);
    }
}
