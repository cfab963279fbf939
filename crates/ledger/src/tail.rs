//! Reads the blocks in order, from where a consumer stopped.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::{fs, path};

use anyhow::{Context, Result, ensure};
use hotshard_format::feed::{Group, Held};
use hotshard_format::record::Content;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::feed::{Block, Blocks, Head, Reader, recorded};
use crate::lines;
use crate::onlooker::Onlooker;

/// What a cursor's file holds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Cursor {
    ledger: u64,
    next_block: u64,
    /// That of the block before. A folder that went back to an older state has another there.
    checksum: u64,
}

pub struct Tail {
    feed: Onlooker,
    /// The folder, and the file in it that `feed` reads.
    source: (PathBuf, Option<(u64, u64)>),
    /// The end of the blocks when the cursor was last compared with them.
    checked: Option<u64>,
    cursor: Cursor,
    /// The cursor's file, and what it holds.
    file: Option<(PathBuf, Option<Cursor>)>,
}

impl Tail {
    /// Begins where the cursor's file says, or at the start if there is no such file.
    pub fn open(folder: &Path, cursor_file: Option<&Path>) -> Result<Self> {
        let source = (folder.into(), Reader::file_id(folder));
        let feed = Onlooker::new(folder);
        let cursor = Cursor { ledger: feed.head()?.identity, next_block: 0, checksum: 0 };
        let mut tail = Self { feed, source, checked: None, cursor, file: None };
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

    fn read_cursor(&mut self, path: &Path) -> Result<Option<Cursor>> {
        let text = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => text?,
        };
        if text.is_empty() {
            return Ok(None);
        }
        let cursor = serde_json::from_slice(&text)?;
        let head = self.feed.head()?;
        self.check(cursor, &head).map(|()| Some(cursor))
    }

    /// Fails unless the feed is the one that was read up to the cursor.
    fn check(&mut self, cursor: Cursor, head: &Head) -> Result<()> {
        ensure!(cursor.ledger == head.identity, "it belongs to another ledger");
        let older = "the ledger's folder has gone back to an older state; delete the cursor to read it all again";
        ensure!(cursor.next_block <= head.blocks.end, older);
        if let Some(last) = cursor.next_block.checked_sub(1) {
            ensure!(
                self.feed.block(last)?.is_none_or(|(_, checksum)| checksum == cursor.checksum),
                older
            );
        }
        Ok(())
    }

    /// The number of blocks that the ledger has stored so far. It fails once the folder is no longer the one
    /// that has been read, since the ledger's further blocks would never show.
    pub fn end(&mut self) -> Result<u64> {
        let (folder, file) = &self.source;
        let replaced =
            || format!("{} has been removed or replaced; run this again", folder.display());
        ensure!(Reader::file_id(folder) == *file, replaced());
        let head = self.feed.head()?;
        ensure!(head.identity == self.cursor.ledger, replaced());
        if self.checked.replace(head.blocks.end) != Some(head.blocks.end) {
            self.check(self.cursor, &head)?;
        }
        Ok(head.blocks.end)
    }

    /// How many of the blocks before `end` the cluster knows of. The changes of later ones come again, with other
    /// numbers and no gap, if the folder is rolled back before it does.
    pub fn recorded(&self, end: u64) -> u64 {
        recorded(&self.source.0).min(end)
    }

    /// Whether there are lines to read from this block on, and before `end`.
    pub fn has_any(&self, first: u64, end: u64) -> bool {
        self.cursor.next_block.max(first) < end
    }

    /// Appends the lines of the next block. Returns false if that is not before `end`.
    pub fn next(&mut self, end: u64, out: &mut Vec<u8>) -> Result<bool> {
        self.advance(end, |number, block| {
            match block {
                Some(block) => lines::write_block(number, block, out),
                None => lines::write_gap(number, None, out),
            }
            Ok(())
        })
    }

    /// The same, but it gives what each key that changed was left with. It fails at a gap, and stays before it.
    pub fn next_values(
        &mut self,
        end: u64,
        mut take: impl FnMut(&[u8], Option<Content<'_>>),
    ) -> Result<bool> {
        self.advance(end, |_, block| {
            let block = block.filter(|it| !it.follows_gap).context(
                "the feed has a gap here, so changes are missing. Copy all keys with `hotshard dump --format resp`",
            )?;
            for (group, _) in block.pages.iter().flat_map(|page| Group::all_in(&page.groups)) {
                if group.notes().any(|note| note.is_change()) {
                    take(group.key, group.left.map(|Held { kind, value, expires }| Content { kind, value, expires }));
                }
            }
            Ok(())
        })
    }

    /// Moves on once `take` has had the next block, or the number of a gap that no block follows.
    fn advance(
        &mut self,
        end: u64,
        take: impl FnOnce(u64, Option<&Block>) -> Result<()>,
    ) -> Result<bool> {
        let mut number = self.cursor.next_block;
        if number >= end {
            return Ok(false);
        }
        // The gap for blocks that have passed the retention has the place after them all, so that no consumer
        // skips it as one that it has.
        loop {
            if let Some((mut block, checksum)) = self.feed.block(number)? {
                block.follows_gap |= number > self.cursor.next_block;
                take(number, Some(&block))?;
                (self.cursor.next_block, self.cursor.checksum) = (number + 1, checksum);
                return Ok(true);
            }
            let Head { blocks, skipped, .. } = self.feed.head()?;
            number = blocks.start;
            if blocks.is_empty() {
                take(number + skipped, None)?;
                self.cursor.next_block = number;
                return Ok(true);
            }
        }
    }

    #[cfg(test)]
    pub fn pause_in_a_read(&self) {
        self.feed.pause_in_a_read();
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
