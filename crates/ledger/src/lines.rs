//! Changes as JSON Lines.

use std::borrow::Cow;

use base64::prelude::{BASE64_STANDARD, Engine};
use hotshard_format::feed::{Group, Note, Op};
use hotshard_format::fields::Fields;
use hotshard_format::time::UnixMillis;
use hotshard_format::write::Outcome;
use serde::ser::{Error, Serialize, SerializeMap, Serializer};

use crate::feed::Block;

struct Line<'a> {
    /// Its block, and its place among that block's lines.
    at: (u64, u64),
    time: Option<UnixMillis>,
    key: &'a [u8],
    /// `None` for a gap that may concern any key.
    note: Option<Note<'a>>,
}

pub fn write_gap(block: u64, time: Option<UnixMillis>, out: &mut Vec<u8>) {
    Line { at: (block, 0), time, key: b"", note: None }.write(out);
}

pub fn write_block(number: u64, block: &Block, out: &mut Vec<u8>) {
    if block.follows_gap {
        write_gap(number, Some(block.time), out);
    }
    let mut places = 1..;
    for page in &block.pages {
        for (group, _) in Group::all_in(&page.groups) {
            for (note, place) in group.notes().filter(Note::is_change).zip(&mut places) {
                Line {
                    at: (number, place),
                    time: Some(page.time),
                    key: group.key,
                    note: Some(note),
                }
                .write(out);
            }
        }
    }
}

impl Line<'_> {
    fn write(&self, out: &mut Vec<u8>) {
        serde_json::to_writer(&mut *out, self).expect("a Vec takes any line");
        out.push(b'\n');
    }
}

impl Serialize for Line<'_> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let mut line = Members(output.serialize_map(None)?);
        line.text("key", self.key)?;
        line.add("op", self.note.map_or("gap", |note| name(note.asked.op)))?;
        self.note.map_or(Ok(()), |note| line.details(note))?;
        self.time.map_or(Ok(()), |time| line.add("time_ms", time.0))?;
        line.add("block", self.at.0)?;
        line.add("line", self.at.1)?;
        line.0.end()
    }
}

fn name(op: Op) -> &'static str {
    match op {
        Op::Gap => "gap",
        Op::Set | Op::SetHash => "set",
        Op::Delete | Op::DeleteIf => "delete",
        Op::Expire => "expire",
        Op::SetExpiry => "ttl",
        Op::Spend => "spend",
        Op::Add | Op::AddFloat => "increment",
        Op::SetFields | Op::PutFields => "hset",
        Op::AddNewFields => "hsetnx",
        Op::DeleteFields => "hdel",
        Op::AddToField | Op::AddFloatToField => "hincrement",
        Op::SpendFields => "hspend",
        Op::SetFieldExpiry => "httl",
        Op::ExpireFields => "hexpire",
        Op::Remember => unreachable!("that is no change"),
    }
}

struct FieldSpend<'a> {
    field: &'a [u8],
    amount: u64,
    value: i64,
}

impl Serialize for FieldSpend<'_> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let mut spend = Members(output.serialize_map(None)?);
        spend.text("field", self.field)?;
        spend.add("amount", self.amount)?;
        spend.add("value", self.value)?;
        spend.0.end()
    }
}

struct Members<M>(M);

impl<M: SerializeMap> Members<M> {
    fn add(&mut self, name: &str, value: impl Serialize) -> Result<(), M::Error> {
        self.0.serialize_entry(name, &value)
    }

    /// Bytes that are not UTF-8 are also given exactly, under a second name.
    fn text(&mut self, name: &str, bytes: &[u8]) -> Result<(), M::Error> {
        let text = String::from_utf8_lossy(bytes);
        self.add(name, &text)?;
        match text {
            Cow::Borrowed(_) => Ok(()),
            Cow::Owned(_) => self.add(&format!("{name}_base64"), BASE64_STANDARD.encode(bytes)),
        }
    }

    fn fields(&mut self, name: &str, encoded: &[u8]) -> Result<(), M::Error> {
        let fields = Fields::new(encoded);
        let object = |show: &dyn Fn(&[u8]) -> String| {
            serde_json::Map::from_iter(
                fields.iter().map(|(name, value)| (show(name), show(value).into())),
            )
        };
        self.add(name, object(&|bytes| String::from_utf8_lossy(bytes).into()))?;
        match fields.iter().flat_map(<[_; 2]>::from).all(|bytes| str::from_utf8(bytes).is_ok()) {
            true => Ok(()),
            false => {
                self.add(&format!("{name}_base64"), object(&|bytes| BASE64_STANDARD.encode(bytes)))
            }
        }
    }

    fn details(&mut self, Note { asked, ended }: Note<'_>) -> Result<(), M::Error> {
        asked.id.map_or(Ok(()), |id| self.text("id", id))?;
        if matches!(asked.op, Op::AddToField | Op::AddFloatToField) {
            self.text("field", asked.operand)?;
        }
        match asked.op {
            Op::Spend | Op::Add | Op::AddToField => {
                self.add("amount", asked.amount)?;
                self.add("value", ended.number)?;
            }
            Op::AddFloat => {
                self.text("amount", asked.operand)?;
                self.text("value", ended.text)?;
            }
            Op::Set => self.text("value", asked.operand)?,
            Op::SetHash
            | Op::SetFields
            | Op::AddNewFields
            | Op::DeleteFields
            | Op::ExpireFields => self.fields("fields", asked.operand)?,
            Op::AddFloatToField => self.text("value", ended.text)?,
            Op::PutFields | Op::SetFieldExpiry => {
                self.fields("fields", asked.operand)?;
                if asked.amount >= 0 {
                    self.add("fields_expire_at_ms", Some(asked.amount).filter(|time| *time > 0))?;
                }
            }
            Op::SpendFields => {
                let amounts: Vec<(&[u8], u64)> =
                    postcard::from_bytes(asked.operand).map_err(M::Error::custom)?;
                let left = Outcome { old: Some(ended.text.into()), ..Outcome::default() };
                let spends = amounts.into_iter().zip(left.numbers());
                self.add(
                    "spends",
                    Vec::from_iter(spends.map(|((field, amount), value)| FieldSpend {
                        field,
                        amount,
                        value,
                    })),
                )?;
            }
            Op::SetExpiry => {}
            Op::Gap | Op::Delete | Op::DeleteIf | Op::Expire | Op::Remember => return Ok(()),
        }
        ended.expires.map_or(Ok(()), |time| self.add("expires_at_ms", time.0))
    }
}
