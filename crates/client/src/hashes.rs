//! The requests for a key that holds a hash. The whole hash is one linearizable value of up to 1 MiB.

use crate::requests::unwrap_done;
use crate::{
    Condition, Done, Error, Expiry, ExpiryGuard, FieldsBuf, Lookups, Outcome, Pending, Store, Write,
};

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
        let (fields, condition) = (fields.into_iter().collect(), Condition::Always);
        self.write(key, Write::PutHash { fields, condition, expiry })
    }

    /// Sets these fields and keeps the others. [`Outcome::number`] counts those that are new.
    pub fn set_fields(
        &self,
        key: impl AsRef<[u8]>,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Pending<Outcome> {
        self.write(key, Write::SetFields { fields: fields.into_iter().collect(), replace: true })
    }

    /// Sets these fields, each of which then expires by itself, and keeps the others.
    pub fn set_fields_with(
        &self,
        key: impl AsRef<[u8]>,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
        expiry: Expiry,
    ) -> Pending<Outcome> {
        let fields = fields.into_iter().collect();
        self.write(key, Write::PutFields { fields, expiry, if_key: None, if_fields: None })
    }

    /// Changes the expiry of these fields. [`Outcome::numbers`] has a [`Retimed`](crate::Retimed) for each.
    pub fn expire_fields(
        &self,
        key: impl AsRef<[u8]>,
        names: impl IntoIterator<Item = impl AsRef<[u8]>>,
        expiry: Expiry,
    ) -> Pending<Outcome> {
        let (names, guard) = (FieldsBuf::names(names), ExpiryGuard::default());
        self.write(key, Write::ExpireFields { names, expiry, guard })
    }

    /// Takes every amount from the field of that name, or else none, and is as safe to repeat as
    /// [`spend_once`](Self::spend_once).
    ///
    /// ```no_run
    /// # use hotshard_client::{Error, Store};
    /// # fn example(store: &Store) -> Result<(), Error> {
    /// let amounts = [("total", 120), ("today", 120)];
    /// let spent = store.spend_fields_once("campaign:7", amounts, "auction-81f3").wait()?;
    /// println!("charged: {}, left: {:?}", spent.applied, Vec::from_iter(spent.numbers()));
    /// # Ok(()) }
    /// ```
    pub fn spend_fields_once(
        &self,
        key: impl AsRef<[u8]>,
        amounts: impl IntoIterator<Item = (impl Into<Vec<u8>>, u64)>,
        id: impl AsRef<[u8]>,
    ) -> Pending<Outcome> {
        let amounts = amounts.into_iter().map(|(name, amount)| (name.into(), amount)).collect();
        self.write_once(key, id, |id| Write::SpendFieldsOnce { amounts, id })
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
