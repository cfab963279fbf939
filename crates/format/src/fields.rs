//! The value of a hash: its fields in the order in which they were added, each as a name and a value
//! with their lengths before them, so that a reader finds one in place.

use std::collections::HashMap;
use std::fmt;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use crate::encoding::append;

/// Past this many names, a table finds them sooner than a search for each.
const FEW_NAMES: usize = 16;

/// The fields of a hash, borrowed from where its value lies.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Fields<'a>(&'a [u8]);

/// Fields to send with a write. If a name comes twice, its last value counts.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldsBuf(#[serde(with = "serde_bytes")] Vec<u8>);

impl<'a> Fields<'a> {
    /// The fields in the value of a key that holds a hash.
    #[inline]
    pub fn new(value: &'a [u8]) -> Self {
        Self(value)
    }

    /// The names and values, oldest field first.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone {
        let mut rest = self.0;
        std::iter::from_fn(move || Some((take_part(&mut rest)?, take_part(&mut rest)?)))
    }

    /// The value of one field.
    #[inline]
    pub fn get(self, name: impl AsRef<[u8]>) -> Option<&'a [u8]> {
        self.iter().find(|(found, _)| *found == name.as_ref()).map(|(_, value)| value)
    }

    /// The value of each of these fields. However many they are, the time is linear.
    pub fn get_many(
        self,
        names: impl ExactSizeIterator<Item = impl AsRef<[u8]>>,
    ) -> impl ExactSizeIterator<Item = Option<&'a [u8]>> {
        let table = (names.len() > FEW_NAMES).then(|| self.iter().collect::<HashMap<_, _>>());
        names.map(move |name| match &table {
            Some(table) => table.get(name.as_ref()).copied(),
            None => self.get(name),
        })
    }

    /// Counts the fields.
    pub fn len(self) -> usize {
        self.iter().count()
    }

    /// Whether there are no fields. A hash that has none does not exist.
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// The encoded fields. Their length is what the limit on a value applies to.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// The oldest field's name and value, and the fields after it.
    #[doc(hidden)]
    #[inline]
    pub fn split_first(mut self) -> Option<(&'a [u8], &'a [u8], Self)> {
        Some((take_part(&mut self.0)?, take_part(&mut self.0)?, self))
    }

    /// These fields with the `given` ones set, and the number of those that are new. Unless
    /// `replace` is set, a field that exists keeps its value.
    pub fn with(self, given: Fields<'_>, replace: bool) -> (FieldsBuf, usize) {
        let mut all = FieldsBuf(Vec::with_capacity(self.0.len() + given.0.len()));
        let mut unused: IndexMap<_, _> =
            given.iter().map(|(name, new)| (name, Some(new))).collect();
        for (name, old) in self.iter() {
            let new = unused.get_mut(name).and_then(Option::take);
            all.push(name, new.filter(|_| replace).unwrap_or(old));
        }
        let new = unused.into_iter().filter_map(|(name, value)| Some((name, value?)));
        let added = new.map(|(name, value)| all.push(name, value)).count();
        (all, added)
    }

    /// The fields whose names are among `names`, or with `named` false, those that are not.
    pub fn select(self, names: Fields<'_>, named: bool) -> FieldsBuf {
        let names: IndexMap<_, _> = names.iter().collect();
        self.iter().filter(|(name, _)| names.contains_key(name) == named).collect()
    }
}

#[inline]
fn take_part<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (part, rest) = match bytes.split_first()? {
        (&short @ ..0x80, rest) => rest.split_at_checked(short.into())?,
        _ => postcard::take_from_bytes(bytes).ok()?,
    };
    *bytes = rest;
    Some(part)
}

impl FieldsBuf {
    /// No fields.
    pub fn new() -> Self {
        Self::default()
    }

    /// Fields with empty values, for a write that needs only names.
    pub fn names(names: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        names.into_iter().map(|name| (name, [])).collect()
    }

    /// Adds a field.
    pub fn push(&mut self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        for part in [name.as_ref(), value.as_ref()] {
            append(&serde_bytes::Bytes::new(part), &mut self.0);
        }
    }

    /// The fields, to read.
    #[inline]
    pub fn fields(&self) -> Fields<'_> {
        Fields(&self.0)
    }

    /// The encoded fields.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }
}

impl From<Fields<'_>> for FieldsBuf {
    fn from(fields: Fields<'_>) -> Self {
        Self(fields.0.to_vec())
    }
}

impl<N: AsRef<[u8]>, V: AsRef<[u8]>> FromIterator<(N, V)> for FieldsBuf {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(fields: I) -> Self {
        let mut all = Self::new();
        fields.into_iter().for_each(|(name, value)| all.push(name, value));
        all
    }
}

impl fmt::Debug for Fields<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = |bytes: &[u8]| bytes.escape_ascii().to_string();
        f.debug_map().entries(self.iter().map(|(name, value)| (text(name), text(value)))).finish()
    }
}

impl fmt::Debug for FieldsBuf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fields().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

    fn pairs() -> impl Strategy<Value = Pairs> {
        vec((vec(0u8..3, 0..3), vec(any::<u8>(), 0..200)), 0..2 * FEW_NAMES)
    }

    fn listed(fields: &FieldsBuf) -> Pairs {
        fields.fields().iter().map(|(name, value)| (name.to_vec(), value.to_vec())).collect()
    }

    proptest! {
        #[test]
        fn a_hash_is_a_list_of_pairs_with_distinct_names(steps in vec((0..3, pairs()), 1..8)) {
            let (mut hash, mut twin) = (FieldsBuf::new(), Pairs::new());
            for (action, pairs) in steps {
                let (given, before) = (FieldsBuf::from_iter(pairs.clone()), twin.len());
                let names = pairs.iter().map(|(name, _)| name);
                let value_of = |name| twin.iter().find(|pair| pair.0 == name).map(|pair| &pair.1[..]);
                prop_assert!(hash.fields().get_many(names.clone()).eq(names.cloned().map(value_of)));
                if action == 0 {
                    hash = hash.fields().select(given.fields(), false);
                    twin.retain(|(name, _)| pairs.iter().all(|pair| pair.0 != *name));
                } else {
                    for (name, value) in pairs {
                        match twin.iter().position(|pair| pair.0 == name) {
                            Some(at) if action == 1 || at >= before => twin[at].1 = value,
                            Some(_) => {}
                            None => twin.push((name, value)),
                        }
                    }
                    let (all, added) = hash.fields().with(given.fields(), action == 1);
                    prop_assert_eq!(added, twin.len() - before);
                    hash = all;
                }
                prop_assert_eq!(&listed(&hash), &twin);
            }
        }

        #[test]
        fn noise_reads_as_no_more_than_it_holds(noise: Vec<u8>) {
            let read: FieldsBuf = Fields::new(&noise).iter().collect();
            prop_assert!(read.into_bytes().len() <= noise.len());
        }
    }
}
