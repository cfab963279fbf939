use hotshard_context::testing::slow_clock;
use hotshard_format::MAX_STEPS;
use hotshard_format::fields::FieldsBuf;
use hotshard_format::write::WriteId;
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

pub(super) const TERMS: Terms = Terms {
    wall: NotAhead(UnixMillis(1)),
    from: NotBehind(UnixMillis(1)),
    until: Until::NEVER,
    room: 2 * MAX_VALUE,
    turn: Turn::UNTIMED,
};

#[test]
fn an_expiry_that_only_the_map_has_passed_is_refused_and_not_lost() {
    let (wall, from) = (NotAhead(UnixMillis(9000)), NotBehind(UnixMillis(1000)));
    let outcome = |expiry| {
        let (mut state, value, condition) = (State::default(), "v".into(), Condition::Always);
        let put = Write::Put { value, condition, expiry, return_old: false };
        let result = state.apply(Write::Atomic(vec![put]), Terms { wall, from, ..TERMS });
        result.map(|_| state.content().map(|content| content.expires))
    };
    assert_eq!(outcome(Expiry::At(UnixMillis(5000))), Err(Error::TryAgain));
    assert_eq!(outcome(Expiry::AfterMillis(500)), Err(Error::TryAgain));
    assert_eq!(outcome(Expiry::AfterMillis(9000)), Ok(Some(Some(UnixMillis(10_000)))));
    assert_eq!(outcome(Expiry::At(UnixMillis(900))), Ok(None));
    assert_eq!(outcome(Expiry::Never), Ok(Some(None)));
}

fn holding(value: &str, expires: Option<u64>) -> State<'_> {
    Content { kind: Kind::String, value: value.as_bytes(), expires: expires.map(UnixMillis) }.into()
}

fn put(value: &str, condition: Condition, return_old: bool) -> Write {
    Write::Put { value: value.into(), condition, expiry: Expiry::Never, return_old }
}

fn set(fields: &[(&str, &str)], replace: bool) -> Write {
    Write::SetFields { fields: fields.iter().copied().collect(), replace }
}

fn profile() -> State<'static> {
    let mut state = State::default();
    let fields = FieldsBuf::from_iter([("age", "6"), ("city", "Oslo"), ("age", "7")]);
    let write =
        Write::PutHash { fields, condition: Condition::Always, expiry: Expiry::AfterMillis(9) };
    state.apply(write, TERMS).unwrap();
    State { changed: false, ..state }
}

fn shown(state: &State<'_>) -> String {
    format!("{:?}", state.content().unwrap().fields().unwrap())
}

#[test]
fn a_budget_is_never_overdrawn() {
    let mut state = holding("10", None);
    let results = [7, 7, u64::MAX, 3].map(|amount| state.apply(Write::Spend(amount), TERMS));
    let seen = results.map(|result| result.map(|outcome| (outcome.applied, outcome.number)));
    assert_eq!(seen, [Ok((true, 3)), Ok((false, 3)), Ok((false, 3)), Ok((true, 0))]);
}

#[test]
fn a_counter_knows_its_length_before_it_is_printed() {
    for number in [0, 9, 10, -1, -10, 99_999, i64::MIN, i64::MAX] {
        let (mut state, text) = (State::default(), number.to_string());
        state.apply(Write::Increment(number), TERMS).unwrap();
        assert_eq!(
            (state.value_length(), state.content()),
            (text.len(), holding(&text, None).content())
        );
    }
}

#[test]
fn a_failed_increment_changes_nothing() {
    for (value, error) in [("007", Error::NotAnInteger), ("9223372036854775807", Error::Overflow)] {
        let mut state = holding(value, None);
        assert_eq!(state.apply(Write::Increment(1), TERMS), Err(error));
        assert!(!state.changed);
    }
}

#[test]
fn a_deleted_key_leaves_no_expiry_behind() {
    let mut state = holding("1", Some(50));
    state.apply(Write::Delete { return_old: false }, TERMS).unwrap();
    state.apply(Write::Increment(1), TERMS).unwrap();
    assert_eq!(state.content(), holding("1", None).content());
}

#[test]
fn an_increment_with_an_id_sets_the_expiry_only_of_a_new_key() {
    let mut state = State::default();
    for (id, millis) in [("a", 10), ("b", 500)] {
        let (id, expiry) = (WriteId::new(id).unwrap(), Expiry::AfterMillis(millis));
        state.apply(Write::IncrementOnce { by: 1, id, expiry }, TERMS).unwrap();
    }
    assert_eq!(state.content(), holding("2", Some(11)).content());
}

#[test]
fn fields_change_one_by_one_and_the_last_takes_the_key_with_it() {
    let mut state = profile();
    let increment = |name: &str, by| Write::IncrementField { name: name.into(), by };
    for (write, expected) in [
        (set(&[("city", "Lima"), ("pet", "cat")], true), Ok(1)),
        (set(&[("city", "Rome")], false), Ok(0)),
        (increment("age", 2), Ok(9)),
        (increment("age", i64::MAX), Err(Error::Overflow)),
        (increment("pet", 1), Err(Error::FieldNotAnInteger)),
        (increment("clicks", -1), Ok(-1)),
        (Write::DeleteFields(FieldsBuf::names(["pet", "pet", "car"])), Ok(1)),
    ] {
        assert_eq!(state.apply(write, TERMS).map(|outcome| outcome.number), expected);
    }
    assert_eq!(shown(&state), r#"{"age": "9", "city": "Lima", "clicks": "-1"}"#);
    assert_eq!(state.expires, Some(UnixMillis(10)));
    state.apply(Write::DeleteFields(FieldsBuf::names(["age", "city", "clicks"])), TERMS).unwrap();
    assert_eq!((state.content(), state.expires), (None, None));
}

#[test]
fn a_write_for_the_other_kind_changes_nothing() {
    let for_strings = [
        put("1", Condition::Always, true),
        put("1", Condition::Equals("1".into()), false),
        Write::Delete { return_old: true },
        Write::DeleteIfEquals("1".into()),
        Write::Increment(1),
        Write::Spend(0),
        Write::IncrementFloat("1".into()),
        Write::GetAndExpire(Expiry::Never),
    ];
    let for_hashes = [
        set(&[("a", "1")], true),
        Write::DeleteFields(FieldsBuf::names(["a"])),
        Write::GetFields(FieldsBuf::names(["a"])),
        Write::IncrementField { name: "a".into(), by: 1 },
    ];
    for (before, writes) in [(profile(), &for_strings[..]), (holding("1", None), &for_hashes[..])] {
        for write in writes {
            let mut state = before.clone();
            assert_eq!(state.apply(write.clone(), TERMS), Err(Error::WrongType), "{write:?}");
            assert_eq!((state.content(), state.changed), (before.content(), false));
        }
    }
    let mut state = profile();
    assert_eq!(state.apply(put("1", Condition::Present, false), TERMS).unwrap().kind, Kind::Hash);
    assert_eq!(state.content(), holding("1", None).content());
}

#[test]
fn a_hash_cannot_outgrow_a_value() {
    let (mut state, half) = (State::default(), "x".repeat(MAX_VALUE / 2));
    state.apply(set(&[("a", &half)], true), TERMS).unwrap();
    assert_eq!(state.apply(set(&[("b", &half)], true), TERMS), Err(Error::ValueTooLong));
    assert_eq!(state.table().unwrap().count(), 1);
}

#[test]
fn each_step_of_a_list_sees_the_last_and_has_its_own_result() {
    let mut state = State::default();
    let steps = vec![
        Write::Increment(5),
        set(&[("a", "1")], true),
        Write::GetAndExpire(Expiry::AfterMillis(9)),
        Write::DeleteIfEquals("4".into()),
        Write::Describe,
    ];
    let outcome = state.apply(Write::Atomic(steps), TERMS).unwrap();
    let seen: Vec<_> =
        outcome.steps().map(|step| step.map(|it| (it.applied, it.number, it.old))).collect();
    let expected = [
        Ok((true, 5, None)),
        Err(Error::WrongType),
        Ok((true, 0, Some("5".into()))),
        Ok((false, 0, None)),
        Ok((false, 10, None)),
    ];
    assert_eq!(seen, expected);
    assert_eq!((state.content(), state.changed), (holding("5", Some(10)).content(), true));
}

#[test]
fn a_list_that_returns_too_much_or_takes_too_long_changes_nothing() {
    let long = "x".repeat(MAX_VALUE / 2);
    let slow = Terms { turn: Turn::timed_by(slow_clock), ..TERMS };
    for (step, times, terms, error) in [
        (Write::Inspect, 3, TERMS, Error::ListTooLong),
        (Write::Describe, MAX_STEPS - 1, slow, Error::TryAgain),
    ] {
        let mut state = profile();
        let steps = [vec![set(&[("a", &long)], true)], vec![step; times]].concat();
        assert_eq!(state.apply(Write::Atomic(steps), terms), Err(error));
        assert_eq!((state.content(), state.changed), (profile().content(), false));
    }
}

#[test]
fn the_longest_list_goes_through_the_largest_hash_once() {
    let stored = FieldsBuf::from_iter((0..100_000).map(|nth| (nth.to_string(), "1"))).into_bytes();
    let step = |nth: usize| match (nth % 4, nth.to_string()) {
        (0, name) => set(&[(&name, "2")], true),
        (1, name) => Write::DeleteFields(FieldsBuf::names([name])),
        (2, name) => Write::GetFields(FieldsBuf::names([name])),
        (_, name) => Write::IncrementField { name: name.into(), by: 1 },
    };
    let mut state = State::from(Content { kind: Kind::Hash, value: &stored, expires: None });
    let outcome = state.apply(Write::Atomic((0..MAX_STEPS).map(step).collect()), TERMS).unwrap();
    assert_eq!(outcome.steps().flatten().filter(|it| it.applied).count(), MAX_STEPS / 4 * 3);
    assert!(state.work < 2 * TABLE_WORK * stored.len());
}

#[test]
fn the_last_of_many_fields_keep_their_order_as_the_others_go() {
    let all = |range: std::ops::Range<u32>| FieldsBuf::names(range.map(|nth| nth.to_string()));
    let stored = all(0..100_000).into_bytes();
    let mut state = State::from(Content { kind: Kind::Hash, value: &stored, expires: None });
    assert_eq!(state.apply(Write::DeleteFields(all(1..99_999)), TERMS).unwrap().number, 99_998);
    state.apply(set(&[("7", "a"), ("0", "b")], true), TERMS).unwrap();
    assert_eq!(shown(&state), r#"{"0": "b", "99999": "", "7": "a"}"#);
}

#[test]
fn a_float_is_read_anew_whenever_the_value_changes() {
    let add = |by: &str| Write::IncrementFloat(by.into());
    let mut state = holding("x", None);
    for (write, expected) in [
        (add("1"), Err(Error::NotAFloat)),
        (put("1.5", Condition::Always, false), Ok(None)),
        (add("inf"), Err(Error::NotFinite)),
        (add("1"), Ok(Some("2.5"))),
        (add("1"), Ok(Some("3.5"))),
        (add("y"), Err(Error::NotAFloat)),
        (Write::Delete { return_old: false }, Ok(None)),
        (set(&[("a", "1")], true), Ok(None)),
        (add("1"), Err(Error::WrongType)),
        (Write::DeleteFields(FieldsBuf::names(["a"])), Ok(None)),
        (add("1"), Ok(Some("1"))),
    ] {
        let found = state.apply(write, TERMS).map(|outcome| outcome.old);
        assert_eq!(found, expected.map(|old| old.map(Vec::from)));
    }
}

proptest! {
    /// The twin goes through the whole encoded hash for each write.
    #[test]
    fn a_table_keeps_the_fields_that_a_list_would(
        steps in vec((0..6, vec((vec(0u8..4, 0..5), vec(any::<u8>(), 0..200)), 0..60)), 1..20),
        room in 0..12_000usize,
    ) {
        let (mut state, mut twin) = (State::default(), FieldsBuf::new());
        for (action, pairs) in steps {
            let (given, before) = (FieldsBuf::from_iter(pairs), twin.clone());
            let (fields, named, before) = (given.clone(), given.fields(), before.fields());
            let (write, after) = match action {
                0 => (Write::DeleteFields(fields), before.select(named, false)),
                1 => (Write::GetFields(fields), before.into()),
                2 => {
                    let (condition, expiry) = (Condition::Always, Expiry::Never);
                    (Write::PutHash { fields, condition, expiry }, FieldsBuf::new().fields().with(named, true).0)
                }
                _ => (Write::SetFields { fields, replace: action > 3 }, before.with(named, action > 3).0),
            };
            let result = state.apply(write, Terms { room, ..TERMS });
            let sets = action > 2 && (after != twin || action > 3 && !named.is_empty());
            if sets && after.fields().as_bytes().len() > room {
                assert_eq!(result, Err(Error::ValueTooLong));
                continue;
            }
            let outcome = result.unwrap();
            match action {
                1 => assert_eq!(outcome.old, Some(before.select(named, true).into_bytes())),
                2 => {}
                _ => assert_eq!(outcome.number as usize, before.len().abs_diff(after.fields().len())),
            }
            twin = after;
            let expected = Some(twin.fields().as_bytes()).filter(|bytes| !bytes.is_empty());
            assert_eq!(state.content().map(|content| content.value), expected);
            assert_eq!(state.value_length(), twin.fields().as_bytes().len());
        }
    }
}

#[test]
fn in_a_crowded_pool_only_what_would_grow_is_refused() {
    let (long, longer) = ("x".repeat(100), "x".repeat(101));
    let always = |value: &str| put(value, Condition::Always, false);
    let spend = Write::SpendOnce { amount: 1, id: WriteId::new(b"bid").unwrap() };
    for (mut state, write, passes) in [
        (holding("9", None), spend, true),
        (holding("9", None), Write::Increment(1_000_000), true),
        (holding("9", None), always("9000000000"), true),
        (holding(&long, None), always(&long), true),
        (holding(&long, None), Write::Delete { return_old: false }, true),
        (profile(), set(&[("city", "Rome")], true), true),
        (profile(), set(&[("city", &long)], true), false),
        (holding(&long, None), always(&longer), false),
        (State::default(), always(""), false),
        (State::default(), Write::Increment(1), false),
    ] {
        let (before, result) = (state.clone(), state.apply_unless_it_grows(write.clone(), TERMS));
        assert_eq!(result.err(), (!passes).then_some(Error::OutOfMemory), "{write:?}");
        assert!(
            passes == state.changed && (passes || state.content() == before.content()),
            "{write:?}"
        );
    }
}

#[test]
fn a_list_that_would_return_more_than_its_own_limit_changes_nothing() {
    let list =
        |most| Write::Atomic(vec![Write::ReturnAtMost(most), put("new", Condition::Always, true)]);
    let old = "old".repeat(100);
    let mut state = holding(&old, None);
    assert_eq!((state.apply(list(300), TERMS), state.changed), (Err(Error::ListTooLong), false));
    assert!(state.apply(list(400), TERMS).unwrap().applied);
}

#[test]
fn a_list_that_only_repeats_and_reads_needs_no_room() {
    let spend = |id| Write::SpendOnce { amount: 1, id: WriteId::new([id]).unwrap() };
    let list =
        |id| Write::Atomic(vec![Write::ReturnAtMost(1000), spend(1), spend(id), Write::Inspect]);
    let mut state = holding("9", None);
    assert!(state.would_store(&list(2)));
    state.apply(list(2), TERMS).unwrap();
    assert!(!state.would_store(&list(2)) && state.would_store(&list(3)));
    state.changed = false;
    state.apply(list(2), TERMS).unwrap();
    assert!(!state.changed);
}

#[test]
fn an_id_that_is_used_for_another_kind_of_write_changes_nothing_alone_or_in_a_list() {
    let id = WriteId::new(b"bid").unwrap();
    let add = |by| Write::IncrementOnce { by, id, expiry: Expiry::Never };
    let kinds = [Write::SpendOnce { amount: 5, id }, add(5), add(-5)];
    for first in &kinds {
        for other in kinds.iter().filter(|it| *it != first) {
            let mut state = holding("100", None);
            let list = Write::Atomic(vec![first.clone(), other.clone(), first.clone()]);
            let results = Vec::from_iter(state.apply(list, TERMS).unwrap().steps());
            assert_eq!(results, [results[0].clone(), Err(Error::IdReused), results[0].clone()]);

            let before = State { changed: false, ..state };
            let mut state = before.clone();
            assert_eq!(state.apply(other.clone(), TERMS), Err(Error::IdReused));
            assert_eq!((state.changed, state.record(b"k")), (false, before.record(b"k")));
            let left = results[0].as_ref().unwrap().number.to_string();
            assert_eq!(state.content().unwrap().value, left.as_bytes());
        }
    }
}

#[test]
fn no_write_is_noted_at_more_length_than_it_says() {
    let names = Vec::from_iter((0..500).map(|nth| format!("{nth:0200}")));
    let timed = |at| {
        let expires = Some(UnixMillis(at));
        let field = |name| Field { name, value: b"", expires };
        FieldsBuf::from_iter(names.iter().map(|name| field(name.as_bytes())))
    };
    let (plain, id) = (FieldsBuf::names(&names), WriteId::new([7; 64]).unwrap());
    let (expiry, guard) = (Expiry::At(UnixMillis(u64::MAX / 2)), ExpiryGuard::default());
    let put_fields =
        |fields, expiry| Write::PutFields { fields, expiry, if_key: None, if_fields: None };
    let budgets = FieldsBuf::from_iter(names.iter().map(|name| (name, i64::MAX.to_string())));
    let writes = [
        Write::Delete { return_old: false },
        put(&names.concat(), Condition::Always, false),
        Write::IncrementOnce { by: i64::MIN, id, expiry },
        Write::IncrementFloat("1e4900".into()),
        Write::IncrementFieldFloat { name: "f".into(), by: "1e4900".into() },
        Write::PutHash { fields: timed(1), condition: Condition::Always, expiry },
        Write::SetFields { fields: timed(1), replace: false },
        Write::SetFields { fields: timed(1), replace: true },
        put_fields(budgets, expiry),
        put_fields(plain.clone(), Expiry::Keep),
        put_fields(plain.clone(), Expiry::At(UnixMillis(1))),
        Write::DeleteFields(plain.clone()),
        Write::ExpireFields { names: plain.clone(), expiry: Expiry::Never, guard },
        Write::GetAndExpireFields { names: plain, expiry: Expiry::AfterMillis(9) },
        Write::SpendFieldsOnce { amounts: vec![(names[0].clone().into(), 1); 500], id },
    ];
    for (first, second) in (0..writes.len()).flat_map(|a| (0..writes.len()).map(move |b| (a, b))) {
        let mut state = State::default();
        _ = state.apply(writes[first].clone(), TERMS);
        state.notes = Some(Notes::default());
        _ = state.apply(writes[second].clone(), TERMS);
        let (noted, most) = (state.notes.unwrap().length(), writes[second].most_noted());
        assert!(noted <= most, "write {second} after {first}: {noted} > {most}");
    }
}
