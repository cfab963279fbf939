//! What each write does to a key.

mod field_expiry;
#[cfg(test)]
mod field_tests;
mod float;
mod hash;
mod set;
#[cfg(test)]
mod set_tests;
mod table;
#[cfg(test)]
mod tests;
mod throttle;
mod value;

use std::cell::OnceCell;

use hotshard_context::Context;
use hotshard_context::turn::Turn;
use hotshard_format::MAX_VALUE;
use hotshard_format::feed::{Notes, Op, room_for_notes};
use hotshard_format::fields::{Field, Fields, MARK_BYTES};
use hotshard_format::record::{Content, Kind, Record, Role};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::{Seen, Until};
use hotshard_format::time::{NotAhead, NotBehind, UnixMillis};
use hotshard_format::write::{
    Condition, Error, Expiry, ExpiryGuard, Outcome, Retimed, Write, most_returned, parse_counter,
};

use self::value::Value;
use crate::write::ids::{Recent, remember_until};

/// Making or copying a table takes about as long as copying this many bytes for each of its own.
const TABLE_WORK: usize = 8;
/// The most that a counter and the lengths of a field add to a hash.
const FIELD_FRAMING: usize = 24;
/// A value may reach this length however crowded the pool is, so that a budget can be set to any sum.
const LONGEST_COUNTER: usize = 20;
/// The value of a tombstone whose key no restore may bring back.
const REMOVED: &[u8] = &[1];

/// What a key holds, as the writes of one group leave it.
#[derive(Clone, Debug, Default)]
pub struct State<'a> {
    value: Option<Value<'a>>,
    /// What the value is as a float, once a write has read it so.
    float: Option<Result<float::Number, Error>>,
    kind: Kind,
    expires: Option<UnixMillis>,
    pub ids: Recent,
    pub changed: bool,
    /// The key has a [guard](hotshard_map::Guard), but was not lost. If it is absent, a tombstone says so until then.
    pub known: Option<Until>,
    /// What has become of the key, if a ledger follows it.
    pub notes: Option<Notes>,
    /// What the writes have gone through beyond what they carry and return, as a [`Turn`] counts it.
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
    /// A budget with nothing spent, by which a list is timed.
    pub turn: Turn,
}

impl Terms {
    /// Whether the step sets an expiry that is yet to come by the clock, and has already
    /// [passed](hotshard_map::Passed) by the map. That lasts only until the map forgets its time.
    #[inline]
    fn would_lose(&self, step: &Write) -> bool {
        let is_lost = |at| at > self.from.0 && self.wall.has_reached(at);
        let (expiry, fields) = match step {
            _ if self.wall.0 <= self.from.0 => return false,
            Write::PutHash { expiry, fields, .. } => (*expiry, fields.fields()),
            Write::SetFields { fields, .. } => (Expiry::Never, fields.fields()),
            Write::Put { expiry, .. }
            | Write::PutSet { expiry, .. }
            | Write::IncrementOnce { expiry, .. }
            | Write::IncrementUpTo { expiry, .. }
            | Write::Expire { expiry, .. }
            | Write::PutFields { expiry, .. }
            | Write::ExpireFields { expiry, .. }
            | Write::GetAndExpireFields { expiry, .. }
            | Write::GetAndExpire(expiry) => (*expiry, Fields::default()),
            _ => return false,
        };
        let of_fields = fields.entries().filter_map(|field| field.expires);
        of_fields.chain(resolve(expiry, None, self.from)).any(is_lost)
    }
}

/// Whether the step's outcome may be as long as the key's value, or as what the step carries.
pub fn returns_value(step: &Write) -> bool {
    step.shows_value()
        || matches!(
            step,
            Write::IncrementFloat(_)
                | Write::IncrementFieldFloat { .. }
                | Write::ExpireFields { .. }
                | Write::SpendFieldsOnce { .. }
        )
}

/// The value that a step stores as it is.
#[inline]
pub fn put_value(step: &Write) -> &[u8] {
    match step {
        Write::Put { value, .. } => value,
        Write::PutHash { fields, .. } => fields.fields().as_bytes(),
        Write::PutSet { members, .. } => members.members().as_fields().as_bytes(),
        _ => &[],
    }
}

/// The most that a step which keeps a part of the value adds to it.
pub fn growth(step: &Write) -> usize {
    match step {
        Write::SetFields { .. } | Write::IncrementField { .. } => step.payload() + FIELD_FRAMING,
        Write::AddMembers(_) => step.payload(),
        Write::PutHash { .. } => MARK_BYTES,
        Write::PutFields { fields, .. }
        | Write::ExpireFields { names: fields, .. }
        | Write::GetAndExpireFields { names: fields, .. } => {
            step.payload() + MARK_BYTES * (1 + fields.fields().len())
        }
        Write::IncrementFieldFloat { name, .. } => name.len() + FIELD_FRAMING + float::LONGEST,
        Write::IncrementFloat(_) => float::LONGEST,
        _ => 0,
    }
}

/// Whether the write does the same, and its caller cares for the same, whatever the key held.
pub fn is_blind(write: &Write) -> bool {
    matches!(
        write,
        Write::Put { condition: Condition::Always | Condition::Unguarded { if_absent: false, .. }, expiry, return_old: false, .. }
        | Write::PutHash { condition: Condition::Always | Condition::Unguarded { if_absent: false, .. }, expiry, .. }
        | Write::PutSet { condition: Condition::Always | Condition::Unguarded { if_absent: false, .. }, expiry, .. } if *expiry != Expiry::Keep
    )
}

impl<'a> From<Content<'a>> for State<'a> {
    fn from(Content { kind, value, expires }: Content<'a>) -> Self {
        Self { value: Some(Value::Bytes(value.into())), kind, expires, ..Self::default() }
    }
}

impl<'a> State<'a> {
    /// What a value's record or a tombstone says, less the ids that may be forgotten by now.
    #[inline]
    pub fn of(ctx: &Context, record: Record<'a>) -> Self {
        let held =
            if record.role == Role::Value { record.content().into() } else { Self::default() };
        let is_known = ctx.map.feed.restores.guard(record.key).is_some()
            && (record.role == Role::Value
                || (record.role, record.value) == (Role::Tombstone, REMOVED));
        Self { ids: Recent::of(ctx, record), known: is_known.then(|| remember_until(ctx)), ..held }
    }

    #[inline]
    fn content(&self) -> Option<Content<'_>> {
        Some(Content {
            kind: self.kind,
            value: self.value.as_ref()?.bytes(),
            expires: self.expires,
        })
    }

    #[inline]
    pub fn value_length(&self) -> usize {
        self.value.as_ref().map_or(0, Value::len)
    }

    /// Whether the key is absent, and needs a record all the same.
    pub fn is_tombstone(&self) -> bool {
        self.value.is_none() && self.record(&[]).is_some()
    }

    /// A copy to go back to, or to try writes on.
    fn draft(&mut self) -> Self {
        let each = if let Some(Value::Table(_)) = self.value { TABLE_WORK } else { 1 };
        self.work += each * self.value_length() + self.ids.as_bytes().len();
        self.clone()
    }

    /// The record that stores this, or none if the key needs no slot.
    #[inline]
    pub fn record<'r>(&'r self, key: &'r [u8]) -> Option<Record<'r>> {
        if let Some(content) = self.content() {
            let (ids, loss) = self.ids.for_value();
            return Some(Record { ids, loss, ..Record::new(key, content) });
        }
        let ids = self.ids.as_bytes();
        (!ids.is_empty() && upheld(Rule::DeleteKeepsIds) || self.known.is_some()).then(|| {
            let expires = Some(self.ids.until().max(self.known.unwrap_or_default()).as_expiry());
            let value = if self.known.is_some() { REMOVED } else { &[] };
            Record { key, role: Role::Tombstone, value, expires, ids, ..Record::default() }
        })
    }

    /// From now on, notes each change if a ledger follows the key.
    #[inline]
    pub fn take_notes(&mut self, ctx: &Context, key: &[u8]) {
        self.notes = ctx.map.feed.follows(key).then(Notes::default);
    }

    /// Whether the write must wait for the next group, since its notes could cost this one those that it has.
    #[inline]
    pub fn is_too_noted_for(&self, ctx: &Context, write: &Write) -> bool {
        let noted = self.notes.as_ref().map_or(0, Notes::length);
        noted > 0 && noted + write.most_noted() > room_for_notes(ctx.map.settings.segment_bytes)
    }

    /// The group for the feed, if anything was noted.
    #[inline]
    pub fn noted(&mut self, ctx: &Context, key: &[u8]) -> Option<Vec<u8>> {
        let notes = self.notes.take().filter(|notes| notes.length() > 0)?;
        Some(notes.into_group(key, self.content(), room_for_notes(ctx.map.settings.segment_bytes)))
    }

    /// The reply to a write whose id the key has seen.
    #[inline]
    pub fn repeat(&mut self, write: &Write) -> Option<Result<Outcome, Error>> {
        let (id, used) = write.id_and_use()?;
        let seen = self.ids.find(id)?;
        self.ids.repeats += 1;
        let has_parts = matches!(write, Write::SpendFieldsOnce { .. });
        Some(if has_parts { self.repeat_parts(write) } else { seen.reply_to(used) })
    }

    /// With another number of fields than the first time, an entry is missing or has another use.
    fn repeat_parts(&mut self, write: &Write) -> Result<Outcome, Error> {
        let mut outcome = Outcome::default();
        for (id, used) in write.ids() {
            let part = self.ids.find(id).ok_or(Error::IdReused)?.reply_to(used)?;
            let kind = if part.existed { Kind::Hash } else { Kind::default() };
            outcome = Outcome { applied: part.applied, existed: part.existed, kind, ..outcome };
            outcome.push_number(part.number);
        }
        Ok(outcome)
    }

    /// Whether a step may store something, and is no repeat.
    pub fn would_store(&mut self, write: &Write) -> bool {
        let mut storing = write.steps().iter().filter(|step| step.stores());
        storing.any(|step| step.id().and_then(|id| self.ids.find(id)).is_none())
    }

    /// Applies a write, unless it is a repeat. One that fails changes nothing but the ids.
    pub fn apply(&mut self, write: Write, terms: Terms) -> Result<Outcome, Error> {
        if let Some(result) = self.repeat(&write) {
            return result;
        }
        if write.steps().iter().any(|step| terms.would_lose(step)) {
            return Err(Error::TryAgain);
        }
        let (ids, existed) = (write.ids(), self.value.is_some());
        let mut outcome = Outcome { existed, kind: self.kind, ..Outcome::default() };
        // A list's steps say for themselves whether they change anything, and repeats do not.
        let is_list = matches!(write, Write::Atomic(_));
        let note = self
            .notes
            .as_mut()
            .and_then(|notes| Some((notes.begin(&write, terms.from)?, self.ids.list().len())));
        let applied = self.change(write, terms, &mut outcome);
        self.changed |= applied == Ok(true) && !is_list || ids.len() > 0;
        let result = applied.map(|applied| Outcome { applied, ..outcome });
        if ids.len() > 0 {
            let mut numbers = result.iter().flat_map(Outcome::numbers);
            for (id, used) in ids {
                let own = numbers.next();
                let part =
                    |it: &Outcome| Outcome { number: own.unwrap_or(it.number), old: None, ..*it };
                let part = result.as_ref().map(part).map_err(|error| *error);
                self.ids.push(Seen::new(id, used, &part, terms.until));
            }
        }
        if let (Some((mut note, ids)), Some(notes)) = (note, &mut self.notes) {
            note.has_ids = ids > 0 || !self.ids.chunks().numbers().is_empty();
            let has_fields = || self.value.as_ref().is_some_and(|it| it.len() > 0);
            let expires = self.expires.filter(|_| !self.kind.has_parts() || has_fields());
            self.changed |= notes.end(note, &result, expires, &self.ids.list()[ids..]);
        }
        self.expire(terms.wall);
        result
    }

    /// The same, but a write that would add the key or lengthen its value fails and leaves no id.
    pub fn apply_unless_it_grows(&mut self, write: Write, terms: Terms) -> Result<Outcome, Error> {
        let length = |state: &Self| state.value.as_ref().map(|it| it.len().max(LONGEST_COUNTER));
        let is_bounded = |step| put_value(step).len() + growth(step) == 0;
        if self.value.is_some() && write.steps().iter().all(is_bounded) {
            return self.apply(write, terms);
        }
        let before = self.draft();
        let result = self.apply(write, terms);
        if length(self) <= length(&before) {
            return result;
        }
        *self = Self { work: self.work, ..before };
        Err(Error::OutOfMemory)
    }

    /// Deletes the key or those of its fields whose time has come, and says whether it did.
    pub fn expire(&mut self, wall: NotAhead) -> bool {
        let expired = self.value.is_some() && self.expires.is_some_and(|at| wall.has_reached(at));
        let shrank = !expired && self.drop_expired_fields(wall);
        if expired || self.value.as_ref().is_none_or(|it| self.kind.has_parts() && it.len() == 0) {
            (self.value, self.float, self.kind, self.expires) = Default::default();
        }
        if let Some(notes) = self.notes.as_mut().filter(|_| expired) {
            notes.add(Op::Expire, &[], None);
        }
        self.changed |= expired || shrank;
        expired || shrank
    }

    /// Fills in what the write returns, and says whether it applied.
    fn change(&mut self, write: Write, terms: Terms, out: &mut Outcome) -> Result<bool, Error> {
        let from = terms.from;
        Ok(match write {
            Write::Put { value, condition, expiry, return_old } => {
                out.old = self.string_if(return_old)?;
                self.holds(&condition)? && self.put(Value::Bytes(value.into()), expiry, from)
            }
            Write::Delete { return_old } => {
                out.old = self.string_if(return_old)?;
                self.value.take().is_some()
            }
            Write::DeleteIfEquals(value) => {
                self.holds(&Condition::Equals(value))? && self.value.take().is_some()
            }
            Write::Increment(by) => self.increment(by, None, Expiry::Never, from, out)?,
            Write::IncrementOnce { by, expiry, .. } => {
                self.increment(by, None, expiry, from, out)?
            }
            Write::IncrementUpTo { by, most, expiry, .. } => {
                self.increment(by, Some(most), expiry, from, out)?
            }
            Write::Spend(amount) | Write::SpendOnce { amount, .. } => self.spend(amount, out)?,
            Write::IncrementFloat(by) => {
                let sum = float::sum(self.float()?, float::parse(&by)?)?;
                out.old = Some(sum.clone().into());
                (sum.len() <= terms.longest_value()).then_some(()).ok_or(Error::ValueTooLong)?;
                self.replace(Value::Bytes(sum.into_bytes().into()))
            }
            Write::Expire { expiry, guard } => self.set_expiry(expiry, guard, from),
            Write::GetAndExpire(expiry) => {
                out.old = self.string_if(true)?;
                resolve(expiry, self.expires, from) != self.expires
                    && self.set_expiry(expiry, ExpiryGuard::default(), from)
            }
            Write::Inspect | Write::Describe => {
                out.old = self
                    .value
                    .as_ref()
                    .filter(|_| write == Write::Inspect)
                    .map(|it| it.bytes().into());
                out.number = self.expires.unwrap_or_default().0.cast_signed();
                false
            }
            Write::PutHash { fields, condition, expiry } => {
                self.holds(&condition)? && self.put_parts(Kind::Hash, fields, expiry, from)
            }
            Write::SetFields { fields, replace } => self.set_fields(
                fields.fields(),
                (!replace).then_some(Op::AddNewFields),
                terms,
                out,
            )?,
            Write::DeleteFields(names) => {
                self.delete_fields(names.fields(), Op::DeleteFields, out)?
            }
            Write::PutSet { members, condition, expiry } => {
                self.holds(&condition)?
                    && self.put_parts(Kind::Set, members.into_fields(), expiry, from)
            }
            Write::AddMembers(members) => self.add_members(members.members(), terms, out)?,
            Write::RemoveMembers(members) => self.remove_members(members.members(), out)?,
            Write::Throttle { rate, quantity } => self.throttle(rate, quantity, terms, out)?,
            Write::IncrementField { name, by } => self.increment_field(&name, by, terms, out)?,
            Write::GetFields(names) => {
                out.old = Some(self.table()?.select(names.fields()));
                false
            }
            Write::IncrementFieldFloat { name, by } => {
                self.increment_field_float(&name, &by, terms, out)?
            }
            Write::SpendFieldsOnce { amounts, .. } => self.spend_fields(&amounts, out)?,
            Write::PutFields { fields, expiry, if_key, if_fields } => {
                self.check_kind(Kind::Hash)?;
                if_key != Some(!out.existed)
                    && self.put_fields((fields.fields(), if_fields), expiry, terms, out)?
            }
            Write::ExpireFields { names, expiry, guard } => {
                let tell = |what| out.push_number(what as i64);
                self.expire_fields(names.fields(), (expiry, guard), terms, tell)?
            }
            Write::GetAndExpireFields { names, expiry } => {
                out.old = Some(self.table()?.select(names.fields()));
                let tell = |what| out.number += i64::from(what == Retimed::Deleted);
                self.expire_fields(names.fields(), (expiry, ExpiryGuard::default()), terms, tell)?
            }
            Write::Atomic(steps) => self.apply_all(steps, terms, out)?,
            Write::ReturnAtMost(_)
            | Write::AllOrNone
            | Write::Unguarded(_)
            | Write::Importing(_) => false,
            Write::Remember(seen) => {
                self.ids.restore(Seen::all_in(&seen)[0].kept_until(terms.until))
            }
            Write::Restoring { .. } => self.ids.add_receipt(),
            Write::Outline(outline) => self.outline(&outline, out).map(|()| false)?,
        })
    }

    fn apply_all(
        &mut self,
        steps: Vec<Write>,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        let (mut draft, mut turn) = (self.draft(), terms.turn);
        let most = terms.room.min(most_returned(&steps));
        let needs_all = steps.first() == Some(&Write::AllOrNone);
        for step in steps {
            turn.pay(step.payload());
            let result = draft.apply(step, terms);
            self.work = draft.work;
            match result {
                Err(error) if needs_all => return Err(error),
                result => out.push_step(&result),
            }
            if out.old.as_ref().map_or(0, Vec::len) > most {
                return Err(Error::ListTooLong);
            }
            if turn.is_overrun() {
                return Err(Error::TryAgain);
            }
        }
        *self = draft;
        Ok(out.applied)
    }

    /// Tells the feed what the current write has done to which fields.
    fn note_fields<'f>(&mut self, op: Op, fields: impl IntoIterator<Item = Field<'f>>) {
        if let Some(notes) = &mut self.notes {
            notes.add_effect(op, fields);
        }
    }

    fn check_kind(&self, kind: Kind) -> Result<(), Error> {
        (self.value.is_none() || self.kind == kind).then_some(()).ok_or(Error::WrongType)
    }

    fn string(&self) -> Result<Option<&[u8]>, Error> {
        self.check_kind(Kind::String).map(|()| self.value.as_ref().map(Value::bytes))
    }

    fn float(&mut self) -> Result<float::Number, Error> {
        let read = self.float.unwrap_or_else(|| float::parse(self.string()?.unwrap_or(b"0")));
        *self.float.insert(read)
    }

    fn string_if(&self, wanted: bool) -> Result<Option<Vec<u8>>, Error> {
        Ok(if wanted { self.string()?.map(Vec::from) } else { None })
    }

    fn holds(&self, condition: &Condition) -> Result<bool, Error> {
        Ok(match condition {
            Condition::Always => true,
            Condition::Unguarded { if_absent, .. } => !if_absent || self.value.is_none(),
            Condition::Absent => self.value.is_none(),
            Condition::Present => self.value.is_some(),
            Condition::Equals(wanted) => self.string()? == Some(wanted),
        })
    }

    fn put(&mut self, value: Value<'a>, expiry: Expiry, from: NotBehind) -> bool {
        self.expires = resolve(expiry, self.expires, from);
        self.replace(value)
    }

    fn replace(&mut self, value: Value<'a>) -> bool {
        (self.value, self.float, self.kind) = (Some(value), None, Kind::String);
        true
    }

    fn counter(&self) -> Result<i64, Error> {
        if let Some(Value::Counter(number, _)) = self.value {
            return Ok(number);
        }
        self.string()?.map_or(Some(0), parse_counter).ok_or(Error::NotAnInteger)
    }

    fn increment(
        &mut self,
        by: i64,
        most: Option<i64>,
        if_new: Expiry,
        from: NotBehind,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        out.number = self.counter()?;
        if most.is_some_and(|most| i128::from(out.number) + i128::from(by) > most.into()) {
            return Ok(false);
        }
        out.number = out.number.checked_add(by).ok_or(Error::Overflow)?;
        let expiry = if out.existed { Expiry::Keep } else { if_new };
        Ok(self.put(Value::Counter(out.number, OnceCell::new()), expiry, from))
    }

    fn spend(&mut self, amount: u64, out: &mut Outcome) -> Result<bool, Error> {
        let before = self.counter()?;
        let left = before.checked_sub_unsigned(amount).filter(|left| *left >= 0 && out.existed);
        out.number = left.unwrap_or(before);
        Ok(left.is_some_and(|left| self.replace(Value::Counter(left, OnceCell::new()))))
    }

    fn set_expiry(&mut self, expiry: Expiry, guard: ExpiryGuard, from: NotBehind) -> bool {
        let expires = resolve(expiry, self.expires, from);
        let applies = self.value.is_some() && allows(guard, self.expires, expires);
        if applies {
            self.expires = expires;
        }
        applies
    }
}

/// The time that an expiry stands for, where it replaces `old`.
fn resolve(expiry: Expiry, old: Option<UnixMillis>, from: NotBehind) -> Option<UnixMillis> {
    match expiry {
        Expiry::Never => None,
        Expiry::Keep => old,
        Expiry::AfterMillis(millis) => Some(from.plus_millis(millis)),
        Expiry::At(time) => Some(time),
    }
}

impl Terms {
    /// The limit on a value that the steward builds.
    fn longest_value(self) -> usize {
        self.room.min(MAX_VALUE)
    }
}

fn allows(guard: ExpiryGuard, old: Option<UnixMillis>, new: Option<UnixMillis>) -> bool {
    let [before, after] = [old, new].map(|time| time.map_or(u64::MAX, |time| time.0));
    (!guard.has_none || old.is_none())
        && (!guard.has_one || old.is_some())
        && (!guard.later || after > before)
        && (!guard.sooner || after < before)
}
