//! What each kind of reply makes of one result.

use hotshard_client::{
    Content, Error, Fields, FieldsBuf, Kind, MAX_KEY, MAX_VALUE, Outcome, Outline, Page,
    UnixMillis, Write,
};

use super::{Failure, Reply, error_code};
use crate::glob::Glob;
use crate::resp::Encoder;
use crate::schedule::Found;

/// The most bytes of values in the reply to one `HMGET`, which can name a field again and again.
pub const MAX_FIELDS_REPLY: usize = 2 * MAX_VALUE;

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
    /// The replies to the commands of a transaction, whose results are the steps of one write, and
    /// the bytes that they hold.
    Transaction(Vec<Reply>, usize),
    /// The keys of a page that match the pattern and hold one of these kinds.
    Keys(Option<Vec<u8>>, &'static [Kind]),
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
    /// Strings and hashes, with a list of one error code for each key that has no answer.
    Answers,
    /// How many of the keys exist.
    Existing,
    Length,
    Type,
    /// The time to live, in units of this many milliseconds.
    TimeToLive(u64),
    Hash(HashView),
}

#[derive(Debug)]
pub enum HashView {
    Field(Vec<u8>),
    HasField(Vec<u8>),
    FieldLength(Vec<u8>),
    /// The fields with these names, of which there are this many.
    Fields(FieldsBuf, usize),
    All,
    Names,
    Values,
    Count,
}

impl Shape {
    /// The bytes that it holds.
    #[inline]
    pub fn bytes(&self) -> usize {
        match self {
            Self::Ready(bytes) | Self::Keys(Some(bytes), _) => bytes.len(),
            Self::Read(View::Hash(view)) => match view {
                HashView::Field(name) | HashView::HasField(name) | HashView::FieldLength(name) => {
                    name.len()
                }
                HashView::Fields(names, _) => names.fields().as_bytes().len(),
                _ => 0,
            },
            Self::Transaction(_, bytes) => *bytes,
            _ => 0,
        }
    }

    /// Writes the part of the reply for one write, and says whether that applied.
    pub(super) fn outcome_part(&self, outcome: &Outcome, out: &mut Encoder<'_>) -> bool {
        match self {
            Self::Ok => out.status("OK"),
            Self::Returned => out.bulk_or_null(outcome.old.as_deref()),
            Self::Number | Self::Read(_) => out.integer(outcome.number),
            Self::Spent => {
                out.array(2);
                out.integer(u8::from(outcome.applied));
                out.integer(outcome.number);
            }
            _ => {}
        }
        outcome.applied
    }

    pub(super) fn page_part(&self, page: &Page, out: &mut Encoder<'_>) {
        let Self::Keys(pattern, kinds) = self else { unreachable!("only a scan gives a page") };
        let glob = Glob::new(pattern.as_deref().unwrap_or(b"*"), MAX_KEY);
        let matches = |key: &&Vec<u8>| glob.as_ref().is_some_and(|glob| glob.matches(key));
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
            Self::Existing | Self::Type | Self::TimeToLive(_) => Write::Describe,
            Self::Length => Write::Outline(Outline::StringLength),
            Self::Hash(HashView::Count) => Write::Outline(Outline::FieldCount),
            Self::Hash(HashView::HasField(name)) => Write::Outline(Outline::HasField(name.clone())),
            Self::Hash(HashView::FieldLength(name)) => {
                Write::Outline(Outline::FieldLength(name.clone()))
            }
            Self::Hash(HashView::Names) => Write::Outline(Outline::Names),
            Self::Hash(HashView::Values) => Write::Outline(Outline::Values),
            Self::Hash(HashView::Field(name)) => Write::GetFields(FieldsBuf::names([name])),
            Self::Hash(HashView::Fields(names, _)) => Write::GetFields(names.clone()),
            _ => Write::Inspect,
        }
    }

    /// Whether that step's number is the reply.
    pub(super) fn is_number(&self) -> bool {
        matches!(
            self,
            Self::Length
                | Self::Hash(HashView::Count | HashView::HasField(_) | HashView::FieldLength(_))
        )
    }

    /// Writes the part of the reply for one key, and says whether that exists.
    #[inline]
    pub(super) fn part(
        &self,
        found: Found<'_>,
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
            Some(Content { kind: Kind::Hash, .. }) => Err(Error::WrongType),
            _ => Ok(content.map(|content| content.value)),
        };
        let fields = || content.map_or(Ok(Fields::default()), |content| content.fields());
        match self {
            Self::Value => out.bulk_or_null(string?),
            Self::Answers if string.is_err() => HashView::All.part(fields()?, out)?,
            Self::Values | Self::Answers => out.bulk_or_null(string.unwrap_or(None)),
            Self::Existing => {}
            Self::Length => out.integer(string?.map_or(0, <[u8]>::len)),
            Self::Type => out.status(content.map_or("none", |content| type_name(content.kind))),
            Self::TimeToLive(unit) => match content.and_then(|content| content.expires) {
                Some(at) => {
                    out.integer(at.0.saturating_sub(wall().0).saturating_add(unit / 2) / unit);
                }
                None => out.integer(content.map_or(-2, |_| -1)),
            },
            Self::Hash(view) => view.part(fields()?, out)?,
        }
        Ok(content.is_some())
    }
}

impl HashView {
    fn part(&self, fields: Fields<'_>, out: &mut Encoder<'_>) -> Result<(), Failure> {
        match self {
            Self::Field(name) => out.bulk_or_null(fields.get(name)),
            Self::HasField(name) => out.integer(u8::from(fields.get(name).is_some())),
            Self::FieldLength(name) => out.integer(fields.get(name).map_or(0, <[u8]>::len)),
            Self::Fields(names, count) => {
                let mut names = names.fields().iter().map(|(name, _)| name);
                let mut room = MAX_FIELDS_REPLY;
                out.array(*count);
                for value in fields.get_many((0..*count).map(|_| names.next().unwrap_or_default()))
                {
                    let length = value.map_or(0, <[u8]>::len);
                    room = room.checked_sub(length).ok_or(Failure::Repeated)?;
                    out.bulk_or_null(value);
                }
            }
            Self::All => {
                out.map(fields.len());
                for (name, value) in fields.iter() {
                    out.bulk(name);
                    out.bulk(value);
                }
            }
            Self::Names => {
                out.array(fields.len());
                fields.iter().for_each(|(name, _)| out.bulk(name));
            }
            Self::Values => {
                out.array(fields.len());
                fields.iter().for_each(|(_, value)| out.bulk(value));
            }
            Self::Count => out.integer(fields.len()),
        }
        Ok(())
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

fn type_name(kind: Kind) -> &'static str {
    match kind {
        Kind::String => "string",
        Kind::Hash => "hash",
    }
}

/// What one of the steps that [`View::step`] makes has found.
pub fn found_by(result: &Result<Outcome, Error>) -> Found<'_> {
    let outcome = result.as_ref().map_err(|error| *error)?;
    let (value, expires) = (outcome.old.as_deref().unwrap_or_default(), outcome.inspected_expiry());
    Ok(outcome.existed.then_some(Content { kind: outcome.kind, value, expires }))
}
