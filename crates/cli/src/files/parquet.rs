//! Parquet. Only the columns that are needed are decoded.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hotshard_format::write::Expiry;
use indicatif::ProgressBar;
use parquet::basic::{Compression, ConvertedType, LogicalType, TimeUnit, Type as Physical};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::record::reader::RowIter;
use parquet::schema::types::{SchemaDescriptor, Type};
use serde::ser::{Error, Serialize, Serializer};

use super::columns::Layout;
use super::expiry::{FIELD_EXPIRES, TTL};
use super::members::{FIELDS, Members, Named};
use super::missing::Cell;
use super::{Notes, Options, Place, Row, Rows};

/// The columns that only a format with maps can have.
const OWN: [&str; 2] = [FIELDS, FIELD_EXPIRES];
const ROWS_BETWEEN_UPDATES: u64 = 4096;

pub struct Reader {
    rows: RowIter<'static>,
    layout: Layout,
    /// The library gives such a time as a plain number.
    expires_in_nanos: bool,
    row: Vec<(String, Field)>,
    number: u64,
    options: Options,
    bar: ProgressBar,
    bytes_between_updates: u64,
}

impl Reader {
    pub fn new(file: File, options: &Options, notes: &mut Notes, bar: ProgressBar) -> Result<Self> {
        let length = file.metadata()?.len();
        let file = decoding(|| SerializedFileReader::new(file))?;
        let about = file.metadata().file_metadata();
        let all = layout_of(about.schema(), options)?;
        if !options.as_written {
            all.refuse_unread_expiry()?;
        }
        all.note_ignored(notes);
        refuse_unreadable(file.metadata(), &all)?;
        let columns = about.schema().get_fields().iter().enumerate();
        let read = columns.filter(|(at, _)| all.reads(*at)).map(|(_, it)| it.clone()).collect();
        let read = Type::group_type_builder(about.schema().name()).with_fields(read).build()?;
        let rows = about.num_rows().max(1).cast_unsigned();
        Ok(Self {
            layout: layout_of(&read, options)?,
            expires_in_nanos: check_types(about.schema_descr(), &all, notes)?,
            rows: decoding(|| RowIter::from_file_into(Box::new(file)).project(Some(read)))?,
            row: Vec::new(),
            number: 0,
            options: options.clone(),
            bar,
            bytes_between_updates: length * ROWS_BETWEEN_UPDATES / rows,
        })
    }

    fn members(&self) -> Result<Members<'_>> {
        let column = |at: usize| move || format!("the column {:?}", self.row[at].0);
        let mut members = self.layout.members(|at| match self.row[at].1 {
            Field::Long(nanos) if self.expires_in_nanos && Some(at) == self.layout.expires => {
                Ok(text(nanos / 1_000_000))
            }
            ref field => cell(field).with_context(column(at)),
        })?;
        let own = |nth: usize| match self.layout.own[nth] {
            Some(at) => named(&self.row[at].1).with_context(column(at)),
            None => Ok(None),
        };
        members.fields = members.fields.or(own(0)?);
        members.field_expiries = own(1)?.unwrap_or_default();
        Ok(members)
    }
}

impl Rows for Reader {
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>> {
        self.number += 1;
        let at = Place::Row(self.number);
        let Some(row) = decoding(|| self.rows.next().transpose()).context(at)? else {
            return Ok(None);
        };
        self.row = row.into_columns();
        if self.number.is_multiple_of(ROWS_BETWEEN_UPDATES) {
            self.bar.inc(self.bytes_between_updates);
        }
        let row =
            self.members().and_then(|it| it.into_row(at, &self.options, notes)).context(at)?;
        // Arrow writes a duration as a bare number. These are its whole minutes in ms, or seconds in µs.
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
    let complaint = "the Parquet file is damaged or cut short";
    catch_unwind(AssertUnwindSafe(step)).map_err(|_| anyhow!(complaint))?.context(complaint)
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

fn refuse_unreadable(metadata: &ParquetMetaData, layout: &Layout) -> Result<()> {
    for column in metadata.row_groups().iter().flat_map(|group| group.columns()) {
        let codec = match column.compression() {
            Compression::BROTLI(_) => "Brotli",
            Compression::LZO => "LZO",
            _ => continue,
        };
        bail!(
            "this Parquet file is compressed with {codec}. Write it with snappy, zstd, gzip or lz4"
        );
    }
    // Parquet has no type for a duration, so only pandas' own record shows that it is not in seconds.
    let pairs = metadata.file_metadata().key_value_metadata().into_iter().flatten();
    for pair in pairs.filter(|pair| pair.key == "pandas") {
        let about: serde_json::Value =
            serde_json::from_str(pair.value.as_deref().unwrap_or_default()).unwrap_or_default();
        let is_duration = |column: &serde_json::Value| {
            layout.ttl.is_some_and(|at| column["name"] == layout.names[at])
                && column["numpy_type"].as_str().is_some_and(|it| it.starts_with("timedelta"))
        };
        ensure!(
            !about["columns"].as_array().is_some_and(|columns| columns.iter().any(is_duration)),
            "{TTL} is a timedelta. Write it as a whole number of seconds"
        );
    }
    Ok(())
}

/// Refuses the types that have no one spelling. Returns whether the expiry is in nanoseconds.
fn check_types(schema: &SchemaDescriptor, layout: &Layout, notes: &mut Notes) -> Result<bool> {
    let mut expires_in_nanos = false;
    for (leaf, column) in schema.columns().iter().enumerate() {
        let (at, name) = (schema.get_column_root_idx(leaf), column.path().string());
        let is_expiry = [layout.expires, layout.own[1]].contains(&Some(at));
        let kind = match (column.logical_type_ref(), column.physical_type()) {
            _ if !layout.reads(at) => continue,
            (Some(LogicalType::Timestamp(time)), _) if is_expiry => {
                expires_in_nanos |= Some(at) == layout.expires && time.unit == TimeUnit::NANOS;
                if !time.is_adjusted_to_u_t_c {
                    notes
                        .add(|| format!("the column {name:?}"), "has no time zone; UTC is assumed");
                }
                continue;
            }
            (Some(LogicalType::Timestamp(_) | LogicalType::Time(_)), _) => "times",
            (_, Physical::INT96) if !is_expiry => "times",
            (Some(LogicalType::Uuid), _) => "UUIDs",
            (_, Physical::FLOAT | Physical::DOUBLE) if at == layout.key => {
                "floating-point numbers, in which ids may have been rounded"
            }
            _ if column.converted_type() == ConvertedType::INTERVAL => "intervals",
            _ => continue,
        };
        bail!("the column {name:?} holds {kind}. Export it as text or as whole numbers");
    }
    Ok(expires_in_nanos)
}

fn text(value: impl ToString) -> Cell<'static> {
    Cell::Text(value.to_string().into_bytes().into())
}

fn cell(field: &Field) -> Result<Cell<'_>> {
    Ok(match field {
        Field::Null => Cell::Null,
        Field::Str(text) => Cell::Text(text.as_bytes().into()),
        Field::Bytes(bytes) => Cell::Binary(bytes.data().into()),
        Field::Float(number) if !number.is_finite() => text(number),
        Field::Double(number) if !number.is_finite() => text(number),
        Field::Float(_)
        | Field::Double(_)
        | Field::Group(_)
        | Field::ListInternal(_)
        | Field::MapInternal(_) => Cell::Text(serde_json::to_vec(&Json(field))?.into()),
        Field::TimestampMillis(millis) => text(millis),
        Field::TimestampMicros(micros) => text(micros / 1000),
        Field::Decimal(_) => text(field.to_string().trim_end_matches('.')),
        _ => text(field),
    })
}

/// The members of a struct or a map, or `None` for a null.
fn named(field: &Field) -> Result<Option<Named<'_>>> {
    let members: Result<Named> = match field {
        Field::Null => return Ok(None),
        Field::Group(row) => row
            .get_column_iter()
            .map(|(name, it)| Ok((name.as_bytes().into(), cell(it)?)))
            .collect(),
        Field::MapInternal(map) => {
            let name = |name| cell(name)?.into_written().context("a name is null");
            map.entries().iter().map(|(key, it)| Ok((name(key)?, cell(it)?))).collect()
        }
        _ => bail!("expected a struct or a map"),
    };
    members.map(Some)
}

/// A nested value, which is stored as JSON.
struct Json<'a>(&'a Field);

impl Serialize for Json<'_> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Field::Null => output.serialize_none(),
            Field::Str(text) => output.serialize_str(text),
            Field::Date(_) => output.collect_str(self.0),
            &Field::Float(number) if number.is_finite() => output.serialize_f32(number),
            &Field::Double(number) if number.is_finite() => output.serialize_f64(number),
            Field::Group(row) => {
                output.collect_map(row.get_column_iter().map(|(k, v)| (k, Json(v))))
            }
            Field::ListInternal(list) => output.collect_seq(list.elements().iter().map(Json)),
            Field::MapInternal(map) => {
                output.collect_map(map.entries().iter().map(|(k, v)| (Json(k), Json(v))))
            }
            &Field::Int(number) => output.serialize_i32(number),
            &Field::Long(number) => output.serialize_i64(number),
            Field::Bytes(_) | Field::Float(_) | Field::Double(_) => Err(S::Error::custom(
                "a nested value is stored as JSON, which cannot hold bytes, NaN or infinity",
            )),
            number => {
                let digits = cell(number).map_err(S::Error::custom)?;
                serde_json::from_slice::<&serde_json::value::RawValue>(digits.as_written())
                    .map_err(S::Error::custom)?
                    .serialize(output)
            }
        }
    }
}
