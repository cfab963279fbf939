//! What each kind of reply makes of one result.

use std::sync::Arc;
use std::time::Duration;

use hotshard_client::{
    Content, Decision, Error, Fields, Glob, Kind, Large, MAX_KEY, Members, Outcome, Outline, Page,
    Rate, Retimed, UnixMillis, Write,
};

use super::{Failure, HashView, Names, Reply, SetView, error_code};
use crate::acl::{Need, User};
use crate::commands::Time;
use crate::resp::Encoder;
use crate::schedule::Found;

/// About what a key takes in the pool besides its own bytes and its value's: its record's head, its entry
/// in the log and its share of a table.
const KEY_OVERHEAD: usize = 128;

/// How a command's results become its reply.
#[derive(Debug)]
pub enum Shape {
    /// It has no jobs, and this is the reply.
    Ready(Vec<u8>),
    Read(View),
    /// How many of the writes applied.
    Applied,
    /// `OK` if every write applied, or else null.
    Stored,
    Ok,
    /// The value that the write returned.
    Returned,
    Number,
    /// Whether the spend applied, and what is left.
    Spent,
    /// The same, with what is left of each field.
    SpentFields,
    /// The decision of a rate limit on this quantity.
    Throttled(Rate, u64),
    /// What became of each field's expiry, with this number for one that was kept.
    Retimed {
        kept: i64,
    },
    /// These of the fields that the write returned.
    Fields(Names),
    /// The replies to the commands of a transaction, whose results are the steps of one write, and
    /// the bytes that they hold.
    Transaction(Vec<Reply>, usize),
    /// The keys of a page that match the pattern and hold one of these kinds.
    /// It leaves out the keys that this user may not read.
    Keys(Option<Vec<u8>>, &'static [Kind], Option<Arc<User>>),
    Size,
    /// This text, and then the number of keys, or if the count fails the other text or an error.
    Info(String, Option<String>),
}

/// What a read shows of its keys.
#[derive(Debug)]
pub enum View {
    Value,
    /// Strings, with null for any other key.
    Values,
    /// Values of every kind, with a list of one error code for each key that has no answer.
    Answers,
    /// How many of the keys exist.
    Existing,
    Length,
    Type,
    Encoding,
    /// What one replica of the value takes with a key of this length.
    Bytes(usize),
    Expiry(Time),
    Hash(HashView),
    Set(SetView),
}

impl Shape {
    /// The bytes that it holds.
    #[inline]
    pub fn bytes(&self) -> usize {
        match self {
            Self::Ready(bytes) | Self::Keys(Some(bytes), ..) => bytes.len(),
            Self::Read(View::Hash(view)) => view.bytes(),
            Self::Read(View::Set(view)) => view.bytes(),
            Self::Fields(names) => names.bytes(),
            Self::Transaction(_, bytes) => *bytes,
            _ => 0,
        }
    }

    /// Writes the part of the reply for one write, and says whether that applied.
    pub(super) fn outcome_part(
        &self,
        outcome: &Outcome,
        out: &mut Encoder<'_>,
    ) -> Result<bool, Failure> {
        match self {
            Self::Ok => out.status("OK"),
            Self::Returned => out.bulk_or_null(outcome.old.as_deref()),
            Self::Number | Self::Read(_) => out.integer(outcome.number),
            Self::Spent => {
                out.array(2);
                out.integer(u8::from(outcome.applied));
                out.integer(outcome.number);
            }
            Self::SpentFields => {
                out.array(1 + outcome.numbers().count());
                out.integer(u8::from(outcome.applied));
                outcome.numbers().for_each(|left| out.integer(left));
            }
            Self::Throttled(rate, quantity) => {
                show_decision(*rate, rate.decision(*quantity, outcome), out)
            }
            Self::Retimed { kept } => {
                out.array(outcome.numbers().count());
                for what in outcome.numbers() {
                    out.integer(if what == Retimed::Kept as i64 { *kept } else { what });
                }
            }
            Self::Fields(names) => {
                let fields = Fields::new(outcome.old.as_deref().unwrap_or_default());
                names.show_values(fields, outcome.number > 0, out)?;
            }
            _ => {}
        }
        Ok(outcome.applied)
    }

    pub(super) fn page_part(&self, page: &Page, out: &mut Encoder<'_>) {
        let Self::Keys(pattern, kinds, Some(user)) = self else {
            unreachable!("only a scan gives a page")
        };
        let glob = Glob::new(pattern.as_deref().unwrap_or(b"*"), MAX_KEY);
        let matches = |key: &&Vec<u8>| {
            glob.as_ref().is_some_and(|glob| glob.matches(key))
                && user.rights.allows(key, Need::READ)
        };
        let of_kind = page.entries.iter().filter(|entry| kinds.contains(&entry.kind));
        let keys: Vec<_> = of_kind.map(|entry| &entry.key).filter(matches).collect();
        out.array(2);
        out.bulk(page.cursor.to_string());
        out.array(keys.len());
        keys.into_iter().for_each(|key| out.bulk(key));
    }

    pub(super) fn count_part(
        &self,
        count: Result<u64, Error>,
        out: &mut Encoder<'_>,
    ) -> Result<(), Error> {
        match self {
            Self::Info(_, Some(without_count)) if count.is_err() => out.text(without_count),
            Self::Info(text, _) => out.text(&with_keys(text, count?)),
            _ => out.integer(count?),
        }
        Ok(())
    }
}

impl View {
    /// The step of a transaction that finds as much of a key as this view shows.
    pub fn step(&self) -> Write {
        match self {
            Self::Existing | Self::Type | Self::Expiry(_) => Write::Describe,
            Self::Length => Write::Outline(Outline::StringLength),
            Self::Hash(view) => view.step(),
            Self::Set(view) => view.step(),
            _ => Write::Inspect,
        }
    }

    /// Whether it needs a value's bytes.
    #[inline]
    pub fn shows_value(&self) -> bool {
        matches!(self, Self::Value | Self::Values | Self::Answers | Self::Hash(_) | Self::Set(_))
    }

    /// Whether that step's number is the reply.
    pub(super) fn is_number(&self) -> bool {
        matches!(
            self,
            Self::Length
                | Self::Set(SetView::Count)
                | Self::Hash(HashView::Count | HashView::HasField(_) | HashView::FieldLength(_))
        )
    }

    /// Writes the part of the reply for one key, and says whether that exists.
    #[inline]
    pub(super) fn part(
        &self,
        found: Found<'_>,
        (length, large): (usize, Option<&Large>),
        wall: impl Fn() -> UnixMillis,
        out: &mut Encoder<'_>,
    ) -> Result<bool, Failure> {
        let content = match (found, self) {
            // Some clients fail a whole reply for an error inside it, and none takes a list for a value.
            (Err(error), Self::Answers) => {
                out.array(1);
                out.status(error_code(error));
                return Ok(false);
            }
            _ => found?,
        };
        let string = match content {
            Some(Content { kind: Kind::Hash | Kind::Set, .. }) => Err(Error::WrongType),
            _ => Ok(content.map(|content| content.value)),
        };
        let fields = || content.map_or(Ok(Fields::default()), |content| content.fields());
        match self {
            Self::Value => out.bulk_or_null(string?),
            // As a plain list, a set could pass for an error code or for a hash.
            Self::Answers if let Some(Ok(members)) = content.map(|it| it.members()) => {
                out.array(1);
                SetView::All.part(members, out);
            }
            Self::Answers if string.is_err() => HashView::All.part(fields()?, wall, out)?,
            Self::Values | Self::Answers => out.bulk_or_null(string.unwrap_or(None)),
            Self::Existing => {}
            Self::Length => out.integer(string.map(|_| length)?),
            Self::Type => out.status(content.map_or("none", |content| content.kind.name())),
            Self::Encoding => out.bulk_or_null(content.map(|content| match content.kind {
                Kind::String => &b"raw"[..],
                Kind::Hash | Kind::Set => b"listpack",
            })),
            Self::Bytes(key) => match content {
                Some(_) => out.integer(KEY_OVERHEAD + key + length),
                None => out.null(),
            },
            Self::Expiry(time) => show_expiry(content.map(|it| it.expires), *time, wall, out),
            Self::Hash(view) => view.part(fields()?.within(large), wall, out)?,
            Self::Set(view) => {
                let members = content.map_or(Ok(Members::default()), |it| it.members())?;
                view.part(members.within(large), out)
            }
        }
        Ok(content.is_some())
    }
}

/// Writes the expiry time of a key or a field, if that was `found` and has one.
pub(super) fn show_expiry(
    found: Option<Option<UnixMillis>>,
    time: Time,
    wall: impl Fn() -> UnixMillis,
    out: &mut Encoder<'_>,
) {
    match found {
        Some(Some(at)) => out.integer(time.show(at, wall)),
        Some(None) => out.integer(-1),
        None => out.integer(-2),
    }
}

/// Completes the text of `INFO`, which ends with the heading of its keyspace.
pub fn with_keys(text: &str, keys: u64) -> String {
    match keys {
        0 => text.into(),
        // The store does not count the keys that expire, but readers of the line need all its parts.
        _ => format!("{text}db0:keys={keys},expires=0,avg_ttl=0\r\n"),
    }
}

/// Whether it was refused, the tokens in all and those left, and the seconds until a retry and until the bucket is full.
fn show_decision(rate: Rate, decision: Decision, out: &mut Encoder<'_>) {
    let seconds = |span: Duration| span.as_millis().div_ceil(1000) as i64;
    out.array(5);
    out.integer(u8::from(!decision.allowed));
    out.integer(rate.tokens());
    out.integer(decision.remaining);
    out.integer(decision.retry_after.map_or(-1, seconds));
    out.integer(seconds(decision.reset_after));
}

/// What one of the steps that [`View::step`] makes has found.
pub fn found_by(result: &Result<Outcome, Error>) -> Found<'_> {
    let outcome = result.as_ref().map_err(|error| *error)?;
    let (value, expires) = (outcome.old.as_deref().unwrap_or_default(), outcome.inspected_expiry());
    Ok(outcome.existed.then_some(Content { kind: outcome.kind, value, expires }))
}
