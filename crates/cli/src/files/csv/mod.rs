//! CSV, as programs and spreadsheets save it.

mod header;
mod records;
mod titles;

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, bail, ensure};

pub use self::header::Shape;
use self::records::Records;
use self::titles::Titles;
use super::members::Members;
use super::missing::Cell;
use super::parts::Lines;
use super::{
    MAX_ROW_BYTES, Notes, Options, Peeked, Place, Row, Rows, buffered, head, peek, quoted,
};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "CSV")]
pub struct CsvOptions {
    /// There is no header, and each row is a key and a value
    #[arg(long, conflicts_with_all = ["key_column", "value_column", "field_columns", "members_column"])]
    no_header: bool,
    /// What separates the fields: one character, or "tab" [default: the header's , ; | or tab]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | br"\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("expected one ASCII character other than a quote, or \"tab\""),
    }
}

pub struct Reader<R> {
    records: Records<BufReader<Peeked<R>>>,
    shape: Shape,
    options: Options,
    titles: Titles,
}

impl<R: Read> Reader<R> {
    pub fn new(input: R, options: &Options, notes: &mut Notes) -> Result<Self> {
        let input = peek(input, MAX_ROW_BYTES as u64)?;
        let shape = Shape::find(head(&input), options)?;
        Self::of_part(input, shape, options).past_header(notes)
    }

    /// Reads a part of a file that has this shape.
    pub(super) fn of_part(input: Peeked<R>, shape: Shape, options: &Options) -> Self {
        let mut records = Records::new(buffered(input), shape.delimiter);
        records.skips_spaces = shape.spaced;
        Self { records, shape, options: options.clone(), titles: Titles::after_skipping() }
    }

    /// Takes that part for the file's first.
    pub fn past_header(self, notes: &mut Notes) -> Result<Self> {
        let Self { mut records, shape, options, .. } = self;
        if !options.as_written {
            shape.layout.refuse_unread_expiry().context(Place::Line(shape.header_line))?;
            titles::refuse_row_above_header(&shape)?;
        }
        shape.explain(notes);
        if shape.header_line > 0 {
            while records.advance()? && records.line() < shape.header_line {}
            ensure!(records.line() >= shape.header_line, "the header is not in the first part");
        }
        Ok(Self { records, shape, options, titles: Titles::default() })
    }

    /// Whether the record is a header or the rule under one, which joined files have among their rows.
    fn is_heading(&self, notes: &mut Notes) -> Result<bool> {
        let line = || format!("line {}", self.records.line());
        let is_rule = |field: &[u8]| field.iter().all(|byte| b"-: ".contains(byte));
        let key = self.records.field(self.shape.layout.key).unwrap_or_default();
        if self.shape.is_repeated_by(&self.records).with_context(line)? {
            self.titles.refuse_doubtful().with_context(line)?;
            notes.add(line, "is a header, and is not stored; nor are others like it");
        } else if key.len() >= "---".len() && self.records.fields().all(is_rule) {
            notes.add(line, "is a rule of dashes, and is not stored; nor are others like it");
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Looks over what only the record's form shows.
    fn screen(&self, notes: &mut Notes) -> Result<()> {
        let line = || format!("line {}", self.records.line());
        if self.records.is_unended {
            notes.add(line, "has no line break, so make sure that the file was not cut short");
        }
        if self.records.fields().len() < self.shape.width {
            notes.add(line, "has fewer fields than the header; the last are taken to be missing");
        }
        if (self.records.has_quotes || self.shape.delimiter == b'\t') && self.records.has_escapes()
        {
            notes.add(
                line,
                "has backslashes, which are stored as written. If Spark or a database added them as \
                 escapes, export the file with doubled quotes instead",
            );
        }
        // Databases write tab-separated text without any quoting, and spreadsheets with it.
        if self.shape.delimiter == b'\t' && self.records.has_quotes {
            ensure!(
                !self.records.fields().any(|it| it.contains(&b'\n') && it.contains(&b'\t')),
                "a field in quotes holds what looks like further rows. Write a quote that belongs \
                 to the text twice, inside quotes, or pass --as-written if it is one field"
            );
            notes
                .add(line, "has a field in quotes, which are not stored; nor are others like them");
        }
        Ok(())
    }

    fn members<'a>(record: &'a Records<impl BufRead>, shape: &'a Shape) -> Result<Members<'a>> {
        let (found, width) = (record.fields().len(), shape.width);
        let delimiter = char::from(shape.delimiter);
        ensure!(
            found <= shape.layout.names.len() && record.fields().skip(width).all(<[u8]>::is_empty),
            "expected {width} fields but found {found}; put a field with {delimiter:?} in quotes, \
             and end each of joined files with a line break"
        );
        let (Some(key), Some(value)) = (record.field(shape.layout.key), record.field(shape.value))
        else {
            let start = quoted(record.field(0).unwrap_or_default());
            bail!(
                "expected {width} fields separated by {delimiter:?} but found {found}: {start}. \
                 Complete the row, or remove it"
            );
        };
        ensure!(
            !(record.is_unended && found < width),
            "the file seems cut short: this row has {found} of {width} fields and no line break"
        );
        ensure!(
            !shape.padded || [key, value].iter().all(|field| field.trim_ascii() == *field),
            "there are spaces around the fields, as in the header. Keys and values are stored \
             exactly as written, so remove the spaces around the separators"
        );
        let cell = |at| Ok(Cell::Text(record.field(at).unwrap_or_default().into()));
        Ok(Members { is_short: found < width, ..shape.layout.members(cell)? })
    }
}

impl<R: Read> Rows for Reader<R> {
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>> {
        let as_written = self.options.as_written;
        while self.records.advance()? {
            if as_written || !self.is_heading(notes)? {
                let line = self.records.line();
                let screened = if as_written { Ok(()) } else { self.screen(notes) };
                let row = screened
                    .and_then(|()| Self::members(&self.records, &self.shape))
                    .and_then(|it| it.into_row(Place::Line(line), &self.options, notes))
                    .with_context(|| format!("line {line}"))?;
                self.titles.saw(&row, line, &self.shape);
                return Ok(Some(row));
            }
        }
        Ok(None)
    }
}

impl<R: Read> Lines for Reader<R> {
    fn next_line(&mut self) -> &mut u64 {
        &mut self.records.next_line
    }
}
