//! A dump as JSON Lines. Each line names the dump's [`Era`], so it is still known for a dump's after
//! the file has been split, sorted or filtered.

use std::borrow::Cow;
use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use hotshard_control::Era;
use hotshard_format::fields::Fields;
use hotshard_format::record::{Kind, Record};
use serde::ser::{Serialize, SerializeMap, Serializer};

use crate::files::expiry::{EXPIRES, FIELD_EXPIRES};
use crate::files::members::{BASE64, FIELDS};

const KEY: [&str; 2] = ["key", "key_base64"];

pub fn write(output: &mut impl Write, record: Record, Era(era): Era) -> io::Result<()> {
    let mut json = serde_json::Serializer::new(&mut *output);
    let mut line = json.serialize_map(None)?;
    write_bytes(&mut line, KEY, record.key)?;
    match record.kind {
        Kind::String => write_bytes(&mut line, ["value", BASE64], record.value)?,
        Kind::Hash => write_fields(&mut line, Fields::new(record.value))?,
    }
    if let Some(at) = record.expires {
        line.serialize_entry(EXPIRES, &at.0)?;
    }
    line.serialize_entry("dump", &format_args!("{era:016x}"))?;
    line.end()?;
    output.write_all(b"\n")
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

struct Object<I>(I);

impl<I: Iterator<Item = (K, V)> + Clone, K: Serialize, V: Serialize> Serialize for Object<I> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.collect_map(self.0.clone())
    }
}
