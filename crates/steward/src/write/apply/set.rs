//! What the writes to sets do. A set is encoded as a hash, so each is a write to fields under another kind.

use hotshard_format::feed::Op;
use hotshard_format::members::Members;
use hotshard_format::record::Kind;
use hotshard_format::write::{Error, Outcome};

use super::{State, Terms};

impl State<'_> {
    /// Lets `act` see the key's set as the hash that encodes it.
    pub(super) fn on_set<T>(
        &mut self,
        act: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.check_kind(Kind::Set)?;
        self.kind = Kind::Hash;
        let result = act(self);
        self.kind = if self.value.is_some() { Kind::Set } else { Kind::default() };
        result
    }

    pub(super) fn add_members(
        &mut self,
        members: Members<'_>,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        self.on_set(|it| it.set_fields(members.as_fields(), Some(Op::AddMembers), terms, out))
    }

    pub(super) fn remove_members(
        &mut self,
        members: Members<'_>,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        self.on_set(|it| it.delete_fields(members.as_fields(), Op::RemoveMembers, out))
    }

    /// Those of the `members` that the set has, encoded as a set.
    pub(super) fn among(&mut self, members: Members<'_>) -> Result<Vec<u8>, Error> {
        self.on_set(|it| Ok(it.table()?.select(members.as_fields())))
    }
}
