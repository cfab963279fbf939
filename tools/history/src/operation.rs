//! One request on one key, as its client saw it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A request and its reply. Times are nanoseconds on the one clock of the whole history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// Shown in counter-examples. A client may have many operations in flight.
    pub client: u32,
    /// Read before the request was sent.
    pub call: u64,
    /// Read after the reply came. Operations whose times touch count as concurrent.
    pub end: u64,
    pub action: Action,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Answers [`Reply::Value`].
    Get,
    /// Answers [`Reply::Value`] with the old value if `return_old`, else [`Reply::Applied`].
    Put {
        #[serde(with = "serde_bytes")]
        value: Vec<u8>,
        condition: Condition,
        expiry: Expiry,
        return_old: bool,
    },
    /// Answers as a put does. It is applied if the key existed.
    Delete { return_old: bool },
    /// Answers [`Reply::Applied`].
    DeleteIfEquals(Vec<u8>),
    /// Answers [`Reply::Number`]. An absent key counts as zero.
    Increment(i64),
    /// Answers [`Reply::Spent`]. An absent key has nothing left, and stays absent.
    Spend(u64),
    /// Sets the expiry of a key that exists. Answers [`Reply::Applied`].
    Expire(Expiry),
    /// An attempt at a write that is safe to repeat. The attempts on a key with one id take effect
    /// once. Those of the kind that did so get the same reply, and must have the same action. Those of
    /// another kind answer [`Reply::IdReused`]. Spending, adding and subtracting are the kinds.
    Once { id: u64, action: Box<Action> },
    /// Answers [`Reply::Fields`] with all of a hash's. An absent key has none.
    GetFields,
    /// Answers [`Reply::Number`] with how many are new. Those that exist change only with `replace`.
    SetFields { fields: Vec<Field>, replace: bool },
    /// Answers [`Reply::Number`] with 1 if the field existed. The key goes with its last field.
    DeleteField(Vec<u8>),
    /// Answers [`Reply::Number`].
    IncrementField(Vec<u8>, i64),
    /// Runs the actions with nothing in between, not even an expiry. Answers [`Reply::Steps`]. An id
    /// in a list is taken to be new.
    Atomic(Vec<Action>),
    /// Sets fields, each with this expiry of its own. Answers [`Reply::Applied`].
    PutFields(Vec<Field>, Expiry),
    /// Sets the expiry of those of the fields that exist. Answers [`Reply::Fields`] with all that the hash
    /// had if `return_old`, else [`Reply::Number`] with how many of them exist.
    ExpireFields { names: Vec<Vec<u8>>, expiry: Expiry, return_old: bool },
    /// Takes all of the amounts or none. Answers [`Reply::Steps`], with [`Reply::Spent`] for each.
    SpendFields(Vec<(Vec<u8>, u64)>),
    /// Adds only if the sum is no more than `most`. Answers [`Reply::Spent`] with the counter.
    IncrementUpTo { by: i64, most: i64 },
    /// Adds to the key or to one field. Answers [`Reply::Sum`]. Every number must be spelled in its shortest
    /// way, and be exact in binary, as 1.25 is.
    IncrementFloat { field: Option<Vec<u8>>, by: Vec<u8> },
    /// Answers [`Reply::Expiry`] with that of the key or of one field.
    GetExpiry(Option<Vec<u8>>),
    /// Like [`Self::PutFields`], but only if the key `exists` as asked, and then only if all of the fields
    /// do or none does, as `fields_exist` asks.
    PutFieldsIf {
        fields: Vec<Field>,
        expiry: Expiry,
        exists: Option<bool>,
        fields_exist: Option<bool>,
    },
    /// Answers [`Reply::Number`] with 1 if it set the field's expiry, 0 if the guard kept it from that, and -2
    /// if there is no such field.
    ExpireFieldIf { name: Vec<u8>, expiry: Expiry, guard: Guard },
    /// Answers [`Reply::Members`] with all of a set's. An absent key has none.
    GetMembers,
    /// Answers [`Reply::Number`] with how many are new.
    AddMembers(Vec<Vec<u8>>),
    /// Answers [`Reply::Number`] with how many the set had. The key goes with its last member.
    RemoveMembers(Vec<Vec<u8>>),
    /// Puts off the time at which a bucket is full by `cost` nanoseconds, unless that would then be over `most`
    /// away. Answers [`Reply::Throttled`]. No other write may store a number in the key.
    Throttle { cost: u64, most: u64 },
}

/// What a field's expiry must be for a new one to replace it. None counts as later than any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Guard {
    HasNone,
    HasOne,
    NewIsLater,
    NewIsSooner,
}

/// A name and a value.
pub type Field = (Vec<u8>, Vec<u8>);

impl Action {
    pub fn only_reads(&self) -> bool {
        matches!(self, Self::Get | Self::GetFields | Self::GetMembers | Self::GetExpiry(_))
    }

    /// A put with no condition and no expiry.
    pub fn put(value: impl Into<Vec<u8>>) -> Self {
        let (condition, expiry) = (Condition::Always, Expiry::Never);
        Self::Put { value: value.into(), condition, expiry, return_old: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Always,
    Absent,
    Present,
    Equals(Vec<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    Never,
    Keep,
    /// This many nanoseconds after the write applies.
    After(u64),
    /// At this time on the history's clock.
    At(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Value(#[serde(with = "serde_bytes")] Option<Vec<u8>>),
    Applied(bool),
    Number(i64),
    Spent {
        applied: bool,
        left: i64,
    },
    /// In any order.
    Fields(Vec<Field>),
    Steps(Vec<Reply>),
    NotAnInteger,
    Overflow,
    /// The key holds another kind of value than the action is for.
    WrongType,
    /// `TRYAGAIN`, `OOM`, `DATALOSS` or a late key. It must never take effect.
    Refused,
    /// It took effect once before its end, or never will. That is what `UNKNOWN` means. A write
    /// whose node died is recorded as this too, with an end [`FINAL_AFTER`] its start.
    Unknown,
    /// The client gave up on a node that may still be alive, and so may begin the write at any time.
    Unanswered,
    /// The key has seen the id with another kind of action.
    IdReused,
    Sum(Vec<u8>),
    /// It has none if the key or the field is absent.
    Expiry(Option<Expiry>),
    /// In any order.
    Members(Vec<Vec<u8>>),
    /// With the least and the most nanoseconds until the bucket is full.
    Throttled {
        allowed: bool,
        full_in: [u64; 2],
    },
}

/// A write whose node died is final this many nanoseconds after it began.
pub const FINAL_AFTER: u64 = 2_000_000_000;

/// Shows bytes as escaped text, cut short.
pub(crate) struct Quoted<'a>(pub &'a [u8]);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = &self.0[..self.0.len().min(48)];
        let more = if shown.len() < self.0.len() { "..." } else { "" };
        write!(f, "\"{}\"{more}", shown.escape_ascii())
    }
}

fn show_field((name, value): &Field) -> String {
    format!("{}: {}", Quoted(name), Quoted(value))
}

fn list(f: &mut fmt::Formatter<'_>, items: impl IntoIterator<Item: fmt::Display>) -> fmt::Result {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    write!(f, "[{}]", items.join("; "))
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { client, call, end, action, reply } = self;
        let (call, end) = (*call as f64 / 1e9, *end as f64 / 1e9);
        write!(f, "{call:.6} to {end:.6} s, client {client}: {action} -> {reply}")
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Get => write!(f, "get"),
            Self::Put { value, condition, expiry, .. } => {
                write!(f, "put {}", Quoted(value))?;
                match condition {
                    Condition::Always => {}
                    Condition::Absent => write!(f, " if absent")?,
                    Condition::Present => write!(f, " if present")?,
                    Condition::Equals(old) => write!(f, " if {}", Quoted(old))?,
                }
                match expiry {
                    Expiry::Never => Ok(()),
                    _ => write!(f, ", expiry {expiry:?}"),
                }
            }
            Self::Delete { .. } => write!(f, "delete"),
            Self::Increment(amount) => write!(f, "increment by {amount}"),
            Self::Spend(amount) => write!(f, "spend {amount}"),
            Self::Expire(expiry) => write!(f, "expire {expiry:?}"),
            Self::DeleteIfEquals(value) => write!(f, "delete if {}", Quoted(value)),
            Self::Once { id, action } => write!(f, "{action} with id {id:x}"),
            Self::GetMembers => write!(f, "get members"),
            Self::AddMembers(members) | Self::RemoveMembers(members) => {
                f.write_str(if matches!(self, Self::AddMembers(_)) { "add " } else { "remove " })?;
                list(f, members.iter().map(|it| Quoted(it)))
            }
            Self::Throttle { cost, most } => write!(f, "take {cost} ns of a bucket of {most}"),
            Self::GetFields => write!(f, "get fields"),
            Self::SetFields { fields, replace } => {
                f.write_str(if *replace { "set fields " } else { "add fields " })?;
                list(f, fields.iter().map(show_field))
            }
            Self::DeleteField(name) => write!(f, "delete field {}", Quoted(name)),
            Self::IncrementField(name, by) => write!(f, "increment {} by {by}", Quoted(name)),
            Self::Atomic(actions) => list(f, actions),
            Self::PutFields(fields, expiry) => {
                write!(f, "with expiry {expiry:?}, set fields ")?;
                list(f, fields.iter().map(show_field))
            }
            Self::ExpireFields { names, expiry, .. } => {
                write!(f, "give expiry {expiry:?} to fields ")?;
                list(f, names.iter().map(|name| Quoted(name)))
            }
            Self::PutFieldsIf { fields, expiry, exists, fields_exist } => {
                let put = Self::PutFields(fields.clone(), *expiry);
                write!(f, "{put} if the key exists: {exists:?}, and they do: {fields_exist:?}")
            }
            Self::ExpireFieldIf { name, expiry, guard } => {
                write!(f, "give expiry {expiry:?} to field {} if {guard:?}", Quoted(name))
            }
            Self::SpendFields(amounts) => {
                list(f, amounts.iter().map(|(name, it)| format!("spend {it} of {}", Quoted(name))))
            }
            Self::IncrementUpTo { by, most } => write!(f, "increment by {by} up to {most}"),
            Self::IncrementFloat { field, by } => {
                write!(f, "add {}", Quoted(by))?;
                field.iter().try_for_each(|name| write!(f, " to {}", Quoted(name)))
            }
            Self::GetExpiry(field) => {
                write!(f, "get expiry")?;
                field.iter().try_for_each(|name| write!(f, " of {}", Quoted(name)))
            }
        }
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Value(Some(value)) | Self::Sum(value) => write!(f, "{}", Quoted(value)),
            Self::Value(None) | Self::Expiry(None) => write!(f, "absent"),
            Self::Expiry(Some(expiry)) => write!(f, "{expiry:?}"),
            Self::Applied(true) => write!(f, "applied"),
            Self::Applied(false) => write!(f, "not applied"),
            Self::Number(number) => write!(f, "{number}"),
            Self::Spent { applied: true, left } => write!(f, "taken, {left} left"),
            Self::Spent { applied: false, left } => write!(f, "not taken, {left} left"),
            Self::NotAnInteger => write!(f, "not an integer"),
            Self::Overflow => write!(f, "overflow"),
            Self::WrongType => write!(f, "wrong type"),
            Self::IdReused => write!(f, "id reused"),
            Self::Fields(fields) => list(f, fields.iter().map(show_field)),
            Self::Members(members) => list(f, members.iter().map(|it| Quoted(it))),
            Self::Throttled { allowed, full_in } => {
                write!(f, "allowed: {allowed}, full in {full_in:?} ns")
            }
            Self::Steps(replies) => list(f, replies),
            Self::Refused => write!(f, "refused"),
            Self::Unknown => write!(f, "unknown"),
            Self::Unanswered => write!(f, "unanswered"),
        }
    }
}
