//! The difference between two versions of a value, as bytes that make the newer from the older.
//!
//! | Of | An edit is |
//! |---|---|
//! | A struct | For each field that differs, a hash of its name and its edit. Then a zero. |
//! | A map | For each row that differs, a 1 with its key and its edit, or a 2 with the key of one that is gone. Then a zero. |
//! | A queue | How many items have left its front, and the items that are new at its back |
//! | A [`Tracked`] collection | Whether it is emptied first, and the keys that were touched, each with its value or none |
//! | Anything else | The new value |
//!
//! So a field that a later release adds is in no edit until it changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Deref, DerefMut};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::encoding::append;

/// A value whose changes can be made again elsewhere. [`editable!`](crate::editable) does that for a struct.
pub trait Editable {
    /// Appends what has changed since the last call with this `shadow`, which began as the default. If it returns
    /// false, nothing has, and the caller drops what was appended.
    fn record(&mut self, shadow: &mut Self, out: &mut Vec<u8>) -> bool;

    /// Takes one edit off the front of `edits`. `None` if that is malformed.
    fn replay(&mut self, edits: &mut &[u8]) -> Option<()>;
}

/// Takes one value off the front.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

/// Appends a heading and an edit, unless there is no edit.
#[inline]
pub fn part(heading: impl Serialize, out: &mut Vec<u8>, edit: impl FnOnce(&mut Vec<u8>) -> bool) {
    let start = out.len();
    // Most parts are unchanged, so the heading is encoded only afterwards.
    if !edit(out) {
        return out.truncate(start);
    }
    let length = out.len() - start;
    append(&heading, out);
    out[start..].rotate_left(length);
}

/// Records a value that is only ever replaced.
pub fn whole<T: PartialEq + Clone + Serialize>(new: &T, shadow: &mut T, out: &mut Vec<u8>) -> bool {
    let differs = new != shadow;
    if differs {
        append(new, out);
        shadow.clone_from(new);
    }
    differs
}

/// What stands for a field's name. It is never zero.
#[inline]
pub fn field(name: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32 >> 4 | 1
}

/// Makes a struct [`Editable`]. It must name every field: those that are recorded `whole`, those that are
/// editable `in_parts`, and those that are `left_out` because the receiver works them out.
#[macro_export]
macro_rules! editable {
    ($type:ty { whole: $($whole:ident),*; in_parts: $($part:ident),*; $(left_out: $($out:ident),*;)? }) => {
        impl $crate::edits::Editable for $type {
            fn record(&mut self, shadow: &mut Self, out: &mut Vec<u8>) -> bool {
                use $crate::edits::{field, part};
                let (Self { $($whole,)* $($part,)* $($($out: _,)*)? }, start) = (self, out.len());
                $(part(field(stringify!($whole)), out, |out| {
                    $crate::edits::whole($whole, &mut shadow.$whole, out)
                });)*
                $(part(field(stringify!($part)), out, |out| $part.record(&mut shadow.$part, out));)*
                out.push(0);
                out.len() > start + 1
            }

            fn replay(&mut self, edits: &mut &[u8]) -> Option<()> {
                use $crate::edits::{field, take};
                loop {
                    match take(edits)? {
                        0u32 => return Some(()),
                        $(it if it == field(stringify!($whole)) => self.$whole = take(edits)?,)*
                        $(it if it == field(stringify!($part)) => self.$part.replay(edits)?,)*
                        _ => return None,
                    }
                }
            }
        }
    };
}

/// Lets a map of plain values be edited by rows.
macro_rules! plain {
    ($($type:ty),*) => {$(
        impl Editable for $type {
            fn record(&mut self, shadow: &mut Self, out: &mut Vec<u8>) -> bool {
                whole(self, shadow, out) || { append(self, out); false }
            }

            fn replay(&mut self, edits: &mut &[u8]) -> Option<()> {
                take(edits).map(|value| *self = value)
            }
        }
    )*};
}

plain!(u64, crate::ids::Incarnation, (crate::ids::Incarnation, crate::ids::Epoch));

impl<K, V> Editable for BTreeMap<K, V>
where
    K: Ord + Copy + Serialize + DeserializeOwned,
    V: Editable + Default,
{
    fn record(&mut self, shadow: &mut Self, out: &mut Vec<u8>) -> bool {
        let start = out.len();
        let mut new = Vec::new();
        if !self.keys().eq(shadow.keys()) {
            let gone = shadow.extract_if(.., |key, _| !self.contains_key(key));
            gone.for_each(|(key, _)| append(&(2u8, key), out));
            new.extend(self.keys().filter(|key| !shadow.contains_key(key)).copied());
            shadow.extend(new.iter().map(|key| (*key, V::default())));
        }
        for ((key, row), shadow) in self.iter_mut().zip(shadow.values_mut()) {
            part((1u8, key), out, |out| row.record(shadow, out) || new.binary_search(key).is_ok());
        }
        out.push(0);
        out.len() > start + 1
    }

    fn replay(&mut self, edits: &mut &[u8]) -> Option<()> {
        loop {
            match take(edits)? {
                0u8 => return Some(()),
                1 => self.entry(take(edits)?).or_default().replay(edits)?,
                2 => drop(self.remove(&take(edits)?)?),
                _ => return None,
            }
        }
    }
}

/// A large map that is compared with its shadow only in the rows that were touched. Its edits are those of any map.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Watched<K: Ord, V> {
    rows: BTreeMap<K, V>,
    /// `None` if any row may have changed, and so for good in a copy that only replays.
    #[serde(skip, default = "Option::default")]
    touched: Option<BTreeSet<K>>,
}

impl<K: Ord + Copy, V> Watched<K, V> {
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.touch(*key).get_mut(key)
    }

    pub fn insert(&mut self, key: K, row: V) {
        self.touch(key).insert(key, row);
    }

    pub fn remove(&mut self, key: &K) {
        self.touch(*key).remove(key);
    }

    fn touch(&mut self, key: K) -> &mut BTreeMap<K, V> {
        self.touched.iter_mut().for_each(|touched| _ = touched.insert(key));
        &mut self.rows
    }
}

impl<K: Ord, V> Default for Watched<K, V> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), touched: None }
    }
}

impl<K: Ord, V> Deref for Watched<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

/// This touches every row.
impl<K: Ord, V> DerefMut for Watched<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.touched = None;
        &mut self.rows
    }
}

impl<K: Ord, V: PartialEq> PartialEq for Watched<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows
    }
}

impl<K: Ord, V: Eq> Eq for Watched<K, V> {}

impl<K, V> Editable for Watched<K, V>
where
    K: Ord + Copy + Serialize + DeserializeOwned,
    V: Editable + Default,
{
    fn record(&mut self, shadow: &mut Self, out: &mut Vec<u8>) -> bool {
        let is_known = shadow.touched.replace(BTreeSet::new()).is_some();
        let Some(touched) = self.touched.replace(BTreeSet::new()).filter(|_| is_known) else {
            return self.rows.record(&mut shadow.rows, out);
        };
        let take_touched = |rows: &mut BTreeMap<K, V>| {
            BTreeMap::from_iter(touched.iter().filter_map(|key| rows.remove_entry(key)))
        };
        let (mut new, mut old) = (take_touched(&mut self.rows), take_touched(&mut shadow.rows));
        let differs = new.record(&mut old, out);
        self.rows.extend(new);
        shadow.rows.extend(old);
        differs
    }

    fn replay(&mut self, edits: &mut &[u8]) -> Option<()> {
        self.deref_mut().replay(edits)
    }
}

impl<T: PartialEq + Copy + Serialize + DeserializeOwned> Editable for VecDeque<T> {
    fn record(&mut self, shadow: &mut Self, out: &mut Vec<u8>) -> bool {
        let first = shadow.iter().position(|it| Some(it) == self.front());
        let stays = |at: &usize| shadow.range(at..).eq(self.iter().take(shadow.len() - at));
        let gone = first.filter(stays).unwrap_or(shadow.len());
        shadow.drain(..gone);
        let new = Vec::from_iter(self.range(shadow.len()..).copied());
        append(&(gone, &new), out);
        shadow.extend(&new);
        gone + new.len() > 0
    }

    fn replay(&mut self, edits: &mut &[u8]) -> Option<()> {
        let (gone, new): (usize, Vec<T>) = take(edits)?;
        (gone <= self.len()).then(|| self.drain(..gone))?;
        self.extend(new);
        Some(())
    }
}

/// A collection that is too large to be compared with its shadow, and so notes which of its keys are touched.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Tracked<C: Rows> {
    rows: C,
    /// `None` until it is first recorded, and so for good in a copy that only replays.
    #[serde(skip)]
    touched: Option<BTreeSet<C::Key>>,
}

/// What a [`Tracked`] collection can be.
pub trait Rows: Default {
    type Key: Ord + Copy + std::fmt::Debug + Serialize + DeserializeOwned;
    type Value: Serialize + DeserializeOwned;

    fn all_keys(&self) -> impl Iterator<Item = Self::Key>;
    fn row(&self, key: Self::Key) -> Option<Self::Value>;
    fn set_row(&mut self, key: Self::Key, value: Option<Self::Value>);
}

impl<C: Rows> Tracked<C> {
    /// Sets a row, or with `None` removes it.
    pub fn set(&mut self, key: C::Key, value: Option<C::Value>) {
        self.touched.iter_mut().for_each(|touched| _ = touched.insert(key));
        self.rows.set_row(key, value);
    }
}

impl<C: Rows> Deref for Tracked<C> {
    type Target = C;

    fn deref(&self) -> &C {
        &self.rows
    }
}

impl<C: Rows + PartialEq> PartialEq for Tracked<C> {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows
    }
}

impl<C: Rows + Eq> Eq for Tracked<C> {}

impl<C: Rows> Editable for Tracked<C> {
    fn record(&mut self, shadow: &mut Self, out: &mut Vec<u8>) -> bool {
        // A new shadow stands for an empty collection, even if this one has been recorded in another place.
        let is_known = shadow.touched.replace(BTreeSet::new()).is_some();
        let touched = self.touched.replace(BTreeSet::new()).filter(|_| is_known);
        let rows = match &touched {
            Some(keys) => Vec::from_iter(keys.iter().map(|key| (*key, self.rows.row(*key)))),
            None => Vec::from_iter(self.rows.all_keys().map(|key| (key, self.rows.row(key)))),
        };
        append(&(touched.is_none(), &rows), out);
        touched.is_none() || !rows.is_empty()
    }

    fn replay(&mut self, edits: &mut &[u8]) -> Option<()> {
        let (is_new, rows): (bool, Vec<_>) = take(edits)?;
        if is_new {
            *self = Self { rows: C::default(), touched: None };
        }
        rows.into_iter().for_each(|(key, value)| self.set(key, value));
        Some(())
    }
}

impl Rows for BTreeMap<u64, u64> {
    type Key = u64;
    type Value = u64;

    fn all_keys(&self) -> impl Iterator<Item = u64> {
        self.keys().copied()
    }

    fn row(&self, key: u64) -> Option<u64> {
        self.get(&key).copied()
    }

    fn set_row(&mut self, key: u64, value: Option<u64>) {
        match value {
            Some(value) => self.insert(key, value),
            None => self.remove(&key),
        };
    }
}

impl<K: Ord + Copy + std::fmt::Debug + Serialize + DeserializeOwned> Rows for BTreeSet<K> {
    type Key = K;
    type Value = ();

    fn all_keys(&self) -> impl Iterator<Item = K> {
        self.iter().copied()
    }

    fn row(&self, key: K) -> Option<()> {
        self.contains(&key).then_some(())
    }

    fn set_row(&mut self, key: K, value: Option<()>) {
        _ = if value.is_some() { self.insert(key) } else { self.remove(&key) };
    }
}

/// It grows to hold any index that is set, and never shrinks.
impl<V: Copy + Default + Serialize + DeserializeOwned> Rows for Vec<V> {
    type Key = usize;
    type Value = V;

    fn all_keys(&self) -> impl Iterator<Item = usize> {
        0..self.len()
    }

    fn row(&self, index: usize) -> Option<V> {
        self.get(index).copied()
    }

    fn set_row(&mut self, index: usize, value: Option<V>) {
        self.resize(self.len().max(index + 1), V::default());
        self[index] = value.unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, Default, PartialEq)]
    struct Book {
        title: u8,
        queue: VecDeque<u8>,
        set: Tracked<BTreeSet<u8>>,
        list: Tracked<Vec<u8>>,
        plain: BTreeMap<u8, u64>,
        inner: Watched<u8, Book>,
    }

    editable!(Book { whole: title; in_parts: queue, set, list, plain, inner; });

    fn change(book: &mut Book, rng: &mut fastrand::Rng) {
        let n = rng.u8(..4);
        match rng.u8(..16) {
            0 => book.title = n,
            1 | 2 => book.queue.push_back(n),
            3 => drop(book.queue.pop_front()),
            4 => book.queue.retain(|it| *it != n),
            5 => book.set.set(n, rng.bool().then_some(())),
            6 => book.set = Tracked::default(),
            7 => book.list.set(n.into(), Some(rng.u8(..2))),
            8 => drop(book.plain.insert(n, rng.u64(..2))),
            9 => drop((book.plain.remove(&n), book.inner.remove(&n))),
            10 => book.inner.insert(n, Book::default()),
            11 | 12 => book.inner.get_mut(&n).into_iter().for_each(|it| change(it, rng)),
            _ => change(book.inner.entry(n).or_default(), rng),
        }
    }

    #[test]
    fn a_change_to_one_row_of_a_large_map_looks_at_no_other() {
        #[derive(Default)]
        struct Looks(u32);

        impl Editable for Looks {
            fn record(&mut self, _: &mut Self, _: &mut Vec<u8>) -> bool {
                self.0 += 1;
                false
            }

            fn replay(&mut self, _: &mut &[u8]) -> Option<()> {
                None
            }
        }

        let [mut map, mut shadow]: [Watched<u8, Looks>; 2] = Default::default();
        (0..3).for_each(|key| map.insert(key, Looks(0)));
        map.record(&mut shadow, &mut Vec::new());
        map.get_mut(&1);
        map.record(&mut shadow, &mut Vec::new());
        assert_eq!(Vec::from_iter(map.values().map(|it| it.0)), [1, 2, 1]);
    }

    #[test]
    fn edits_make_the_same_value_and_none_is_made_without_a_change() {
        let mut rng = fastrand::Rng::with_seed(1);
        let [mut book, mut shadow, mut copy]: [Book; 3] = Default::default();
        for _ in 0..20_000 {
            (0..rng.u8(..5)).for_each(|_| change(&mut book, &mut rng));
            let mut edits = Vec::new();
            book.record(&mut shadow, &mut edits);
            let rest = &mut &edits[..];
            assert!(copy.replay(rest).is_some() && rest.is_empty());
            assert_eq!(copy, book);
            assert!(!book.record(&mut shadow, &mut edits));
        }
    }
}
