//! The write that stores a row, and what that leaves in its key.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hotshard_client::{
    Condition, Expiry, ExpiryGuard, Fields, FieldsBuf, Kind, Members, UnixMillis, Write,
};
use hotshard_format::ids::MapVersion;
use hotshard_format::record::Content;

use crate::files::Row;

/// How far a steward's clock may be ahead of the load's before its expiry times are taken for a client's.
const AHEAD_MILLIS: u64 = 1000;

/// An old row is from before a loss, so no ledger may take it for news.
pub fn write(row: &Row, if_absent: bool, old_since: Option<MapVersion>) -> Write {
    let Row { kind, ref value, expiry, .. } = *row;
    let condition = match old_since {
        Some(since) => Condition::Unguarded { since, if_absent },
        None if if_absent => Condition::Absent,
        None => Condition::Always,
    };
    match kind {
        _ if if_absent || !row.merges && !row.deletes() => {
            Write::put_any(kind, value, condition, expiry)
        }
        _ if row.deletes() => Write::Delete { return_old: false },
        // Asking for the old value makes a put fail on another kind.
        Kind::String => {
            let put = Write::Put { value: value.to_vec(), condition, expiry, return_old: true };
            Write::Atomic(vec![Write::AllOrNone, put])
        }
        Kind::Hash => merge(row, old_since),
        Kind::Set => as_one(vec![Write::AddMembers(Members::new(value).into())], expiry, old_since),
    }
}

/// Sets the fields in one change. The key and each field keep their expiry unless the row states it.
fn merge(row: &Row, old_since: Option<MapVersion>) -> Write {
    let (given, expiry, states_expiry) = (Fields::new(&row.value), row.expiry, row.states_expiry());
    let [plain, timed]: [FieldsBuf; 2] = [false, true]
        .map(|is_timed| given.entries().filter(|it| states_expiry(it) == is_timed).collect());
    let put =
        Write::PutFields { fields: plain, expiry: Expiry::Keep, if_key: None, if_fields: None };
    let set =
        (!timed.fields().is_empty()).then_some(Write::SetFields { fields: timed, replace: true });
    as_one([put].into_iter().chain(set).collect(), expiry, old_since)
}

/// One write that does all the `steps` and gives the key this expiry, or does nothing.
fn as_one(mut steps: Vec<Write>, expiry: Expiry, old_since: Option<MapVersion>) -> Write {
    if expiry != Expiry::Keep {
        steps.push(Write::Expire { expiry, guard: ExpiryGuard::default() });
    }
    steps.extend(old_since.map(Write::Unguarded));
    if steps.len() == 1 {
        return steps.remove(0);
    }
    steps.insert(0, Write::AllOrNone);
    Write::Atomic(steps)
}

/// Whether the row deletes its key, or has only what has expired by `now`.
pub fn leaves_nothing(row: &Row, now: UnixMillis) -> bool {
    let mut fields = Fields::new(&row.value).entries();
    matches!(row.expiry, Expiry::At(at) if at <= now)
        || row.kind == Kind::Hash && fields.all(|field| field.expires.is_some_and(|at| at <= now))
}

/// Whether a key that is `live` now is just as the row would have left it at some time `during` the load.
pub fn shows(row: &Row, live: Option<Content<'_>>, during: RangeInclusive<UnixMillis>) -> bool {
    let (began, now) = during.into_inner();
    let Some(live) = live else { return leaves_nothing(row, now) };
    let has_expiry = match row.expiry {
        Expiry::Keep => true,
        Expiry::Never => live.expires.is_none(),
        Expiry::At(at) => live.expires == Some(at),
        Expiry::AfterMillis(millis) => live
            .expires
            .is_some_and(|at| (began.0 + millis..=now.0 + millis + AHEAD_MILLIS).contains(&at.0)),
    };
    let has_fields = || {
        let states_expiry = row.states_expiry();
        let mut held =
            BTreeMap::from_iter(Fields::new(live.value).entries().map(|it| (it.name, it)));
        let has_all =
            Fields::new(&row.value).entries().all(|field| match held.remove(field.name) {
                Some(held) if row.merges && !states_expiry(&field) => held.value == field.value,
                Some(held) => (held.value, held.expires) == (field.value, field.expires),
                None => field.expires.is_some_and(|at| at <= now),
            });
        has_all && (row.merges || held.is_empty())
    };
    has_expiry
        && live.kind == row.kind
        && if row.kind.has_parts() { has_fields() } else { live.value == &*row.value }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(kind: Kind, value: &[u8], expiry: Expiry) -> Row<'_> {
        Row { kind, value: value.into(), expiry, ..Row::default() }
    }

    fn shows_in(row: &Row, value: Option<&[u8]>, expires: Option<u64>) -> bool {
        let live = |value| Content { kind: row.kind, value, expires: expires.map(UnixMillis) };
        shows(row, value.map(live), UnixMillis(10_000)..=UnixMillis(20_000))
    }

    #[test]
    fn every_write_of_an_old_row_says_that_it_is_one() {
        let hash = FieldsBuf::from_iter([("a", "9")]).into_bytes();
        for (kind, value) in
            [(Kind::String, &b"9"[..]), (Kind::Hash, &hash), (Kind::Set, b"\x01a\0")]
        {
            for (merges, if_absent) in [(false, false), (true, false), (false, true)] {
                let row = Row { merges, ..row(kind, value, Expiry::Keep) };
                for since in [None, Some(MapVersion(7))] {
                    assert_eq!(write(&row, if_absent, since).unguarded_since(), since);
                }
            }
        }
    }

    #[test]
    fn a_string_shows_only_with_its_value_and_its_expiry() {
        let lasting = row(Kind::String, b"1000", Expiry::Never);
        assert!(shows_in(&lasting, Some(b"1000"), None));
        assert!(!shows_in(&lasting, Some(b"600"), None) && !shows_in(&lasting, None, None));
        assert!(!shows_in(&lasting, Some(b"1000"), Some(75_000)));
        let brief = Row { expiry: Expiry::AfterMillis(60_000), ..lasting };
        let times = [None, Some(69_000), Some(75_000), Some(90_000)];
        assert_eq!(
            times.map(|it| shows_in(&brief, Some(b"1000"), it)),
            [false, false, true, false]
        );
        assert!(shows_in(&Row { expiry: Expiry::At(UnixMillis(5)), ..brief }, None, None));
    }

    #[test]
    fn only_a_merged_hash_shows_among_further_fields() {
        let encoded = |fields: &[_]| FieldsBuf::from_iter(fields.iter().copied()).into_bytes();
        let [given, spent, more] =
            [&[("a", "9")][..], &[("a", "5")], &[("b", "1"), ("a", "9")]].map(encoded);
        for merges in [false, true] {
            let row = Row { merges, ..row(Kind::Hash, &given, Expiry::Never) };
            let verdicts = [&given, &spent, &more].map(|it| shows_in(&row, Some(it), None));
            assert_eq!(verdicts, [true, false, merges]);
        }
        let delete = row(Kind::Hash, b"", Expiry::Never);
        assert!(shows_in(&delete, None, None) && !shows_in(&delete, Some(&given), None));
    }
}
