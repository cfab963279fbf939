//! The requests for a key that holds a set. The whole set is one linearizable value of up to 1 MiB.

use crate::requests::unwrap_done;
use crate::{Condition, Done, Error, Expiry, Lookups, MembersBuf, Outcome, Pending, Store, Write};

impl Store {
    /// Reads a set. An absent key has no members.
    ///
    /// [`get_many`](Self::get_many) reads keys of every kind in one batch, and
    /// [`Lookups::members`] then gives a set without copying it.
    ///
    /// ```no_run
    /// # use hotshard_client::{Error, Store};
    /// # fn example(store: &Store) -> Result<(), Error> {
    /// store.add_members("segments:42", ["cyclist", "parent"]).wait()?;
    /// assert!(store.get_set("segments:42").wait()?.members().contains("cyclist"));
    /// # Ok(()) }
    /// ```
    pub fn get_set(&self, key: impl AsRef<[u8]>) -> Pending<MembersBuf> {
        fn take(lookups: &mut Lookups) -> Result<MembersBuf, Error> {
            lookups.members(0).map(MembersBuf::from)
        }
        self.read_one(key.as_ref(), |done| take(&mut unwrap_done!(done, Lookups)))
    }

    /// Replaces whatever the key holds with a set of just these members.
    pub fn put_set(
        &self,
        key: impl AsRef<[u8]>,
        members: impl IntoIterator<Item = impl AsRef<[u8]>>,
        expiry: Expiry,
    ) -> Pending<Outcome> {
        let (members, condition) = (members.into_iter().collect(), Condition::Always);
        self.write(key, Write::PutSet { members, condition, expiry })
    }

    /// Adds members. [`Outcome::number`] counts those that are new.
    pub fn add_members(
        &self,
        key: impl AsRef<[u8]>,
        members: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Pending<Outcome> {
        self.write(key, Write::AddMembers(members.into_iter().collect()))
    }

    /// Removes members, and the key with its last one. [`Outcome::number`] counts those that it had.
    pub fn remove_members(
        &self,
        key: impl AsRef<[u8]>,
        members: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Pending<Outcome> {
        self.write(key, Write::RemoveMembers(members.into_iter().collect()))
    }
}
