//! A key's value while a group of writes changes it.

use std::borrow::Cow;
use std::cell::OnceCell;

use arrayvec::ArrayString;
use hotshard_format::fields::Fields;
use hotshard_format::time::UnixMillis;

use super::LONGEST_COUNTER;
use super::table::Table;

#[derive(Clone, Debug)]
pub enum Value<'a> {
    /// A string, or a hash that no write has looked into.
    Bytes(Cow<'a, [u8]>),
    Table(Box<Table>),
    /// A counter, which is printed once for all the writes of its group.
    Counter(i64, OnceCell<ArrayString<LONGEST_COUNTER>>),
}

impl Value<'_> {
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::Table(table) => table.bytes(),
            Self::Counter(number, text) => {
                let print =
                    || ArrayString::from(itoa::Buffer::new().format(*number)).expect("it fits");
                text.get_or_init(print).as_bytes()
            }
        }
    }

    /// If it is a hash, no field expires before this.
    #[inline]
    pub fn earliest(&self) -> Option<UnixMillis> {
        match self {
            Self::Bytes(bytes) => Fields::new(bytes).earliest(),
            Self::Table(table) => table.earliest(),
            Self::Counter(..) => None,
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Table(table) => table.length(),
            Self::Counter(number, _) => {
                usize::from(*number < 0) + 1 + number.unsigned_abs().max(1).ilog10() as usize
            }
        }
    }
}
