//! The files that `load` reads and `dump` writes. Each is streamed, one row at a time.

mod csv;
mod doubts;
pub mod dump;
mod expiry;
mod format;
mod gaps;
mod jsonl;
mod missing;
pub mod parts;
mod text;

use std::borrow::Cow;
use std::io::{BufReader, Chain, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hotshard_format::fields::Fields;
use hotshard_format::record::Kind;
use hotshard_format::write::{Error, Expiry};
use hotshard_format::{MAX_KEY, MAX_VALUE};

use self::csv::CsvOptions;
pub use self::doubts::{Notes, quoted};
pub use self::format::Format;
pub use self::gaps::{Columns, Gaps};

const BUFFER_BYTES: usize = 256 << 10;

/// The longest row of text. It leaves room for the longest value with every byte escaped.
const MAX_ROW_BYTES: usize = 8 << 20;

/// Files that were joined have a byte order mark where each of them began.
const JOINT: &str = "\u{feff}";

/// How to read a file.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "reading")]
pub struct Options {
    /// The file's format [default: by its first bytes, else jsonl if named so, else csv]
    #[arg(long)]
    pub format: Option<Format>,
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
    #[command(flatten)]
    csv: CsvOptions,
}

/// One key with what it is to hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    pub key: Cow<'a, [u8]>,
    pub kind: Kind,
    /// A string's bytes, or a hash's encoded fields.
    pub value: Cow<'a, [u8]>,
    pub expiry: Expiry,
    /// For a row of text.
    pub gaps: Option<Gaps>,
}

impl Row<'_> {
    fn within_limits(self) -> Result<Self> {
        ensure!(self.key.len() <= MAX_KEY, Error::KeyTooLong);
        ensure!(self.value.len() <= MAX_VALUE, Error::ValueTooLong);
        Ok(self)
    }

    /// Looks a row of text over for what its author cannot have meant.
    fn screened(mut self, line: u64, options: &Options, notes: &mut Notes) -> Result<Self> {
        let mut gaps = Gaps { line, ..self.gaps.unwrap_or_default() };
        if !options.as_written {
            doubts::refuse_spoilt_key(&self.key)?;
            gaps.value = gaps.value || !missing::has_values(&self, options)?;
            gaps.digits = self.values().any(doubts::may_be_spoilt_counter);
            if gaps.value {
                let key = || format!("line {line}: the key {}", quoted(&self.key));
                notes.add(key, "lacks a value, and is left as it is; so are others like it");
            } else {
                doubts::note_row(&self, line, notes);
            }
        }
        self.gaps = Some(gaps);
        self.within_limits()
    }

    /// A string's value, or those of a hash's fields.
    fn values(&self) -> impl Iterator<Item = &[u8]> {
        let (string, hash) = match self.kind {
            Kind::String => (Some(&*self.value), &[][..]),
            Kind::Hash => (None, &*self.value),
        };
        string.into_iter().chain(Fields::new(hash).iter().map(|(_, value)| value))
    }
}

/// A file being read.
pub trait Rows {
    /// The next row, or `None` at a proper end. An error says where the fault is.
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>>;

    /// Whether it is a dump that was not made in this era.
    fn predates(&self, _: Option<hotshard_control::Era>) -> bool {
        false
    }
}

/// Starts reading.
pub fn open<'a>(
    input: impl Read + 'a,
    path: &Path,
    options: &Options,
    notes: &mut Notes,
) -> Result<Box<dyn Rows + 'a>> {
    let input = peek(input, format::HEAD_BYTES)?;
    ensure!(!head(&input).is_empty(), "the file is empty");
    let chosen = options.format.or(Format::of_binary(head(&input))?);
    if chosen.unwrap_or_else(|| Format::named_by(path)) == Format::Dump {
        return Ok(Box::new(dump::Reader::new(input)?));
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
