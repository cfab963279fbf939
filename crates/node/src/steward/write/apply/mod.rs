//! What each write does to a key.

mod float;
#[cfg(test)]
mod tests;

use std::borrow::Cow;

use hotshard_format::MAX_LIST_BYTES;
use hotshard_format::MAX_VALUE;
use hotshard_format::fields::{Fields, FieldsBuf};
use hotshard_format::record::{Content, Kind, Record, Role};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::{Horizon, Seen, Until};
use hotshard_format::time::{NotAhead, NotBehind, UnixMillis};
use hotshard_format::write::{
    Condition, Error, Expiry, ExpiryGuard, Outcome, Write, parse_counter,
};

use crate::steward::write::ids::Recent;

/// Each write to a hash goes through all of it. One list, or one group of writes, may go through
/// this much, so that the steward's other keys do not wait long.
pub const MOST_WORK: usize = 16 << 20;
/// The most that a counter and the lengths of a field add to a hash.
const FIELD_FRAMING: usize = 24;
/// A value may reach this length however crowded the pool is, so that a budget can be set to any sum.
const LONGEST_COUNTER: usize = 20;

/// What a key holds, as the writes of one group leave it.
#[derive(Clone, Debug, Default)]
pub struct State<'a> {
    value: Option<Cow<'a, [u8]>>,
    kind: Kind,
    expires: Option<UnixMillis>,
    pub ids: Recent,
    pub changed: bool,
    /// The bytes of hashes and ids that the writes have gone through.
    pub work: usize,
}

/// What a write depends on, apart from its key's state.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// The time by which expiry is judged, and the one from which it is set.
    pub wall: NotAhead,
    pub from: NotBehind,
    /// How long its id is to be remembered.
    pub until: Until,
    /// The most that a batch has room for, as this key's value and as one write's reply.
    pub room: usize,
}

/// Whether the step's outcome may have a value as long as the key's.
pub fn returns_value(step: &Write) -> bool {
    matches!(
        step,
        Write::Put { return_old: true, .. }
            | Write::Delete { return_old: true }
            | Write::Inspect
            | Write::GetAndExpire(_)
            | Write::GetFields(_)
            | Write::IncrementFloat(_)
    )
}

/// The value that a step stores as it is.
#[inline]
pub fn put_value(step: &Write) -> &[u8] {
    match step {
        Write::Put { value, .. } => value,
        Write::PutHash { fields, .. } => fields.fields().as_bytes(),
        _ => &[],
    }
}

/// The most that a step which keeps a part of the value adds to it.
pub fn growth(step: &Write) -> usize {
    match step {
        Write::SetFields { .. } | Write::IncrementField { .. } => step.payload() + FIELD_FRAMING,
        Write::IncrementFloat(_) => float::LONGEST,
        _ => 0,
    }
}

/// Whether the write does the same, and its caller cares for the same, whatever the key held.
pub fn is_blind(write: &Write) -> bool {
    matches!(
        write,
        Write::Put { condition: Condition::Always, expiry, return_old: false, .. }
        | Write::PutHash { condition: Condition::Always, expiry, .. } if *expiry != Expiry::Keep
    )
}

impl<'a> From<Content<'a>> for State<'a> {
    fn from(Content { kind, value, expires }: Content<'a>) -> Self {
        Self { value: Some(value.into()), kind, expires, ..Self::default() }
    }
}

impl<'a> State<'a> {
    /// What a value's record or a tombstone says, less the ids that may be forgotten at `horizon`.
    #[inline]
    pub fn of(record: Record<'a>, horizon: Horizon) -> Self {
        let held =
            if record.role == Role::Value { record.content().into() } else { Self::default() };
        Self { ids: Recent::new(record.ids, horizon), ..held }
    }

    #[inline]
    fn content(&self) -> Option<Content<'_>> {
        Some(Content { kind: self.kind, value: self.value.as_ref()?, expires: self.expires })
    }

    /// The record that stores this, or none if the key needs no slot.
    #[inline]
    pub fn record<'r>(&'r self, key: &'r [u8]) -> Option<Record<'r>> {
        let ids = self.ids.as_bytes();
        if let Some(content) = self.content() {
            return Some(Record { ids, ..Record::new(key, content) });
        }
        (!ids.is_empty() && upheld(Rule::DeleteKeepsIds)).then(|| {
            let expires = Some(self.ids.until().as_expiry());
            Record { key, role: Role::Tombstone, expires, ids, ..Record::default() }
        })
    }

    /// The first result of a write whose id the key has seen.
    #[inline]
    pub fn repeat(&mut self, write: &Write) -> Option<Result<Outcome, Error>> {
        let seen = self.ids.find(write.id()?)?;
        self.ids.repeats += 1;
        Some(seen.result())
    }

    /// Applies a write, unless it is a repeat. One that fails changes nothing but the ids.
    pub fn apply(&mut self, write: Write, terms: Terms) -> Result<Outcome, Error> {
        if let Some(result) = self.repeat(&write) {
            return result;
        }
        let (id, existed) = (write.id(), self.value.is_some());
        let mut outcome = Outcome { existed, kind: self.kind, ..Outcome::default() };
        let applied = self.change(write, terms, &mut outcome);
        self.changed |= applied == Ok(true) || id.is_some();
        self.expire(terms.wall);
        let result = applied.map(|applied| Outcome { applied, ..outcome });
        if let Some(id) = id {
            self.ids.push(Seen::new(id, &result, terms.until));
        }
        result
    }

    /// The same, but a write that would add the key or lengthen its value fails and leaves no id.
    pub fn apply_unless_it_grows(&mut self, write: Write, terms: Terms) -> Result<Outcome, Error> {
        let length = |state: &Self| state.value.as_ref().map(|it| it.len().max(LONGEST_COUNTER));
        let is_bounded = |step| put_value(step).len() + growth(step) == 0;
        if self.value.is_some() && write.steps().iter().all(is_bounded) {
            return self.apply(write, terms);
        }
        let before = self.clone();
        let result = self.apply(write, terms);
        if length(self) <= length(&before) {
            return result;
        }
        *self = Self { work: self.work, ..before };
        Err(Error::OutOfMemory)
    }

    /// Deletes the key if its time has come, and says whether it did.
    pub fn expire(&mut self, wall: NotAhead) -> bool {
        let expired = self.value.is_some() && self.expires.is_some_and(|at| wall.has_reached(at));
        if expired || self.value.is_none() {
            (self.value, self.kind, self.expires) = (None, Kind::default(), None);
        }
        self.changed |= expired;
        expired
    }

    /// Fills in what the write returns, and says whether it applied.
    fn change(&mut self, write: Write, terms: Terms, out: &mut Outcome) -> Result<bool, Error> {
        let from = terms.from;
        Ok(match write {
            Write::Put { value, condition, expiry, return_old } => {
                out.old = self.string_if(return_old)?;
                self.holds(&condition)? && self.put(Kind::String, value, expiry, from)
            }
            Write::Delete { return_old } => {
                out.old = self.string_if(return_old)?;
                self.value.take().is_some()
            }
            Write::DeleteIfEquals(value) => {
                self.holds(&Condition::Equals(value))? && self.value.take().is_some()
            }
            Write::Increment(by) => self.increment(by, Expiry::Never, from, out)?,
            Write::IncrementOnce { by, expiry, .. } => self.increment(by, expiry, from, out)?,
            Write::Spend(amount) | Write::SpendOnce { amount, .. } => self.spend(amount, out)?,
            Write::IncrementFloat(by) => {
                let sum = float::sum(self.of_kind(Kind::String)?.unwrap_or(b"0"), &by)?;
                out.old = Some(sum.clone().into());
                self.store(Kind::String, sum.into(), terms)?
            }
            Write::Expire { expiry, guard } => self.set_expiry(expiry, guard, from),
            Write::GetAndExpire(expiry) => {
                out.old = self.string_if(true)?;
                self.resolve(expiry, from) != self.expires
                    && self.set_expiry(expiry, ExpiryGuard::default(), from)
            }
            Write::Inspect | Write::Describe => {
                out.old = self.value.as_deref().filter(|_| write == Write::Inspect).map(Vec::from);
                out.number = self.expires.unwrap_or_default().0.cast_signed();
                false
            }
            Write::PutHash { fields, condition, expiry } => {
                let distinct = Fields::default().with(fields.fields(), true).0;
                self.holds(&condition)? && self.put(Kind::Hash, distinct.into_bytes(), expiry, from)
            }
            Write::SetFields { fields, replace } => {
                self.set_fields(&fields, replace, terms, out)?
            }
            Write::DeleteFields(names) => self.delete_fields(&names, terms, out)?,
            Write::IncrementField { name, by } => self.increment_field(&name, by, terms, out)?,
            Write::GetFields(names) => {
                out.old = Some(self.fields()?.select(names.fields(), true).into_bytes());
                false
            }
            Write::Atomic(steps) => self.apply_all(steps, terms, out)?,
        })
    }

    fn apply_all(
        &mut self,
        steps: Vec<Write>,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        self.work += self.value.as_deref().map_or(0, <[u8]>::len) + self.ids.as_bytes().len();
        let mut draft = self.clone();
        for step in steps {
            out.push_step(&draft.apply(step, terms));
            let returned = out.old.as_ref().map_or(0, Vec::len);
            if returned > terms.room.min(MAX_LIST_BYTES) || draft.work - self.work > MOST_WORK {
                self.work = draft.work;
                return Err(Error::ListTooLong);
            }
        }
        *self = draft;
        Ok(out.applied)
    }

    fn of_kind(&self, kind: Kind) -> Result<Option<&[u8]>, Error> {
        match self.value.as_deref() {
            Some(_) if self.kind != kind => Err(Error::WrongType),
            value => Ok(value),
        }
    }

    fn string_if(&self, wanted: bool) -> Result<Option<Vec<u8>>, Error> {
        Ok(if wanted { self.of_kind(Kind::String)?.map(Vec::from) } else { None })
    }

    fn holds(&self, condition: &Condition) -> Result<bool, Error> {
        Ok(match condition {
            Condition::Always => true,
            Condition::Absent => self.value.is_none(),
            Condition::Present => self.value.is_some(),
            Condition::Equals(wanted) => self.of_kind(Kind::String)? == Some(wanted),
        })
    }

    fn put(&mut self, kind: Kind, value: Vec<u8>, expiry: Expiry, from: NotBehind) -> bool {
        self.expires = self.resolve(expiry, from);
        self.replace(kind, value)
    }

    /// Replaces the value with one that the steward has built, and that may have outgrown the limit.
    fn store(&mut self, kind: Kind, value: Vec<u8>, terms: Terms) -> Result<bool, Error> {
        let fits = value.len() <= terms.room.min(MAX_VALUE);
        fits.then(|| self.replace(kind, value)).ok_or(Error::ValueTooLong)
    }

    fn replace(&mut self, kind: Kind, value: Vec<u8>) -> bool {
        self.value = (kind == Kind::String || !value.is_empty()).then_some(value.into());
        self.kind = kind;
        true
    }

    fn counter(&self) -> Result<i64, Error> {
        self.of_kind(Kind::String)?.map_or(Some(0), parse_counter).ok_or(Error::NotAnInteger)
    }

    fn increment(
        &mut self,
        by: i64,
        if_new: Expiry,
        from: NotBehind,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        out.number = self.counter()?.checked_add(by).ok_or(Error::Overflow)?;
        let expiry = if out.existed { Expiry::Keep } else { if_new };
        Ok(self.put(Kind::String, out.number.to_string().into(), expiry, from))
    }

    fn spend(&mut self, amount: u64, out: &mut Outcome) -> Result<bool, Error> {
        let before = self.counter()?;
        let left = before.checked_sub_unsigned(amount).filter(|left| *left >= 0 && out.existed);
        out.number = left.unwrap_or(before);
        Ok(left.is_some_and(|left| self.replace(Kind::String, left.to_string().into())))
    }

    fn fields(&mut self) -> Result<Fields<'_>, Error> {
        self.work += self.value.as_deref().map_or(0, <[u8]>::len);
        Ok(Fields::new(self.of_kind(Kind::Hash)?.unwrap_or_default()))
    }

    fn set_fields(
        &mut self,
        given: &FieldsBuf,
        replace: bool,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let (all, added) = self.fields()?.with(given.fields(), replace);
        out.number = added as i64;
        let applies = added > 0 || replace && !given.fields().is_empty();
        Ok(applies && self.store(Kind::Hash, all.into_bytes(), terms)?)
    }

    fn delete_fields(
        &mut self,
        names: &FieldsBuf,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let before = self.fields()?;
        let kept = before.select(names.fields(), false);
        out.number = (before.len() - kept.fields().len()) as i64;
        Ok(out.number > 0 && self.store(Kind::Hash, kept.into_bytes(), terms)?)
    }

    fn increment_field(
        &mut self,
        name: &[u8],
        by: i64,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let fields = self.fields()?;
        let before = fields.get(name).map_or(Some(0), parse_counter);
        out.number =
            before.ok_or(Error::FieldNotAnInteger)?.checked_add(by).ok_or(Error::Overflow)?;
        let field = FieldsBuf::from_iter([(name, out.number.to_string())]);
        let all = fields.with(field.fields(), true).0;
        self.store(Kind::Hash, all.into_bytes(), terms)
    }

    fn set_expiry(&mut self, expiry: Expiry, guard: ExpiryGuard, from: NotBehind) -> bool {
        let expires = self.resolve(expiry, from);
        let applies = self.value.is_some() && allows(guard, self.expires, expires);
        if applies {
            self.expires = expires;
        }
        applies
    }

    fn resolve(&self, expiry: Expiry, from: NotBehind) -> Option<UnixMillis> {
        match expiry {
            Expiry::Never => None,
            Expiry::Keep => self.expires,
            Expiry::AfterMillis(millis) => Some(from.plus_millis(millis)),
            Expiry::At(time) => Some(time),
        }
    }
}

fn allows(guard: ExpiryGuard, old: Option<UnixMillis>, new: Option<UnixMillis>) -> bool {
    let [before, after] = [old, new].map(|time| time.map_or(u64::MAX, |time| time.0));
    (!guard.has_none || old.is_none())
        && (!guard.has_one || old.is_some())
        && (!guard.later || after > before)
        && (!guard.sooner || after < before)
}
