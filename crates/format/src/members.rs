//! The value of a set. It is encoded as a hash whose fields have empty values and never expire.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::fields::{Fields, FieldsBuf, Large};

/// The members of a set, borrowed from where its value lies.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Members<'a>(Fields<'a>);

/// Members to send with a write. One that comes twice counts once.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembersBuf(FieldsBuf);

impl<'a> Members<'a> {
    /// The members in the value of a key that holds a set.
    #[inline]
    pub fn new(value: &'a [u8]) -> Self {
        Self(Fields::new(value))
    }

    /// See [`Fields::within`].
    #[doc(hidden)]
    #[inline]
    pub fn within(self, large: Option<&'a Large>) -> Self {
        Self(self.0.within(large))
    }

    /// The members, oldest first.
    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> + Clone {
        self.0.iter().map(|(name, _)| name)
    }

    /// Whether the set has this member.
    #[inline]
    pub fn contains(self, member: impl AsRef<[u8]>) -> bool {
        self.0.get(member).is_some()
    }

    /// Whether it has each of these. However many they are, the time is linear.
    pub fn contains_each(
        self,
        members: impl ExactSizeIterator<Item = impl AsRef<[u8]>>,
    ) -> impl ExactSizeIterator<Item = bool> {
        self.0.find_many(members).map(|found| found.is_some())
    }

    /// Counts the members.
    pub fn len(self) -> usize {
        self.0.len()
    }

    /// Whether there are no members. A set that has none does not exist.
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// The hash that encodes them. Its length is what the limit on a value applies to.
    #[inline]
    pub fn as_fields(self) -> Fields<'a> {
        self.0
    }

    /// Whether these bytes are a set as the store keeps one.
    #[doc(hidden)]
    pub fn is_whole(self) -> bool {
        !self.is_empty() && MembersBuf::from_iter(self.iter()).members() == self
    }
}

impl MembersBuf {
    /// The members, to read.
    #[inline]
    pub fn members(&self) -> Members<'_> {
        Members(self.0.fields())
    }

    /// The hash that encodes them.
    #[inline]
    pub fn into_fields(self) -> FieldsBuf {
        self.0
    }
}

impl From<Members<'_>> for MembersBuf {
    fn from(members: Members<'_>) -> Self {
        Self(members.0.into())
    }
}

impl<M: AsRef<[u8]>> FromIterator<M> for MembersBuf {
    fn from_iter<I: IntoIterator<Item = M>>(members: I) -> Self {
        Self(FieldsBuf::names(members))
    }
}

impl fmt::Debug for Members<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|it| it.escape_ascii().to_string())).finish()
    }
}

impl fmt::Debug for MembersBuf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.members().fmt(f)
    }
}
