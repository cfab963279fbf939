//! What a lookup costs, and each reason for which the reader leaves one to the node.

mod pool;

use hotshard_format::Fingerprint;
use hotshard_format::fields::{Field, FieldsBuf};
use hotshard_format::ids::{Incarnation, MapVersion, ServerId};
use hotshard_format::location::Location;
use hotshard_format::patch::Patch;
use hotshard_format::record::{Kind, Record, Role};
use hotshard_format::slot::Slot;
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_map::Passed;
use hotshard_reader::{Lookups, Route};
use hotshard_wire::region;

use crate::pool::{Pool, START, STEWARD};

/// A floor word on each of three servers.
const CIRCLE_VERBS: usize = 3;

fn record(key: &str) -> Record<'_> {
    Record { key: key.as_bytes(), value: b"value", ..Record::default() }
}

/// The key `a` is in its home with this version, and `b` in its home since before the start.
fn pool(version: u64) -> Pool {
    pool_by(Route::Auto, version)
}

fn pool_by(route: Route, version: u64) -> Pool {
    let mut pool = Pool::new(route);
    pool.put("a", record("a"), Pool::places("a")[0], version);
    pool.put("b", record("b"), Pool::places("b")[0] + 1, START);
    pool
}

fn shown((lookups, trips): (Lookups, usize)) -> (Vec<&'static str>, usize) {
    let show = |part| match lookups.content(part) {
        _ if lookups.is_open(part) => "open",
        Ok(Some(content)) if content.value == b"value" => "value",
        Ok(None) => "absent",
        other => panic!("{other:?}"),
    };
    ((0..lookups.len()).map(show).collect(), trips)
}

fn calmly(pool: &mut Pool, keys: &[&str]) -> (Vec<&'static str>, usize) {
    shown(pool.look_up(keys, |_, _| {}))
}

#[test]
fn a_hit_takes_two_round_trips_and_two_reads_and_a_miss_one_read_more() {
    let mut pool = pool(START);
    assert_eq!(calmly(&mut pool, &["a", "b"]), (vec!["value"; 2], 2));
    assert_eq!(pool.verbs, 2 * 2 + CIRCLE_VERBS);
    assert_eq!(calmly(&mut pool, &["c"]), (vec!["absent"], 2));
    assert_eq!(pool.verbs, 3 + CIRCLE_VERBS);
}

#[test]
fn keys_outside_their_homes_take_a_third_round_trip_only_until_their_table_is_swept() {
    [true, false].into_iter().for_each(sweep);
}

fn sweep(by_owner: bool) {
    let mut pool = pool(START);
    pool.has_index = by_owner;
    for (key, cell) in [("c", 7), ("d", 6), ("e", 5), ("f", 4)] {
        pool.put(key, record(key), Pool::places(key)[1] + cell, START);
    }
    assert_eq!(calmly(&mut pool, &["c"]), (vec!["value"], 3));
    calmly(&mut pool, &["a"; 128]);
    if !by_owner {
        assert_eq!(calmly(&mut pool, &["f"]), (vec!["value"], 3));
        calmly(&mut pool, &["a"; 128]);
    }
    assert_eq!(calmly(&mut pool, &["d", "b"]), (vec!["value"; 2], 2));
    assert_eq!(pool.verbs, 4 + 2 + CIRCLE_VERBS);
    pool.set_slot(Pool::places("e")[1] + 5, Slot::UNUSED.with_version(START + 1));
    assert_eq!(calmly(&mut pool, &["e"]).0, ["open"]);
    pool.post(START + 1);
    assert_eq!(calmly(&mut pool, &["e"]), (vec!["absent"], 2));
    pool.put("e", record("e"), Pool::places("e")[0] + 2, START + 1);
    assert_eq!(calmly(&mut pool, &["e"]), (vec!["value"], 2));
}

#[test]
fn a_hot_key_that_its_owner_cannot_locate_is_read_from_a_table_for_a_while() {
    let mut pool = pool_by(Route::Owner, START);
    pool.location = Some(Location::Unknown);
    assert_eq!([(); 4].map(|_| calmly(&mut pool, &["a"]).1), [3, 3, 2, 2]);
    pool.now.0 += 1_000_000_000;
    assert_eq!(calmly(&mut pool, &["a"]).1, 3);
}

#[test]
fn owners_are_asked_only_while_the_servers_are_late_in_most_rounds() {
    let mut pool = pool(START);
    pool.location = Some(Location::At(pool.slot_at(Pool::places("a")[0])));
    let mut asking = |late_in_hundred| {
        let asks = |nth: &u32| {
            pool.pace.are_servers_late = nth % 100 < late_in_hundred || nth.is_multiple_of(4);
            calmly(&mut pool, &["a"; 100]);
            pool.fingerprints > 0
        };
        (0..300).filter(asks).count()
    };
    assert_eq!(asking(10), 0);
    assert!(asking(100) > 250 && asking(0) < 50);
}

#[test]
fn a_copy_that_a_table_confirms_counts_towards_its_shards_heat() {
    let mut pool = pool(START);
    (0..31).for_each(|_| _ = calmly(&mut pool, &["a"; 100]));
    assert_eq!(pool.reader.unwrap().heat.drain().map(|it| it.1).sum::<u32>(), 3100);
}

#[test]
fn an_open_key_counts_towards_its_shards_heat_only_if_its_steward_will_not_see_it() {
    let mut pool = pool(START);
    let heat = |pool: &mut Pool| pool.reader.as_mut().unwrap().heat.drain().next().map(|it| it.1);
    pool.set_slot(Pool::places("c")[0] + 2, Slot::UNUSED.with_version(START + 1));
    assert_eq!((calmly(&mut pool, &["c"]).0, heat(&mut pool)), (vec!["open"], None));
    pool.silent = Some(ServerId(2));
    assert_eq!((calmly(&mut pool, &["a"]), heat(&mut pool)), ((vec!["open"], 20), Some(1)));
}

#[test]
fn a_fresh_slot_counts_only_once_its_watermark_has_come() {
    let mut pool = pool(START + 2);
    pool.post(START + 1);
    pool.location = Some(Location::Unknown);
    assert_eq!(calmly(&mut pool, &["a", "b"]), (vec!["open", "value"], 7));
    let late = |pool: &mut Pool, trips| pool.post(START + trips as u64 - 1);
    assert_eq!(shown(pool.look_up(&["a"], late)), (vec!["value"], 4));
    assert_eq!(calmly(&mut pool, &["a"]), (vec!["value"], 2));
}

#[test]
fn a_silent_stewards_slot_counts_once_both_tables_have_shown_it() {
    let mut pool = pool(START + 2);
    assert_eq!(calmly(&mut pool, &["a"]), (vec!["value"], 10));
    assert_eq!(calmly(&mut pool, &["a"]), (vec!["value"], 2));
}

#[test]
fn a_nodes_two_readers_never_write_the_same_bypass_word() {
    let [mut first, mut second] = [(); 2].map(|()| pool(START + 2));
    second.reader.as_mut().unwrap().make_second();
    for pool in [&mut first, &mut second] {
        assert_eq!((calmly(pool, &["a"]).0, pool.bypasses.len()), (vec!["value"], 2));
    }
    assert!(first.bypasses.iter().all(|word| !second.bypasses.contains(word)));
}

#[test]
fn a_delete_that_is_not_published_makes_no_key_absent() {
    let [home, overflow] = Pool::places("c");
    for position in [home + 2, overflow + 5] {
        let mut pool = pool(START);
        pool.set_slot(position, Slot::UNUSED.with_version(START + 1));
        assert_eq!(calmly(&mut pool, &["c"]).0, ["open"]);
        pool.post(START + 1);
        assert_eq!(
            [(); 2].map(|_| calmly(&mut pool, &["c"])),
            [(); 2].map(|_| (vec!["absent"], 2))
        );
    }
}

#[test]
fn nothing_counts_if_the_floor_passes_the_map_before_the_circle_is_read() {
    let raise = |pool: &mut Pool, _| pool.write(region::FLOOR, &6u64.to_le_bytes());
    assert_eq!(shown(pool(START).look_up(&["a", "c"], raise)), (vec!["open"; 2], 2));
}

#[test]
fn a_newer_map_serves_only_for_a_shard_whose_tables_are_the_same() {
    for (retabled, expected) in [(5, "value"), (6, "open")] {
        let follow = |pool: &mut Pool, _| {
            pool.write(region::FLOOR, &6u64.to_le_bytes());
            (pool.map.version, pool.map.globals.last_retabling) = (MapVersion(6), MapVersion(6));
            pool.map.shards[0].retabled = MapVersion(retabled);
        };
        assert_eq!(shown(pool(START).look_up(&["a"], follow)).0, [expected]);
    }
}

/// Its shards are retabled only when they are dealt out, and by then its tail may have been reported.
#[test]
fn an_owners_word_does_not_count_by_a_map_that_has_evicted_it() {
    for (route, expected) in [(Route::Table, "value"), (Route::Owner, "open")] {
        for calm_lookups in [0, 3] {
            let mut pool = pool_by(route, START);
            pool.location = Some(Location::Granted(pool.slot_at(Pool::places("a")[0])));
            (0..calm_lookups).for_each(|_| drop(calmly(&mut pool, &["a"])));
            let evict = |pool: &mut Pool, _| {
                pool.write(region::FLOOR, &6u64.to_le_bytes());
                (pool.map.version, pool.map.globals.last_eviction) = (MapVersion(6), MapVersion(6));
                pool.map.members.clear();
            };
            assert_eq!(shown(pool.look_up(&["a"], evict)).0, [expected]);
        }
    }
}

/// If the rest of that record is damaged in both replicas, a put gives its key a second slot.
#[test]
fn the_start_of_a_record_answers_only_for_a_slot_that_proves_its_key() {
    let (mut pool, at) = (pool(START), Pool::places("a")[0]);
    let offset = pool.put("a", Record { value: &[7; 9000], ids: &[1], ..record("a") }, at, START);
    pool.write(offset + 5000, b"x");
    pool.put("a", record("a"), at + 2, START);
    assert_eq!(calmly(&mut pool, &["#a"]).0, ["open"]);
}

#[test]
fn the_start_of_a_record_with_ids_answers_once_its_slot_is_seen_to_be_the_only_one() {
    let (mut pool, [home, overflow]) = (pool(START), Pool::places("a"));
    pool.put("a", Record { value: &[7; 9000], ids: &[1], ..record("a") }, home, START);
    let (lookups, trips) = pool.look_up(&["#a"], |_, _| {});
    assert_eq!((lookups.value_length(0), trips), (9000, 3));
    assert!(pool.bytes < 1200, "{}", pool.bytes);
    pool.put("a", record("a"), overflow, START);
    pool.look_up(&["#a"], |_, _| {});
    assert!(pool.bytes > 9000, "{}", pool.bytes);
}

#[test]
fn lookups_of_one_record_share_a_read_and_then_a_copy_with_or_without_ids() {
    for (length, ids) in [(30_000, &[][..]), (30_000, &[1]), (2000, &[])] {
        let (mut pool, at) = (pool(START), Pool::places("a")[0]);
        (0..2).for_each(|_| _ = calmly(&mut pool, &["a"]));
        for value in [1, 2].map(|byte| vec![byte; length]) {
            pool.put("a", Record { value: &value, ids, ..record("a") }, at, START);
            for reads in [1, 0] {
                let (lookups, trips) = pool.look_up(&["a"; 20], |_, _| {});
                assert!((0..20).all(|part| lookups.content(part).unwrap().unwrap().value == value));
                assert_eq!((pool.bytes as usize / length, trips), (reads, 2));
            }
        }
    }
}

#[test]
fn lookups_of_a_patched_hash_share_its_copy_whose_index_is_counted() {
    let (mut pool, at) = (pool(START), Pool::places("a")[0]);
    let hash = |count| FieldsBuf::names((0..count).map(u32::to_le_bytes)).into_bytes();
    let (old, new, record) = (hash(2000), hash(2001), Record { kind: Kind::Hash, ..record("a") });
    pool.put("a", Record { value: &old, ..record }, at, START);
    let base = pool.map.known_record(pool.slot_at(at), pool.map.version).unwrap();
    let patch = Patch::encode(base, None, &old, &new).unwrap();
    pool.put("a", Record { role: Role::Patch, value: &patch, ..record }, at, START);
    let taken = |pool: &Pool| pool.reader.as_ref().unwrap().copies().bytes();
    (0..3).for_each(|_| _ = pool.look_up(&["a"], |_, _| {}));
    let before = taken(&pool);
    let (lookups, _) = pool.look_up(&["a"; 20], |_, _| {});
    let value = |part| lookups.content(part).unwrap().unwrap().value;
    assert!(value(0) == new && (1..20).all(|part| std::ptr::eq(value(part), value(0))));
    assert!((0..20).all(|part| lookups.fields(part).unwrap().len() == 2001));
    pool.look_up(&["a"], |_, _| {});
    assert!(taken(&pool) > before);
}

#[test]
fn a_lookup_joins_no_read_of_a_record_that_has_been_replaced() {
    let (mut pool, at) = (pool(START), Pool::places("a")[0]);
    let mut reader = pool.reader.take().unwrap();
    for byte in [1, 2] {
        pool.put("a", Record { value: &[byte; 9000], ..record("a") }, at, START);
        let mut lookups = Lookups::new();
        lookups.push(b"a").unwrap();
        assert!(reader.submit(byte.into(), lookups, [pool.now, Moment::NEVER]).is_none());
        pool.round_trip(&mut reader);
    }
    pool.round_trip(&mut reader);
    let first_byte = |lookups: &Lookups| lookups.content(0).unwrap().unwrap().value[0];
    let found = reader.finished.iter().map(|it| (it.ticket, first_byte(&it.lookups)));
    assert_eq!(Vec::from_iter(found), [(1, 1), (2, 2)]);
}

#[test]
fn a_shared_read_goes_elsewhere_once_its_server_is_stuck_and_its_damage_leaves_all_open() {
    let long = Record { value: &[7; 9000], ..record("a") };
    for server in [0, 1] {
        let mut pool = pool(START);
        let offset = pool.put("a", long, Pool::places("a")[0], START);
        let stop = |pool: &mut Pool, trips| {
            pool.silent = Some(ServerId(server));
            pool.stuck = pool.silent.filter(|_| trips >= 3);
        };
        assert_eq!(pool.look_up(&["a"; 3], stop).0.unanswered(), 0);
        pool.reader.as_mut().unwrap().copies_mut().clear();
        pool.write(offset + 5000, b"x");
        assert_eq!(calmly(&mut pool, &["a"; 3]), (vec!["open"; 3], 2));
    }
}

#[test]
fn nothing_counts_without_the_stewards_lease() {
    let mut pool = pool(START);
    pool.is_leased = false;
    assert_eq!(calmly(&mut pool, &["a", "c"]), (vec!["open"; 2], 1));
}

#[test]
fn nothing_counts_if_the_lease_ends_or_a_freeze_shows_before_the_circle_is_back() {
    let changes: [fn(&mut Pool, usize); 2] = [
        |pool, _| pool.is_leased = false,
        |pool, _| pool.missed = std::time::Duration::from_millis(9),
    ];
    for change in changes {
        assert_eq!(shown(pool(START).look_up(&["a", "c"], change)), (vec!["open"; 2], 2));
    }
}

#[test]
fn a_lease_that_ends_takes_back_only_its_own_stewards_keys() {
    let (other, mut pool) = (Incarnation(2), pool(START));
    let shard = |key: &str| Fingerprint::of(key.as_bytes(), pool.map.settings.seed, 2).shard();
    let [own, far] = [0, 1]
        .map(|id| (0..).map(|nth| format!("k{nth}")).find(|key| shard(key).index() == id).unwrap());
    let mut row = pool.map.shards[0].clone();
    row.placement.steward = other;
    pool.map.shards.push(row);
    pool.map.settings.shards = 2;
    let is_open = [other, STEWARD].map(|steward| {
        pool.lapsing = Some(steward);
        pool.look_up(&[&own, &far], |_, _| {}).0.is_open(0)
    });
    assert_eq!(is_open, [false, true]);
}

#[test]
fn a_key_that_comes_again_costs_one_cell_until_it_changes() {
    let (mut pool, [home, overflow]) = (pool(START), Pool::places("a"));
    let cost = |pool: &mut Pool| (calmly(pool, &["a"]), pool.verbs - CIRCLE_VERBS);
    assert_eq!([(); 3].map(|_| cost(&mut pool).1), [2, 2, 1]);
    assert_eq!(pool.bytes, 32 + 3 * 8);
    pool.put("a", Record { value: b"other", ..record("a") }, home, START);
    let (lookups, _) = pool.look_up(&["a"], |_, _| {});
    assert_eq!(lookups.content(0).unwrap().unwrap().value, b"other");
    pool.set_slot(home, Slot::UNUSED);
    pool.put("a", record("a"), overflow, START);
    assert_eq!([(); 2].map(|_| cost(&mut pool).0), [(vec!["value"], 4), (vec!["value"], 2)]);
    pool.set_slot(overflow, Slot::UNUSED);
    assert_eq!(cost(&mut pool).0.0, ["absent"]);
}

#[test]
fn an_owner_spares_the_bucket_and_its_grant_the_question_too() {
    let mut pool = pool_by(Route::Owner, START + 1);
    pool.location = Some(Location::Granted(pool.slot_at(Pool::places("a")[0])));
    let cost = |pool: &mut Pool| {
        assert_eq!(calmly(pool, &["a"]), (vec!["value"], 2));
        (pool.fingerprints, pool.verbs - CIRCLE_VERBS)
    };
    assert_eq!([(); 3].map(|_| cost(&mut pool)), [(1, 1), (1, 1), (0, 0)]);
    assert_eq!(
        pool.reader.as_mut().unwrap().copies_mut().invalidate(Fingerprint::of(b"a", 0, 1)),
        1
    );
    pool.location = Some(Location::Absent);
    assert_eq!(calmly(&mut pool, &["a"]).0, ["absent"]);
}

#[test]
fn a_table_answers_for_an_owner_that_is_silent_or_does_not_know() {
    let mut pool = pool_by(Route::Owner, START);
    pool.location = Some(Location::Unknown);
    assert_eq!(calmly(&mut pool, &["a"]), (vec!["value"], 3));
    pool.location = None;
    assert_eq!(
        [(); 2].map(|_| calmly(&mut pool, &["b"])),
        [(vec!["value"], 4), (vec!["value"], 2)]
    );
}

#[test]
fn an_expired_key_is_absent_at_once_only_by_a_time_that_was_final_throughout() {
    type Change = fn(&mut Pool, usize);
    let finalize: Change = |pool, _| pool.map.passed.final_time = pool.map.passed.time;
    let forget: Change = |pool, _| {
        pool.map.passed = Passed { forgotten: pool.map.version.next(), ..Passed::default() };
    };
    let cases =
        [(9, finalize, "absent"), (8, finalize, "open"), (9, forget, "open"), (0, forget, "open")];
    for (final_time, meanwhile, expected) in cases {
        let mut pool = pool(START);
        let expiring = Record { expires: Some(UnixMillis(9)), ..record("a") };
        pool.put("a", expiring, Pool::places("a")[0], START);
        (pool.map.passed.time, pool.map.passed.final_time) =
            (UnixMillis(9), UnixMillis(final_time));
        assert_eq!(shown(pool.look_up(&["a", "b"], meanwhile)), (vec![expected, "value"], 2));
    }
}

#[test]
fn a_hash_loses_the_fields_that_have_expired_by_the_final_time() {
    let field = |name: &'static str, at: Option<u64>| Field {
        name: name.as_bytes(),
        value: b"1",
        expires: at.map(UnixMillis),
    };
    let stored = |fields: &[Field<'_>]| {
        let mut all = FieldsBuf::stored(fields.iter().filter_map(|it| it.expires).min(), 0);
        all.extend(fields.iter().copied());
        all.fields().as_bytes().to_vec()
    };
    let all = [field("x", Some(5)), field("y", Some(9)), field("z", None)];
    let cases = [
        (&all[..], [5, 8], Some(Some(stored(&all[1..])))),
        (&all[..], [9, 9], Some(Some(stored(&all[2..])))),
        (&all[..2], [9, 9], Some(None)),
        (&all[..], [5, 9], None),
    ];
    for (fields, [final_time, wall], expected) in cases {
        let (mut pool, value) = (pool(START), stored(fields));
        let hash = Record { kind: Kind::Hash, value: &value, ..record("a") };
        pool.put("a", hash, Pool::places("a")[0], START);
        (pool.map.passed.final_time, pool.wall) = (UnixMillis(final_time), UnixMillis(wall));
        let (lookups, _) = pool.look_up(&["a"], |_, _| {});
        let answer = || lookups.content(0).unwrap().map(|it| it.value.to_vec());
        assert_eq!((!lookups.is_open(0)).then(answer), expected);
    }
}

#[test]
fn an_unusual_key_costs_only_itself() {
    let cases: [fn(&mut Pool, u32); 6] = [
        |pool, at| pool.write(Pool::cell_offset(at), &[0; 32]),
        |pool, at| pool.write(Pool::cell_offset(at) + 9, &[0xAA]),
        |pool, at| _ = pool.put("a", record("another key"), at, START),
        |pool, at| _ = pool.put("a", Record { value: &[0; 50_000], ..record("a") }, at, START),
        |pool, at| {
            let offset = pool.put("a", record("a"), at, START);
            pool.write(offset + 25, b"x");
        },
        |pool, at| {
            pool.put("a", Record { expires: Some(UnixMillis(9)), ..record("a") }, at, START);
            pool.wall = UnixMillis(9);
        },
    ];
    for (nth, spoil) in cases.into_iter().enumerate() {
        let mut pool = pool(START);
        spoil(&mut pool, Pool::places("a")[0]);
        assert_eq!(calmly(&mut pool, &["a", "b"]), (vec!["open", "value"], 2), "case {nth}");
    }
}

#[test]
fn a_link_with_no_room_is_asked_for_no_large_record() {
    let mut pool = pool(START);
    pool.put("a", Record { value: &[0; 5000], ..record("a") }, Pool::places("a")[0], START);
    for (room, is_open) in [(0, true), (1000, false)] {
        pool.room = room;
        let (lookups, _) = pool.look_up(&["a", "b"], |_, _| {});
        assert_eq!([0, 1].map(|part| lookups.is_open(part)), [is_open, false]);
    }
}

#[test]
fn a_reader_that_is_held_back_begins_no_key_but_ends_those_begun() {
    let mut pool = pool(START);
    let mut reader = pool.reader.take().unwrap();
    for (ticket, key) in [(1, "a"), (2, "b")] {
        let mut lookups = Lookups::new();
        lookups.push(key.as_bytes()).unwrap();
        assert!(reader.submit(ticket, lookups, [pool.now, Moment::NEVER]).is_none());
        pool.round_trip(&mut reader);
        reader.hold_back(true);
    }
    for ticket in [1, 2] {
        (0..3).for_each(|_| pool.round_trip(&mut reader));
        assert!(!reader.wants_round());
        let finished = reader.finished.drain(..).map(|it| (it.ticket, it.lookups.unanswered()));
        assert_eq!(Vec::from_iter(finished), [(ticket, 0)]);
        reader.hold_back(false);
    }
}

#[test]
fn reads_go_elsewhere_once_their_server_is_stuck() {
    for (server, from) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        let mut pool = pool(START);
        let stop = |pool: &mut Pool, trips| {
            pool.silent = (trips >= from).then_some(ServerId(server));
            pool.stuck = pool.silent.filter(|_| trips >= 3);
        };
        stop(&mut pool, 0);
        let (answers, trips) = shown(pool.look_up(&["a", "b", "c"], stop));
        assert_eq!(answers, ["value", "value", "absent"]);
        assert!((5..=6).contains(&trips), "{trips}");
    }
}

#[test]
fn reads_wait_for_a_stuck_server_while_the_budget_is_spent() {
    let mut pool = pool(START);
    (pool.silent, pool.is_budget_spent) = (Some(ServerId(0)), true);
    let stop = |pool: &mut Pool, trips| {
        pool.stuck = pool.silent.filter(|_| trips >= 3);
        pool.is_budget_spent = trips < 10;
    };
    let (answers, trips) = shown(pool.look_up(&["a", "b", "c"], stop));
    assert_eq!(answers, ["value", "value", "absent"]);
    assert!(trips > 10, "{trips}");
}

#[test]
fn a_deadline_takes_back_the_answers_that_no_circle_has_borne_out() {
    let mut pool = pool(START);
    pool.silent = Some(ServerId(2));
    assert_eq!(calmly(&mut pool, &["a", "c"]), (vec!["open"; 2], 20));
}

#[test]
fn a_batch_that_waits_for_one_key_has_drafts_with_the_answers_of_the_others() {
    let mut pool = pool(START + 2);
    pool.post(START + 1);
    pool.location = Some(Location::Unknown);
    let (_, trips) = calmly(&mut pool, &["a", "b"]);
    let expected = (2..trips).map(|trip| (vec!["open", "value"], trip));
    assert_eq!(Vec::from_iter(pool.drafts.into_iter().map(shown)), Vec::from_iter(expected));
}

#[test]
fn a_draft_has_no_answer_that_no_circle_has_borne_out() {
    let mut pool = pool(START);
    pool.silent = Some(ServerId(2));
    calmly(&mut pool, &["a", "c"]);
    assert_eq!(pool.drafts.iter().map(|(draft, _)| draft.unanswered()).min(), Some(2));
}

#[test]
fn an_answer_has_its_slots_version_by_either_route() {
    for route in [Route::Table, Route::Owner] {
        let mut pool = pool_by(route, START + 1);
        pool.post(START + 2);
        let [old, new] = [1, 2].map(|step| {
            pool.put("a", record("a"), Pool::places("a")[0], START + step);
            pool.location = Some(Location::At(pool.slot_at(Pool::places("a")[0])));
            pool.look_up(&["a"], |_, _| {}).0.version(0)
        });
        let taken_back = pool.look_up(&["a"], |pool, _| pool.is_leased = false).0.version(0);
        assert!(old != new && old.later(new) == Some(new) && old.later(taken_back).is_none());
    }
}

#[test]
fn the_length_of_a_long_value_takes_only_the_start_of_its_record() {
    let (mut pool, at) = (pool(START), Pool::places("a")[0]);
    let long = Record { value: &[7; 9000], expires: Some(UnixMillis(9)), ..record("a") };
    let offset = pool.put("a", long, at, START);
    let (lookups, trips) = pool.look_up(&["#a", "#b"], |_, _| {});
    assert_eq!(([0, 1].map(|part| lookups.value_length(part)), trips), ([9000, 5], 2));
    assert!(pool.bytes < 1000 && lookups.content(0).unwrap().unwrap().expires == long.expires);
    pool.write(offset + 20, b"x");
    assert_eq!(calmly(&mut pool, &["#a"]).0, ["open"], "damaged");
    pool.put("a", Record { key: b"c", ..long }, at, START);
    assert_eq!(calmly(&mut pool, &["#a"]).0, ["open"], "another key's");
    pool.put("a", long, at, START);
    pool.wall = UnixMillis(9);
    assert_eq!(calmly(&mut pool, &["#a"]).0, ["open"], "expired");
}
