use hotshard_format::fields::{Field, FieldsBuf};
use hotshard_format::write::WriteId;
use proptest::collection::vec;
use proptest::prelude::*;

use super::tests::TERMS;
use super::*;

fn put_fields(fields: FieldsBuf, expiry: Expiry) -> Write {
    Write::PutFields { fields, expiry, if_key: None, if_fields: None }
}

fn expire_fields(names: FieldsBuf, expiry: Expiry) -> Write {
    Write::ExpireFields { names, expiry, guard: ExpiryGuard::default() }
}

proptest! {
    #[test]
    fn a_write_of_one_field_does_the_same_without_a_table(
        stored in proptest::collection::btree_map("[ab]{0,3}", ("[1-9]{1,2}|a{0,600}", 0..5u64), 1..9),
        (name, value, time) in ("[ab]{0,3}", "1{0,200}", 0..5u64),
        (action, spare) in (0..7, 0..100usize),
    ) {
        let expiry = |time| (time > 2).then_some(UnixMillis(time));
        let fields = stored.iter().map(|(name, (value, time))| {
            Field { name: name.as_bytes(), value: value.as_bytes(), expires: expiry(*time) }
        });
        let mut hash = FieldsBuf::stored(fields.clone().filter_map(|it| it.expires).min(), 0);
        hash.extend(fields);
        let given = Field { name: name.as_bytes(), value: value.as_bytes(), expires: expiry(time) };
        let write = match action {
            0 => Write::IncrementField { name: name.into(), by: 5 },
            1 => Write::IncrementFieldFloat { name: name.into(), by: "0.5".into() },
            4 => Write::DeleteFields(FieldsBuf::names([name])),
            5.. => {
                let (fields, if_fields) = ([given].into_iter().collect(), (action == 6).then_some(spare % 2 == 0));
                Write::PutFields { fields, expiry: given.expires.map_or(Expiry::Never, Expiry::At), if_key: None, if_fields }
            }
            _ => Write::SetFields { fields: [given].into_iter().collect(), replace: action == 2 },
        };
        let value = hash.fields().as_bytes();
        let terms = Terms { room: (value.len() + spare).saturating_sub(3), ..TERMS };
        let mut state = State::from(Content { kind: Kind::Hash, value, expires: None });
        let mut twin = state.clone();
        twin.table().unwrap();
        prop_assert_eq!(state.apply(write.clone(), terms), twin.apply(write, terms));
        prop_assert_eq!((state.content(), state.changed), (twin.content(), twin.changed));
        prop_assert!(!state.changed || !matches!(state.value, Some(Value::Table(_))));
    }

    #[test]
    fn a_record_has_the_live_fields_and_says_when_the_first_ends(
        steps in vec((0..5, vec(any::<[u8; 1]>(), 0..120), 0..8u64), 1..20),
    ) {
        let (mut state, mut twin) = (State::default(), Vec::<([u8; 1], Option<UnixMillis>)>::new());
        for (now, (action, names, millis)) in (1..).map(UnixMillis).zip(steps) {
            let terms = Terms { wall: NotAhead(now), from: NotBehind(now), ..TERMS };
            let expires = (millis < 7).then_some(UnixMillis(now.0 + millis));
            let (given, expiry) = (FieldsBuf::names(&names), expires.map_or(Expiry::Never, Expiry::At));
            let is_live = |(_, at): &(_, Option<UnixMillis>)| at.is_none_or(|at| at > now);
            assert_eq!(state.expire(terms.wall), !twin.iter().all(is_live));
            twin.retain(is_live);
            for name in names {
                match (action, twin.iter().position(|field| field.0 == name)) {
                    (0, Some(at)) => _ = twin.remove(at),
                    (_, Some(at)) => twin[at].1 = expires,
                    (2.., None) => twin.push((name, expires)),
                    _ => {}
                }
            }
            twin.retain(is_live);
            let write = match action {
                0 => Write::DeleteFields(given),
                1 => expire_fields(given, expiry),
                _ => put_fields(given, expiry),
            };
            state.apply(write, terms).unwrap();
            let record = state.record(b"key").unwrap_or_default();
            let expected = twin.iter().map(|(name, at)| Field { name, value: b"", expires: *at });
            assert!(Fields::new(record.value).entries().eq(expected));
            assert_eq!(Fields::new(record.value).is_whole(), record.kind == Kind::Hash);
            assert_eq!(record.first_expiry(), twin.iter().filter_map(|field| field.1).min());
            assert_eq!(record.value.len(), state.value_length());
            if action == 2 && !twin.is_empty() {
                state.value = Some(Value::Bytes(record.value.to_vec().into()));
            }
        }
    }
}

#[test]
fn times_that_a_hash_has_no_room_for_change_nothing() {
    let (mut state, names) = (State::default(), FieldsBuf::names(["a", "b"]));
    state.apply(put_fields(names.clone(), Expiry::Never), TERMS).unwrap();
    let (write, room) = (expire_fields(names.clone(), Expiry::AfterMillis(9)), 6 + 3 * MARK_BYTES);
    assert_eq!(
        state.apply(write.clone(), Terms { room: room - 1, ..TERMS }),
        Err(Error::ValueTooLong)
    );
    assert_eq!(state.content().unwrap().fields(), Ok(names.fields()));
    assert!(state.apply(write, Terms { room, ..TERMS }).unwrap().applied);
}

#[test]
fn budgets_in_fields_are_charged_together_and_once() {
    let mut state = State::default();
    let budgets = FieldsBuf::from_iter([("all", "100"), ("day", "10"), ("name", "x")]);
    state.apply(put_fields(budgets, Expiry::AfterMillis(9)), TERMS).unwrap();
    for (id, names, amount, expected) in [
        ("a", &["all", "day"][..], 7, Ok((true, vec![93, 3]))),
        ("b", &["all", "day"], 7, Ok((false, vec![93, 3]))),
        ("c", &["day", "day"], 2, Ok((false, vec![3, 3]))),
        ("d", &["all", "none"], 0, Ok((false, vec![93, 0]))),
        ("e", &["all", "name"], 1, Err(Error::FieldNotAnInteger)),
        ("f", &["day", "all", "day"], 1, Ok((true, vec![1, 92, 1]))),
        ("a", &["all", "day"], 1, Ok((true, vec![93, 3]))),
        ("b", &["all", "day"], 1, Ok((false, vec![93, 3]))),
        ("e", &["all", "day"], 1, Err(Error::FieldNotAnInteger)),
        ("a", &["all"], 1, Err(Error::IdReused)),
        ("a", &["all", "day", "all"], 1, Err(Error::IdReused)),
        ("g", &["all", "day"], u64::MAX, Ok((false, vec![92, 1]))),
    ] {
        let amounts = names.iter().map(|&name| (name.into(), amount)).collect();
        let write = Write::SpendFieldsOnce { amounts, id: WriteId::new(id).unwrap() };
        let found = state.apply(write, TERMS).map(|it| (it.applied, it.numbers().collect()));
        assert_eq!(found, expected, "{id} {names:?}");
    }
    let fields = state.content().unwrap().fields().unwrap();
    assert!(fields.entries().all(|field| field.expires == Some(UnixMillis(10))));
}

#[test]
fn a_cap_that_is_reached_is_left_alone() {
    let mut state = State::default();
    let seen = [(1, 4), (2, 2), (3, 2), (4, i64::MAX), (5, 1), (3, 2), (2, 2)].map(|(id, by)| {
        let (id, expiry) = (WriteId::new([id]).unwrap(), Expiry::AfterMillis(id.into()));
        let outcome = state.apply(Write::IncrementUpTo { by, most: 3, id, expiry }, TERMS).unwrap();
        (u8::from(outcome.applied), outcome.number)
    });
    assert_eq!(seen, [(0, 0), (1, 2), (0, 2), (0, 2), (1, 3), (0, 2), (1, 2)]);
    assert_eq!((state.counter(), state.expires), (Ok(3), Some(UnixMillis(3))));
}
