//! Parquet has no type for a duration. Writers store a bare number, in any unit, and name the type only in a
//! schema of their own.

use parquet::file::metadata::FileMetaData;
use serde_json::Value;

use crate::files::missing::from_base64;

pub fn are_in(about: &FileMetaData, column: &str) -> bool {
    about.key_value_metadata().into_iter().flatten().any(|pair| {
        let schema = pair.value.as_deref().unwrap_or_default();
        let found = match pair.key.as_str() {
            "ARROW:schema" => by_arrow(schema, column),
            "org.apache.spark.sql.parquet.row.metadata" => by_spark(schema, column),
            _ => None,
        };
        found == Some(true)
    })
}

fn by_spark(schema: &str, column: &str) -> Option<bool> {
    fn has_interval(kind: &Value) -> bool {
        match kind {
            Value::String(name) => name.starts_with("interval"),
            Value::Array(fields) => fields.iter().any(has_interval),
            Value::Object(_) => ["type", "fields", "elementType", "keyType", "valueType"]
                .into_iter()
                .any(|part| has_interval(&kind[part])),
            _ => false,
        }
    }
    let schema: Value = serde_json::from_str(schema).ok()?;
    schema["fields"].as_array()?.iter().find(|field| field["name"] == column).map(has_interval)
}

/// The numbers of the members of Arrow's `Message`, `Schema` and `Field`, and of its types `Interval` and `Duration`.
const HEADER: usize = 2;
const FIELDS: usize = 1;
const NAME: usize = 0;
const TYPE: usize = 2;
const CHILDREN: usize = 5;
const SPANS: [u8; 2] = [11, 18];

fn by_arrow(schema: &str, column: &str) -> Option<bool> {
    let message = from_base64(schema.as_bytes()).ok()?;
    let buffer = FlatBuffer(message.strip_prefix(&[0xff; 4]).unwrap_or(&message).get(4..)?);
    let schema = buffer.follow(buffer.member(buffer.follow(0)?, HEADER)?)?;
    let mut fields = buffer.tables(schema, FIELDS)?;
    fields.retain(|&field| buffer.text(field, NAME) == Some(column.as_bytes()));
    // In a damaged schema, fields may share their children.
    let mut most = message.len();
    while let Some(field) = fields.pop() {
        if SPANS.contains(buffer.0.get(buffer.member(field, TYPE)?)?) {
            return Some(true);
        }
        let children = buffer.tables(field, CHILDREN).unwrap_or_default();
        most = most.checked_sub(children.len())?;
        fields.extend(children);
    }
    Some(false)
}

/// Its tables and their members are given by their places in it.
struct FlatBuffer<'a>(&'a [u8]);

impl FlatBuffer<'_> {
    fn bytes<const N: usize>(&self, at: usize) -> Option<[u8; N]> {
        self.0.get(at..)?.first_chunk().copied()
    }

    fn follow(&self, at: usize) -> Option<usize> {
        Some(at + u32::from_le_bytes(self.bytes(at)?) as usize)
    }

    fn member(&self, table: usize, number: usize) -> Option<usize> {
        let index = table.checked_add_signed(-(i32::from_le_bytes(self.bytes(table)?) as isize))?;
        let entry = |at| self.bytes(index + at).map(|it| usize::from(u16::from_le_bytes(it)));
        let at = Some(4 + 2 * number).filter(|at| Some(*at) < entry(0))?;
        entry(at).filter(|offset| *offset > 0).map(|offset| table + offset)
    }

    /// The start and the length of a member that is a vector.
    fn vector(&self, table: usize, number: usize) -> Option<(usize, usize)> {
        let at = self.follow(self.member(table, number)?)?;
        Some((at + 4, u32::from_le_bytes(self.bytes(at)?) as usize))
    }

    fn text(&self, table: usize, number: usize) -> Option<&[u8]> {
        let (start, length) = self.vector(table, number)?;
        self.0.get(start..start + length)
    }

    fn tables(&self, table: usize, number: usize) -> Option<Vec<usize>> {
        let (start, length) = self.vector(table, number)?;
        (0..length).map(|nth| self.follow(start + 4 * nth)).collect()
    }
}
