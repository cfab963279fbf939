//! Reads the blocks in order, from where a consumer stopped.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::{fs, path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::feed::Reader;
use crate::lines;

/// What a cursor's file holds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Cursor {
    ledger: u64,
    next_block: u64,
    /// That of the block before. A folder that went back to an older state has another there.
    checksum: u64,
}

pub struct Tail {
    feed: Reader,
    cursor: Cursor,
    /// The cursor's file, and what it holds.
    file: Option<(PathBuf, Option<Cursor>)>,
}

impl Tail {
    /// Begins where the cursor's file says, or at the start if there is no such file.
    pub fn open(folder: &Path, cursor_file: Option<&Path>) -> Result<Self> {
        let feed = Reader::open(folder)?;
        let cursor = Cursor { ledger: feed.head()?.identity, next_block: 0, checksum: 0 };
        let mut tail = Self { feed, cursor, file: None };
        if let Some(path) = cursor_file {
            let stored = tail
                .read_cursor(path)
                .with_context(|| format!("cannot use the cursor {}", path.display()))?;
            (tail.cursor, tail.file) =
                (stored.unwrap_or(tail.cursor), Some((path::absolute(path)?, stored)));
            // A cursor that cannot be written must come to light before any line is out.
            tail.save_cursor()?;
        }
        Ok(tail)
    }

    fn read_cursor(&self, path: &Path) -> Result<Option<Cursor>> {
        let text = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => text?,
        };
        if text.is_empty() {
            return Ok(None);
        }
        let (cursor, head): (Cursor, _) = (serde_json::from_slice(&text)?, self.feed.head()?);
        ensure!(cursor.ledger == head.identity, "it belongs to another ledger");
        let older = "the ledger's folder has gone back to an older state; delete the cursor to read it all again";
        ensure!(cursor.next_block <= head.blocks.end, older);
        if let Some(last) = cursor.next_block.checked_sub(1) {
            ensure!(
                self.feed.block(last)?.is_none_or(|(_, checksum)| checksum == cursor.checksum),
                older
            );
        }
        Ok(Some(cursor))
    }

    /// The number of blocks that the ledger has stored so far.
    pub fn end(&self) -> Result<u64> {
        Ok(self.feed.head()?.blocks.end)
    }

    /// Appends the lines of the next block. Returns false if that is not before `end`.
    pub fn next(&mut self, end: u64, out: &mut Vec<u8>) -> Result<bool> {
        let number = self.cursor.next_block;
        if number >= end {
            return Ok(false);
        }
        match self.feed.block(number)? {
            Some((block, checksum)) => {
                lines::write_block(number, &block, out);
                (self.cursor.next_block, self.cursor.checksum) = (number + 1, checksum);
            }
            None => {
                lines::write_gap(number, None, out);
                self.cursor.next_block = self.feed.head()?.blocks.start;
            }
        }
        Ok(true)
    }

    /// Notes that the consumer has all lines so far.
    pub fn save_cursor(&mut self) -> Result<()> {
        let Some((path, stored)) = self.file.as_mut().filter(|it| it.1 != Some(self.cursor)) else {
            return Ok(());
        };
        let save = || -> Result<()> {
            let mut draft = NamedTempFile::new_in(path.parent().context("it is no file")?)?;
            writeln!(draft, "{}", serde_json::to_string(&self.cursor)?)?;
            draft.as_file().sync_data()?;
            draft.persist(&*path)?;
            Ok(())
        };
        save().with_context(|| format!("cannot write the cursor {}", path.display()))?;
        *stored = Some(self.cursor);
        Ok(())
    }
}
