//! The requests for a key that holds a hash. The whole hash is one linearizable value of up to 1 MiB.

use crate::requests::unwrap_done;
use crate::{Condition, Done, Error, Expiry, FieldsBuf, Lookups, Outcome, Pending, Store, Write};

impl Store {
    /// Reads a hash. An absent key has no fields.
    ///
    /// [`get_many`](Self::get_many) reads hashes and strings in one batch, and
    /// [`Lookups::fields`] then gives a hash without copying it.
    ///
    /// ```no_run
    /// # use hotshard_client::{Error, Store};
    /// # fn example(store: &Store) -> Result<(), Error> {
    /// store.set_fields("user:42", [("country", "NZ"), ("segment", "cyclist")]).wait()?;
    /// let profile = store.get_hash("user:42").wait()?;
    /// assert_eq!(profile.fields().get("country"), Some(&b"NZ"[..]));
    /// # Ok(()) }
    /// ```
    pub fn get_hash(&self, key: impl AsRef<[u8]>) -> Pending<FieldsBuf> {
        fn take(lookups: &mut Lookups) -> Result<FieldsBuf, Error> {
            lookups.fields(0).map(FieldsBuf::from)
        }
        self.read_one(key.as_ref(), |done| take(&mut unwrap_done!(done, Lookups)))
    }

    /// Replaces whatever the key holds with a hash of just these fields.
    pub fn put_hash(
        &self,
        key: impl AsRef<[u8]>,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
        expiry: Expiry,
    ) -> Pending<Outcome> {
        let fields = fields.into_iter().collect();
        self.write(key, Write::PutHash { fields, condition: Condition::Always, expiry })
    }

    /// Sets these fields and keeps the others. [`Outcome::number`] counts those that are new.
    pub fn set_fields(
        &self,
        key: impl AsRef<[u8]>,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Pending<Outcome> {
        self.write(key, Write::SetFields { fields: fields.into_iter().collect(), replace: true })
    }

    /// Removes fields, and the key with its last one. [`Outcome::number`] counts those that existed.
    pub fn delete_fields(
        &self,
        key: impl AsRef<[u8]>,
        names: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Pending<Outcome> {
        self.write(key, Write::DeleteFields(FieldsBuf::names(names)))
    }

    /// Adds to a field's decimal counter, taking an absent one for zero. [`Outcome::number`] is the sum.
    pub fn increment_field(
        &self,
        key: impl AsRef<[u8]>,
        name: impl Into<Vec<u8>>,
        by: i64,
    ) -> Pending<Outcome> {
        self.write(key, Write::IncrementField { name: name.into(), by })
    }
}
