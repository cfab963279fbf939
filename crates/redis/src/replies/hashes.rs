//! What a reply shows of a hash.

use std::borrow::Cow;

use foldhash::HashSet;
use hotshard_client::{Field, Fields, FieldsBuf, Glob, MAX_VALUE, Outline, UnixMillis, Write};

use super::Failure;
use super::shape::show_expiry;
use crate::commands::Time;
use crate::resp::Encoder;

/// The most bytes of values in the reply to one `HMGET`, which can name a field again and again.
pub const MAX_FIELDS_REPLY: usize = 2 * MAX_VALUE;

#[derive(Debug)]
pub enum HashView {
    Field(Vec<u8>),
    HasField(Vec<u8>),
    FieldLength(Vec<u8>),
    Fields(Names),
    Times(Box<Names>, Time),
    All,
    Names,
    Values,
    Count,
    /// The fields that match, as the last page of a scan.
    Page {
        pattern: Option<Vec<u8>>,
        with_values: bool,
    },
    /// This error about an argument, unless the key holds a string, or fails this condition on whether it
    /// exists. Valkey looks at the key first.
    Refused(Cow<'static, str>, Option<bool>),
    /// The same for a scan, which finds nothing wrong if the key is absent.
    RefusedPage(Cow<'static, str>),
}

/// The fields that a command names.
#[derive(Debug)]
pub struct Names {
    pub encoded: FieldsBuf,
    count: usize,
}

impl Names {
    pub fn new<'a>(names: impl ExactSizeIterator<Item = &'a [u8]>) -> Self {
        Self { count: names.len(), encoded: FieldsBuf::names(names) }
    }

    pub(super) fn bytes(&self) -> usize {
        self.encoded.fields().as_bytes().len()
    }

    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        let mut names = self.encoded.fields().iter().map(|(name, _)| name);
        (0..self.count).map(move |_| names.next().unwrap_or_default())
    }

    fn find<'a>(&self, fields: Fields<'a>) -> impl Iterator<Item = Option<Field<'a>>> {
        fields.find_many(self.iter())
    }

    /// A field that `was_deleted` is there only the first time that it is named.
    pub(super) fn show_values(
        &self,
        fields: Fields<'_>,
        was_deleted: bool,
        out: &mut Encoder<'_>,
    ) -> Result<(), Failure> {
        let (mut room, mut gone) = (MAX_FIELDS_REPLY, was_deleted.then(HashSet::default));
        out.array(self.count);
        for field in self.find(fields) {
            let field = field.filter(|it| gone.as_mut().is_none_or(|gone| gone.insert(it.name)));
            let value = field.map(|it| it.value);
            room = room.checked_sub(value.map_or(0, <[u8]>::len)).ok_or(Failure::Repeated)?;
            out.bulk_or_null(value);
        }
        Ok(())
    }
}

impl HashView {
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Field(bytes)
            | Self::HasField(bytes)
            | Self::FieldLength(bytes)
            | Self::Page { pattern: Some(bytes), .. } => bytes.len(),
            Self::Fields(names) => names.bytes(),
            Self::Times(names, _) => names.bytes(),
            _ => 0,
        }
    }

    /// The step of a transaction that finds as much of a hash as this view shows.
    pub(super) fn step(&self) -> Write {
        Write::Outline(match self {
            Self::Count | Self::Refused(_, None) => Outline::FieldCount,
            Self::HasField(name) => Outline::HasField(name.clone()),
            Self::FieldLength(name) => Outline::FieldLength(name.clone()),
            Self::Names
            | Self::Refused(..)
            | Self::RefusedPage(_)
            | Self::Page { pattern: None, with_values: false } => Outline::Names,
            Self::Page { pattern: Some(pattern), with_values } => {
                Outline::Matching { pattern: pattern.clone(), with_values: *with_values }
            }
            Self::Values => Outline::Values,
            Self::Field(name) => return Write::GetFields(FieldsBuf::names([name])),
            Self::Fields(names) => return Write::GetFields(names.encoded.clone()),
            Self::Times(names, _) => Outline::Times(names.encoded.clone()),
            Self::All | Self::Page { .. } => return Write::Inspect,
        })
    }

    pub(super) fn part(
        &self,
        fields: Fields<'_>,
        wall: impl Fn() -> UnixMillis,
        out: &mut Encoder<'_>,
    ) -> Result<(), Failure> {
        match self {
            Self::Field(name) => out.bulk_or_null(fields.get(name)),
            Self::HasField(name) => out.integer(u8::from(fields.get(name).is_some())),
            Self::FieldLength(name) => out.integer(fields.get(name).map_or(0, <[u8]>::len)),
            Self::Fields(names) => names.show_values(fields, false, out)?,
            Self::Times(names, time) => {
                out.array(names.count);
                for field in names.find(fields) {
                    show_expiry(field.map(|it| it.expires), *time, &wall, out);
                }
            }
            Self::All => {
                out.map(fields.len());
                for (name, value) in fields.iter() {
                    out.bulk(name);
                    out.bulk(value);
                }
            }
            Self::Names => {
                out.array(fields.len());
                fields.iter().for_each(|(name, _)| out.bulk(name));
            }
            Self::Values => {
                out.array(fields.len());
                fields.iter().for_each(|(_, value)| out.bulk(value));
            }
            Self::Count => out.integer(fields.len()),
            Self::Page { pattern, with_values } => {
                page(fields, pattern.as_deref(), *with_values, out)
            }
            Self::RefusedPage(_) if fields.is_empty() => page(fields, None, false, out),
            Self::Refused(_, Some(exists)) if *exists == fields.is_empty() => out.integer(0),
            Self::Refused(why, _) | Self::RefusedPage(why) => out.error(why),
        }
        Ok(())
    }
}

pub(super) fn page(
    fields: Fields<'_>,
    pattern: Option<&[u8]>,
    with_values: bool,
    out: &mut Encoder<'_>,
) {
    let glob = pattern.and_then(|pattern| Glob::new(pattern, MAX_VALUE));
    let matches = |(name, _): &(&[u8], _)| glob.as_ref().is_none_or(|glob| glob.matches(name));
    let found = Vec::from_iter(fields.iter().filter(matches));
    out.array(2);
    out.bulk("0");
    out.array(found.len() << u8::from(with_values));
    for (name, value) in found {
        out.bulk(name);
        with_values.then(|| out.bulk(value));
    }
}
