//! What a folder lets a restore claim.

use hotshard_map::Map;

use super::*;
use crate::Readiness;
use crate::standing::Standing;
use crate::values::Row;

/// The number of the key's ids, and whether it may lack some.
fn ids_of(folder: &Path, wanted: &[u8]) -> (usize, bool) {
    let mut found = None;
    let note = |key: &[u8], _, ids: Ids| {
        found = found.or((key == wanted).then_some((ids.all.len(), ids.lack_some)));
        Ok(())
    };
    Saved::open(folder).unwrap().each(present(8, 0), Duration::from_secs(60), note).unwrap();
    found.unwrap()
}

#[test]
fn ids_are_kept_for_their_own_span_whatever_the_retention_and_the_wall_clock() {
    let mut folder = Folder { span: Duration::from_secs(600), ..Folder::new() };
    for (second, wall, ids) in
        [(1, 0, 1), (2, 9_000_000, 2), (590, 9_600_000, 3), (700, 9_700_000, 2)]
    {
        let block = Block { time: UnixMillis(wall), ..spend(second, b"a", Some(1)) };
        folder.add(block, Retention { age: Duration::ZERO, bytes: 0 });
        folder.fold();
        assert_eq!(ids_of(folder.dir.path(), b"a"), (ids, false));
        assert_eq!(folder.writer.head.blocks.clone().count(), ids);
    }
}

#[test]
fn a_value_that_has_come_through_a_gap_lacks_ids_until_those_are_forgotten() {
    let mut folder = Folder::new();
    for (second, key) in [(1, b"a"), (2, b"b"), (3, b"c")] {
        folder.add(spend(second, key, Some(9)), ALL);
    }
    folder.add(Block { follows_gap: true, ..spend(6, b"a", Some(5)) }, ALL);
    folder.fold();
    folder.values.merge(vec![found(b"b")], stamp(6), (stamp(6), UnixMillis(0))).unwrap();
    let path = folder.dir.path().to_owned();
    assert_eq!([b"a", b"b", b"c"].map(|key| ids_of(&path, key).1), [true, true, false]);
    folder.add(spend(100, b"a", Some(4)), ALL);
    assert_eq!([b"a", b"b", b"c"].map(|key| ids_of(&path, key).1), [false; 3]);
}

#[test]
fn a_key_that_a_scan_did_not_find_may_have_been_charged_in_the_gap() {
    let mut folder = Folder::new();
    folder.add(spend(1, b"a", Some(9)), ALL);
    folder.add(Block { follows_gap: true, ..spend(6, b"b", None) }, ALL);
    folder.fold();
    let path = folder.dir.path().to_owned();
    let lacking = || {
        let saved = Saved::open(&path).unwrap();
        let all = saved.each(present(8, 0), Duration::from_secs(60), |_, _, _| Ok(())).unwrap();
        [ids_of(&path, b"a").1, ids_of(&path, b"b").1, all.lacks_ids]
    };
    assert_eq!(lacking(), [false; 3], "nothing from the gap is in the values yet");
    let need = Need { since: stamp(6), from: stamp(6), is_restored: false };
    need.meet(present(CLUSTER, 0), &selection(), &mut folder.values).unwrap();
    assert_eq!(lacking(), [true; 3]);
    folder.add(spend(50, b"b", None), ALL);
    folder.add(spend(100, b"a", None), ALL);
    assert_eq!(lacking(), [false; 3]);
}

#[test]
fn a_delete_outlasts_the_retention_while_a_scan_may_have_found_its_key() {
    let mut folder = Folder::new();
    let deleted = Row { stamp: stamp(7), time: UnixMillis(0), value: None };
    folder.values.edit([(b"a".to_vec(), deleted)], |_, row| Some(row)).unwrap();
    let (none, now) = (Retention { age: Duration::ZERO, bytes: 0 }, UnixMillis(9));
    folder.values.purge(none, now, Some(stamp(6))).unwrap();
    folder.values.merge(vec![found(b"a")], stamp(6), (stamp(6), now)).unwrap();
    assert_eq!(saved(folder.dir.path(), present(8, 0)).unwrap(), expected([("a", Some(""), 0)]));
    folder.values.purge(none, now, None).unwrap();
    assert!(folder.values.is_empty());
}

#[test]
fn values_that_are_ahead_of_the_feed_lack_ids() {
    let (mut folder, copy) = (Folder::new(), TempDir::new().unwrap());
    for (second, names) in [(1, ["feed.db", "feed.db-wal"]), (2, ["values.db", "values.db-wal"])] {
        folder.add(spend(second, b"a", Some(9)), ALL);
        folder.fold();
        for name in names {
            fs::copy(folder.dir.path().join(name), copy.path().join(name)).unwrap();
        }
    }
    assert_eq!(ids_of(copy.path(), b"a"), (1, true));
}

#[test]
fn a_folder_is_stale_from_a_long_gap_until_its_scan_has_ended() {
    let mut folder = Folder::new();
    folder.add(spend(1, b"a", Some(9)), ALL);
    folder.add(Block { follows_gap: true, ..spend(6, b"b", Some(9)) }, ALL);
    folder.fold();
    let path = folder.dir.path().to_owned();
    let readiness = || Readiness::of(&path, &Map::default(), MapVersion(0)).unwrap();
    folder.values.merge(vec![found(b"a")], stamp(6), (stamp(6), UnixMillis(0))).unwrap();
    assert_eq!(readiness(), Readiness::Stale);
    let need = Need { since: stamp(6), from: stamp(6), is_restored: false };
    need.meet(present(CLUSTER, 0), &selection(), &mut folder.values).unwrap();
    assert_eq!(readiness(), Readiness::Current);
}

#[test]
fn an_empty_folder_lacks_nothing_of_a_new_cluster_that_waits_for_anothers_values() {
    let mut standing = Standing::new();
    standing.begin((Beginning::First, stamp(1)), Stamp::default(), true);
    assert!(!standing.has_lapsed(Stamp::default()));
}

#[test]
fn a_gap_hides_ids_for_as_long_as_the_nodes_remember_them() {
    for learns_first in [true, false] {
        let (mut folder, span) = (Folder::new(), Duration::from_secs(600));
        let learn = |folder: &mut Folder| folder.writer.head.standing.learn_span(span);
        learns_first.then(|| learn(&mut folder));
        folder.add(Block { follows_gap: true, ..spend(1, b"a", Some(9)) }, ALL);
        learn(&mut folder);
        for (second, lacks_some) in [(100, true), (590, true), (700, false)] {
            folder.add(spend(second, b"a", Some(8)), ALL);
            assert_eq!(ids_of(folder.dir.path(), b"a").1, lacks_some, "after {second} s");
        }
    }
}

#[test]
fn the_ids_of_format_1_last_as_long_as_the_nodes_remember_them() {
    let (mut folder, span) = (Folder::new(), Duration::from_secs(600));
    // Such a block does not say when its ids end, and its folder counts on the usual span.
    folder.writer.head.standing.keep(Some(Duration::ZERO), false);
    folder.writer.commit(spend(0, b"a", Some(9)), ALL, 0).unwrap();
    folder.writer.head.standing.learn_span(span);
    folder.span = span;
    folder.fold();
    folder.add(spend(100, b"b", Some(9)), Retention { bytes: 0, ..ALL });
    assert_eq!(ids_of(folder.dir.path(), b"a"), (1, false));
}

#[test]
fn keys_that_a_scan_of_an_earlier_release_did_not_find_call_for_another() {
    let mut folder = Folder::new();
    folder.add(spend(1, b"a", Some(9)), ALL);
    folder.fold();
    (folder.values.head.scanned, folder.values.head.scans) = (stamp(6), 1);
    assert!(folder.values.has_leftovers(&selection()).unwrap());
    let need = Need { since: stamp(0), from: stamp(6), is_restored: false };
    need.meet(present(CLUSTER, 6), &selection(), &mut folder.values).unwrap();
    assert!(!folder.values.has_leftovers(&selection()).unwrap());
    let rows = saved(folder.dir.path(), present(CLUSTER, 9)).unwrap();
    assert_eq!(rows, expected([("a", Some("9, given up"), 1)]));
}

/// Release 0.4.0 wrote it for `SET budget:1 1000` and `HS.SPEND budget:1 300 bid`, after its first scan.
#[test]
fn a_folder_of_format_1_is_read_whole_and_can_be_added_to() {
    let dir = TempDir::new().unwrap();
    let (path, fixture) =
        (dir.path(), Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/folder-1"));
    for name in ["feed.db", "values.db", "synced"] {
        fs::copy(fixture.join(name), path.join(name)).unwrap();
    }
    let check = |left, ids, count| {
        assert_eq!(saved(path, present(8, 0)).unwrap(), expected([("budget:1", Some(left), ids)]));
        assert_eq!(ids_of(path, b"budget:1"), (ids, false));
        assert_eq!(
            Readiness::of(path, &Map::default(), MapVersion(0)).unwrap(),
            Readiness::Current
        );
        let lines = lines(path, None).unwrap();
        assert_eq!((lines.len(), &lines[2]["id"]), (count, &json!("bid")));
    };
    check("700", 1, 3);
    let mut writer = Writer::open(path, &Saved::open(path).unwrap().selection).unwrap();
    let kept = Some(writer.head.standing.keep(Some(Duration::ZERO), false));
    writer.commit(Block { kept, ..spend(1, b"budget:1", Some(699)) }, ALL, 0).unwrap();
    let reader = Reader::open(path).unwrap();
    Values::create(path, &reader).unwrap().fold(&reader).unwrap();
    check("699", 2, 5);
    assert_eq!(lines(path, None).unwrap()[3]["op"], "gap", "it is a copy");
}
