//! Parquet. Only the columns that are needed are decoded.
//!
//! The library decodes columns, and rows are put together here. Its own reader of rows misreads some shapes,
//! checks no counts, and bounds no row's memory.

mod durations;
mod footer;
mod leaf;
mod shape;
mod value;

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, anyhow, ensure};
use hotshard_format::write::Expiry;
use indicatif::ProgressBar;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::Type;

use self::leaf::Leaf;
use self::shape::{Purpose, Shape};
use self::value::Value;
use super::columns::Layout;
use super::expiry::{FIELD_EXPIRES, TTL};
use super::members::{FIELDS, Members};
use super::steady::Steady;
use super::{Notes, Options, Place, Row, Rows};

/// The columns that only a format with maps can have.
const OWN: [&str; 2] = [FIELDS, FIELD_EXPIRES];
const ROWS_BETWEEN_UPDATES: u64 = 4096;
const DAMAGED: &str = "the Parquet file is damaged or cut short";

pub struct Reader {
    file: SerializedFileReader<File>,
    source: Steady,
    layout: Layout,
    /// Those of the columns that are read, with their places.
    shapes: Vec<(usize, Shape)>,
    /// The numbers of their leaves in the file, and those leaves in the current row group.
    leaf_numbers: Vec<usize>,
    leaves: Vec<Leaf>,
    next_group: usize,
    left_in_group: i64,
    row: Vec<Value>,
    number: u64,
    options: Options,
    bar: ProgressBar,
    bytes_between_updates: u64,
}

impl Reader {
    pub fn new(
        source: Steady,
        options: &Options,
        notes: &mut Notes,
        bar: ProgressBar,
    ) -> Result<Self> {
        let (length, file) =
            (source.file().metadata()?.len(), footer::open(source.file().try_clone()?)?);
        let about = file.metadata().file_metadata();
        let layout = layout_of(about.schema(), options)?;
        if !options.as_written {
            layout.refuse_unread_expiry()?;
        }
        layout.note_ignored(notes);
        let (mut shapes, mut leaves) = (Vec::new(), 0);
        let columns = about.schema().get_fields().iter().enumerate();
        for (at, column) in columns.filter(|(at, _)| layout.reads(*at)) {
            let purpose = match Some(at) {
                _ if at == layout.key => Purpose::Key,
                at if at == layout.ttl => Purpose::Span,
                at if at == layout.expires || at == layout.own[1] => Purpose::Time,
                _ => Purpose::Content,
            };
            ensure!(
                !durations::are_in(about, column.name()),
                "the column {:?} holds durations, such as a timedelta or an interval. Write them as \
                 whole numbers of seconds",
                column.name()
            );
            shapes.push((at, Shape::of_column(column, purpose, &mut leaves, notes)?));
        }
        let schema = about.schema_descr();
        let is_read = |leaf: &usize| layout.reads(schema.get_column_root_idx(*leaf));
        let rows = about.num_rows().max(1).cast_unsigned();
        Ok(Self {
            leaf_numbers: (0..schema.num_columns()).filter(is_read).collect(),
            leaves: Vec::new(),
            next_group: 0,
            left_in_group: 0,
            row: layout.names.iter().map(|_| Value::NULL).collect(),
            number: 0,
            options: options.clone(),
            bytes_between_updates: length * ROWS_BETWEEN_UPDATES / rows,
            file,
            source,
            layout,
            shapes,
            bar,
        })
    }

    /// Reads the next row. False at the end.
    fn advance(&mut self) -> Result<bool> {
        while self.left_in_group == 0 {
            self.leaves.drain(..).try_for_each(Leaf::finish)?;
            if self.next_group == self.file.num_row_groups() {
                return Ok(false);
            }
            let group = decoding(|| self.file.get_row_group(self.next_group))?;
            let leaves = self.leaf_numbers.iter().map(|&number| Leaf::new(&*group, number));
            self.leaves = leaves.collect::<Result<_>>()?;
            self.left_in_group = group.metadata().num_rows();
            self.next_group += 1;
        }
        self.left_in_group -= 1;
        let mut room = value::ROW_ROOM;
        for (at, shape) in &self.shapes {
            self.row[*at] = shape.read(&mut self.leaves, 0, &mut room)?;
        }
        if self.leaves.iter_mut().map(Leaf::take_pages_read).filter(|it| *it).count() > 0 {
            self.source.check()?;
        }
        Ok(true)
    }

    fn members(&self) -> Result<Members<'_>> {
        let column = |at: usize| move || format!("the column {:?}", self.layout.names[at]);
        let mut members = self.layout.members(|at| self.row[at].cell().with_context(column(at)))?;
        let own = |nth: usize| {
            self.layout.own[nth].map(|at| self.row[at].named().with_context(column(at))).transpose()
        };
        members.fields = members.fields.or(own(0)?.flatten());
        members.field_expiries = own(1)?.map(Option::unwrap_or_default);
        Ok(members)
    }
}

impl Rows for Reader {
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>> {
        self.number += 1;
        let at = Place::Row(self.number);
        if !self.advance().context(at)? {
            return Ok(None);
        }
        if self.number.is_multiple_of(ROWS_BETWEEN_UPDATES) {
            self.bar.inc(self.bytes_between_updates);
        }
        let row =
            self.members().and_then(|it| it.into_row(at, &self.options, notes)).context(at)?;
        // A writer may leave no record of a duration. These are its whole minutes in ms, or seconds in µs.
        if let Expiry::AfterMillis(millis) = row.expiry
            && [60_000, 1_000_000].iter().any(|&unit| (millis / 1000).is_multiple_of(unit))
        {
            let ttl = || format!("{at}: {TTL} is {},", millis / 1000);
            notes.add(
                ttl,
                "and is taken as seconds; make sure that it is no duration in a smaller unit",
            );
        }
        Ok(Some(row))
    }
}

/// The library panics at some kinds of damage.
fn decoding<T>(step: impl FnOnce() -> parquet::errors::Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(step)).map_err(|_| anyhow!(DAMAGED))?.context(DAMAGED)
}

fn layout_of(schema: &Type, options: &Options) -> Result<Layout> {
    let names = Vec::from_iter(schema.get_fields().iter().map(|it| it.name().to_owned()));
    Layout::find(&names, &OWN, &options.columns)?.with_context(|| {
        format!(
            "expected the columns {}, but found {names:?}. Name others with --key-column, and \
             --value-column or --field-columns",
            options.columns.needed()
        )
    })
}
