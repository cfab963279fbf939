//! CSV, as programs and spreadsheets save it.

mod header;
mod records;

use std::io::{BufReader, Read};

use anyhow::{Context, Result, bail, ensure};
use hotshard_format::record::Kind;

use self::header::Shape;
use self::records::Records;
use super::{
    MAX_ROW_BYTES, Notes, Options, Peeked, Row, Rows, buffered, expiry, head, peek, quoted,
};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "CSV")]
pub struct CsvOptions {
    /// The column that holds the keys
    #[arg(long, value_name = "NAME", default_value = "key")]
    key_column: String,
    /// The column that holds the values
    #[arg(long, value_name = "NAME", default_value = "value")]
    value_column: String,
    /// There is no header, and each row is a key and a value
    #[arg(long, conflicts_with_all = ["key_column", "value_column"])]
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
    as_written: bool,
    /// The fewest fields in any row so far.
    narrowest: Option<usize>,
}

impl<R: Read> Reader<R> {
    pub fn new(input: R, options: &Options, notes: &mut Notes) -> Result<Self> {
        let input = peek(input, MAX_ROW_BYTES as u64)?;
        let (shape, as_written) = (Shape::find(head(&input), &options.csv)?, options.as_written);
        if !as_written {
            shape.refuse_unread_expiry()?;
        }
        shape.explain(notes);
        let mut records = Records::new(buffered(input), shape.delimiter);
        if shape.header_line > 0 {
            while records.advance()? && records.line() < shape.header_line {}
        }
        records.skips_spaces = shape.spaced;
        Ok(Self { records, shape, as_written, narrowest: None })
    }

    /// Whether the record is a header or the rule under one, which joined files have among their rows.
    fn is_heading(&self, notes: &mut Notes) -> Result<bool> {
        let line = || format!("line {}", self.records.line());
        let is_rule = |field: &[u8]| field.iter().all(|byte| b"-: ".contains(byte));
        let key = self.records.field(self.shape.key).unwrap_or_default();
        if self.shape.is_repeated_by(&self.records).with_context(line)? {
            notes.add(line, "is a header, and is not stored; nor are others like it");
        } else if key.len() >= "---".len() && self.records.fields().all(is_rule) {
            notes.add(line, "is a rule of dashes, and is not stored; nor are others like it");
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn row(&self, narrowest_before: Option<usize>) -> Result<Row<'_>> {
        let (record, shape) = (&self.records, &self.shape);
        let (found, width) = (record.fields().len(), shape.width);
        let delimiter = char::from(shape.delimiter);
        ensure!(
            record.fields().skip(width).all(<[u8]>::is_empty),
            "expected {width} fields but found {found}; put a field with {delimiter:?} in quotes, \
             and end each of joined files with a line break"
        );
        let (Some(key), Some(value)) = (record.field(shape.key), record.field(shape.value)) else {
            let start = quoted(record.field(0).unwrap_or_default());
            bail!("expected {width} fields separated by {delimiter:?} but found {found}: {start}");
        };
        ensure!(
            !(record.is_unended && found < width && narrowest_before >= Some(width)),
            "the file seems cut short: this row has {found} of {width} fields and no line break"
        );
        ensure!(!key.is_empty(), "the key is empty");
        ensure!(
            !shape.padded || [key, value].iter().all(|field| field.trim_ascii() == *field),
            "there are spaces around the fields, as in the header. Keys and values are stored \
             exactly as written, so remove the spaces around the separators"
        );
        let optional =
            |column: Option<_>| column.and_then(|at| record.field(at)).unwrap_or_default();
        let expiry = expiry::parse(optional(shape.ttl), optional(shape.expires))?;
        Ok(Row { key: key.into(), kind: Kind::String, value: value.into(), expiry })
    }
}

impl<R: Read> Rows for Reader<R> {
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>> {
        while self.records.advance()? {
            if self.as_written || !self.is_heading(notes)? {
                let (line, found) = (self.records.line(), self.records.fields().len());
                let before = self.narrowest.replace(self.narrowest.unwrap_or(found).min(found));
                let row = self.row(before).and_then(|it| it.screened(line, self.as_written, notes));
                return row.map(Some).with_context(|| format!("line {line}"));
            }
        }
        Ok(None)
    }
}
