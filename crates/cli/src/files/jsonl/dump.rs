//! A dump as JSON Lines. Each line names the dump's [`Era`], so it is still known for a dump's after
//! the file has been split, sorted or filtered.
//!
//! In the first line and the last, the [`Label`] follows the era, with each prefix in base64 after a `=`, and then
//! `first`, `last` or both. A dump with no keys is one line that has nothing else.

use std::borrow::Cow;
use std::io::{self, Write};
use std::iter;

use base64::prelude::{BASE64_STANDARD, Engine};
use hotshard_control::Era;
use hotshard_format::fields::Fields;
use hotshard_format::members::Members;
use hotshard_format::record::{Kind, Record};
use hotshard_format::time::UnixMillis;
use serde::ser::{Serialize, SerializeMap, Serializer};

use crate::files::expiry::{EXPIRES, FIELD_EXPIRES};
use crate::files::label::{Label, Sign};
use crate::files::members::{BASE64, FIELDS};
use crate::files::sets::MEMBERS;

const KEY: [&str; 2] = ["key", "key_base64"];

/// Holds each line's end back, until it is known whether that is the last.
pub struct Writer<W> {
    output: W,
    label: Label,
    lines: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(output: W, label: Label) -> Self {
        Self { output, label, lines: 0 }
    }

    pub fn add(&mut self, record: Record) -> io::Result<()> {
        match self.lines {
            0 => {}
            1 => self.end_line(",", "first")?,
            _ => end_line(&mut self.output, self.label.era)?,
        }
        self.lines += 1;
        begin_line(&mut self.output, record)
    }

    pub fn finish(mut self) -> io::Result<()> {
        let places = if self.lines > 1 { "last" } else { "first last" };
        self.end_line(if self.lines == 0 { "{" } else { "," }, places)?;
        self.output.flush()
    }

    fn end_line(&mut self, lead: &str, places: &str) -> io::Result<()> {
        let Label { era: Era(era), part, parts, began: UnixMillis(began), ref prefixes } =
            self.label;
        let prefixes = String::from_iter(
            prefixes.iter().map(|it| format!("={} ", BASE64_STANDARD.encode(it))),
        );
        writeln!(
            self.output,
            r#"{lead}"dump":"{era:016x} {part} {parts} {began} {prefixes}{places}"}}"#
        )
    }
}

/// What the member `dump` says beyond the era.
pub fn signs(member: &str) -> Option<Vec<Sign>> {
    let mut words = member.split(' ').peekable();
    let label = Label {
        era: Era(u64::from_str_radix(words.next()?, 16).ok()?),
        part: words.next()?.parse().ok()?,
        parts: words.next()?.parse().ok()?,
        began: UnixMillis(words.next()?.parse().ok()?),
        prefixes: iter::from_fn(|| words.next_if(|it| it.starts_with('=')))
            .map(|it| BASE64_STANDARD.decode(&it[1..]).ok())
            .collect::<Option<_>>()?,
    };
    let sign = |word| if word == "first" { Sign::Start } else { Sign::End }(label.clone());
    Some(words.map(sign).collect())
}

/// The same of a line that has only that member.
pub fn signs_of_empty(line: &[u8]) -> Option<Vec<Sign>> {
    let member = line.strip_prefix(br#"{"dump":""#)?.trim_ascii_end().strip_suffix(br#""}"#)?;
    signs(str::from_utf8(member).ok().filter(|it| !it.contains('"'))?)
}

fn end_line(output: &mut impl Write, Era(era): Era) -> io::Result<()> {
    writeln!(output, r#","dump":"{era:016x}"}}"#)
}

fn begin_line(output: &mut impl Write, record: Record) -> io::Result<()> {
    let mut json = serde_json::Serializer::new(&mut *output);
    let mut line = json.serialize_map(None)?;
    write_bytes(&mut line, KEY, record.key)?;
    match record.kind {
        Kind::String => write_bytes(&mut line, ["value", BASE64], record.value)?,
        Kind::Hash => write_fields(&mut line, Fields::new(record.value))?,
        Kind::Set => write_members(&mut line, Members::new(record.value))?,
    }
    if let Some(at) = record.expires {
        line.serialize_entry(EXPIRES, &at.0)?;
    }
    Ok(())
}

/// A line that only names a key.
pub fn write_key(output: &mut impl Write, key: &[u8]) -> io::Result<()> {
    let mut json = serde_json::Serializer::new(&mut *output);
    let mut line = json.serialize_map(None)?;
    write_bytes(&mut line, KEY, key)?;
    line.end()?;
    output.write_all(b"\n")
}

fn write_bytes<M: SerializeMap>(
    line: &mut M,
    [plain, encoded]: [&str; 2],
    bytes: &[u8],
) -> Result<(), M::Error> {
    match str::from_utf8(bytes) {
        Ok(text) => line.serialize_entry(plain, text),
        Err(_) => line.serialize_entry(encoded, &BASE64_STANDARD.encode(bytes)),
    }
}

fn write_fields<M: SerializeMap>(line: &mut M, fields: Fields) -> Result<(), M::Error> {
    let is_text = fields.iter().flat_map(<[_; 2]>::from).all(|it| str::from_utf8(it).is_ok());
    let show = |bytes| match is_text {
        true => String::from_utf8_lossy(bytes),
        false => Cow::Owned(BASE64_STANDARD.encode(bytes)),
    };
    let values = Object(fields.iter().map(|(name, value)| (show(name), show(value))));
    line.serialize_entry(if is_text { FIELDS } else { "fields_base64" }, &values)?;
    let times = fields.entries().filter_map(|it| it.expires.map(|at| (show(it.name), at.0)));
    match times.clone().next() {
        Some(_) => line.serialize_entry(FIELD_EXPIRES, &Object(times)),
        None => Ok(()),
    }
}

fn write_members<M: SerializeMap>(line: &mut M, members: Members) -> Result<(), M::Error> {
    let [plain, encoded] = MEMBERS;
    match members.iter().map(str::from_utf8).collect::<Result<Vec<_>, _>>() {
        Ok(texts) => line.serialize_entry(plain, &texts),
        Err(_) => line.serialize_entry(
            encoded,
            &Vec::from_iter(members.iter().map(|it| BASE64_STANDARD.encode(it))),
        ),
    }
}

struct Object<I>(I);

impl<I: Iterator<Item = (K, V)> + Clone, K: Serialize, V: Serialize> Serialize for Object<I> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.collect_map(self.0.clone())
    }
}
