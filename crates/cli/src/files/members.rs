//! Makes a row of what a file says about one key. CSV, JSON Lines and Parquet all come through here,
//! so one rule judges their missing and doubtful values.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};
use hotshard_control::Era;
use hotshard_format::fields::{Field, FieldsBuf};
use hotshard_format::record::Kind;
use hotshard_format::time::UnixMillis;
use hotshard_format::write::Expiry;
use indexmap::IndexMap;

use super::expiry::{self, FIELD_EXPIRES};
use super::gaps::ExpiryGap;
use super::missing::{Cell, SKIP_HINT};
use super::{Gaps, Notes, Options, Place, Row, doubts, quoted, sets};

pub const BASE64: &str = "value_base64";
pub const FIELDS: &str = "fields";
pub const DELETE: &str = "delete";

pub type Bytes<'a> = Cow<'a, [u8]>;
pub type Named<'a> = Vec<(Bytes<'a>, Cell<'a>)>;

#[derive(Default)]
pub struct Members<'a> {
    pub key: Bytes<'a>,
    pub value: Cell<'a>,
    pub base64: Cell<'a>,
    pub fields: Option<Named<'a>>,
    /// `None` if the row has no place for them.
    pub field_expiries: Option<Named<'a>>,
    /// A set's members, if the row has a place for them.
    pub set: Option<Cell<'a>>,
    pub delete: Cell<'a>,
    pub expiry: (Expiry, ExpiryGap),
    /// It has fewer columns than the header.
    pub is_short: bool,
    /// If it is just as `dump` wrote it, so that nothing in it is doubted.
    pub era: Option<Era>,
}

impl<'a> Members<'a> {
    pub fn into_row(mut self, at: Place, options: &Options, notes: &mut Notes) -> Result<Row<'a>> {
        let is_exact = options.as_written || self.era.is_some();
        if !is_exact {
            doubts::refuse_spoilt_id("key", &self.key)?;
        }
        let (field_expiry, lasting) = self.field_gaps();
        let content = self.take_content(is_exact, at, options, notes)?;
        let (expiry, gap) = self.expiry;
        let (value, columns) = (content.is_none(), self.is_short);
        let mut gaps = Gaps { at, value, columns, expiry: gap, field_expiry, ..Gaps::default() };
        let (kind, value) = content.unwrap_or_default();
        let mut row =
            Row { key: self.key, kind, value, lasting, expiry, era: self.era, ..Row::default() };
        if gaps.value {
            let key = || format!("{at}: the key {}", quoted(&row.key));
            notes.add(key, "lacks a value, and is left as it is; so are others like it");
        } else if !is_exact {
            gaps.digits = row.values().any(doubts::is_stand_in);
            doubts::note_row(&row, at, notes);
        }
        row.gaps = self.era.is_none().then_some(gaps);
        row.within_limits()
    }

    /// Whether the row has a place for fields' expiries, and the fields of which it says that they have none.
    fn field_gaps(&self) -> (ExpiryGap, Bytes<'a>) {
        let Some(expiries) = &self.field_expiries else {
            return (ExpiryGap::Unmentioned, Bytes::default());
        };
        let lasting = expiries.iter().filter(|(_, it)| is_never(it));
        (ExpiryGap::Blank, FieldsBuf::names(lasting.map(|(name, _)| name)).into_bytes().into())
    }

    /// `None` if the row is to be skipped.
    fn take_content(
        &mut self,
        is_exact: bool,
        at: Place,
        options: &Options,
        notes: &mut Notes,
    ) -> Result<Option<(Kind, Bytes<'a>)>> {
        // A table has every column in every row, so a blank one yields to one that is filled.
        let value = match (std::mem::take(&mut self.value), std::mem::take(&mut self.base64)) {
            (one, Cell::Null) | (Cell::Null, one) => one,
            (one, other) | (other, one) if other.looks_missing() => one,
            _ => bail!("give a value or {BASE64}, not both"),
        };
        let has_fields = self.fields.iter().flatten().any(|(_, cell)| !cell.looks_missing());
        let has_other = !value.looks_missing() || has_fields;
        let has_set =
            self.set.as_ref().is_some_and(|it| !it.looks_missing() && it.as_written() != b"[]");
        if is_true(&self.delete)? {
            ensure!(
                !has_other && !has_set,
                "{DELETE} is true, but the row has a value too. Leave one of them out"
            );
            return Ok(Some((Kind::Hash, Bytes::default())));
        }
        if let Some(list) = self.set.take().filter(|_| has_set || !has_other) {
            ensure!(!has_other, "give a value, fields or members, but only one of them");
            ensure!(self.expiries()?.is_empty(), "{FIELD_EXPIRES} is only for a row with fields");
            return Ok(sets::read(list, is_exact, options)?.map(|members| (Kind::Set, members)));
        }
        if self.fields.is_none() || !value.looks_missing() {
            ensure!(!has_fields, "give a value or fields, not both");
            ensure!(
                self.expiries()?.values().all(Option::is_none),
                "{FIELD_EXPIRES} is only for a row with fields"
            );
            return Ok(value.present(is_exact, options)?.map(|value| (Kind::String, value)));
        }
        let (mut expiries, fields) = (self.expiries()?, self.fields.take().unwrap_or_default());
        ensure!(
            !fields.is_empty() || options.skip_missing,
            "a hash needs at least one field. Fill it in, {SKIP_HINT}"
        );
        let mut encoded = FieldsBuf::new();
        for (name, cell) in fields {
            let the_field = || format!("the field {}", quoted(&name));
            let expires = expiries.swap_remove(&name).flatten();
            match cell.present(is_exact, options).with_context(the_field)? {
                Some(value) => encoded.extend([Field { name: &name, value: &value, expires }]),
                None if options.merge => notes.add(
                    || format!("{at}: {}", the_field()),
                    "lacks a value, and is left as it is; so are other fields like it",
                ),
                None => return Ok(None),
            }
        }
        // A table's struct has every name in every row, so only a merge takes a lone -1 for a request.
        if let Some((name, _)) = expiries.iter().find(|(_, at)| at.is_some() || options.merge) {
            bail!("{FIELD_EXPIRES} names {}, which is not among the row's fields", quoted(name));
        }
        Ok((!encoded.fields().is_empty()).then(|| (Kind::Hash, encoded.into_bytes().into())))
    }

    /// Those that the row states, with `None` for -1.
    fn expiries(&mut self) -> Result<IndexMap<Bytes<'a>, Option<UnixMillis>>> {
        let mut times = IndexMap::new();
        for (name, cell) in self.field_expiries.take().unwrap_or_default() {
            let time = expiry::time(cell.as_written(), self.era.is_some())
                .with_context(|| format!("the field {}", quoted(&name)))?;
            if time.is_some() || is_never(&cell) {
                times.insert(name, time);
            }
        }
        Ok(times)
    }
}

fn is_never(cell: &Cell) -> bool {
    cell.as_written().trim_ascii() == expiry::NEVER
}

fn is_true(cell: &Cell) -> Result<bool> {
    let text = cell.as_written().trim_ascii();
    let is = |words: [&str; 5]| words.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(text));
    if cell.looks_missing() || is(["false", "f", "no", "0", "0.0"]) {
        return Ok(false);
    }
    ensure!(
        is(["true", "t", "yes", "1", "1.0"]),
        "{DELETE} must be true or false, but is {}",
        quoted(text)
    );
    Ok(true)
}
