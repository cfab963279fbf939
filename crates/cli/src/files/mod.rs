//! The files that `load` reads and `dump` writes. Each is streamed, one row at a time.

mod csv;
mod doubts;
pub mod dump;
mod expiry;
mod format;
mod jsonl;
pub mod parts;
mod text;

use std::borrow::Cow;
use std::io::{BufReader, Chain, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hotshard_format::record::Kind;
use hotshard_format::write::{Error, Expiry};
use hotshard_format::{MAX_KEY, MAX_VALUE};

use self::csv::CsvOptions;
pub use self::doubts::{Notes, quoted};
pub use self::format::Format;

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
    /// Store rows that look like mistakes too: ids that a spreadsheet rounded, a repeated header,
    /// and rows beside an expiry column that is not read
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
}

impl Row<'_> {
    fn within_limits(self) -> Result<Self> {
        ensure!(self.key.len() <= MAX_KEY, Error::KeyTooLong);
        ensure!(self.value.len() <= MAX_VALUE, Error::ValueTooLong);
        Ok(self)
    }

    /// Looks a row of text over for what its author cannot have meant.
    fn screened(self, line: u64, as_written: bool, notes: &mut Notes) -> Result<Self> {
        if !as_written {
            doubts::refuse_spoilt_key(&self.key)?;
            doubts::note_row(&self, line, notes);
        }
        self.within_limits()
    }
}

/// A file being read.
pub trait Rows {
    /// The next row, or `None` at a proper end. An error says where the fault is.
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>>;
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
    let input = peek(text::decoded(input)?, format::HEAD_BYTES)?;
    Ok(match chosen.map_or_else(|| Format::of_text(head(&input), path), Ok)? {
        Format::Jsonl => Box::new(jsonl::Reader::new(buffered(input), options.as_written)),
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
