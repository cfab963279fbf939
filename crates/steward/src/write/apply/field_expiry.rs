//! The expiry of single fields. A field goes as a key does: by its steward's clock, and with a new record.

use hotshard_format::feed::Op;
use hotshard_format::fields::{Field, Fields, FieldsBuf};
use hotshard_format::record::Kind;
use hotshard_format::time::NotAhead;
use hotshard_format::write::{Error, Expiry, ExpiryGuard, Outcome, Retimed};

use super::hash::{named, only_field};
use super::value::Value;
use super::{State, TABLE_WORK, Terms, allows, resolve};

impl State<'_> {
    /// Removes the fields whose time has come, and says whether there were any.
    #[inline]
    pub(super) fn drop_expired_fields(&mut self, wall: NotAhead) -> bool {
        let hash = self.value.as_ref().filter(|_| self.kind == Kind::Hash);
        hash.and_then(Value::earliest).is_some_and(|at| wall.has_reached(at)) && {
            if let (Some(notes), Some(hash)) = (&mut self.notes, hash) {
                let fields = Fields::new(hash.bytes()).entries();
                let is_gone = |it: &Field| it.expires.is_some_and(|at| wall.has_reached(at));
                let gone = FieldsBuf::names(fields.clone().filter(is_gone).map(|it| it.name));
                let expires = self.expires.filter(|_| !fields.clone().all(|it| is_gone(&it)));
                notes.add(Op::ExpireFields, &gone.into_bytes(), expires);
            }
            self.work += self.value_length();
            self.table().is_ok_and(|table| table.expire(wall))
        }
    }

    /// `must_exist` says of all the fields whether they must or must not, if it matters.
    pub(super) fn put_fields(
        &mut self,
        (given, must_exist): (Fields<'_>, Option<bool>),
        expiry: Expiry,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        self.work += TABLE_WORK * given.as_bytes().len();
        if let Some(only) = only_field(given)
            && expiry != Expiry::Keep
            && !terms.has_passed(expiry)
        {
            return self.change_field(only.name, terms, |old| {
                let applies = must_exist != Some(old.is_none());
                out.number = (applies && old.is_none()).into();
                Ok(applies.then(|| (only.value.into(), resolve(expiry, None, terms.from))))
            });
        }
        let (table, mut fields) = (self.table()?, Vec::new());
        let needs_old = must_exist.is_some() || expiry == Expiry::Keep;
        for field in given.entries() {
            let old = if needs_old { table.get(field.name) } else { None };
            if must_exist == Some(old.is_none()) {
                return Ok(false);
            }
            let expires = resolve(expiry, old.and_then(|old| old.expires), terms.from);
            fields.push(Field { expires, ..field });
        }
        if terms.has_passed(expiry) {
            return self
                .delete_fields(given, Op::DeleteFields, &mut Outcome::default())
                .map(|_| !given.is_empty());
        }
        let added = table.set(fields.iter().copied(), true, terms.longest_value());
        out.number = added.ok_or(Error::ValueTooLong)? as i64;
        if expiry == Expiry::Keep {
            self.note_fields(Op::PutFields, fields);
        }
        Ok(!given.is_empty())
    }

    /// Shows what became of each field to `tell`. If their marks would make the hash too long, none changes.
    pub(super) fn expire_fields(
        &mut self,
        names: Fields<'_>,
        (expiry, guard): (Expiry, ExpiryGuard),
        terms: Terms,
        mut tell: impl FnMut(Retimed),
    ) -> Result<bool, Error> {
        let (table, mut earlier) = (self.table()?, Vec::new());
        let (most, deletes) = (table.length().max(terms.longest_value()), terms.has_passed(expiry));
        let mut changed = Vec::new();
        for (name, _) in names.iter() {
            let Some(place) = table.find(name) else {
                tell(Retimed::Absent);
                continue;
            };
            let old = table.at(place).expires;
            let new = resolve(expiry, old, terms.from);
            tell(if !allows(guard, old, new) {
                Retimed::Kept
            } else if deletes {
                table.remove(name);
                changed.push(name);
                Retimed::Deleted
            } else {
                earlier.extend((new != old).then(|| (place, table.retime(place, new))));
                changed.extend((new != old).then_some(name));
                Retimed::Changed
            });
        }
        if table.length() > most {
            earlier.into_iter().for_each(|(place, old)| _ = table.retime(place, old));
            return Err(Error::ValueTooLong);
        }
        let op = if deletes { Op::DeleteFields } else { Op::SetFieldExpiry };
        self.note_fields(op, changed.iter().copied().map(named));
        Ok(!changed.is_empty())
    }
}

impl Terms {
    fn has_passed(&self, expiry: Expiry) -> bool {
        resolve(expiry, None, self.from).is_some_and(|at| self.wall.has_reached(at))
    }
}
