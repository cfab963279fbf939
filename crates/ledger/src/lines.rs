//! Changes as JSON Lines.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use base64::prelude::{BASE64_STANDARD, Engine};
use hotshard_format::feed::{Asked, Group, Note, Op};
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
    let number = number + block.skipped;
    if block.follows_gap {
        write_gap(number, Some(block.time), out);
    }
    let mut places = 1..;
    for page in &block.pages {
        for (group, _) in Group::all_in(&page.groups) {
            let changes = group.notes().filter_map(|it| Some(Note { asked: it.effect()?, ..it }));
            for (note, place) in changes.zip(&mut places) {
                let (at, time) = ((number, place), Some(page.time));
                Line { at, time, key: group.key, note: Some(note) }.write(out);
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
        line.add("op", self.note.map_or("gap", |note| name(note.asked)))?;
        self.note.map_or(Ok(()), |note| line.details(note))?;
        self.time.map_or(Ok(()), |time| line.add("time_ms", time.0))?;
        line.add("block", self.at.0)?;
        line.add("line", self.at.1)?;
        line.0.end()
    }
}

fn name(asked: Asked<'_>) -> &'static str {
    match asked.op {
        Op::Gap => "gap",
        Op::SetHash | Op::PutSet if asked.operand.is_empty() => "delete",
        Op::Set | Op::SetHash | Op::PutSet => "set",
        Op::AddMembers => "sadd",
        Op::RemoveMembers => "srem",
        Op::Throttle => "throttle",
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

    fn fields(&mut self, encoded: &[u8], have_own_times: bool) -> Result<(), M::Error> {
        let fields = BTreeMap::from_iter(Fields::new(encoded).entries().map(|it| (it.name, it)));
        let mut add = |suffix, show: &dyn Fn(&[u8]) -> String| {
            let values = fields.values().map(|it| (show(it.name), show(it.value)));
            self.add(&format!("fields{suffix}"), BTreeMap::from_iter(values))?;
            let times = fields.values().filter_map(|it| it.expires.map(|at| (show(it.name), at.0)));
            match BTreeMap::from_iter(times) {
                times if times.is_empty() || !have_own_times => Ok(()),
                times => self.add(&format!("field_expires_at_ms{suffix}"), times),
            }
        };
        add("", &|bytes| String::from_utf8_lossy(bytes).into())?;
        let mut parts = fields.values().flat_map(|it| [it.name, it.value]);
        match parts.all(|bytes| str::from_utf8(bytes).is_ok()) {
            true => Ok(()),
            false => add("_base64", &|bytes| BASE64_STANDARD.encode(bytes)),
        }
    }

    fn set(&mut self, encoded: &[u8]) -> Result<(), M::Error> {
        let members = BTreeSet::from_iter(Fields::new(encoded).iter().map(|(name, _)| name));
        self.add("members", Vec::from_iter(members.iter().map(|it| String::from_utf8_lossy(it))))?;
        if members.iter().all(|it| str::from_utf8(it).is_ok()) {
            return Ok(());
        }
        self.add(
            "members_base64",
            Vec::from_iter(members.iter().map(|it| BASE64_STANDARD.encode(it))),
        )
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
            Op::SetHash | Op::PutSet if asked.operand.is_empty() => {}
            Op::PutSet | Op::AddMembers | Op::RemoveMembers => self.set(asked.operand)?,
            Op::Throttle => self.add("amount", asked.amount)?,
            Op::SetHash
            | Op::SetFields
            | Op::AddNewFields
            | Op::DeleteFields
            | Op::ExpireFields => self.fields(asked.operand, true)?,
            Op::AddFloatToField => self.text("value", ended.text)?,
            Op::PutFields | Op::SetFieldExpiry => {
                self.fields(asked.operand, asked.amount < 0)?;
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
