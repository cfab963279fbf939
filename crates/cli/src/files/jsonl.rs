//! JSON Lines: one object a line.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hotshard_format::fields::FieldsBuf;
use hotshard_format::record::Kind;
use memchr::memchr;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::missing::SKIP_HINT;
use super::{Gaps, JOINT, MAX_ROW_BYTES, Notes, Options, Row, Rows, expiry, quoted, text};

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a key and a value")]
struct Line<'a> {
    #[serde(borrow)]
    key: &'a RawValue,
    value: Option<&'a RawValue>,
    #[serde(borrow)]
    fields: Option<Fields<'a>>,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    ttl_seconds: Option<&'a RawValue>,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    expires_at_ms: Option<&'a RawValue>,
}

fn even_if_null<'de, D: Deserializer<'de>>(input: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(input).map(Some)
}

/// A hash's fields. A plain map would keep only the last value of a name that is given twice.
#[derive(Default)]
struct Fields<'a>(BTreeMap<String, &'a RawValue>);

impl<'de: 'a, 'a> Deserialize<'de> for Fields<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de: 'a, 'a> Visitor<'de> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object of fields")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, _>()? {
            if self.0.contains_key(&name) {
                return Err(de::Error::custom(format!("the field {name:?} is given twice")));
            }
            self.0.insert(name, value);
        }
        Ok(self)
    }
}

pub struct Reader<R> {
    input: R,
    line: Vec<u8>,
    number: u64,
    options: Options,
}

impl<R: BufRead> Reader<R> {
    pub fn new(input: R, options: &Options) -> Self {
        Self { input, line: Vec::new(), number: 0, options: options.clone() }
    }
}

impl<R: BufRead> Rows for Reader<R> {
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>> {
        loop {
            self.line.clear();
            self.number += 1;
            let mut input = self.input.by_ref().take(MAX_ROW_BYTES as u64 + 1);
            if input.read_until(b'\n', &mut self.line).context("cannot read")? == 0 {
                return Ok(None);
            }
            while self.line.starts_with(JOINT.as_bytes()) {
                self.line.drain(..JOINT.len());
            }
            if !self.line.trim_ascii().is_empty() {
                return parse(&self.line, self.options.skip_missing)
                    .and_then(|row| row.screened(self.number, &self.options, notes))
                    .map(Some)
                    .with_context(|| format!("line {}", self.number));
            }
        }
    }
}

fn parse(line: &[u8], skip_missing: bool) -> Result<Row<'_>> {
    ensure!(line.len() <= MAX_ROW_BYTES, "it is over {} MiB long", MAX_ROW_BYTES >> 20);
    let line = text::of_row(line)?.trim();
    ensure!(
        !line.starts_with('['),
        "this is a JSON array; `jq -c '.[]'` turns one into JSON Lines"
    );
    ensure!(
        line.starts_with('{'),
        "expected one JSON object on each line, but found {}",
        quoted(line.as_bytes())
    );
    let line: Line = serde_json::from_str(line).map_err(|error| explain(line, error))?;
    if line.key.get().starts_with(['{', '[']) || is_null(line.key) {
        bail!("the key must be a string or a number");
    }
    let (ttl, expires) = (line.ttl_seconds.map(bytes), line.expires_at_ms.map(bytes));
    let (expiry, gap) =
        expiry::parse(ttl.transpose()?.as_deref(), expires.transpose()?.as_deref())?;
    let mut gaps = Gaps { expiry: gap, ..Gaps::default() };
    let mut missing = |what: String| {
        ensure!(skip_missing, "{what}. Fill it in, {SKIP_HINT}");
        gaps.value = true;
        Ok((Kind::String, Cow::default()))
    };
    let (kind, value) = match (line.value, line.fields) {
        (Some(value), None) => (Kind::String, bytes(value)?),
        (None, Some(Fields(fields))) => match fields.iter().find(|(_, json)| is_null(json)) {
            Some((name, _)) => missing(format!("the field {name:?}: the value is null"))?,
            None if fields.is_empty() => missing("a hash needs at least one field".into())?,
            None => (Kind::Hash, encode(fields)?.into()),
        },
        (None, None) => missing("the value is null or missing, and there are no fields".into())?,
        (Some(_), Some(_)) => bail!("give a value or fields, not both"),
    };
    Ok(Row { key: bytes(line.key)?, kind, value, expiry, gaps: Some(gaps) })
}

fn is_null(json: &RawValue) -> bool {
    json.get() == "null"
}

fn encode(fields: BTreeMap<String, &RawValue>) -> Result<Vec<u8>> {
    let mut encoded = FieldsBuf::new();
    for (name, json) in fields {
        encoded.push(&name, bytes(json).with_context(|| format!("the field {name:?}"))?);
    }
    Ok(encoded.into_bytes())
}

/// A string's text, or any other value exactly as it was written.
fn bytes(json: &RawValue) -> Result<Cow<'_, [u8]>> {
    match json.get() {
        string if string.starts_with('"') && memchr(b'\\', string.as_bytes()).is_none() => {
            Ok(string.as_bytes()[1..string.len() - 1].into())
        }
        string if string.starts_with('"') => {
            Ok(serde_json::from_str::<String>(string).map_err(without_line)?.into_bytes().into())
        }
        other => Ok(other.as_bytes().into()),
    }
}

/// Names the usual reasons why a line that begins an object is not one.
fn explain(line: &str, error: serde_json::Error) -> anyhow::Error {
    let is_followed = || {
        let first = serde_json::Deserializer::from_str(line).into_iter::<&RawValue>().next();
        error.is_syntax() && matches!(first, Some(Ok(_)))
    };
    // Python writes these. The parser stops at their first letter.
    let rest = line.get(error.column().saturating_sub(1)..).unwrap_or_default();
    let word = ["NaN", "Infinity", "None"].into_iter().find(|word| rest.starts_with(word));
    if let Some(word) = word.filter(|_| error.is_syntax()) {
        anyhow!("it is not valid JSON: it has {word}. Write a number, or null for a missing one")
    } else if line.contains('\r') {
        anyhow!("lines must end with LF or CRLF, not with CR alone")
    } else if error.is_eof() {
        anyhow!(
            "the object does not end on this line. The file is cut short, or its objects span \
             lines, which `jq -c .` mends"
        )
    } else if is_followed() {
        anyhow!("there is more after the object, as when a joined file lacks its last line break")
    } else {
        without_line(error)
    }
}

/// The parser sees one line at a time, so it would call each of them line 1.
fn without_line(error: serde_json::Error) -> anyhow::Error {
    let kind = if error.is_data() { "" } else { "it is not valid JSON: " };
    anyhow!("{kind}{}", error.to_string().replace(" at line 1 column ", " at column "))
}
