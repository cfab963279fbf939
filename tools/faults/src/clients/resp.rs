//! Operations as Redis commands, and replies back.

use hotshard_history::{Action, Condition, Expiry, Reply};
use redis::{Cmd, Value, cmd};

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
fn expand(label: &[u8]) -> Vec<u8> {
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
fn label(value: &[u8]) -> Vec<u8> {
    let label = value.split(|byte| *byte == b' ').next().unwrap_or_default();
    if expand(label) == value { label.to_vec() } else { [b"damaged ", value].concat() }
}

pub fn command(key: &str, action: &Action) -> Cmd {
    let name = match action {
        Action::Get => "GET",
        Action::Put { .. } => "SET",
        Action::Delete { return_old: true } => "GETDEL",
        Action::Delete { return_old: false } => "DEL",
        Action::Increment(_) => "INCRBY",
        Action::Spend(_) => "HS.SPEND",
        Action::Expire(_) => "PEXPIRE",
        _ => unreachable!("no client sends {action}"),
    };
    let mut command = cmd(name);
    command.arg(key);
    match action {
        Action::Get | Action::Delete { .. } => &mut command,
        Action::Put { value, condition, expiry, return_old } => {
            command.arg(expand(value));
            match condition {
                Condition::Always => &mut command,
                Condition::Absent => command.arg("NX"),
                Condition::Present => command.arg("XX"),
                Condition::Equals(old) => command.arg("IFEQ").arg(expand(old)),
            };
            match expiry {
                Expiry::Never => &mut command,
                Expiry::Keep => command.arg("KEEPTTL"),
                _ => command.arg("PX").arg(millis(*expiry)),
            };
            command.arg(return_old.then_some("GET"))
        }
        Action::Increment(amount) => command.arg(amount),
        Action::Spend(amount) => command.arg(amount),
        Action::Expire(expiry) => command.arg(millis(*expiry)),
        _ => unreachable!("no client sends {action}"),
    };
    command
}

fn millis(expiry: Expiry) -> u64 {
    let Expiry::After(nanos) = expiry else { unreachable!("no client sends {expiry:?} here") };
    nanos / 1_000_000
}

/// `None` if the store should never say this to that action.
pub fn reply(action: &Action, value: &Value) -> Option<(Reply, Fate)> {
    if let Value::ServerError(error) = value {
        return match error.code() {
            "TRYAGAIN" => Some((Reply::Refused, Fate::Refused)),
            "DATALOSS" => Some((Reply::Refused, Fate::DataLoss)),
            "UNKNOWN" if *action != Action::Get => Some((Reply::Unknown, Fate::Unknown)),
            "OOM" if !matches!(action, Action::Get | Action::Delete { .. }) => {
                Some((Reply::Refused, Fate::OutOfMemory))
            }
            _ => None,
        };
    }
    let reply = match (action, value) {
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
        (Action::Delete { .. } | Action::Expire(_), Value::Int(n @ 0..2)) => {
            Reply::Applied(*n == 1)
        }
        (Action::Increment(_), Value::Int(number)) => Reply::Number(*number),
        (Action::Spend(_), Value::Array(pair)) => match pair[..] {
            [Value::Int(taken @ 0..2), Value::Int(left)] => {
                Reply::Spent { applied: taken == 1, left }
            }
            _ => return None,
        },
        _ => return None,
    };
    Some((reply, Fate::Served))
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
