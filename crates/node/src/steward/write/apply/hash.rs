//! What the writes to fields do. A hash that they leave empty is removed by their caller.

use hotshard_format::fields::{Fields, FieldsBuf};
use hotshard_format::record::Kind;
use hotshard_format::time::NotBehind;
use hotshard_format::write::{Error, Expiry, Outcome, Outline, parse_counter};

use super::value::{Table, Value};
use super::{State, TABLE_WORK, Terms, fits};

impl State<'_> {
    /// The key's fields, of which an absent key has none.
    pub(super) fn table(&mut self) -> Result<&mut Table, Error> {
        self.check_kind(Kind::Hash)?;
        if !matches!(self.value, Some(Value::Table(_))) {
            let stored = self.value.take();
            self.hold(Fields::new(stored.as_ref().map_or(&[], Value::bytes)));
        }
        let Some(Value::Table(table)) = &mut self.value else { unreachable!("it was just made") };
        Ok(table)
    }

    fn hold(&mut self, fields: Fields<'_>) {
        self.work += TABLE_WORK * fields.as_bytes().len();
        let table = Value::Table(Box::new(fields.into()));
        (self.value, self.float, self.kind) = (Some(table), None, Kind::Hash);
    }

    pub(super) fn outline(&mut self, outline: &Outline, out: &mut Outcome) -> Result<(), Error> {
        out.number = match outline {
            Outline::StringLength => self.string()?.map_or(0, <[u8]>::len),
            Outline::FieldCount => self.table()?.count(),
            Outline::HasField(name) => self.table()?.get(name).is_some().into(),
            Outline::FieldLength(name) => self.table()?.get(name).map_or(0, <[u8]>::len),
            Outline::Names | Outline::Values => {
                out.old = Some(self.table()?.half(*outline == Outline::Names));
                0
            }
        } as i64;
        Ok(())
    }

    pub(super) fn put_hash(&mut self, fields: &FieldsBuf, expiry: Expiry, from: NotBehind) -> bool {
        self.expires = self.resolve(expiry, from);
        self.hold(fields.fields());
        true
    }

    pub(super) fn set_fields(
        &mut self,
        given: &FieldsBuf,
        replace: bool,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        self.work += TABLE_WORK * given.fields().as_bytes().len();
        let (table, given) = (self.table()?, Table::from(given.fields()));
        let taken = Vec::from_iter(given.iter().filter(|it| replace || table.get(it.0).is_none()));
        if taken.is_empty() {
            return Ok(false);
        }
        fits(table.length_with(taken.iter().copied()), terms)?;
        for (name, value) in taken {
            out.number += i64::from(table.get(name).is_none());
            table.set(name, value);
        }
        Ok(true)
    }

    pub(super) fn delete_fields(
        &mut self,
        names: &FieldsBuf,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let table = self.table()?;
        out.number = names.fields().iter().filter(|(name, _)| table.remove(name)).count() as i64;
        Ok(out.number > 0)
    }

    pub(super) fn increment_field(
        &mut self,
        name: &[u8],
        by: i64,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let table = self.table()?;
        let before = table.get(name).map_or(Some(0), parse_counter);
        out.number =
            before.ok_or(Error::FieldNotAnInteger)?.checked_add(by).ok_or(Error::Overflow)?;
        let sum = out.number.to_string();
        fits(table.length_with([(name, sum.as_bytes())].into_iter()), terms)?;
        table.set(name, sum.as_bytes());
        Ok(true)
    }
}
