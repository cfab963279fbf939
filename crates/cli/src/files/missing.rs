//! Values that a file does not have, in the ways in which exporters say so.

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};

use super::members::Bytes;
use super::{Options, quoted};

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

/// One value, as its file has it.
#[derive(Default)]
pub enum Cell<'a> {
    #[default]
    Null,
    Text(Bytes<'a>),
    /// Not yet decoded, since a word such as `NULL` is valid base64 too.
    Base64(Bytes<'a>),
    Binary(Bytes<'a>),
}

impl<'a> Cell<'a> {
    pub fn as_written(&self) -> &[u8] {
        match self {
            Self::Null => b"",
            Self::Text(bytes) | Self::Base64(bytes) | Self::Binary(bytes) => bytes,
        }
    }

    pub fn into_written(self) -> Option<Bytes<'a>> {
        match self {
            Self::Null => None,
            Self::Text(bytes) | Self::Base64(bytes) | Self::Binary(bytes) => Some(bytes),
        }
    }

    pub fn looks_missing(&self) -> bool {
        match self {
            Self::Null => true,
            // Some writers give text this type. In other bytes, zeros and spaces are no padding.
            Self::Binary(bytes) => {
                bytes.is_empty()
                    || bytes.iter().all(|it| it.is_ascii_graphic() && !b"\"'".contains(it))
                        && is_missing(bytes)
            }
            Self::Text(text) | Self::Base64(text) => is_missing(text),
        }
    }

    /// The bytes to store. It is an error if they are missing, unless such values are to be skipped.
    pub fn present(self, is_exact: bool, options: &Options) -> Result<Option<Bytes<'a>>> {
        let is_literal = || options.literal.iter().any(|it| it.as_bytes() == self.as_written());
        let is_real = is_exact || !self.looks_missing() || is_literal();
        match self {
            Self::Base64(text) if is_real => Ok(Some(from_base64(&text)?)),
            Self::Text(bytes) | Self::Binary(bytes) if is_real => Ok(Some(bytes)),
            _ if options.skip_missing => Ok(None),
            Self::Null => bail!("the value is null or missing. Fill it in, {SKIP_HINT}"),
            _ => bail!(
                "the value {} is what an export writes for a missing one. Fill it in, {SKIP_HINT}, \
                 or --literal='{}' to store it as text",
                quoted(self.as_written()),
                String::from_utf8_lossy(self.as_written()).replace('\'', r"'\''")
            ),
        }
    }
}

/// Spark and the databases break long base64 into lines.
pub fn from_base64(text: &[u8]) -> Result<Bytes<'static>> {
    let joined = Vec::from_iter(text.iter().copied().filter(|byte| !b"\r\n".contains(byte)));
    let complaint = || format!("{} is not standard base64", quoted(text));
    Ok(BASE64_STANDARD.decode(joined).with_context(complaint)?.into())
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
