//! What the writes to fields do. A hash that they leave empty is removed by their caller.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use hotshard_format::feed::Op;
use hotshard_format::fields::{Cut, Field, Fields, FieldsBuf, encoded_length, is_same_name};
use hotshard_format::glob::Glob;
use hotshard_format::record::Kind;
use hotshard_format::time::{NotBehind, UnixMillis};
use hotshard_format::write::{Error, Expiry, Outcome, Outline, parse_counter};

use super::table::Table;
use super::value::Value;
use super::{State, TABLE_WORK, Terms, float, resolve};

/// A field's next value and expiry time.
type Changed<'a> = (Cow<'a, [u8]>, Option<UnixMillis>);

/// A step of a pattern over one byte takes about as long as copying this many. Each of its elements takes up to 256 steps to prepare.
const MATCH_WORK: usize = 16;

impl<'a> State<'a> {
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

    /// The hash around one field, if it is still as it was stored. Most groups have one write of one field,
    /// which so needs no table.
    fn cut<'n>(&mut self, name: &'n [u8]) -> Option<Cut<'n>>
    where
        'a: 'n,
    {
        let (Kind::Hash, &Some(Value::Bytes(Cow::Borrowed(stored)))) = (self.kind, &self.value)
        else {
            return None;
        };
        // It is a search and a copy, where a table is also encoded again.
        self.work += TABLE_WORK / 2 * stored.len();
        Some(Fields::new(stored).cut(name))
    }

    /// Sets one field to what `change` makes of it, if anything, and says whether it did.
    pub(super) fn change_field<'v>(
        &mut self,
        name: &[u8],
        terms: Terms,
        mut change: impl FnMut(Option<Field<'_>>) -> Result<Option<Changed<'v>>, Error>,
    ) -> Result<bool, Error> {
        // A write that changes nothing makes the table, or else each of many would go through the hash.
        if let Some(cut) = self.cut(name)
            && let Ok(Some((value, expires))) = change(cut.field)
            && let all = cut.with(Some((&value, expires)))
            && all.len() <= terms.longest_value()
        {
            self.value = Some(Value::Bytes(all.into()));
            return Ok(true);
        }
        let table = self.table()?;
        let Some((value, expires)) = change(table.get(name))? else { return Ok(false) };
        let added =
            table.set([Field { name, value: &value, expires }], true, terms.longest_value());
        added.map(|_| true).ok_or(Error::ValueTooLong)
    }

    pub(super) fn outline(&mut self, outline: &Outline, out: &mut Outcome) -> Result<(), Error> {
        out.number = match outline {
            Outline::StringLength => self.string()?.map_or(0, <[u8]>::len),
            Outline::FieldCount => self.table()?.count(),
            Outline::HasField(name) => self.table()?.get(name).is_some().into(),
            Outline::FieldLength(name) => self.table()?.get(name).map_or(0, |it| it.value.len()),
            Outline::Names | Outline::Values => {
                out.old = Some(self.table()?.half(*outline == Outline::Names));
                0
            }
            Outline::Times(names) => {
                out.old = Some(self.table()?.times(names.fields()));
                0
            }
            Outline::MemberCount => self.on_set(|it| Ok(it.table()?.count()))?,
            Outline::Among(members) => {
                out.old = Some(self.among(members.members())?);
                0
            }
            Outline::Matching { pattern, with_values } => {
                let (glob, tried) = (Glob::new(pattern, usize::MAX), Cell::new(0));
                let matches = |name: &[u8]| {
                    tried.set(tried.get() + name.len() + 1);
                    glob.as_ref().is_some_and(|glob| glob.matches(name))
                };
                out.old = Some(self.table()?.filter(matches, *with_values));
                self.work += MATCH_WORK * (Glob::cost(pattern) * tried.get() + 256 * pattern.len());
                0
            }
        } as i64;
        Ok(())
    }

    /// Stores a hash or a set.
    pub(super) fn put_parts(
        &mut self,
        kind: Kind,
        fields: FieldsBuf,
        expiry: Expiry,
        from: NotBehind,
    ) -> bool {
        self.expires = resolve(expiry, self.expires, from);
        if can_be_stored(fields.fields()) {
            self.value = Some(Value::Bytes(fields.into_bytes().into()));
        } else {
            let mut table = Table::default();
            table.set(fields.fields().entries(), true, usize::MAX);
            self.hold(table);
        }
        (self.float, self.kind) = (None, kind);
        true
    }

    /// With `only_new`, the fields that exist are left alone, and the others are noted as that.
    pub(super) fn set_fields(
        &mut self,
        given: Fields<'_>,
        only_new: Option<Op>,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let replace = only_new.is_none();
        self.work += TABLE_WORK * given.as_bytes().len();
        if let (Some(only), Some(Value::Bytes(_))) = (only_field(given), &self.value) {
            return self.change_field(only.name, terms, |old| {
                out.number = old.is_none().into();
                Ok((replace || old.is_none()).then(|| (only.value.into(), only.expires)))
            });
        }
        if let Some(op) = only_new.filter(|_| self.notes.is_some()) {
            let table = self.table()?;
            let new = given.entries().filter(|it| table.find(it.name).is_none());
            let new = Vec::from_iter(new);
            self.note_fields(op, new);
        }
        let added = self.table()?.set(given.entries(), replace, terms.longest_value());
        out.number = added.ok_or(Error::ValueTooLong)? as i64;
        Ok(out.number > 0 || replace && !given.is_empty())
    }

    /// Counts those that there were, and notes them as `op`.
    pub(super) fn delete_fields(
        &mut self,
        names: Fields<'_>,
        op: Op,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        if let Some(cut) = only_field(names).and_then(|only| self.cut(only.name))
            && let Some(field) = cut.field
        {
            self.value = Some(Value::Bytes(cut.with(None).into()));
            self.note_fields(op, [named(field.name)]);
            out.number = 1;
            return Ok(true);
        }
        let table = self.table()?;
        let gone = Vec::from_iter(names.iter().map(|it| it.0).filter(|name| table.remove(name)));
        self.note_fields(op, gone.iter().copied().map(named));
        out.number = gone.len() as i64;
        Ok(out.number > 0)
    }

    pub(super) fn increment_field(
        &mut self,
        name: &[u8],
        by: i64,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        self.change_field(name, terms, |old| {
            let (before, expires) = counter(old)?;
            out.number = before.checked_add(by).ok_or(Error::Overflow)?;
            Ok(Some((out.number.to_string().into_bytes().into(), expires)))
        })
    }

    pub(super) fn increment_field_float(
        &mut self,
        name: &[u8],
        by: &[u8],
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let by = float::parse_finite(by)?;
        self.change_field(name, terms, |old| {
            let (text, expires) = old.map_or((&b"0"[..], None), |it| (it.value, it.expires));
            let sum = float::sum(float::parse(text).or(Err(Error::FieldNotAFloat))?, by)?;
            out.old = Some(sum.clone().into());
            Ok(Some((sum.into_bytes().into(), expires)))
        })
    }

    /// A field that is named twice pays both amounts.
    pub(super) fn spend_fields(
        &mut self,
        amounts: &[(Vec<u8>, u64)],
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let (table, mut budgets, mut enough) =
            (self.table()?, BTreeMap::new(), !amounts.is_empty());
        for (name, amount) in amounts {
            let field = table.get(name);
            let (before, expires) = counter(field)?;
            let (_, left, _) = budgets.entry(&name[..]).or_insert((before, before, expires));
            *left = left.saturating_sub_unsigned(*amount);
            enough &= field.is_some() && *left >= 0;
        }
        for (name, _) in amounts {
            let (before, left, _) = budgets[&name[..]];
            out.push_number(if enough { left } else { before });
        }
        for (name, (_, left, expires)) in budgets.into_iter().filter(|_| enough) {
            let left = left.to_string();
            table.set([Field { name, value: left.as_bytes(), expires }], true, usize::MAX);
        }
        Ok(enough)
    }
}

pub(super) fn only_field(fields: Fields<'_>) -> Option<Field<'_>> {
    let mut all = fields.entries();
    all.next().filter(|_| all.next().is_none())
}

/// A field of which a note has only the name.
pub(super) fn named(name: &[u8]) -> Field<'_> {
    Field { name, value: &[], expires: None }
}

/// Whether these are a few fields with distinct names and no marks, and so need no table.
fn can_be_stored(fields: Fields<'_>) -> bool {
    let (mut names, mut length) = (ArrayVec::<&[u8], 32>::new(), 0);
    let are_distinct = fields.iter().all(|(name, value)| {
        length += encoded_length(name) + encoded_length(value);
        !names.iter().any(|other| is_same_name(name, other)) && names.try_push(name).is_ok()
    });
    are_distinct && length == fields.as_bytes().len()
}

/// A field's number and its expiry time. An absent one counts as zero.
fn counter(field: Option<Field<'_>>) -> Result<(i64, Option<UnixMillis>), Error> {
    let Some(Field { value, expires, .. }) = field else { return Ok((0, None)) };
    Ok((parse_counter(value).ok_or(Error::FieldNotAnInteger)?, expires))
}
