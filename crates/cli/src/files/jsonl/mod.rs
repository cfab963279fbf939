//! JSON Lines: one object a line.

pub mod dump;

use std::borrow::Cow;
use std::fmt;
use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hotshard_control::Era;
use hotshard_format::write::Expiry;
use indexmap::IndexMap;
use memchr::memchr;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::gaps::ExpiryGap;
use super::label::Sign;
use super::members::{Bytes, Members, Named};
use super::missing::{Cell, from_base64};
use super::parts::Lines;
use super::{JOINT, MAX_ROW_BYTES, Notes, Options, Place, Row, Rows, expiry, quoted, text};

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a key and a value")]
struct Line<'a> {
    #[serde(borrow)]
    key: Option<&'a RawValue>,
    key_base64: Option<&'a RawValue>,
    value: Option<&'a RawValue>,
    value_base64: Option<&'a RawValue>,
    #[serde(borrow)]
    fields: Option<Fields<'a>>,
    #[serde(borrow)]
    fields_base64: Option<Fields<'a>>,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    field_expires_at_ms: Option<Option<Fields<'a>>>,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    members: Option<&'a RawValue>,
    members_base64: Option<&'a RawValue>,
    delete: Option<&'a RawValue>,
    dump: Option<&'a str>,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    ttl_seconds: Option<&'a RawValue>,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    expires_at_ms: Option<&'a RawValue>,
}

fn even_if_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    Deserialize::deserialize(input).map(Some)
}

/// A hash's fields. A plain map would keep only the last value of a name that is given twice.
#[derive(Default)]
struct Fields<'a>(IndexMap<String, &'a RawValue>);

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
    next_line: u64,
    options: Options,
}

impl<R: BufRead> Reader<R> {
    pub fn new(input: R, options: &Options) -> Self {
        Self { input, line: Vec::new(), next_line: 1, options: options.clone() }
    }
}

impl<R: BufRead> Rows for Reader<R> {
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>> {
        loop {
            self.line.clear();
            let mut input = self.input.by_ref().take(MAX_ROW_BYTES as u64 + 1);
            if input.read_until(b'\n', &mut self.line).context("cannot read")? == 0 {
                return Ok(None);
            }
            let at = Place::Line(self.next_line);
            self.next_line += 1;
            while self.line.starts_with(JOINT.as_bytes()) {
                self.line.drain(..JOINT.len());
            }
            if let Some(signs) = dump::signs_of_empty(&self.line) {
                notes.signs.extend(signs);
            } else if !self.line.trim_ascii().is_empty() {
                return parse(&self.line)
                    .and_then(|line| {
                        notes.signs.extend(line.dump.and_then(dump::signs).into_iter().flatten());
                        line.members()
                    })
                    .and_then(|it| it.into_row(at, &self.options, notes))
                    .map(Some)
                    .context(at);
            }
        }
    }
}

impl<R: BufRead> Lines for Reader<R> {
    fn next_line(&mut self) -> &mut u64 {
        &mut self.next_line
    }
}

/// What a line says of its dump, if `dump` wrote it.
pub(super) fn signs_of(line: &[u8]) -> Option<Vec<Sign>> {
    dump::signs_of_empty(line).or_else(|| {
        let line = parse(line).ok().filter(|line| line.era().is_some())?;
        Some(dump::signs(line.dump?).unwrap_or_default())
    })
}

fn parse(line: &[u8]) -> Result<Line<'_>> {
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
    serde_json::from_str(line).map_err(|error| explain(line, error))
}

impl<'a> Line<'a> {
    fn members(self) -> Result<Members<'a>> {
        let era = self.era();
        let key = match (self.key, self.key_base64) {
            (Some(key), None) if !key.get().starts_with(['{', '[']) => bytes(key)?,
            (None, Some(key)) => from_base64(&bytes(key)?)?,
            (Some(_), Some(_)) => bail!("give key or key_base64, not both"),
            _ => bail!("the key must be a string or a number"),
        };
        let (ttl, expires) = (self.ttl_seconds.map(bytes), self.expires_at_ms.map(bytes));
        let expiry = match (ttl.transpose()?, expires.transpose()?) {
            (None, Some(at)) if era.is_some() => {
                (expiry::time(&at, true)?.map_or(Expiry::Never, Expiry::At), ExpiryGap::Stated)
            }
            (ttl, expires) => expiry::parse(ttl.as_deref(), expires.as_deref())?,
        };
        let in_base64 = self.fields_base64.is_some();
        ensure!(!in_base64 || self.fields.is_none(), "give fields or fields_base64, not both");
        let named = |Fields(mut fields): Fields<'a>, form| -> Result<Named<'a>> {
            // Only in a dump does the order of an object's members mean anything.
            if era.is_none() {
                fields.sort_unstable_keys();
            }
            let member = |(name, json): (String, _)| {
                let value =
                    cell(Some(json), form).with_context(|| format!("the field {name:?}"))?;
                let name = name.into_bytes();
                Ok((if in_base64 { from_base64(&name)? } else { name.into() }, value))
            };
            fields.into_iter().map(member).collect()
        };
        let form: Form = if in_base64 { Cell::Base64 } else { Cell::Text };
        let set = match (cell(self.members, Cell::Text)?, self.members_base64) {
            (list, None) => self.members.map(|_| list),
            (Cell::Null, list) => Some(cell(list, Cell::Base64)?),
            _ => bail!("give members or members_base64, not both"),
        };
        Ok(Members {
            set,
            key,
            value: cell(self.value, Cell::Text)?,
            base64: cell(self.value_base64, Cell::Base64)?,
            fields: self.fields.or(self.fields_base64).map(|it| named(it, form)).transpose()?,
            field_expiries: self
                .field_expires_at_ms
                .map(|it| named(it.unwrap_or_default(), Cell::Text))
                .transpose()?,
            delete: cell(self.delete, Cell::Text)?,
            expiry,
            is_short: false,
            era,
        })
    }

    /// A data frame that has read a dump keeps its mark, but turns text into numbers and adds nulls.
    fn era(&self) -> Option<Era> {
        let era = u64::from_str_radix(self.dump?.split(' ').next()?, 16).ok()?;
        let fields = self.fields.iter().flat_map(|fields| fields.0.values());
        let is_untouched = self.value.iter().chain(fields).all(|it| it.get().starts_with('"'))
            && self.members.is_none_or(|it| it.get().starts_with("[\""))
            && self.ttl_seconds.is_none()
            && self.expires_at_ms.is_none_or(|at| at.get().parse::<u64>().is_ok());
        is_untouched.then_some(Era(era))
    }
}

pub(super) type Form<'a> = fn(Bytes<'a>) -> Cell<'a>;

pub(super) fn cell<'a>(json: Option<&'a RawValue>, form: Form<'a>) -> Result<Cell<'a>> {
    json.filter(|it| it.get() != "null").map_or(Ok(Cell::Null), |it| bytes(it).map(form))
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
    } else if error.to_string().starts_with("unknown field") {
        anyhow!(
            "{}. Flags such as --key-column do not apply to JSON Lines, so rename the members \
             first, as with jq -c '{{key: .id, value: .budget}}'",
            without_line(error)
        )
    } else {
        without_line(error)
    }
}

/// The parser sees one line at a time, so it would call each of them line 1.
fn without_line(error: serde_json::Error) -> anyhow::Error {
    let kind = if error.is_data() { "" } else { "it is not valid JSON: " };
    anyhow!("{kind}{}", error.to_string().replace(" at line 1 column ", " at column "))
}
