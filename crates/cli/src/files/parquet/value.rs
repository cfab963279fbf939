//! What a Parquet file has in one column of one row, and how that is stored.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use hotshard_format::MAX_VALUE;
use parquet::record::Field;
use serde::ser::{Error, Serialize, Serializer};
use serde_json::value::RawValue;

use crate::files::members::{Bytes, Named};
use crate::files::missing::Cell;
use crate::files::quoted;

/// The most bytes in a row, where each of its parts counts for at least one. It leaves room for base64, and for
/// the names of fields that expire.
pub const ROW_ROOM: usize = 3 * MAX_VALUE;

pub enum Value {
    Scalar(Field),
    List(Vec<Value>),
    /// A struct or a map.
    Named(Vec<(Value, Value)>),
}

fn text(value: impl ToString) -> Cell<'static> {
    Cell::Text(value.to_string().into_bytes().into())
}

impl Value {
    pub const NULL: Self = Self::Scalar(Field::Null);

    /// Makes a map of a list of structs that each have a name and a value.
    pub fn into_map(self) -> Self {
        let Self::List(pairs) = self else { unreachable!("a map is stored as a list") };
        let pair = |pair| match pair {
            Self::Named(mut two) => (two.remove(0).1, two.remove(0).1),
            _ => unreachable!("its items are structs"),
        };
        Self::Named(pairs.into_iter().map(pair).collect())
    }

    pub fn cell(&self) -> Result<Cell<'_>> {
        let json = || Ok(Cell::Text(serde_json::to_vec(self)?.into()));
        let Self::Scalar(scalar) = self else { return json() };
        Ok(match scalar {
            Field::Null => Cell::Null,
            Field::Str(text) => Cell::Text(text.as_bytes().into()),
            Field::Bytes(bytes) => Cell::Binary(bytes.data().into()),
            Field::Float(number) if !number.is_finite() => text(number),
            Field::Double(number) if !number.is_finite() => text(number),
            Field::Float(_) | Field::Double(_) => return json(),
            Field::TimestampMillis(millis) => text(millis),
            Field::TimestampMicros(micros) => text(micros / 1000),
            Field::Decimal(_) => text(scalar.to_string().trim_end_matches('.')),
            _ => text(scalar),
        })
    }

    /// The members of a struct or a map, or `None` for a null.
    pub fn named(&self) -> Result<Option<Named<'_>>> {
        match self {
            Self::Scalar(Field::Null) => Ok(None),
            Self::Named(members) => {
                let cells = by_name(members)?.into_iter().map(|(name, it)| Ok((name, it.cell()?)));
                cells.collect::<Result<_>>().map(Some)
            }
            _ => bail!("expected a struct or a map"),
        }
    }
}

fn by_name(members: &[(Value, Value)]) -> Result<Vec<(Bytes<'_>, &Value)>> {
    let mut all = Vec::new();
    for (name, value) in members {
        ensure!(matches!(name, Value::Scalar(_)), "a map's keys must not be nested");
        all.push((name.cell()?.into_written().context("a name is null")?, value));
    }
    let mut names = BTreeSet::new();
    if let Some((name, _)) = all.iter().find(|(name, _)| !names.insert(name)) {
        bail!("the name {} is given twice", quoted(name));
    }
    Ok(all)
}

/// A nested value is stored as JSON.
impl Serialize for Value {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let unfit = || {
            S::Error::custom(
                "a nested value is stored as JSON, which cannot hold bytes, NaN or infinity",
            )
        };
        let scalar = match self {
            Self::Scalar(scalar) => scalar,
            Self::List(items) => return output.collect_seq(items),
            Self::Named(members) => {
                let members = by_name(members).map_err(S::Error::custom)?;
                let members =
                    members.iter().map(|(name, it)| Some((str::from_utf8(name).ok()?, it)));
                return output.collect_map(members.collect::<Option<Vec<_>>>().ok_or_else(unfit)?);
            }
        };
        match scalar {
            Field::Null => output.serialize_none(),
            Field::Str(text) => output.serialize_str(text),
            Field::Date(_) => output.collect_str(scalar),
            &Field::Float(number) if number.is_finite() => output.serialize_f32(number),
            &Field::Double(number) if number.is_finite() => output.serialize_f64(number),
            &Field::Int(number) => output.serialize_i32(number),
            &Field::Long(number) => output.serialize_i64(number),
            Field::Bytes(_) | Field::Float(_) | Field::Double(_) => Err(unfit()),
            _ => {
                let digits = self.cell().map_err(S::Error::custom)?;
                let number = serde_json::from_slice::<&RawValue>(digits.as_written());
                number.map_err(|_| unfit())?.serialize(output)
            }
        }
    }
}
