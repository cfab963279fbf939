//! Splits CSV text into records, strictly and in bounded memory.
//!
//! A lenient parser reads on after a quote that is never closed, and so turns the rows that follow
//! into one value without a word. Here that is an error.

use std::io::BufRead;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use memchr::{memchr, memchr_iter, memchr3};

use crate::files::{JOINT, MAX_ROW_BYTES, text};

const MAX_FIELDS: usize = 16_384;
const QUOTE_HINT: &str = "a quote inside a quoted field is written twice, not after a backslash";

pub struct Records<R> {
    input: R,
    delimiter: u8,
    /// Whether spaces after a separator are no part of the next field.
    pub skips_spaces: bool,
    /// The last record's fields, without their quotes, and where each lies.
    text: Vec<u8>,
    fields: Vec<Range<usize>>,
    /// The lines on which the last record and the next one begin.
    line: u64,
    pub next_line: u64,
    /// Whether the file ends in the last record, with no line break.
    pub is_unended: bool,
    /// Whether the last record has a field in quotes.
    pub has_quotes: bool,
    /// Whether spaces were skipped before each of the last record's fields, but its first and empty ones.
    pub is_spaced: bool,
}

impl<R: BufRead> Records<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            delimiter,
            skips_spaces: false,
            text: Vec::new(),
            fields: Vec::new(),
            line: 1,
            next_line: 1,
            is_unended: false,
            has_quotes: false,
            is_spaced: false,
        }
    }

    /// The line on which the last record began.
    pub fn line(&self) -> u64 {
        self.line
    }

    /// The last record's fields.
    pub fn fields(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.fields.iter().map(|range| &self.text[range.clone()])
    }

    pub fn field(&self, index: usize) -> Option<&[u8]> {
        self.fields.get(index).map(|range| &self.text[range.clone()])
    }

    /// Whether the last record has what some writers would mean as an escape.
    pub fn has_escapes(&self) -> bool {
        let escaped: &[u8] = if self.delimiter == b'\t' { br#"\"nrt"# } else { br#"\""# };
        memchr_iter(b'\\', &self.text)
            .any(|at| self.text.get(at + 1).is_some_and(|next| escaped.contains(next)))
    }

    /// Reads the next record that is not blank. False at the end.
    pub fn advance(&mut self) -> Result<bool> {
        while !self.input.fill_buf().context("cannot read")?.is_empty() {
            self.line = self.next_line;
            self.read_record().with_context(|| format!("line {}", self.line))?;
            if self.fields().any(|field| !field.trim_ascii().is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_record(&mut self) -> Result<()> {
        self.text.clear();
        self.fields.clear();
        (self.has_quotes, self.is_spaced) = (false, self.skips_spaces);
        self.skip_joint()?;
        let mut end = self.read_field()?;
        while end == Some(self.delimiter) {
            ensure!(self.fields.len() < MAX_FIELDS, "it has over {MAX_FIELDS} fields");
            // So that the end of one field and the start of the next cannot pass for a character.
            self.text.push(self.delimiter);
            let has_space = self.skips_spaces && self.skip(b' ')?;
            while has_space && self.skip(b' ')? {}
            end = self.read_field()?;
            self.is_spaced &= has_space || self.fields.last().is_some_and(Range::is_empty);
        }
        if end == Some(b'\r') {
            self.skip(b'\n')?;
        }
        self.next_line += 1;
        self.is_unended = end.is_none();
        text::of_row(&self.text).map(drop)
    }

    /// Takes a byte order mark. The start of another character is left in the text.
    fn skip_joint(&mut self) -> Result<()> {
        for &byte in JOINT.as_bytes() {
            if !self.skip(byte)? {
                return Ok(());
            }
            self.text.push(byte);
        }
        self.text.clear();
        Ok(())
    }

    /// Returns the byte that ended the field, or `None` at the end of the file.
    fn read_field(&mut self) -> Result<Option<u8>> {
        let (delimiter, number) = (self.delimiter, self.fields.len() + 1);
        let start = if self.fields.is_empty() { 0 } else { self.text.len() };
        let quoted_until = if self.skip(b'"')? { Some(self.read_quoted(start)?) } else { None };
        let end = self.copy_until(|bytes| memchr3(delimiter, b'\r', b'\n', bytes))?;
        ensure!(
            quoted_until.is_none_or(|length| length == self.text.len()),
            "field {number} goes on after its closing quote; {QUOTE_HINT}"
        );
        self.has_quotes |= quoted_until.is_some();
        self.fields.push(start..self.text.len());
        Ok(end)
    }

    /// Reads up to the closing quote, and returns the length of the text so far.
    fn read_quoted(&mut self, start: usize) -> Result<usize> {
        loop {
            let quote = self.copy_until(|bytes| memchr(b'"', bytes))?;
            ensure!(quote.is_some(), "a quote is never closed; {QUOTE_HINT}");
            if !self.skip(b'"')? {
                self.next_line += memchr_iter(b'\n', &self.text[start..]).count() as u64;
                return Ok(self.text.len());
            }
            self.text.push(b'"');
        }
    }

    /// Copies the input up to the byte that `find` picks, then takes that byte and returns it.
    fn copy_until(&mut self, find: impl Fn(&[u8]) -> Option<usize>) -> Result<Option<u8>> {
        loop {
            let available = self.input.fill_buf().context("cannot read")?;
            let length = find(available).unwrap_or(available.len());
            ensure!(
                self.text.len() + length <= MAX_ROW_BYTES,
                "it is over {} MiB long, or a quote is never closed",
                MAX_ROW_BYTES >> 20
            );
            self.text.extend_from_slice(&available[..length]);
            let (found, at_end) = (available.get(length).copied(), available.is_empty());
            self.input.consume(length + usize::from(found.is_some()));
            if found.is_some() || at_end {
                return Ok(found);
            }
        }
    }

    /// Takes the next byte if it is this one.
    fn skip(&mut self, byte: u8) -> Result<bool> {
        let present = self.input.fill_buf().context("cannot read")?.first() == Some(&byte);
        self.input.consume(present.into());
        Ok(present)
    }
}
