//! What the writes to fields do. A hash that they leave empty is removed by their caller.

use hotshard_format::fields::{Fields, FieldsBuf};
use hotshard_format::record::Kind;
use hotshard_format::time::NotBehind;
use hotshard_format::write::{Error, Expiry, Outcome, Outline, parse_counter};

use super::table::Table;
use super::value::Value;
use super::{State, TABLE_WORK, Terms};

impl State<'_> {
    /// The key's fields, of which an absent key has none.
    pub(super) fn table(&mut self) -> Result<&mut Table, Error> {
        self.check_kind(Kind::Hash)?;
        if !matches!(self.value, Some(Value::Table(_))) {
            let stored = self.value.take();
            self.hold(Table::of_stored(Fields::new(stored.as_ref().map_or(&[], Value::bytes))));
        }
        let Some(Value::Table(table)) = &mut self.value else { unreachable!("it was just made") };
        Ok(table)
    }

    fn hold(&mut self, table: Table) {
        self.work += TABLE_WORK * table.length();
        let table = Value::Table(Box::new(table));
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
        let mut table = Table::default();
        table.set(fields.fields(), true, usize::MAX);
        self.hold(table);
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
        let added = self.table()?.set(given.fields(), replace, terms.longest_value());
        out.number = added.ok_or(Error::ValueTooLong)? as i64;
        Ok(out.number > 0 || replace && !given.fields().is_empty())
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
        let field = FieldsBuf::from_iter([(name, out.number.to_string())]);
        table
            .set(field.fields(), true, terms.longest_value())
            .map(|_| true)
            .ok_or(Error::ValueTooLong)
    }
}
