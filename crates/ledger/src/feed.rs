//! `feed.db`: the numbered blocks of changes, and the position in the cluster's feed that they end at.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hotshard_format::feed::{Page, Position, Selection};
use hotshard_format::ids::MapVersion;
use hotshard_format::time::UnixMillis;
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use crate::database::{self, DAMAGED, checksum_of, read_head, seal, unseal, write_head};

const FILE: &str = "feed.db";
const TABLE: &str = "blocks (number INTEGER PRIMARY KEY, time INTEGER, body BLOB)";
/// Says how many blocks were once synced. SQLite takes damage in its log for a torn write, and would
/// go back to an older state unnoticed.
const WITNESS: &str = "synced";
/// At most this much more is deleted than is added in one commit, so that none takes long.
const PRUNED_AT_ONCE: u64 = 16 << 20;

/// Blocks are deleted once they pass either limit, and are folded.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    pub age: Duration,
    pub bytes: u64,
}

impl Retention {
    pub(crate) fn is_over(self, time: UnixMillis, now: UnixMillis) -> bool {
        Duration::from_millis(now.0.saturating_sub(time.0)) > self.age
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    /// Random. It tells this folder from others.
    pub identity: u64,
    pub selection: Selection,
    pub position: Position,
    /// The cluster took no write before the position's `since`.
    pub is_whole: bool,
    /// Most come to light at a restart, so their count must outlast one. A new ledger's is not counted.
    pub gaps: u64,
    /// At least so many scans have ended. No block has what they found, so only this shows if the values lose it.
    pub scans: u64,
    pub blocks: Range<u64>,
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Block {
    pub cluster: u64,
    pub time: UnixMillis,
    /// Changes may be missing before it.
    pub follows_gap: bool,
    /// The version since which the feed has had no gap.
    pub since: MapVersion,
    pub pages: Vec<Page>,
}

pub struct Reader(Connection);

impl Reader {
    pub fn open(folder: &Path) -> Result<Self> {
        let witnessed = witnessed(folder);
        let reader = Self(database::open(&folder.join(FILE))?);
        check_witness(folder, witnessed, &reader.head()?)?;
        Ok(reader)
    }

    pub fn head(&self) -> Result<Head> {
        read_head(&self.0)
    }

    /// A block with its checksum, unless it has passed the retention.
    pub fn block(&self, number: u64) -> Result<Option<(Block, u64)>> {
        let read = || -> Result<_> {
            let mut select = self.0.prepare_cached("SELECT body FROM blocks WHERE number = ?")?;
            let sealed = select.query_row([number], |row| row.get::<_, Vec<u8>>(0)).optional()?;
            let Some(sealed) = sealed else {
                ensure!(number < self.head()?.blocks.start, "{DAMAGED}: the block is missing");
                return Ok(None);
            };
            Ok(Some((unseal(&number.to_le_bytes(), &sealed)?, checksum_of(&sealed))))
        };
        read().with_context(|| format!("cannot read block {number} of {FILE}"))
    }
}

/// The witness is never synced, so after a power cut it may be old or missing.
fn witnessed(folder: &Path) -> u64 {
    unseal(b"", &fs::read(folder.join(WITNESS)).unwrap_or_default()).unwrap_or(0)
}

fn check_witness(folder: &Path, witnessed: u64, head: &Head) -> Result<()> {
    ensure!(
        witnessed <= head.blocks.end,
        "{DAMAGED}: {FILE} lacks the last {} blocks that were synced; to go on without their changes, delete {}",
        witnessed - head.blocks.end,
        folder.join(WITNESS).display()
    );
    Ok(())
}

pub struct Writer {
    database: Connection,
    witness: File,
    /// As the next commit will store it, and as the last one did.
    pub head: Head,
    stored: Head,
}

impl Writer {
    pub fn open(folder: &Path, selection: &Selection) -> Result<Self> {
        let (position, is_whole, gaps, scans, blocks, bytes) = Default::default();
        let identity = u64::from_le_bytes(hotshard_link::random());
        let first = Head {
            identity,
            selection: selection.clone(),
            position,
            is_whole,
            gaps,
            scans,
            blocks,
            bytes,
        };
        let database = database::create(&folder.join(FILE), TABLE, &first)?;
        let stored: Head = read_head(&database)?;
        check_witness(folder, witnessed(folder), &stored)?;
        let mut head = stored.clone();
        if head.selection != *selection {
            // With no cluster, the follower starts over.
            (head.selection, head.position.cluster) = (first.selection, 0);
        }
        let witness =
            File::options().write(true).create(true).truncate(false).open(folder.join(WITNESS))?;
        Ok(Self { database, witness, head, stored })
    }

    /// Stores the head and a block in one synced step. Old blocks before `folded` go.
    pub fn commit(&mut self, block: Block, retention: Retention, folded: u64) -> Result<()> {
        let (step, head) = (self.database.transaction()?, &mut self.head);
        if block.follows_gap || !block.pages.is_empty() {
            let sealed = seal(&head.blocks.end.to_le_bytes(), &block);
            let mut insert = step.prepare_cached("INSERT INTO blocks VALUES (?, ?, ?)")?;
            insert.execute((head.blocks.end, block.time.0, &sealed))?;
            (head.blocks.end, head.bytes) = (head.blocks.end + 1, head.bytes + sealed.len() as u64);
        }
        while head.blocks.start < folded && head.bytes + PRUNED_AT_ONCE > self.stored.bytes {
            let mut select =
                step.prepare_cached("SELECT time, length(body) FROM blocks WHERE number = ?")?;
            let oldest = select.query_row([head.blocks.start], |row| <(u64, u64)>::try_from(row));
            let (time, bytes) = oldest.context(DAMAGED)?;
            if head.bytes <= retention.bytes && !retention.is_over(UnixMillis(time), block.time) {
                break;
            }
            step.prepare_cached("DELETE FROM blocks WHERE number = ?")?
                .execute([head.blocks.start])?;
            (head.blocks.start, head.bytes) =
                (head.blocks.start + 1, head.bytes.saturating_sub(bytes));
        }
        if *head != self.stored {
            write_head(&step, head)?;
            step.commit()?;
            self.witness.write_all_at(&seal(b"", &head.blocks.end), 0)?;
            self.stored.clone_from(head);
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn fill_disk(&self) {
        self.database.execute_batch("PRAGMA max_page_count = 1").unwrap();
    }
}
