//! Finds a CSV file's separator and columns.

use std::io::BufRead;

use anyhow::{Context, Result, bail, ensure};

use super::records::Records;
use crate::files::columns::{FIXED_NAMES, Layout, QUOTES};
use crate::files::{Notes, Options, quoted};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many records, such as a title, may come before the header.
const MAX_PREAMBLE: usize = 10;

/// How to read the rows.
#[derive(Clone, Debug, Default)]
pub struct Shape {
    pub delimiter: u8,
    /// The header's line, or zero if there is none.
    pub header_line: u64,
    /// How many fields a row has, not counting those without a name at the end.
    pub width: usize,
    /// The header has spaces around its names, so spaces around a field may not be data.
    pub padded: bool,
    /// The header has a space after every separator, so rows are taken to be written that way too.
    pub spaced: bool,
    pub layout: Layout,
    /// The column that every row must reach, beside the key's.
    pub value: usize,
    /// The line and the fields of each record above the header.
    pub preamble: Vec<(u64, Vec<Vec<u8>>)>,
}

impl Shape {
    /// Looks at the start of a file.
    pub fn find(head: &[u8], options: &Options) -> Result<Self> {
        let delimiters =
            options.csv.delimiter.as_ref().map_or(&DELIMITERS[..], std::slice::from_ref);
        if options.csv.no_header {
            return Self::of_pairs(head, delimiters);
        }
        // The first line that is a header in any reading is the header. Later ones may be data.
        let readings = delimiters.iter().flat_map(|&it| [(it, true), (it, false)]);
        let found = readings.filter_map(|reading| Self::search(head, reading, options));
        if let Some((_, shape)) = found.min_by_key(|(line, _)| *line) {
            return shape;
        }
        let first_line = head.trim_ascii_start().split(|byte| b"\r\n".contains(byte)).next();
        bail!(
            "line 1: no header with the columns {}; the file begins with {}. Name other \
             columns with --key-column and --value-column or --field-columns, or pass --no-header \
             if every line is a key and a value",
            options.columns.needed(),
            quoted(first_line.unwrap_or_default())
        )
    }

    /// The line of the header, and what it says, if it has this separator and is `spaced`.
    fn search(
        head: &[u8],
        (delimiter, spaced): (u8, bool),
        options: &Options,
    ) -> Option<(u64, Result<Self>)> {
        let (mut records, mut preamble) = (Records::new(head, delimiter), Vec::new());
        records.skips_spaces = spaced;
        while preamble.len() <= MAX_PREAMBLE && records.advance().unwrap_or(false) {
            if records.is_spaced == spaced
                && let Some(shape) = Self::of_header(&records, delimiter, options).transpose()
            {
                return Some((records.line(), shape.map(|shape| Self { preamble, ..shape })));
            }
            preamble.push((records.line(), records.fields().map(Vec::from).collect()));
        }
        None
    }

    /// Notes how the file is read.
    pub fn explain(&self, notes: &mut Notes) {
        if !self.preamble.is_empty() {
            let header = || format!("the header is on line {};", self.header_line);
            notes.add(header, "what is above it is ignored");
        }
        self.layout.note_ignored(notes);
        if self.spaced {
            notes.add(|| "as in the header,".into(), "spaces after a separator are dropped");
        }
    }

    /// Whether the record is the header over again. One with other columns is an error, since the
    /// rows below it would be misread.
    pub fn is_repeated_by(&self, record: &Records<impl BufRead>) -> Result<bool> {
        let is = |field: &[u8], name: &str| letters(field).eq(letters(name.as_bytes()));
        let key = &self.layout.names[self.layout.key];
        let Some(at) = record.fields().position(|field| is(field, key)) else { return Ok(false) };
        let others = || record.fields().filter(|field| !field.is_empty() && !is(field, key));
        let names = || self.layout.names.iter().map(String::as_str).chain(FIXED_NAMES);
        let has_letter =
            |field: &[u8]| String::from_utf8_lossy(field).contains(char::is_alphabetic);
        let is_header = others().any(|field| names().any(|name| is(field, name)))
            || self.header_line > 0 && at == self.layout.key && others().any(has_letter);
        if self.layout.key == self.value || !is_header {
            return Ok(false);
        }
        let same = |(field, name): (&[u8], &String)| field.eq_ignore_ascii_case(name.as_bytes());
        let width = record.fields().filter(|field| !field.is_empty()).count();
        ensure!(
            record.fields().zip(&self.layout.names).all(same)
                && record.is_spaced == self.spaced
                && width == self.layout.names.iter().filter(|name| !name.is_empty()).count(),
            "this is a header unlike the file's first line. Load files with different columns one \
             at a time, or pass --as-written if it is a row"
        );
        Ok(true)
    }

    /// Without a header, the separator is the only one that splits the first row in two.
    fn of_pairs(head: &[u8], delimiters: &[u8]) -> Result<Self> {
        let splits = |&&delimiter: &&u8| {
            let mut records = Records::new(head, delimiter);
            delimiters.len() == 1 || records.advance().is_ok() && records.fields().len() == 2
        };
        let found: Vec<_> = delimiters.iter().filter(splits).collect();
        let [&delimiter] = found[..] else {
            bail!("line 1: cannot tell what separates the key from the value; pass --delimiter");
        };
        Ok(Self { delimiter, width: 2, value: 1, layout: Layout::of_pairs(), ..Self::default() })
    }

    /// `None` if the record is not the header.
    fn of_header(
        record: &Records<&[u8]>,
        delimiter: u8,
        options: &Options,
    ) -> Result<Option<Self>> {
        let names: Vec<_> =
            record.fields().map(|name| String::from_utf8_lossy(name).into_owned()).collect();
        let header_line = record.line();
        let options = &options.columns;
        let layout =
            Layout::find(&names, &[], options).with_context(|| format!("line {header_line}"))?;
        let Some((key, value, layout)) = layout.and_then(|it| Some((it.key, it.content()?, it)))
        else {
            return Ok(None);
        };
        for (name, wanted) in
            [(&names[key], &options.key_column), (&names[value], &options.value_column)]
        {
            ensure!(
                !name.contains(QUOTES) || wanted.contains(QUOTES),
                "line {header_line}: the column {name:?} has quotes in its name, and the rows would \
                 keep theirs. Put a field in one pair of double quotes, or in none"
            );
        }
        let spaced = record.is_spaced && names.len() > 1;
        let padded = spaced || [key, value].iter().any(|&at| names[at].trim() != names[at]);
        let width = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        Ok(Some(Self {
            delimiter,
            header_line,
            width,
            padded,
            spaced,
            layout,
            value,
            preamble: Vec::new(),
        }))
    }
}

/// What counts in an ASCII name. This is cheap enough for every field of every row.
fn letters(name: &[u8]) -> impl Iterator<Item = u8> {
    name.iter().filter(|byte| !b" _-\"'".contains(byte)).map(u8::to_ascii_lowercase)
}
