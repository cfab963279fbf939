//! A key's value while a group of writes changes it.
//!
//! A stored hash is a list, which each write would have to go through. So it is read into a table once,
//! and every write then costs only what it carries and returns.

use std::borrow::Cow;
use std::cell::OnceCell;

use hotshard_format::fields::{Fields, FieldsBuf};
use indexmap::IndexMap;
use smallvec::SmallVec;

type Part = SmallVec<[u8; 16]>;

#[derive(Clone, Debug)]
pub enum Value<'a> {
    /// A string, or a hash that no write has looked into.
    Bytes(Cow<'a, [u8]>),
    Table(Box<Table>),
}

impl Value<'_> {
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::Table(table) => {
                table.encoded.get_or_init(|| encode(in_order(table.fields.iter())))
            }
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Table(table) => table.length,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Table {
    /// Each value with its field's place in the order of adding. Removals shuffle the map's own.
    fields: IndexMap<Part, (usize, Part)>,
    added: usize,
    /// Of the encoded fields.
    length: usize,
    encoded: OnceCell<Vec<u8>>,
}

fn in_order<'a>(
    fields: impl Iterator<Item = (&'a Part, &'a (usize, Part))>,
) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
    let mut fields = Vec::from_iter(fields);
    fields.sort_by_key(|(_, (place, _))| *place);
    fields.dedup_by_key(|(_, (place, _))| *place);
    fields.into_iter().map(|(name, (_, value))| (&name[..], &value[..]))
}

fn encode<'a>(fields: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Vec<u8> {
    FieldsBuf::from_iter(fields).into_bytes()
}

impl From<Fields<'_>> for Table {
    /// If a name comes twice, it has its first place and its last value.
    fn from(fields: Fields<'_>) -> Self {
        let mut table = Self::default();
        table.fields.reserve(fields.len());
        fields.iter().for_each(|(name, value)| table.set(name, value));
        table
    }
}

impl Table {
    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        self.fields.get(name).map(|(_, value)| &value[..])
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        self.fields.iter().map(|(name, (_, value))| (&name[..], &value[..]))
    }

    /// The length that it would have with these fields set, whose names are distinct.
    pub fn length_with<'f>(&self, given: impl Iterator<Item = (&'f [u8], &'f [u8])>) -> usize {
        given.fold(self.length, |length, (name, new)| {
            let old = self.get(name).map_or(0, |old| Fields::length_of(name, old));
            length + Fields::length_of(name, new) - old
        })
    }

    pub fn set(&mut self, name: &[u8], value: &[u8]) {
        self.encoded.take();
        self.length += Fields::length_of(name, value);
        self.added += 1;
        let value = Part::from_slice(value);
        match self.fields.entry(Part::from_slice(name)) {
            indexmap::map::Entry::Vacant(entry) => _ = entry.insert((self.added, value)),
            indexmap::map::Entry::Occupied(mut entry) => {
                let old = std::mem::replace(&mut entry.get_mut().1, value);
                self.length -= Fields::length_of(name, &old);
            }
        }
    }

    /// Says whether the field existed.
    pub fn remove(&mut self, name: &[u8]) -> bool {
        let Some((_, old)) = self.fields.swap_remove(name) else { return false };
        self.encoded.take();
        self.length -= Fields::length_of(name, &old);
        true
    }

    /// Those of the named fields that exist, encoded as a hash.
    pub fn select(&self, names: Fields<'_>) -> Vec<u8> {
        encode(in_order(names.iter().filter_map(|(name, _)| self.fields.get_key_value(name))))
    }

    /// The fields with only their `names`, or else only their values.
    pub fn half(&self, names: bool) -> Vec<u8> {
        let half = |(name, value)| if names { (name, &[][..]) } else { (&[][..], value) };
        encode(in_order(self.fields.iter()).map(half))
    }

    pub fn count(&self) -> usize {
        self.fields.len()
    }
}
