//! The operations that a key's steward orders, and how they end.

mod id;
mod outcome;
mod restoring;
mod throttle;

use serde::{Deserialize, Serialize};

pub use self::id::{IdDigest, WriteId};
pub use self::outcome::{Error, Outcome};
pub use self::restoring::Restoring;
pub use self::throttle::{BadRate, Decision, Rate};
use crate::fields::{Fields, FieldsBuf};
use crate::ids::MapVersion;
use crate::members::{Members, MembersBuf};
use crate::record::Kind;
use crate::seen::{IdUse, Seen};
use crate::time::UnixMillis;
use crate::{MAX_LIST_BYTES, MAX_STEPS, MAX_VALUE};

/// An operation on one key.
///
/// A put replaces whatever the key holds, and deleting or expiring takes any key. All else is meant
/// for one kind of value, and on another ends with [`Error::WrongType`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Stores a value if `condition` holds.
    Put {
        #[serde(with = "serde_bytes")]
        value: Vec<u8>,
        condition: Condition,
        expiry: Expiry,
        return_old: bool,
    },
    /// Removes the key. Applied if it existed.
    Delete { return_old: bool },
    /// Adds to a decimal counter, taking an absent key for zero. The expiry stays.
    Increment(i64),
    /// Takes the amount from a counter only if that much is left. An absent key has nothing left,
    /// and stays absent.
    Spend(u64),
    /// Changes the expiry of a key that exists, if `guard` allows. A past time deletes the key.
    Expire { expiry: Expiry, guard: ExpiryGuard },
    /// Reads the key by the steward's clock, which deletes it if it has expired. The outcome has
    /// a value of any kind in `old` and the expiry time, or zero, in `number`.
    Inspect,
    /// [`Inspect`](Self::Inspect) without the value.
    Describe,
    /// A spend that is safe to repeat: with an id that the key has seen, it changes nothing and
    /// ends as the first write with that id did, or with [`Error::IdReused`] if that was no spend.
    SpendOnce { amount: u64, id: WriteId },
    /// An increment that is as safe to repeat. The expiry is set only if it creates the key. One by
    /// a negative number is another kind of write than one that adds, so they cannot share an id.
    IncrementOnce { by: i64, id: WriteId, expiry: Expiry },
    /// Adds the number in this text to the value, in 80-bit floating point, taking an absent key for
    /// zero. The expiry stays. The outcome has the sum, as text, in `old`.
    IncrementFloat(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Removes the key if it holds this value.
    DeleteIfEquals(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Gives the value in `old`, and changes the expiry. A past time deletes the key.
    GetAndExpire(Expiry),
    /// Stores a hash with just these fields if `condition` holds. With none it deletes the key.
    PutHash { fields: FieldsBuf, condition: Condition, expiry: Expiry },
    /// Sets fields of a hash, which it creates if need be. Unless `replace` is set, those that exist
    /// are left alone. The key's expiry stays, and a field that is set has only the one that it comes
    /// with. `number` counts the new fields.
    SetFields { fields: FieldsBuf, replace: bool },
    /// Removes the fields with these names, and the key with its last field. `number` counts them.
    DeleteFields(FieldsBuf),
    /// Adds to a field's decimal counter, taking an absent field for zero. `number` is the sum.
    IncrementField {
        #[serde(with = "serde_bytes")]
        name: Vec<u8>,
        by: i64,
    },
    /// Gives those of the named fields that exist, encoded as a hash, in `old`.
    GetFields(FieldsBuf),
    /// Applies the steps in order, with nothing in between, and stores what they leave as one
    /// change. A step that fails changes nothing and does not stop the rest. Their results are in
    /// [`Outcome::steps`]. If the list as a whole fails, no step has taken effect.
    Atomic(#[serde(deserialize_with = "flat_list")] Vec<Write>),
    /// As the first step of a list, lowers the bytes that it may return before it ends with
    /// [`Error::ListTooLong`]. It does nothing else.
    #[doc(hidden)]
    ReturnAtMost(u32),
    /// Gives only this much of a value, so that a list returns no more than its caller shows.
    #[doc(hidden)]
    Outline(Outline),
    /// Sets fields of a hash, and gives each this expiry. `if_key` says whether the key must exist or
    /// must not, and `if_fields` says so of all the fields. `number` counts the new ones.
    PutFields { fields: FieldsBuf, expiry: Expiry, if_key: Option<bool>, if_fields: Option<bool> },
    /// Changes the expiry of each named field, if `guard` allows. A past time deletes the field.
    /// [`Outcome::numbers`] has a [`Retimed`] for each.
    ExpireFields { names: FieldsBuf, expiry: Expiry, guard: ExpiryGuard },
    /// [`GetFields`](Self::GetFields), which also changes their expiry. With a past time it deletes
    /// them, and `number` counts those.
    GetAndExpireFields { names: FieldsBuf, expiry: Expiry },
    /// [`IncrementFloat`](Self::IncrementFloat) for a field.
    IncrementFieldFloat {
        #[serde(with = "serde_bytes")]
        name: Vec<u8>,
        #[serde(with = "serde_bytes")]
        by: Vec<u8>,
    },
    /// Takes every amount from the field of that name, or else none, and is as safe to repeat as
    /// [`SpendOnce`](Self::SpendOnce). [`Outcome::numbers`] has what is left of each.
    SpendFieldsOnce { amounts: Vec<(Vec<u8>, u64)>, id: WriteId },
    /// [`IncrementOnce`](Self::IncrementOnce), applied only if the sum is no more than `most`.
    IncrementUpTo { by: i64, most: i64, id: WriteId, expiry: Expiry },
    /// Gives the key an id back that it once had, unless it knows that id.
    #[doc(hidden)]
    Remember([u8; size_of::<Seen>()]),
    #[doc(hidden)]
    Restoring(Restoring),
    /// As the first step of a list, makes any step that fails fail the whole list.
    #[doc(hidden)]
    AllOrNone,
    /// As a step, has the whole list refused where [`Condition::Unguarded`] would be.
    #[doc(hidden)]
    Unguarded(MapVersion),
    /// Stores a set with just these members if `condition` holds. With none it deletes the key.
    PutSet { members: MembersBuf, condition: Condition, expiry: Expiry },
    /// Adds members to a set, which it creates if need be. The expiry stays. `number` counts the new ones.
    AddMembers(MembersBuf),
    /// Removes these members, and the key with its last one. `number` counts them.
    RemoveMembers(MembersBuf),
    /// Takes `quantity` tokens from the bucket in this key, or else none. It is applied if it took any, and
    /// [`Rate::decision`] reads the rest of its outcome.
    Throttle { rate: Rate, quantity: u64 },
}

/// What [`Write::ExpireFields`] did to one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retimed {
    Absent = -2,
    /// The guard did not allow it.
    Kept = 0,
    Changed = 1,
    Deleted = 2,
}

/// The most bytes that one of an outcome's numbers takes.
const NUMBER_BYTES: usize = 10;

/// Lengths, counts and `HasField` are given in `number`, and the others in `old`, as a hash whose other parts are empty.
#[doc(hidden)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outline {
    StringLength,
    FieldCount,
    HasField(#[serde(with = "serde_bytes")] Vec<u8>),
    FieldLength(#[serde(with = "serde_bytes")] Vec<u8>),
    Names,
    Values,
    /// The names and expiries of these fields.
    Times(FieldsBuf),
    /// The fields whose names match a [pattern](crate::glob).
    Matching {
        #[serde(with = "serde_bytes")]
        pattern: Vec<u8>,
        with_values: bool,
    },
    MemberCount,
    /// Those of these members that a set has.
    Among(MembersBuf),
}

/// Refuses a list inside a list before it is read. A short frame of those would use up the stack.
fn flat_list<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Vec<Write>, D::Error> {
    thread_local!(static INSIDE: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    if INSIDE.replace(true) {
        return Err(serde::de::Error::custom(Error::NestedList));
    }
    let steps = Vec::deserialize(input);
    INSIDE.set(false);
    steps
}

impl Write {
    /// The put that gives a key this value of any kind, which is encoded as a read gives it.
    pub fn put_any(kind: Kind, value: &[u8], condition: Condition, expiry: Expiry) -> Self {
        match kind {
            Kind::String => Self::Put { value: value.into(), condition, expiry, return_old: false },
            Kind::Hash => Self::PutHash { fields: Fields::new(value).into(), condition, expiry },
            Kind::Set => Self::PutSet { members: Members::new(value).into(), condition, expiry },
        }
    }

    /// The steps of a list, or else this write alone.
    #[inline]
    pub fn steps(&self) -> &[Self] {
        if let Self::Atomic(steps) = self { steps } else { std::slice::from_ref(self) }
    }

    /// If it is from before a loss, the version of the map at which its sender saw no new guard.
    #[doc(hidden)]
    #[inline]
    pub fn unguarded_since(&self) -> Option<MapVersion> {
        self.steps().iter().find_map(|step| match step {
            Self::Put { condition: Condition::Unguarded { since, .. }, .. }
            | Self::PutHash { condition: Condition::Unguarded { since, .. }, .. }
            | Self::PutSet { condition: Condition::Unguarded { since, .. }, .. }
            | Self::Unguarded(since) => Some(*since),
            _ => None,
        })
    }

    /// Whether it may need room for a new record.
    #[inline]
    pub fn stores(&self) -> bool {
        !self.steps().iter().all(|step| {
            matches!(step, Self::Delete { .. } | Self::DeleteIfEquals(_)) || step.only_reads()
        })
    }

    /// Whether it has ids, and changes nothing if its key has seen them.
    #[doc(hidden)]
    #[inline]
    pub fn may_repeat(&self) -> bool {
        let mut changing = self.steps().iter().filter(|step| !step.only_reads()).peekable();
        changing.peek().is_some() && changing.all(|step| step.id_and_use().is_some())
    }

    /// Whether it changes nothing, whatever the key holds.
    #[inline]
    pub fn only_reads(&self) -> bool {
        self.steps().iter().all(|step| {
            matches!(
                step,
                Self::Inspect
                    | Self::Describe
                    | Self::GetAndExpire(Expiry::Keep)
                    | Self::GetFields(_)
                    | Self::ReturnAtMost(_)
                    | Self::AllOrNone
                    | Self::Unguarded(_)
                    | Self::Outline(_)
                    | Self::Restoring(Restoring { up_to: None, lacks_ids: false, .. })
            )
        })
    }

    /// Whether this step's outcome may hold a part of the key's value.
    #[doc(hidden)]
    #[inline]
    pub fn shows_value(&self) -> bool {
        matches!(
            self,
            Self::Put { return_old: true, .. }
                | Self::Delete { return_old: true }
                | Self::Inspect
                | Self::GetAndExpire(_)
                | Self::GetFields(_)
                | Self::GetAndExpireFields { .. }
                | Self::Outline(Outline::Names | Outline::Values)
                | Self::Outline(Outline::Times(_) | Outline::Matching { .. } | Outline::Among(_))
        )
    }

    /// The id of a write that is safe to repeat. A list has none of its own.
    #[inline]
    pub fn id(&self) -> Option<IdDigest> {
        match self {
            Self::Remember(seen) => Some(Seen::all_in(seen)[0].id()),
            _ => self.id_and_use().map(|(id, _)| id),
        }
    }

    /// The entries that it leaves among its key's ids. Each holds one number, so a spend from several
    /// fields has one for each, under the ids that lead up to its own. That one comes last, and so
    /// is the last to be forgotten.
    #[doc(hidden)]
    #[inline]
    pub fn ids(&self) -> impl ExactSizeIterator<Item = (IdDigest, IdUse)> + use<> {
        let own = self.id_and_use();
        let count = match self {
            Self::SpendFieldsOnce { amounts, .. } => amounts.len(),
            _ => own.is_some().into(),
        };
        (0..count).map(move |nth| {
            let (id, used) = own.expect("it has entries");
            let id = u128::from_le_bytes(id.0).wrapping_sub((count - 1 - nth) as u128);
            (IdDigest(id.to_le_bytes()), if nth == 0 { used } else { IdUse::LaterField })
        })
    }

    /// The ids that its key must be searched for.
    #[doc(hidden)]
    #[inline]
    pub fn sought_ids(&self) -> impl Iterator<Item = IdDigest> + use<> {
        let restored = match self {
            Self::Remember(seen) | Self::Restoring(Restoring { up_to: Some(seen), .. }) => {
                Some(Seen::all_in(seen)[0].id())
            }
            _ => None,
        };
        self.ids().map(|(id, _)| id).chain(restored)
    }

    /// Its id, and what it uses the id for.
    #[doc(hidden)]
    #[inline]
    pub fn id_and_use(&self) -> Option<(IdDigest, IdUse)> {
        match *self {
            Self::SpendOnce { id, .. } => Some((id.digest(), IdUse::Spend)),
            Self::IncrementOnce { id, by: 0.., .. } => Some((id.digest(), IdUse::Add)),
            Self::IncrementOnce { id, .. } => Some((id.digest(), IdUse::Subtract)),
            Self::IncrementUpTo { id, by: 0.., .. } => Some((id.digest(), IdUse::AddUpTo)),
            Self::IncrementUpTo { id, .. } => Some((id.digest(), IdUse::SubtractUpTo)),
            Self::SpendFieldsOnce { id, ref amounts } if !amounts.is_empty() => {
                Some((id.digest(), IdUse::FirstField))
            }
            _ => None,
        }
    }

    /// The length of all the values and names that it carries.
    #[inline]
    pub fn payload(&self) -> usize {
        let framing = if let Self::Atomic(steps) = self { size_of_val(&steps[..]) } else { 0 };
        framing + self.steps().iter().flat_map(Self::lengths).sum::<usize>()
    }

    /// Whether it keeps to the limits on one request.
    #[inline]
    pub fn check(&self) -> Result<(), Error> {
        let steps = self.steps();
        if steps.iter().flat_map(Self::lengths).any(|length| length > MAX_VALUE) {
            return Err(Error::ValueTooLong);
        }
        let Self::Atomic(_) = self else { return Ok(()) };
        if steps.iter().any(|step| matches!(step, Self::Atomic(_))) {
            return Err(Error::NestedList);
        }
        let bytes: usize = steps.iter().flat_map(Self::lengths).sum();
        let fits = steps.len() <= MAX_STEPS && bytes <= MAX_LIST_BYTES;
        fits.then_some(()).ok_or(Error::ListTooLong)
    }

    /// The lengths of what one step stores or names, and of the value that it compares with.
    #[inline]
    fn lengths(&self) -> [usize; 2] {
        let compared = |condition: &Condition| match condition {
            Condition::Equals(value) => value.len(),
            _ => 0,
        };
        let encoded = |fields: &FieldsBuf| fields.fields().given_length();
        let listed = |members: &MembersBuf| members.members().as_fields().as_bytes().len();
        match self {
            Self::Put { value, condition, .. } => [value.len(), compared(condition)],
            Self::PutHash { fields, condition, .. } => [encoded(fields), compared(condition)],
            Self::PutSet { members, condition, .. } => [listed(members), compared(condition)],
            Self::AddMembers(members)
            | Self::RemoveMembers(members)
            | Self::Outline(Outline::Among(members)) => [listed(members), 0],
            Self::SetFields { fields, .. }
            | Self::PutFields { fields, .. }
            | Self::ExpireFields { names: fields, .. }
            | Self::GetAndExpireFields { names: fields, .. }
            | Self::DeleteFields(fields)
            | Self::Outline(Outline::Times(fields))
            | Self::GetFields(fields) => [encoded(fields), 0],
            Self::IncrementFloat(bytes)
            | Self::IncrementField { name: bytes, .. }
            | Self::Outline(Outline::Matching { pattern: bytes, .. })
            | Self::Outline(Outline::HasField(bytes) | Outline::FieldLength(bytes)) => {
                [bytes.len(), 0]
            }
            Self::IncrementFieldFloat { name, by } => [name.len(), by.len()],
            Self::SpendFieldsOnce { amounts, .. } => {
                [amounts.iter().map(|(name, _)| name.len() + NUMBER_BYTES).sum(), 0]
            }
            Self::DeleteIfEquals(value) => [0, value.len()],
            _ => [0, 0],
        }
    }
}

/// The most bytes that the results of a list's steps may take.
#[inline]
pub fn most_returned(steps: &[Write]) -> usize {
    match steps.first() {
        Some(Write::ReturnAtMost(bytes)) => MAX_LIST_BYTES.min(*bytes as usize),
        _ => MAX_LIST_BYTES,
    }
}

/// When a put applies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    #[default]
    Always,
    Absent,
    Present,
    Equals(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Like `Always` or `Absent`, for a value from before a loss. It is refused if its key waits for a
    /// restore, or if any key has come to wait for one after that version of the map.
    #[doc(hidden)]
    Unguarded {
        since: MapVersion,
        if_absent: bool,
    },
}

/// When a key expires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    #[default]
    Never,
    /// As it did before this write.
    Keep,
    /// This many milliseconds after the write applies.
    AfterMillis(u64),
    At(UnixMillis),
}

/// What must hold for an expiry to change. Having no expiry counts as the latest of all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryGuard {
    pub has_none: bool,
    pub has_one: bool,
    pub later: bool,
    pub sooner: bool,
}

/// Reads a counter: a decimal `i64` in its one shortest spelling.
#[inline]
pub fn parse_counter(bytes: &[u8]) -> Option<i64> {
    // Summed below zero, where there is room for one more.
    let negated = |digits: &[u8]| {
        digits.iter().try_fold(0i64, |sum, &digit| {
            sum.checked_mul(10)?.checked_sub(char::from(digit).to_digit(10)?.into())
        })
    };
    match bytes {
        // So few digits cannot overflow.
        [b'1'..=b'9', ..] if bytes.len() <= 18 => bytes.iter().try_fold(0, |sum, digit| {
            digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0'))
        }),
        [b'0'] | [b'1'..=b'9', ..] => negated(bytes)?.checked_neg(),
        [b'-', b'1'..=b'9', ..] => negated(&bytes[1..]),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_ID;

    #[test]
    fn what_every_request_carries_stays_small() {
        assert_eq!((size_of::<Write>(), size_of::<Result<Outcome, Error>>()), (120, 40));
    }

    #[test]
    fn lists_inside_lists_are_not_read() {
        let list = Write::Atomic(vec![Write::Inspect]);
        let bytes = postcard::to_stdvec(&list).unwrap();
        let (opening, step) = bytes.split_at(2);
        let nested = [&opening.repeat(1 << 20), step].concat();
        assert!(postcard::from_bytes::<Write>(&nested).is_err());
        assert_eq!(postcard::from_bytes(&bytes), Ok(list));
    }

    #[test]
    fn a_write_past_a_limit_is_refused() {
        let delete = |length| Write::DeleteIfEquals(vec![0; length]);
        let list = |steps: &[Write]| Write::Atomic(steps.to_vec()).check();
        assert_eq!(list(&[delete(MAX_VALUE), delete(MAX_LIST_BYTES - MAX_VALUE)]), Ok(()));
        assert_eq!(list(&[delete(MAX_VALUE + 1)]), Err(Error::ValueTooLong));
        assert_eq!(list(&[delete(MAX_VALUE), delete(MAX_VALUE)]), Err(Error::ListTooLong));
        assert_eq!(list(&vec![Write::Inspect; MAX_STEPS + 1]), Err(Error::ListTooLong));
        assert_eq!(list(&[Write::Atomic(Vec::new())]), Err(Error::NestedList));
        assert!(WriteId::new([0; MAX_ID]).is_ok_and(|id| Ok(id) != WriteId::new([0; MAX_ID - 1])));
        assert_eq!(WriteId::new([0; MAX_ID + 1]), Err(Error::IdTooLong));
    }

    proptest::proptest! {
        #[test]
        fn a_counter_is_what_prints_as_itself(text in "[-+]?(922337203685477580)?[0-9a ]{0,3}") {
            let expected = text.parse::<i64>().ok().filter(|number| number.to_string() == text);
            assert_eq!(parse_counter(text.as_bytes()), expected);
        }
    }
}
