//! The files that `load` reads and `dump` writes. Each is streamed, one row at a time.

pub mod ahead;
mod columns;
pub mod compression;
mod csv;
mod distinct;
mod doubts;
pub mod dump;
mod expiry;
pub mod folders;
mod format;
mod gaps;
pub mod jsonl;
pub mod label;
mod members;
mod missing;
mod parquet;
pub mod parts;
mod sets;
pub mod steady;
mod text;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::io::{BufReader, Chain, Cursor, Read};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use hotshard_control::Era;
use hotshard_format::fields::{Field, Fields};
use hotshard_format::record::Kind;
use hotshard_format::time::UnixMillis;
use hotshard_format::write::{Error, Expiry};
use hotshard_format::{MAX_KEY, MAX_VALUE};
use indicatif::ProgressBar;

use self::columns::ColumnOptions;
use self::csv::CsvOptions;
pub use self::doubts::{Notes, quoted};
pub use self::format::{Format, extension};
pub use self::gaps::{Columns, Gaps};

const BUFFER_BYTES: usize = 256 << 10;

/// The longest row of text. It leaves room for the longest hash in a dump, where a byte can take six, and
/// the names of fields that expire come twice.
const MAX_ROW_BYTES: usize = 13 * MAX_VALUE;

/// Files that were joined have a byte order mark where each of them began.
const JOINT: &str = "\u{feff}";

/// How to read a file.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "reading")]
pub struct Options {
    /// The file's format [default: by its first bytes, else jsonl if named so, else csv]
    #[arg(long)]
    pub format: Option<Format>,
    /// Set only a row's fields or members, and keep the key's others. An expiry stays unless the row has one
    #[arg(long)]
    pub merge: bool,
    /// Leave a key as it is if its row's value is missing, as an empty one, NULL, \N or NaN is
    #[arg(long, conflicts_with = "as_written")]
    pub skip_missing: bool,
    /// Store this value as text, though it looks like a missing one. Can be given several times
    #[arg(long, value_name = "TEXT")]
    literal: Vec<String>,
    /// Store rows that look like mistakes too: ids that a spreadsheet rounded, missing values, a
    /// repeated header, and rows beside an expiry column that is not read. Implies --overwrite
    #[arg(long)]
    pub as_written: bool,
    /// Take a dump's parts for one run if they began within this time of each other
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    pub parts_within: std::time::Duration,
    #[command(flatten)]
    columns: ColumnOptions,
    #[command(flatten)]
    csv: CsvOptions,
}

/// Where a row is in its file, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    #[default]
    InDump,
    Line(u64),
    Row(u64),
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::InDump => write!(formatter, "in the dump"),
            Self::Line(number) => write!(formatter, "line {number}"),
            Self::Row(number) => write!(formatter, "row {number}"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the file is empty")]
pub struct Empty;

/// One key with what it is to hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Row<'a> {
    pub key: Cow<'a, [u8]>,
    pub kind: Kind,
    /// A string's bytes, or the encoded fields of a hash or members of a set.
    pub value: Cow<'a, [u8]>,
    /// The encoded names of the fields that are said to have no expiry, where others are left blank.
    pub lasting: Cow<'a, [u8]>,
    pub expiry: Expiry,
    /// It is laid over what the key holds, and does not replace it.
    pub merges: bool,
    /// For a row that is not from a dump.
    pub gaps: Option<Gaps>,
    /// For one that is, unless the dump is too old to have one.
    pub era: Option<Era>,
}

impl Row<'_> {
    fn within_limits(self) -> Result<Self> {
        ensure!(self.key.len() <= MAX_KEY, Error::KeyTooLong);
        let length = match self.kind {
            Kind::String | Kind::Set => self.value.len(),
            Kind::Hash => Fields::new(&self.value).given_length(),
        };
        ensure!(length <= MAX_VALUE, Error::ValueTooLong);
        Ok(self)
    }

    /// Appends its key, its value and its lasting names. Returns where each begins, and where the last ends.
    #[inline]
    pub fn append_to(&self, bytes: &mut Vec<u8>) -> [usize; 4] {
        [&[][..], &self.key, &self.value, &self.lasting].map(|part| {
            bytes.extend_from_slice(part);
            bytes.len()
        })
    }

    /// As in the store, a hash with no fields does not exist.
    pub fn deletes(&self) -> bool {
        self.kind == Kind::Hash && self.value.is_empty()
    }

    pub fn has_expired(&self) -> bool {
        matches!(self.expiry, Expiry::At(at) if at <= now())
    }

    pub fn merge(&mut self) {
        self.merges = !self.deletes();
        let is_stated = self.gaps.is_some_and(|gaps| gaps.expiry == gaps::ExpiryGap::Stated);
        if self.expiry == Expiry::Never && !is_stated {
            self.expiry = Expiry::Keep;
        }
    }

    /// Tells whether the row says when one of its fields expires, or that it never does.
    pub fn states_expiry(&self) -> impl Fn(&Field<'_>) -> bool {
        let lasting = BTreeSet::from_iter(Fields::new(&self.lasting).iter().map(|(name, _)| name));
        move |field| field.expires.is_some() || lasting.contains(field.name)
    }

    /// Whether it is from a dump that was not made in this era.
    pub fn predates(&self, era: Option<Era>) -> bool {
        self.gaps.is_none() && self.era != era
    }

    /// A string's value, or those of a hash's fields.
    fn values(&self) -> impl Iterator<Item = &[u8]> {
        let (string, hash) = match self.kind {
            Kind::String => (Some(&*self.value), &[][..]),
            Kind::Hash => (None, &*self.value),
            Kind::Set => (None, &[][..]),
        };
        string.into_iter().chain(Fields::new(hash).iter().map(|(_, value)| value))
    }
}

/// By this machine's clock.
pub fn now() -> UnixMillis {
    UnixMillis(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

/// A file being read.
pub trait Rows {
    /// The next row, or `None` at a proper end. An error says where the fault is.
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>>;
}

/// Starts reading a file, and shows on the bar how many of its bytes have been read.
pub fn open_path(
    path: &Path,
    options: &Options,
    notes: &mut Notes,
    bar: &ProgressBar,
) -> Result<Box<dyn Rows>> {
    let input = peek(steady::Steady::new(File::open(path)?), format::HEAD_BYTES)?;
    let found = Format::of_binary(head(&input)).unwrap_or_default();
    if path.is_file() && options.format.or(found) == Some(Format::Parquet) {
        let file = input.into_inner().1;
        return Ok(Box::new(parquet::Reader::new(file, options, notes, bar.clone())?));
    }
    open(bar.wrap_read(input), path, options, notes)
}

/// Starts reading a stream.
pub fn open<'a>(
    input: impl Read + 'a,
    path: &Path,
    options: &Options,
    notes: &mut Notes,
) -> Result<Box<dyn Rows + 'a>> {
    let input = peek(compression::unpacked(input)?, format::HEAD_BYTES)?;
    let chosen = options.format.or(Format::of_binary(head(&input))?);
    match chosen.unwrap_or_else(|| Format::named_by(path)) {
        Format::Dump => return Ok(Box::new(dump::Reader::new(input)?)),
        _ if head(&input).is_empty() => bail!(Empty),
        Format::Parquet if chosen.is_some() => bail!(
            "this is a Parquet file, which is read from its end. Give its path, with no pipe and no \
             compression around it"
        ),
        Format::Parquet => bail!("this is not a Parquet file, or its start is damaged"),
        Format::Csv | Format::Jsonl => {}
    }
    let input = peek(text::decoded(input), format::HEAD_BYTES)?;
    Ok(match chosen.map_or_else(|| Format::of_text(head(&input), path), Ok)? {
        Format::Jsonl => Box::new(jsonl::Reader::new(buffered(input), options)),
        _ => Box::new(csv::Reader::new(input, options, notes)?),
    })
}

/// An input whose start can be looked at before it is read.
type Peeked<R> = Chain<Cursor<Vec<u8>>, R>;

fn peek<R: Read>(mut input: R, bytes: u64) -> Result<Peeked<R>> {
    let mut head = Vec::new();
    input.by_ref().take(bytes).read_to_end(&mut head).context("cannot read")?;
    Ok(Cursor::new(head).chain(input))
}

fn head<R>(input: &Peeked<R>) -> &[u8] {
    input.get_ref().0.get_ref()
}

fn buffered<R: Read>(input: R) -> BufReader<R> {
    BufReader::with_capacity(BUFFER_BYTES, input)
}

#[cfg(test)]
mod tests;
