//! Tells titles from rows. Both can stand above a header, and a wrong guess would drop a row or
//! store a title, so a line that could well be either refuses the file.

use anyhow::{Result, bail};
use hotshard_format::write::parse_counter;

use super::header::Shape;
use crate::files::{Row, quoted};

/// Refuses a file that has a row above its header, as one that was sorted does.
pub fn refuse_row_above_header(shape: &Shape) -> Result<()> {
    for (line, fields) in &shape.preamble {
        if let (Some(key), Some(value)) = (fields.get(shape.layout.key), fields.get(shape.value))
            && is_surely_data(key, value)
        {
            bail!(
                "line {line}: {} looks like a row, but is above the header on line {}. Put the header \
                 first, or pass --as-written to ignore what is above it",
                quoted(key),
                shape.header_line
            );
        }
    }
    Ok(())
}

/// A counter or a key with a prefix, and no words.
fn is_surely_data(key: &[u8], value: &[u8]) -> bool {
    let Some((last, start)) = key.split_last() else { return false };
    let has_words = *last == b':' || key.contains(&b' ');
    !has_words && !value.is_empty() && (start.contains(&b':') || parse_counter(value).is_some())
}

/// Watches for the title of a further file that was joined to the first.
#[derive(Default)]
pub struct Titles {
    /// The line of the last row, if it could be a title.
    doubtful: Option<u64>,
    /// Whether the keys so far have spaces, or `None` before the first.
    has_spaces: Option<bool>,
    has_skipped: bool,
}

impl Titles {
    /// Without the rows before, any row above a header could be a title.
    pub fn after_skipping() -> Self {
        Self { doubtful: Some(0), has_spaces: None, has_skipped: true }
    }

    pub fn saw(&mut self, row: &Row, line: u64, shape: &Shape) {
        let Row { key, value, .. } = row;
        let has_space = key.contains(&b' ');
        let begins_title = |(_, fields): &(u64, Vec<Vec<u8>>)| fields.iter().any(|it| it == &**key);
        let is_doubtful = self.has_skipped
            || value.is_empty() && !row.deletes()
            || has_space && self.has_spaces == Some(false)
            || shape.preamble.iter().any(begins_title)
            || !shape.preamble.is_empty() && !is_surely_data(key, value);
        self.doubtful = is_doubtful.then_some(line);
        *self.has_spaces.get_or_insert_default() |= has_space;
    }

    /// The header has come again.
    pub fn refuse_doubtful(&self) -> Result<()> {
        match self.doubtful {
            Some(line) => bail!(
                "a further file begins here, and line {line} could be its title or a row. Load the \
                 files one at a time"
            ),
            None => Ok(()),
        }
    }
}
