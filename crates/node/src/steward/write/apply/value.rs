//! A key's value while a group of writes changes it.

use std::borrow::Cow;

use super::table::Table;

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
            Self::Table(table) => table.bytes(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Table(table) => table.length(),
        }
    }
}
