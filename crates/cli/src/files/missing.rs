//! Values that a file does not have, in the ways in which exporters say so.

use anyhow::{Context, Result, bail};
use hotshard_format::fields::Fields;
use hotshard_format::record::Kind;

use super::{Options, Row, quoted};

/// The spellings that nobody would choose as a key either. MySQL, Hive and PostgreSQL write the first.
pub const PLACEHOLDERS: [&[u8]; 8] =
    [br"\N", b"NULL", b"#N/A", b"#REF!", b"#DIV/0!", b"#VALUE!", b"#NAME?", b"#NUM!"];

/// The others, in lower case: those of databases, languages, data frames and spreadsheets.
const WORDS: &[&str] = &[
    r"\\n",
    "(null)",
    "<null>",
    "[null]",
    "nil",
    "(nil)",
    "<nil>",
    "none",
    "undefined",
    "missing",
    "na",
    "n/a",
    "<na>",
    "#na",
    "nat",
    "nan",
    "-nan",
    "inf",
    "+inf",
    "-inf",
    "infinity",
    "-infinity",
    "#null!",
    "#error!",
    "#spill!",
    "#calc!",
];
const LONGEST: usize = 9;

pub const SKIP_HINT: &str = "or pass --skip-missing to leave such keys as they are";

/// Whether the row has a value, and one for each field. If not, that is an error unless such rows
/// are to be skipped.
pub fn has_values(row: &Row, options: &Options) -> Result<bool> {
    let check = |value: &[u8]| {
        if !is_missing(value) || options.literal.iter().any(|text| text.as_bytes() == value) {
            return Ok(true);
        }
        if options.skip_missing {
            return Ok(false);
        }
        bail!(
            "the value {} is what an export writes for a missing one. Fill it in, {SKIP_HINT}, or \
             --literal='{}' to store it as text",
            quoted(value),
            String::from_utf8_lossy(value).replace('\'', r"'\''")
        )
    };
    if row.kind == Kind::String {
        return check(&row.value);
    }
    Fields::new(&row.value).iter().try_fold(true, |so_far, (name, value)| {
        Ok(check(value).with_context(|| format!("the field {}", quoted(name)))? && so_far)
    })
}

/// Padding and a further pair of quotes make no difference.
pub fn is_missing(value: &[u8]) -> bool {
    // Most values are told without being read as text.
    let is_plain = |byte: &u8| byte.is_ascii_graphic() && !b"\"'".contains(byte);
    if value.first().is_some_and(u8::is_ascii_digit)
        || value.get(..=LONGEST).is_some_and(|start| start.iter().all(is_plain))
    {
        return false;
    }
    let is_padding = |c: char| c.is_whitespace() || "\0\u{200b}\u{feff}\"'".contains(c);
    let Ok(text) = str::from_utf8(value).map(|it| it.trim_matches(is_padding)) else {
        return false;
    };
    let mut spellings = PLACEHOLDERS.into_iter().chain(WORDS.iter().map(|word| word.as_bytes()));
    text.is_empty()
        || text.len() <= LONGEST && spellings.any(|it| it.eq_ignore_ascii_case(text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_spelling_is_too_long_to_be_looked_for() {
        assert!(WORDS.iter().map(|it| it.as_bytes()).chain(PLACEHOLDERS).all(is_missing));
    }
}
