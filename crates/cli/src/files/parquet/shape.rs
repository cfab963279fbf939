//! The shapes and types that a column may have. Any that is not listed here is refused.

use std::ops::Range;

use anyhow::{Context, Result, anyhow, bail};
use hotshard_format::write::Error;
use parquet::basic::{ConvertedType, LogicalType, Repetition, Type as Physical};
use parquet::record::Field;
use parquet::schema::types::{Type, TypePtr};

use super::DAMAGED;
use super::leaf::Leaf;
use super::value::Value;
use crate::files::Notes;

/// What a column is read for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Key,
    /// An expiry's seconds.
    Span,
    /// An expiry's point in time.
    Time,
    Content,
}

pub struct Shape {
    /// Its places among the leaves that are read. There is at least one.
    leaves: Range<usize>,
    form: Form,
}

/// Each has the [levels](super::leaf) of an entry in which it is there, and in which it goes on.
enum Form {
    Scalar,
    Optional(Depth, Box<Shape>),
    List(Depth, Box<Shape>),
    /// A list of structs that each have a name and a value.
    Map(Box<Shape>),
    Struct(Vec<(String, Shape)>),
}

#[derive(Clone, Copy, Default)]
struct Depth {
    definition: i16,
    repetition: i16,
}

impl Shape {
    /// `leaves` counts those of the columns so far.
    pub fn of_column(
        column: &Type,
        purpose: Purpose,
        leaves: &mut usize,
        notes: &mut Notes,
    ) -> Result<Self> {
        let (mut compiler, name) = (Compiler { purpose, leaves, lacks_zone: false }, column.name());
        let shape = compiler.field(column, Depth::default()).map_err(|kind| {
            anyhow!("the column {name:?} holds {kind}. Export it as text or as whole numbers")
        })?;
        if compiler.lacks_zone {
            notes.add(|| format!("the column {name:?}"), "has no time zone; UTC is assumed");
        }
        Ok(shape)
    }

    /// The next value, whose entries begin at this level of `repetition`. It takes its bytes from `room`.
    pub fn read(&self, leaves: &mut [Leaf], repetition: i16, room: &mut usize) -> Result<Value> {
        let first = self.leaves.start;
        let mut spend = |bytes: usize| room.checked_sub(1 + bytes).map(|left| *room = left);
        if let Form::Optional(depth, _) | Form::List(depth, _) = &self.form
            && let (definition, _) = leaves[first].peek()?.context(DAMAGED)?
            && definition < depth.definition
        {
            spend(0).ok_or(Error::ValueTooLong)?;
            let mut own = leaves[self.leaves.clone()].iter_mut();
            own.try_for_each(|leaf| leaf.pass(depth.definition - 1, repetition))?;
            let is_list = matches!(self.form, Form::List(..));
            return Ok(if is_list { Value::List(Vec::new()) } else { Value::NULL });
        }
        Ok(match &self.form {
            Form::Scalar => {
                let scalar = leaves[first].take(repetition)?;
                let bytes = match &scalar {
                    Field::Str(text) => text.len(),
                    Field::Bytes(bytes) => bytes.len(),
                    _ => 0,
                };
                spend(bytes).map(|()| Value::Scalar(scalar)).ok_or(Error::ValueTooLong)?
            }
            Form::Optional(_, inner) => inner.read(leaves, repetition, room)?,
            Form::List(depth, item) => {
                let mut items = vec![item.read(leaves, repetition, room)?];
                while leaves[first].peek()?.is_some_and(|(_, next)| next == depth.repetition) {
                    items.push(item.read(leaves, depth.repetition, room)?);
                }
                Value::List(items)
            }
            Form::Map(pairs) => pairs.read(leaves, repetition, room)?.into_map(),
            Form::Struct(members) => {
                spend(members.iter().map(|it| it.0.len()).sum()).ok_or(Error::ValueTooLong)?;
                let member = |(name, shape): &(String, Self)| {
                    let name = Value::Scalar(Field::Str(name.clone()));
                    Ok((name, shape.read(leaves, repetition, room)?))
                };
                Value::Named(members.iter().map(member).collect::<Result<_>>()?)
            }
        })
    }

    fn within(self, form: impl FnOnce(Box<Self>) -> Form) -> Self {
        Self { leaves: self.leaves.clone(), form: form(Box::new(self)) }
    }
}

/// Its errors name what the column holds.
struct Compiler<'a> {
    purpose: Purpose,
    leaves: &'a mut usize,
    lacks_zone: bool,
}

fn is_repeated(field: &Type) -> bool {
    field.get_basic_info().repetition() == Repetition::REPEATED
}

fn members_of(field: &Type) -> &[TypePtr] {
    if field.is_group() { field.get_fields() } else { &[] }
}

impl Compiler<'_> {
    fn field(&mut self, field: &Type, outer: Depth) -> Result<Shape> {
        let depth = Depth { definition: outer.definition + 1, ..outer };
        match field.get_basic_info().repetition() {
            Repetition::REQUIRED => self.content(field, outer),
            Repetition::OPTIONAL => {
                Ok(self.content(field, depth)?.within(|inner| Form::Optional(depth, inner)))
            }
            Repetition::REPEATED => Self::list(outer, |depth| self.content(field, depth)),
        }
    }

    fn list(outer: Depth, item: impl FnOnce(Depth) -> Result<Shape>) -> Result<Shape> {
        let depth = Depth { definition: outer.definition + 1, repetition: outer.repetition + 1 };
        Ok(item(depth)?.within(|item| Form::List(depth, item)))
    }

    /// The shape of the field where it is there once.
    fn content(&mut self, field: &Type, depth: Depth) -> Result<Shape> {
        let (about, first) = (field.get_basic_info(), *self.leaves);
        let form = match (about.converted_type(), members_of(field)) {
            _ if field.is_primitive() => {
                self.check_scalar(field)?;
                *self.leaves += 1;
                Form::Scalar
            }
            (ConvertedType::LIST, [inner]) if is_repeated(inner) => {
                // In the older form, which has two levels, the repeated field is itself the item.
                let is_item = ["array", &format!("{}_tuple", field.name())].contains(&inner.name());
                return Self::list(depth, |depth| match members_of(inner) {
                    [item] if !is_repeated(item) && !is_item => self.field(item, depth),
                    _ => self.content(inner, depth),
                });
            }
            (ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE, [pair])
                if is_repeated(pair) && members_of(pair).len() == 2 =>
            {
                return Ok(Self::list(depth, |depth| self.members(pair, depth))?.within(Form::Map));
            }
            (ConvertedType::NONE, [_, ..]) if about.logical_type_ref().is_none() => {
                return self.members(field, depth);
            }
            _ => bail!("a nested type that is no list, struct or map"),
        };
        Ok(Shape { leaves: first..*self.leaves, form })
    }

    fn members(&mut self, group: &Type, depth: Depth) -> Result<Shape> {
        let first = *self.leaves;
        let member = |it: &TypePtr| Ok((it.name().into(), self.field(it, depth)?));
        let form = Form::Struct(members_of(group).iter().map(member).collect::<Result<_>>()?);
        Ok(Shape { leaves: first..*self.leaves, form })
    }

    fn check_scalar(&mut self, field: &Type) -> Result<()> {
        use ConvertedType as Old;
        use LogicalType as New;
        let (about, purpose) = (field.get_basic_info(), self.purpose);
        let unless = |fits: bool, kind| if fits { Ok(()) } else { Err(anyhow!("{kind}")) };
        let rounded = "floating-point numbers, in which ids and times may have been rounded";
        match (about.logical_type_ref(), about.converted_type(), field.get_physical_type()) {
            (Some(New::Timestamp(time)), ..) => {
                self.lacks_zone |= !time.is_adjusted_to_u_t_c;
                unless(purpose == Purpose::Time, "times")
            }
            (None, Old::TIMESTAMP_MILLIS | Old::TIMESTAMP_MICROS, _) | (.., Physical::INT96) => {
                unless(purpose == Purpose::Time, "times")
            }
            (Some(New::Time(_)), ..) | (_, Old::TIME_MILLIS | Old::TIME_MICROS, _) => {
                bail!("times")
            }
            (Some(New::Uuid), ..) => bail!("UUIDs"),
            (_, Old::INTERVAL, _) => bail!("intervals"),
            (Some(New::Float16), ..) => unless(purpose == Purpose::Content, rounded),
            (.., Physical::FLOAT) => {
                unless(matches!(purpose, Purpose::Content | Purpose::Span), rounded)
            }
            (.., Physical::DOUBLE) => unless(purpose != Purpose::Key, rounded),
            // `Unknown` is the type of a column that has only nulls.
            (None | Some(New::Unknown), Old::NONE, _)
            | (_, Old::UTF8 | Old::ENUM | Old::JSON | Old::BSON | Old::DECIMAL | Old::DATE, _)
            | (_, Old::INT_8 | Old::INT_16 | Old::INT_32 | Old::INT_64, _)
            | (_, Old::UINT_8 | Old::UINT_16 | Old::UINT_32 | Old::UINT_64, _) => Ok(()),
            (Some(other), ..) => bail!("the type {other:?}"),
            (None, other, _) => bail!("the type {other}"),
        }
    }
}
