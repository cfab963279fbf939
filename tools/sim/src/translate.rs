//! Puts the store's writes and answers in the checker's terms.

use std::hash::BuildHasher;

use hotshard_format::fields::Fields;
use hotshard_format::members::Members;
use hotshard_format::record::Kind;
use hotshard_format::write::{self, Error, Outcome, Retimed, Write, WriteId, parse_counter};
use hotshard_history::{Action, Condition, Expiry, Field, Reply};
use rustc_hash::FxBuildHasher;

use crate::dice::MILLI;
use crate::host::FIRST_WALL;

pub fn action(write: &Write) -> Action {
    let once = |id: &WriteId, action| Action::Once {
        id: FxBuildHasher.hash_one(id),
        action: Box::new(action),
    };
    match write {
        Write::Put { value, condition, expiry: life, return_old } => Action::Put {
            value: value.clone(),
            condition: match condition {
                write::Condition::Unguarded { if_absent: true, .. } => Condition::Absent,
                write::Condition::Always | write::Condition::Unguarded { .. } => Condition::Always,
                write::Condition::Absent => Condition::Absent,
                write::Condition::Present => Condition::Present,
                write::Condition::Equals(old) => Condition::Equals(old.clone()),
            },
            expiry: expiry(*life),
            return_old: *return_old,
        },
        Write::Delete { return_old } => Action::Delete { return_old: *return_old },
        Write::DeleteIfEquals(value) => Action::DeleteIfEquals(value.clone()),
        Write::Increment(amount) => Action::Increment(*amount),
        Write::Spend(amount) => Action::Spend(*amount),
        Write::SpendOnce { amount, id } => once(id, Action::Spend(*amount)),
        Write::IncrementOnce { by, id, expiry: write::Expiry::Never } => {
            once(id, Action::Increment(*by))
        }
        Write::Expire { expiry: life, .. } => Action::Expire(expiry(*life)),
        Write::Inspect | Write::GetAndExpire(write::Expiry::Keep) => Action::Get,
        Write::SetFields { fields, replace } => {
            Action::SetFields { fields: pairs(fields.fields()), replace: *replace }
        }
        Write::DeleteFields(names) if let [(name, _)] = &pairs(names.fields())[..] => {
            Action::DeleteField(name.clone())
        }
        Write::IncrementField { name, by } => Action::IncrementField(name.clone(), *by),
        Write::IncrementFieldFloat { name, by } => Action::IncrementField(
            name.clone(),
            parse_counter(by).expect("clients add whole numbers"),
        ),
        Write::IncrementUpTo { by, most, id, expiry: write::Expiry::Never } => {
            once(id, Action::IncrementUpTo { by: *by, most: *most })
        }
        Write::SpendFieldsOnce { amounts, id } => once(id, Action::SpendFields(amounts.clone())),
        Write::PutFields { fields, expiry: life, if_key: None, if_fields: None } => {
            Action::PutFields(pairs(fields.fields()), expiry(*life))
        }
        Write::ExpireFields { names, expiry: life, .. }
        | Write::GetAndExpireFields { names, expiry: life } => Action::ExpireFields {
            names: names.fields().iter().map(|(name, _)| name.into()).collect(),
            expiry: expiry(*life),
            return_old: write.shows_value(),
        },
        // Clients that want values name every field that they use.
        Write::GetFields(_) => Action::GetFields,
        Write::AddMembers(members) => Action::AddMembers(listed(members.members())),
        Write::RemoveMembers(members) => Action::RemoveMembers(listed(members.members())),
        Write::Throttle { rate, quantity } => {
            Action::Throttle { cost: rate.cost(*quantity), most: rate.cost(rate.tokens()) }
        }
        Write::Atomic(steps) => Action::Atomic(steps.iter().map(action).collect()),
        _ => unreachable!("no client sends {write:?}"),
    }
}

fn expiry(expiry: write::Expiry) -> Expiry {
    match expiry {
        write::Expiry::Never => Expiry::Never,
        write::Expiry::Keep => Expiry::Keep,
        write::Expiry::AfterMillis(span) => Expiry::After(span * MILLI),
        write::Expiry::At(time) => Expiry::At((time.0 - FIRST_WALL) * MILLI),
    }
}

fn pairs(fields: Fields<'_>) -> Vec<Field> {
    fields.iter().map(|(name, value)| (name.into(), value.into())).collect()
}

fn listed(members: Members<'_>) -> Vec<Vec<u8>> {
    members.iter().map(Vec::from).collect()
}

/// A read that found a value of any kind, or none.
pub fn read(found: Option<(Kind, &[u8])>) -> (Action, Reply) {
    match found {
        Some((Kind::Hash, value)) => (Action::GetFields, Reply::Fields(pairs(Fields::new(value)))),
        Some((Kind::Set, value)) => {
            (Action::GetMembers, Reply::Members(listed(Members::new(value))))
        }
        _ => (Action::Get, Reply::Value(found.map(|(_, value)| value.into()))),
    }
}

/// Whether the error is what the key's value makes of the write, and no failure of the store.
pub fn is_answer(error: Error) -> bool {
    reply(&Action::Get, Err(error)) != Reply::Refused && error != Error::Unknown
}

pub fn reply(action: &Action, result: Result<Outcome, Error>) -> Reply {
    let outcome = match result {
        Ok(outcome) => outcome,
        Err(Error::Unknown) => return Reply::Unknown,
        Err(Error::NotAnInteger | Error::FieldNotAnInteger | Error::FieldNotAFloat) => {
            return Reply::NotAnInteger;
        }
        Err(Error::Overflow) => return Reply::Overflow,
        Err(Error::WrongType) => return Reply::WrongType,
        Err(Error::IdReused) => return Reply::IdReused,
        Err(_) => return Reply::Refused,
    };
    match action {
        Action::Once { action, .. } => reply(action, Ok(outcome)),
        Action::Get if outcome.existed && outcome.kind != Kind::String => Reply::WrongType,
        Action::Get
        | Action::Put { return_old: true, .. }
        | Action::Delete { return_old: true } => Reply::Value(outcome.old),
        Action::GetFields | Action::ExpireFields { return_old: true, .. } => {
            Reply::Fields(pairs(Fields::new(&outcome.old.unwrap_or_default())))
        }
        Action::Increment(_)
        | Action::SetFields { .. }
        | Action::DeleteField(_)
        | Action::AddMembers(_)
        | Action::RemoveMembers(_) => Reply::Number(outcome.number),
        Action::Throttle { .. } => {
            Reply::Throttled { allowed: outcome.applied, full_in: [outcome.number as u64; 2] }
        }
        // A sum of floats comes as text.
        Action::IncrementField(..) => match &outcome.old {
            Some(text) => parse_counter(text).map_or(Reply::Value(outcome.old), Reply::Number),
            None => Reply::Number(outcome.number),
        },
        Action::ExpireFields { .. } => Reply::Number(
            outcome.numbers().filter(|it| *it != Retimed::Absent as i64).count() as i64,
        ),
        Action::SpendFields(_) => {
            let spent = |left| Reply::Spent { applied: outcome.applied, left };
            Reply::Steps(outcome.numbers().map(spent).collect())
        }
        Action::Spend(_) | Action::IncrementUpTo { .. } => {
            Reply::Spent { applied: outcome.applied, left: outcome.number }
        }
        Action::Atomic(actions) => {
            let steps = actions.iter().zip(outcome.steps());
            Reply::Steps(steps.map(|(action, result)| reply(action, result)).collect())
        }
        _ => Reply::Applied(outcome.applied),
    }
}
