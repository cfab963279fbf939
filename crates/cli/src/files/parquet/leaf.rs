//! One column of scalars in one row group, an entry at a time.
//!
//! An entry has two *levels*. That of definition counts the optional and repeated parts on its path that are
//! there. That of repetition says which list on that path it goes on with, and is zero where a row begins.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use hotshard_format::write::Error;
use parquet::basic::{LogicalType, TimeUnit};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{ByteArray, DataType};
use parquet::errors::{self, ParquetError};
use parquet::file::reader::RowGroupReader;
use parquet::record::Field;
use parquet::schema::types::ColumnDescPtr;

use super::{DAMAGED, decoding};

const ROWS_AT_ONCE: usize = 256;
/// A few bytes can stand for any number of entries, and the library decodes whole rows.
const MOST_ENTRIES: u64 = 1 << 25;

pub struct Leaf {
    column: ColumnDescPtr,
    reader: ColumnReader,
    /// How many more entries the file's footer says that there are.
    unread: i64,
    /// The entries in the pages that the current read has taken.
    fetched: Arc<AtomicU64>,
    has_read_pages: bool,
    levels: Levels,
    next: usize,
    scalars: Box<dyn Iterator<Item = errors::Result<Field>>>,
}

#[derive(Default)]
struct Levels {
    count: usize,
    /// Each is empty if the column can have only zeros there.
    definition: Vec<i16>,
    repetition: Vec<i16>,
}

impl Levels {
    fn read<T: DataType>(
        &mut self,
        reader: &mut ColumnReaderImpl<T>,
        column: ColumnDescPtr,
        convert: impl Fn(&ColumnDescPtr, T::T) -> errors::Result<Field> + 'static,
    ) -> errors::Result<Box<dyn Iterator<Item = errors::Result<Field>>>> {
        let (Self { count, definition, repetition }, mut values) = (self, Vec::new());
        definition.clear();
        repetition.clear();
        let rows = if column.max_rep_level() > 0 { 1 } else { ROWS_AT_ONCE };
        *count = loop {
            match reader.read_records(rows, Some(definition), Some(repetition), &mut values)? {
                // It may count a row that it has given out already.
                (1.., _, 0) => {}
                (_, _, entries) => break entries,
            }
        };
        Ok(Box::new(values.into_iter().map(move |value| convert(&column, value))))
    }
}

impl Leaf {
    pub fn new(group: &dyn RowGroupReader, number: usize) -> Result<Self> {
        decoding(|| {
            let (about, fetched) = (group.metadata().column(number), Arc::<AtomicU64>::default());
            let column = about.column_descr_ptr();
            let most = most_entries(&column);
            let pages =
                Box::new(Bounded(group.get_column_page_reader(number)?, fetched.clone(), most));
            Ok(Self {
                reader: get_column_reader(column.clone(), pages),
                column,
                unread: about.num_values(),
                fetched,
                has_read_pages: false,
                levels: Levels::default(),
                next: 0,
                scalars: Box::new(std::iter::empty()),
            })
        })
    }

    /// The next entry's levels of definition and repetition, or `None` at the end.
    pub fn peek(&mut self) -> Result<Option<(i16, i16)>> {
        if self.next == self.levels.count {
            let filled = decoding(|| self.fill());
            let fetched = self.fetched.swap(0, Ordering::Relaxed);
            self.has_read_pages |= fetched > 0;
            ensure!(
                fetched <= most_entries(&self.column),
                "{}, and a page of lists may have {MOST_ENTRIES} items",
                Error::ValueTooLong
            );
            filled?;
        }
        let level = |all: &[i16]| all.get(self.next).copied().unwrap_or(0);
        let Levels { count, definition, repetition } = &self.levels;
        Ok((self.next < *count).then(|| (level(definition), level(repetition))))
    }

    /// Passes an entry, which must have these levels.
    pub fn pass(&mut self, definition: i16, repetition: i16) -> Result<()> {
        ensure!(self.peek()? == Some((definition, repetition)), DAMAGED);
        self.next += 1;
        Ok(())
    }

    pub fn take(&mut self, repetition: i16) -> Result<Field> {
        self.pass(self.column.max_def_level(), repetition)?;
        decoding(|| self.scalars.next().transpose())?.context(DAMAGED)
    }

    /// Whether it has read from the file since the last call.
    pub fn take_pages_read(&mut self) -> bool {
        std::mem::take(&mut self.has_read_pages)
    }

    /// The row group has no more rows.
    pub fn finish(mut self) -> Result<()> {
        ensure!(
            self.peek()?.is_none() && self.unread == 0,
            "{DAMAGED}: the column {} does not have as many values as the file says",
            self.column.path()
        );
        Ok(())
    }

    fn fill(&mut self) -> errors::Result<()> {
        use ColumnReader::*;
        fn sure<T>(
            convert: fn(&ColumnDescPtr, T) -> Field,
        ) -> impl Fn(&ColumnDescPtr, T) -> errors::Result<Field> {
            move |column, value| Ok(convert(column, value))
        }
        let (levels, column) = (&mut self.levels, self.column.clone());
        self.scalars = match &mut self.reader {
            BoolColumnReader(it) => levels.read(it, column, sure(Field::convert_bool)),
            Int32ColumnReader(it) => levels.read(it, column, sure(Field::convert_int32)),
            Int64ColumnReader(it) => levels.read(it, column, sure(long)),
            Int96ColumnReader(it) => levels.read(it, column, sure(Field::convert_int96)),
            FloatColumnReader(it) => levels.read(it, column, sure(Field::convert_float)),
            DoubleColumnReader(it) => levels.read(it, column, sure(Field::convert_double)),
            ByteArrayColumnReader(it) => levels.read(it, column, Field::convert_byte_array),
            FixedLenByteArrayColumnReader(it) => levels.read(it, column, |column, bytes| {
                Field::convert_byte_array(column, ByteArray::from(bytes))
            }),
        }?;
        (self.next, self.unread) = (0, self.unread.wrapping_sub(levels.count as i64));
        Ok(())
    }
}

/// The library gives a time in nanoseconds as a plain number.
fn long(column: &ColumnDescPtr, number: i64) -> Field {
    match column.logical_type_ref() {
        Some(LogicalType::Timestamp(time)) => Field::TimestampMillis(match time.unit {
            TimeUnit::MILLIS => number,
            TimeUnit::MICROS => number / 1000,
            TimeUnit::NANOS => number / 1_000_000,
        }),
        _ => Field::convert_int64(column, number),
    }
}

/// Without lists, a row has one entry.
fn most_entries(column: &ColumnDescPtr) -> u64 {
    if column.max_rep_level() > 0 { MOST_ENTRIES } else { u64::MAX }
}

/// Counts the entries in the pages that it gives out, and fails beyond a bound.
struct Bounded(Box<dyn PageReader>, Arc<AtomicU64>, u64);

impl PageReader for Bounded {
    fn get_next_page(&mut self) -> errors::Result<Option<Page>> {
        // The library would take an empty page for the column's end.
        let is_empty = |page: &Page| page.is_data_page() && page.num_values() == 0;
        let page = self.0.find(|page| !page.as_ref().is_ok_and(is_empty)).transpose()?;
        let entries = page.as_ref().map_or(0, |page| page.num_values().into());
        match self.1.fetch_add(entries, Ordering::Relaxed) + entries {
            sum if sum <= self.2 => Ok(page),
            _ => Err(ParquetError::General("too many entries".into())),
        }
    }

    fn peek_next_page(&mut self) -> errors::Result<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> errors::Result<()> {
        self.0.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> errors::Result<bool> {
        self.0.at_record_boundary()
    }
}

impl Iterator for Bounded {
    type Item = errors::Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
