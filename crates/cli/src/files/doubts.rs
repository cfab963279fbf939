//! Rows of text that are well formed, but seldom what their author meant.
//!
//! A row that cannot be used as it stands stops the load. One that may be meant gets a note.

use std::path::PathBuf;

use anyhow::{Result, bail};
use hotshard_format::write::parse_counter;

use super::label::Sign;
use super::missing::{PLACEHOLDERS, is_missing};
use super::{Place, Row};

/// How much of a key or a value a message shows.
const SHOWN_BYTES: usize = 100;
/// The longest counter, with a separator of three bytes between its groups.
const LONGEST_NUMBER: usize = 38;

const TOTALS: [&[u8]; 5] = [b"Total", b"TOTAL", b"Totals", b"Grand Total", b"Sum"];

/// What the user should know about how a file is read: the first case of each kind.
#[derive(Default)]
pub struct Notes {
    /// The file that is being read, if there are several.
    pub file: Option<PathBuf>,
    /// What dumps say of themselves, which is judged once all files have been read.
    pub signs: Vec<Sign>,
    kinds: Vec<&'static str>,
    texts: Vec<String>,
    taken: usize,
}

impl Notes {
    /// Keeps the note, unless it has one that ends with the same `remark`.
    pub fn add(&mut self, subject: impl FnOnce() -> String, remark: &'static str) {
        if !self.kinds.contains(&remark) {
            self.kinds.push(remark);
            let file = self.file.as_ref().map(|file| format!("{}: ", file.display()));
            self.texts.push(format!("{}{} {remark}", file.unwrap_or_default(), subject()));
        }
    }

    /// Adds the notes on a later part of the file.
    pub fn append(&mut self, later: Self) {
        self.signs.extend(later.signs);
        for (remark, text) in later.kinds.into_iter().zip(later.texts) {
            self.add(|| text[..text.len() - remark.len() - " ".len()].into(), remark);
        }
    }

    /// The notes that have been added since the last call.
    pub fn fresh(&mut self) -> &[String] {
        &self.texts[std::mem::replace(&mut self.taken, self.texts.len())..]
    }

    pub fn into_all(self) -> Vec<String> {
        self.texts
    }
}

/// The start of a key or a value, in quotes and with nothing hidden.
pub fn quoted(bytes: &[u8]) -> String {
    let more = if bytes.len() > SHOWN_BYTES { "..." } else { "" };
    format!("{:?}{more}", String::from_utf8_lossy(&bytes[..bytes.len().min(SHOWN_BYTES)]))
}

/// Refuses a key or a member that an export has spoilt, since nobody could ask for it and several would collapse.
pub fn refuse_spoilt_id(noun: &str, id: &[u8]) -> Result<()> {
    let (what, fix) = if ends_in_rounded_number(id) {
        let what = "a number that a spreadsheet or a data frame has rounded, so different ids would become one";
        (format!("{what} {noun}"), "Export the column as text")
    } else if PLACEHOLDERS.contains(&id) {
        ("what an export writes for a missing one".into(), "Remove the row")
    } else if id.starts_with(b"=\"") && id.ends_with(b"\"") {
        ("a spreadsheet formula".into(), "Export the id alone")
    } else {
        return Ok(());
    };
    bail!("the {noun} {} is {what}. {fix}, or pass --as-written if the {noun} is meant", quoted(id))
}

/// Notes what is doubtful in the row.
pub fn note_row(row: &Row, at: Place, notes: &mut Notes) {
    let key = &*row.key;
    let the_key = || format!("{at}: the key {}", quoted(key));
    if has_hidden_characters(key) {
        notes.add(the_key, "has a space at an end or a hidden character, and is stored as written");
    }
    if TOTALS.contains(&key) || key.starts_with(b"# ") {
        notes.add(the_key, "looks like a row of totals or a comment, and is stored as a key");
    }
    if is_formatted_number(key) {
        notes.add(the_key, "looks like an id that was formatted, and is stored as written");
    }
    row.values().for_each(|value| note_value(value, at, notes));
}

fn note_value(value: &[u8], at: Place, notes: &mut Notes) {
    let the_value = || format!("{at}: the value {}", quoted(value));
    if is_rounded_number(value) {
        notes.add(the_value, "may have been rounded; it is stored as text, and is no counter");
    }
    if is_formatted_number(value) || is_padded_number(value) {
        notes.add(the_value, "is stored as text; a budget or a counter must be in plain digits");
    }
}

/// Whether the value is no counter, as what an export makes of one is, and what people write in its
/// place: `1200.0`, `12.50`, `$1,200`, `TBD` or `-`. A missing value is not, since it is stored only on request.
pub fn is_stand_in(value: &[u8]) -> bool {
    parse_counter(value).is_none() && !is_missing(value)
}

/// Whether a stand-in would replace a counter. A score that was -1, 0 or 1 may well become a fraction.
pub fn spoils_counter(new: &[u8], old: &[u8]) -> bool {
    let number = str::from_utf8(new).ok().and_then(|text| text.parse::<f64>().ok());
    let is_score = number.is_some_and(|number| number != 0.0 && number.abs() < 1.0);
    parse_counter(old).is_some_and(|old| !(is_score && (-1..=1).contains(&old)))
}

/// Whether mere punctuation would replace something else than, say, the list that `[]` empties.
pub fn spoils_text(new: &[u8], old: &[u8]) -> bool {
    let is_mark = |c: char| c.is_ascii_punctuation() || " –—…".contains(c);
    str::from_utf8(new).is_ok_and(|new| !new.is_empty() && new.chars().all(is_mark))
        && new.first() != old.first()
}

/// A whole number as a data frame or a spreadsheet shows it: `1200.0`, `1,200` or `1 200`.
fn is_formatted_number(text: &[u8]) -> bool {
    let may_be = matches!(text, [b'1'..=b'9', .., b'0'..=b'9']) && text.len() <= LONGEST_NUMBER;
    let Some(text) = may_be.then(|| str::from_utf8(text).ok()).flatten() else { return false };
    let Some(separator) = text.chars().find(|c| !c.is_ascii_digit()) else { return false };
    let mut groups = text.split(separator);
    let first = groups.next().unwrap_or_default();
    let is_group = |group: &str| group.len() == 3 && group.bytes().all(|it| it.is_ascii_digit());
    matches!(&text[first.len()..], ".0" | ".00")
        || ",.' \u{a0}\u{202f}".contains(separator) && first.len() <= 3 && groups.all(is_group)
}

fn is_padded_number(text: &[u8]) -> bool {
    let bare = text.trim_ascii();
    bare.len() < text.len() && parse_counter(bare).is_some()
}

fn ends_in_rounded_number(key: &[u8]) -> bool {
    is_rounded_number(&key[memchr::memrchr(b':', key).map_or(0, |colon| colon + 1)..])
}

/// `4.20001E+15`, `4,2E+15`, `4e+15` or `4.2E15`, but not `4e15`, which may be hexadecimal.
fn is_rounded_number(text: &[u8]) -> bool {
    let digits = |text: &[u8]| text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let exponent = match text.strip_prefix(b"-").unwrap_or(text) {
        [b'1'..=b'9', b'e' | b'E', b'+', exponent @ ..] => exponent,
        [b'1'..=b'9', b'.' | b',', rest @ ..] => match &rest[digits(rest)..] {
            [b'e' | b'E', b'+', exponent @ ..] | [b'e' | b'E', exponent @ ..] => exponent,
            _ => return false,
        },
        _ => return false,
    };
    matches!(exponent.len(), 1..=3) && digits(exponent) == exponent.len()
}

/// Whether the key differs from what someone who saw it would type.
fn has_hidden_characters(key: &[u8]) -> bool {
    // A space that does not break, marks of no width, and accents that stand apart from their letter.
    let is_hidden = |c: char| {
        c.is_control()
            || matches!(c, '\u{a0}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{feff}')
            || matches!(c, '\u{300}'..='\u{36f}')
    };
    !key.iter().all(u8::is_ascii_graphic)
        && str::from_utf8(key).is_ok_and(|key| key.trim() != key || key.contains(is_hidden))
}
