//! Reads the feed with no lock, so that no consumer can keep the ledger from reusing its log.
//!
//! The ledger may then overwrite what is being read. The checksums show that, and the read is made again.

use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};

use crate::feed::{Block, Blocks, Head, LOG, Reader, witnessed};

/// What changes whenever the ledger stores something.
#[derive(Clone, Copy, PartialEq)]
struct Signs {
    synced: Option<u64>,
    written: Option<SystemTime>,
}

impl Signs {
    fn of(folder: &Path) -> Self {
        let written = fs::metadata(folder.join(LOG)).and_then(|it| it.modified()).ok();
        Self { synced: witnessed(folder), written }
    }
}

pub struct Onlooker {
    folder: PathBuf,
    /// It shows the feed as it was just after these signs.
    view: RefCell<Option<(Reader, Signs)>>,
    /// So many blocks are known to be safe from a power cut.
    synced: Cell<u64>,
}

impl Onlooker {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), view: None.into(), synced: 0.into() }
    }

    #[cfg(test)]
    pub fn pause_in_a_read(&self) {
        self.view.borrow().as_ref().unwrap().0.pause_in_a_read();
    }

    /// An error counts only if the folder has stood still since the view was opened.
    fn read<T>(&self, read: impl Fn(&Reader, Signs) -> Result<T>) -> Result<T> {
        loop {
            let (signs, reader) = match self.view.take() {
                Some((reader, signs)) => (signs, Ok(reader)),
                None => (Signs::of(&self.folder), Reader::open_unlocked(&self.folder)),
            };
            let result =
                reader.and_then(|it| read(&self.view.borrow_mut().insert((it, signs)).0, signs));
            if result.is_ok() || signs == Signs::of(&self.folder) {
                return result;
            }
            self.view.take();
        }
    }
}

impl Blocks for Onlooker {
    /// The present head, once no power cut can take its blocks back.
    fn head(&self) -> Result<Head> {
        loop {
            self.view.borrow_mut().take_if(|(_, signs)| *signs != Signs::of(&self.folder));
            let (head, signs) = self.read(|reader, signs| Ok((reader.head()?, signs)))?;
            if head.blocks.end <= self.synced.get().max(witnessed(&self.folder).unwrap_or(0)) {
                return Ok(head);
            }
            // The ledger is about to sync the last block, or has died before it could say so.
            let log = self.folder.join(LOG);
            if log.exists() {
                let synced = File::open(&log).and_then(|it| it.sync_data());
                synced.with_context(|| format!("cannot sync {}", log.display()))?;
            }
            // Otherwise this head may be of a commit that is only half written.
            if signs == Signs::of(&self.folder) || Some(head.blocks.end) <= witnessed(&self.folder)
            {
                self.synced.set(head.blocks.end);
                return Ok(head);
            }
        }
    }

    fn block(&self, number: u64) -> Result<Option<(Block, u64)>> {
        self.read(|reader, _| reader.block(number))
    }
}
