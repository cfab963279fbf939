//! Operations as Redis commands, and replies back.

use hotshard_history::{Action, Condition, Expiry, Guard, Reply};
use redis::{Cmd, Value, cmd};

const SECOND: u64 = 1_000_000_000;

/// How a request ended, beyond what linearizability cares about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Served,
    /// `TRYAGAIN`, or a key that missed its deadline.
    Refused,
    Unknown,
    OutOfMemory,
    DataLoss,
    /// The connection broke or stayed silent.
    Unanswered,
}

pub fn size(label: &[u8]) -> Option<usize> {
    str::from_utf8(label).ok()?.rsplit_once('/')?.1.parse().ok()
}

/// Only a value's label goes into the history. One like `name/400` is sent repeated to 400 bytes.
pub fn expand(label: &[u8]) -> Vec<u8> {
    match size(label) {
        Some(size @ ..=0x10_0000) => {
            let mut value = [label, b" "].concat().repeat(size / (label.len() + 1) + 1);
            value.truncate(size.max(label.len()));
            value
        }
        _ => label.to_vec(),
    }
}

/// A value with any wrong byte gets a label that nothing wrote.
pub fn label(value: &[u8]) -> Vec<u8> {
    let label = value.split(|byte| *byte == b' ').next().unwrap_or_default();
    if expand(label) == value { label.to_vec() } else { [b"damaged ", value].concat() }
}

/// The last command's reply is the action's.
pub fn commands(key: &str, action: &Action) -> Vec<Cmd> {
    let Action::Atomic(steps) = action else { return vec![command(key, action)] };
    let steps = steps.iter().map(|step| command(key, step));
    [cmd("MULTI")].into_iter().chain(steps).chain([cmd("EXEC")]).collect()
}

fn name(action: &Action) -> &'static str {
    match action {
        Action::Get => "GET",
        Action::Put { .. } => "SET",
        Action::Delete { return_old: true } => "GETDEL",
        Action::Delete { return_old: false } => "DEL",
        Action::DeleteIfEquals(_) => "DELIFEQ",
        Action::Increment(_) => "INCRBY",
        Action::Expire(_) => "PEXPIRE",
        Action::Once { action, .. } if matches!(**action, Action::Spend(_)) => "HS.SPEND",
        Action::Once { action, .. } if matches!(**action, Action::SpendFields(_)) => "HS.HSPEND",
        Action::Once { .. } => "HS.INCRBY",
        Action::PutFields(..) | Action::PutFieldsIf { .. } => "HSETEX",
        Action::ExpireFields { return_old: false, .. } | Action::ExpireFieldIf { .. } => "HPEXPIRE",
        Action::GetMembers => "SMEMBERS",
        Action::AddMembers(_) => "SADD",
        Action::RemoveMembers(_) => "SREM",
        Action::Throttle { .. } => "CL.THROTTLE",
        Action::GetFields => "HGETALL",
        Action::SetFields { replace: true, .. } => "HSET",
        Action::SetFields { replace: false, .. } => "HSETNX",
        Action::DeleteField(_) => "HDEL",
        Action::IncrementField(..) => "HINCRBY",
        Action::IncrementFloat { field: Some(_), .. } => "HINCRBYFLOAT",
        Action::GetExpiry(Some(_)) => "HPTTL",
        _ => unreachable!("no client sends {action} as one command"),
    }
}

pub fn command(key: &str, action: &Action) -> Cmd {
    let mut command = cmd(name(action));
    add_arguments(command.arg(key), action);
    if let Action::Once { action, .. } = action
        && let Action::IncrementUpTo { most, .. } = **action
    {
        command.arg(("MAX", most));
    }
    command
}

fn add_arguments<'a>(command: &'a mut Cmd, action: &Action) -> &'a mut Cmd {
    match action {
        Action::AddMembers(members) | Action::RemoveMembers(members) => command.arg(members),
        // One token, which takes whole seconds to come back.
        Action::Throttle { cost, most } => command.arg((most / cost - 1, 1, cost / SECOND)),
        Action::Get
        | Action::GetFields
        | Action::GetMembers
        | Action::Delete { .. }
        | Action::Atomic(_) => command,
        Action::Put { value, condition, expiry, return_old } => {
            command.arg(expand(value));
            match condition {
                Condition::Always => &mut *command,
                Condition::Absent => command.arg("NX"),
                Condition::Present => command.arg("XX"),
                Condition::Equals(old) => command.arg("IFEQ").arg(expand(old)),
            };
            match expiry {
                Expiry::Never => &mut *command,
                Expiry::Keep => command.arg("KEEPTTL"),
                _ => command.arg("PX").arg(millis(*expiry)),
            };
            command.arg(return_old.then_some("GET"))
        }
        Action::Increment(amount) => command.arg(amount),
        Action::Spend(amount) => command.arg(amount),
        Action::Expire(expiry) => command.arg(millis(*expiry)),
        Action::DeleteIfEquals(value) => command.arg(expand(value)),
        Action::Once { id, action } if matches!(**action, Action::SpendFields(_)) => {
            add_arguments(command.arg(id), action)
        }
        Action::Once { id, action } => add_arguments(command, action).arg(id),
        Action::SetFields { fields, .. } => fields
            .iter()
            .fold(command, |command, (name, value)| command.arg(name).arg(expand(value))),
        Action::DeleteField(name) => command.arg(name),
        Action::IncrementField(name, by) => command.arg(name).arg(by),
        Action::PutFields(fields, expiry) => {
            command.arg((*expiry != Expiry::Never).then(|| ("PX", millis(*expiry))));
            let pairs = Action::SetFields { fields: fields.clone(), replace: true };
            add_arguments(command.arg(("FIELDS", fields.len())), &pairs)
        }
        Action::ExpireFields { names, expiry, .. } => {
            command.arg((millis(*expiry), "FIELDS", names.len())).arg(names)
        }
        Action::PutFieldsIf { fields, expiry, exists, fields_exist } => {
            command.arg(exists.map(|it| if it { "XX" } else { "NX" }));
            command.arg(fields_exist.map(|it| if it { "FXX" } else { "FNX" }));
            add_arguments(command, &Action::PutFields(fields.clone(), *expiry))
        }
        Action::ExpireFieldIf { name, expiry, guard } => {
            let word = match guard {
                Guard::HasNone => "NX",
                Guard::HasOne => "XX",
                Guard::NewIsLater => "GT",
                Guard::NewIsSooner => "LT",
            };
            command.arg((millis(*expiry), word, "FIELDS", 1, name))
        }
        Action::SpendFields(amounts) => command.arg(amounts),
        Action::IncrementUpTo { by, .. } => command.arg(by),
        Action::IncrementFloat { field, by } => command.arg((field, by)),
        Action::GetExpiry(field) => command.arg(("FIELDS", 1, field)),
    }
}

fn millis(expiry: Expiry) -> u64 {
    let Expiry::After(nanos) = expiry else { unreachable!("no client sends {expiry:?} here") };
    nanos / 1_000_000
}

fn error_code<'a>(action: &Action, value: &'a Value) -> Option<&'a str> {
    match (action, value) {
        (_, Value::ServerError(error)) => Some(error.code()),
        // That is how `HS.MGET` gives a key that has no answer.
        (Action::Get, Value::Array(list)) if let [Value::SimpleString(code)] = &list[..] => {
            Some(code)
        }
        _ => None,
    }
}

fn is_id_reused(value: &Value) -> bool {
    let says_so = |text: &str| text.starts_with("this id was used on this key for another kind");
    matches!(value, Value::ServerError(error) if error.details().is_some_and(says_so))
}

/// `None` if the store should never say this to that action.
pub fn reply(action: &Action, value: &Value) -> Option<(Reply, Fate)> {
    if let Some(code) = error_code(action, value) {
        return match code {
            "TRYAGAIN" => Some((Reply::Refused, Fate::Refused)),
            "DATALOSS" => Some((Reply::Refused, Fate::DataLoss)),
            "WRONGTYPE" => Some((Reply::WrongType, Fate::Served)),
            "ERR" if is_id_reused(value) => Some((Reply::IdReused, Fate::Served)),
            "UNKNOWN" if !action.only_reads() => Some((Reply::Unknown, Fate::Unknown)),
            "OOM" if !action.only_reads() && !matches!(action, Action::Delete { .. }) => {
                Some((Reply::Refused, Fate::OutOfMemory))
            }
            _ => None,
        };
    }
    let reply = match (action, value) {
        (Action::Once { action, .. }, _) => return reply(action, value),
        (Action::Atomic(steps), Value::Array(values)) if steps.len() == values.len() => {
            return list_reply(steps, values);
        }
        (Action::GetMembers, Value::Array(_)) => {
            Reply::Members(redis::from_redis_value_ref(value).ok()?)
        }
        (Action::Throttle { .. }, Value::Array(numbers)) => match numbers[..] {
            // The seconds are rounded up from whole milliseconds.
            [Value::Int(refused @ 0..2), _, _, _, Value::Int(seconds @ 0..)] => {
                let most = seconds as u64 * SECOND + 1_000_000;
                Reply::Throttled {
                    allowed: refused == 0,
                    full_in: [most.saturating_sub(SECOND), most],
                }
            }
            _ => return None,
        },
        (Action::GetFields, Value::Array(values)) => {
            let field = |pair: &[Value]| match pair {
                [Value::BulkString(name), Value::BulkString(value)] => {
                    Some((name.clone(), label(value)))
                }
                _ => None,
            };
            Reply::Fields(values.chunks(2).map(field).collect::<Option<_>>()?)
        }
        (
            Action::Get
            | Action::Put { return_old: true, .. }
            | Action::Delete { return_old: true },
            _,
        ) => match value {
            Value::Nil => Reply::Value(None),
            Value::BulkString(bytes) => Reply::Value(Some(label(bytes))),
            _ => return None,
        },
        (Action::Put { .. }, Value::Okay | Value::Nil) => Reply::Applied(*value == Value::Okay),
        (
            Action::Delete { .. } | Action::DeleteIfEquals(_) | Action::Expire(_),
            Value::Int(n @ 0..2),
        ) => Reply::Applied(*n == 1),
        (
            Action::Increment(_)
            | Action::SetFields { .. }
            | Action::DeleteField(_)
            | Action::AddMembers(_)
            | Action::RemoveMembers(_)
            | Action::IncrementField(..),
            Value::Int(number),
        ) => Reply::Number(*number),
        (Action::IncrementFloat { .. }, Value::BulkString(sum)) => Reply::Sum(sum.clone()),
        (Action::GetExpiry(_), Value::Array(times)) => Reply::Expiry(match times[..] {
            [Value::Int(-2)] => None,
            [Value::Int(-1)] => Some(Expiry::Never),
            [Value::Int(millis @ 0..)] => Some(Expiry::After(millis as u64 * 1_000_000)),
            _ => return None,
        }),
        (Action::PutFields(..), Value::Int(1)) => Reply::Applied(true),
        (Action::PutFieldsIf { .. }, Value::Int(n @ 0..2)) => Reply::Applied(*n == 1),
        // 2 says that the new time had passed, as it may have after a stall.
        (Action::ExpireFieldIf { .. }, Value::Array(codes))
            if let [Value::Int(code @ ..3)] = codes[..] =>
        {
            Reply::Number(code.min(1))
        }
        (Action::ExpireFields { .. }, Value::Array(codes)) => {
            Reply::Number(codes.iter().filter(|code| **code != Value::Int(-2)).count() as i64)
        }
        (Action::SpendFields(_), Value::Array(all)) if let [taken, left @ ..] = &all[..] => {
            let pairs = left.iter().map(|left| Value::Array(vec![taken.clone(), left.clone()]));
            return list_reply(&vec![Action::Spend(0); left.len()], &Vec::from_iter(pairs));
        }
        (Action::Spend(_) | Action::IncrementUpTo { .. }, Value::Array(pair)) => match pair[..] {
            [Value::Int(taken @ 0..2), Value::Int(left)] => {
                Reply::Spent { applied: taken == 1, left }
            }
            _ => return None,
        },
        _ => return None,
    };
    Some((reply, Fate::Served))
}

/// A list is served or fails as a whole, so no step of one that was served can be refused.
fn list_reply(steps: &[Action], values: &[Value]) -> Option<(Reply, Fate)> {
    let served =
        |(step, value)| reply(step, value).filter(|it| it.1 == Fate::Served).map(|it| it.0);
    Some((Reply::Steps(steps.iter().zip(values).map(served).collect::<Option<_>>()?), Fate::Served))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_value_gets_its_label_back() {
        let mut value = expand(b"7.1/400");
        assert_eq!((value.len(), label(&value)), (400, b"7.1/400".to_vec()));
        assert_ne!(label(&value[..399]), b"7.1/400");
        value[200] ^= 1;
        assert_ne!(label(&value), b"7.1/400");
        assert_eq!(label(b"-12"), b"-12");
    }
}
