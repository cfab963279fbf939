//! `feed.db`: the numbered blocks of changes, and the position in the cluster's feed that they end at.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use hotshard_format::feed::{Group, Op, Page, Position, Selection};
use hotshard_format::ids::MapVersion;
use hotshard_format::time::UnixMillis;
use hotshard_map::Doubts;
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use crate::database::{self, DAMAGED, checksum_of, read_head, seal, unseal, write_head};
use crate::standing::{LEAST_SPAN, Standing};

const FILE: &str = "feed.db";
pub const LOG: &str = "feed.db-wal";
const TABLE: &str = "blocks (number INTEGER PRIMARY KEY, time INTEGER, body BLOB)";
/// Says how many blocks were once synced. SQLite takes damage in its log for a torn write, and would
/// go back to an older state unnoticed. It also says how many are [`recorded`].
const WITNESS: &str = "synced";
/// At most this much more is deleted than is added in one commit, so that none takes long.
const PRUNED_AT_ONCE: u64 = 16 << 20;

/// Blocks are deleted once they pass either limit, are folded, and have no id that may be repeated.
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
    #[serde(deserialize_with = "database::appended")]
    pub standing: Standing,
    /// That of the last block.
    #[serde(deserialize_with = "database::appended")]
    pub skipped: u64,
    /// The file that the last block was stored in.
    #[serde(deserialize_with = "database::appended")]
    file: Option<Birth>,
    /// In the cluster of its standing.
    #[serde(deserialize_with = "database::appended")]
    pub doubts: Doubts,
    // Release 0.5.0 appended two more fields, which are ignored. So a further one needs a new format.
}

/// Tells a file from its copies. It leaves out the device, whose number can change at a reboot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Birth {
    inode: u64,
    time: Option<SystemTime>,
}

impl Birth {
    fn of(folder: &Path) -> Result<Self> {
        let file = fs::metadata(folder.join(FILE))?;
        Ok(Self { inode: file.ino(), time: file.created().ok() })
    }
}

/// Tells a folder from all others, even from its backups, which have older values.
pub fn name_of(folder: &Path, head: &Head) -> Result<u64> {
    Ok(checksum_of(&seal(&head.identity.to_le_bytes(), &Birth::of(folder)?)))
}

impl Head {
    fn read(database: &Connection) -> Result<Self> {
        let mut head: Self = read_head(database)?;
        if head.standing == Standing::default() {
            head.standing = Standing::inherit(&head);
        }
        Ok(head)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Block {
    pub cluster: u64,
    pub time: UnixMillis,
    /// Changes may be missing before it.
    pub follows_gap: bool,
    pub pages: Vec<Page>,
    #[serde(deserialize_with = "database::appended")]
    pub kept: Option<Kept>,
    /// Consumers see its number raised by this much. A folder that is new or has gone back may have forgotten
    /// numbers that they have seen, so after a gap or a restart the numbers leap to the time in microseconds.
    #[serde(deserialize_with = "database::appended")]
    pub skipped: u64,
}

/// The ledger's [`Standing`] when it stored a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub since: MapVersion,
    pub clock: u64,
    /// When all ids up to the block's may be forgotten, those in gaps too.
    pub ids_until: u64,
    /// Its gap lies between no two changes of one key.
    pub is_unbroken: bool,
}

impl Block {
    /// Whether it has ids, or says of a key that it has them all or lacks some.
    fn tells_of_ids(&self) -> bool {
        let groups = self.pages.iter().flat_map(|page| Group::all_in(&page.groups));
        let mut notes = groups.flat_map(|(group, _)| group.notes());
        notes.any(|it| !it.ended.seen.is_empty() || matches!(it.asked.op, Op::Remember | Op::Gap))
    }

    /// One of format 1 counts as stored when the id clock began.
    pub fn kept(&self, now: Standing) -> Kept {
        let since = now.whole_since.version;
        let mut kept = self.kept.unwrap_or(Kept {
            since,
            clock: 0,
            is_unbroken: false,
            ids_until: LEAST_SPAN,
        });
        if now.longest_span > LEAST_SPAN && kept.clock <= now.learnt {
            kept.ids_until = kept.ids_until.max(kept.clock + now.longest_span);
        }
        kept
    }
}

/// A way to read the feed.
pub trait Blocks {
    fn head(&self) -> Result<Head>;

    /// A block with its checksum, unless it has passed the retention.
    fn block(&self, number: u64) -> Result<Option<(Block, u64)>>;
}

pub struct Reader(Connection);

impl Reader {
    /// Tells the folder's feed from another that has taken its place.
    pub fn file_id(folder: &Path) -> Option<(u64, u64)> {
        fs::metadata(folder.join(FILE)).ok().map(|it| (it.dev(), it.ino()))
    }

    pub fn open(folder: &Path) -> Result<Self> {
        Self::open_with(folder, database::open)
    }

    /// A database with no log is being made or is not in use, and only the locks can tell which.
    pub fn open_unlocked(folder: &Path) -> Result<Self> {
        let has_log = folder.join(LOG).exists();
        Self::open_with(folder, if has_log { database::open_unlocked } else { database::open })
    }

    fn open_with(folder: &Path, open: fn(&Path) -> Result<Connection>) -> Result<Self> {
        let witnessed = witnessed(folder);
        let reader = Self(open(&folder.join(FILE))?);
        check_witness(folder, witnessed, &reader.head()?)?;
        Ok(reader)
    }

    #[cfg(test)]
    pub fn pause_in_a_read(&self) {
        self.0.execute_batch("BEGIN").unwrap();
        self.head().unwrap();
    }
}

impl Blocks for Reader {
    fn head(&self) -> Result<Head> {
        Head::read(&self.0)
    }

    fn block(&self, number: u64) -> Result<Option<(Block, u64)>> {
        let read = || -> Result<_> {
            let block = read_block(&self.0, number)?;
            ensure!(
                block.is_some() || number < self.head()?.blocks.start,
                "{DAMAGED}: the block is missing"
            );
            Ok(block)
        };
        read().with_context(|| format!("cannot read block {number} of {FILE}"))
    }
}

fn read_block(database: &Connection, number: u64) -> Result<Option<(Block, u64)>> {
    let mut select = database.prepare_cached("SELECT body FROM blocks WHERE number = ?")?;
    let sealed = select.query_row([number], |row| row.get::<_, Vec<u8>>(0)).optional()?;
    sealed.map(|it| Ok((unseal(&number.to_le_bytes(), &it)?, checksum_of(&it)))).transpose()
}

/// The end of the millisecond in which the last block was stored.
fn last_time(database: &Connection) -> Result<Option<SystemTime>> {
    let select = "SELECT time FROM blocks ORDER BY number DESC LIMIT 1";
    let time = database.query_row(select, [], |row| row.get::<_, u64>(0)).optional();
    Ok(time.context(DAMAGED)?.map(|it| SystemTime::UNIX_EPOCH + Duration::from_millis(it + 1)))
}

/// Blocks leave up to half of their pages empty.
fn used_bytes(database: &Connection) -> Result<u64> {
    let ask = |pragma| database.query_row(pragma, [], |row| row.get::<_, u64>(0));
    Ok((ask("PRAGMA page_count")? - ask("PRAGMA freelist_count")?) * ask("PRAGMA page_size")?)
}

#[derive(Serialize, Deserialize)]
struct Witness {
    synced: u64,
    #[serde(deserialize_with = "database::appended")]
    recorded: Option<u64>,
}

/// An operator deletes the witness to give the last blocks up.
pub fn witnessed(folder: &Path) -> Option<u64> {
    let witness: Witness = unseal(b"", &fs::read(folder.join(WITNESS)).ok()?).ok()?;
    Some(witness.synced)
}

/// How many blocks the cluster's map knows to be stored. If the folder goes back to fewer, the feed gets a gap.
/// After any other rollback the ledger reads the later changes again, just as after a crash.
pub fn recorded(folder: &Path) -> u64 {
    // Releases up to 0.5.0 did not say, and their blocks must not be held back for good.
    let Ok(bytes) = fs::read(folder.join(WITNESS)) else { return u64::MAX };
    unseal(b"", &bytes).map_or(0, |it: Witness| it.recorded.unwrap_or(u64::MAX))
}

/// Returns its length, which only grows while a ledger runs.
fn write_witness(witness: &File, head: &Head, recorded: u64) -> Result<u64> {
    let sealed = seal(b"", &Witness { synced: head.blocks.end, recorded: Some(recorded) });
    witness.write_all_at(&sealed, 0)?;
    Ok(sealed.len() as u64)
}

fn check_witness(folder: &Path, witnessed: Option<u64>, head: &Head) -> Result<()> {
    let witnessed = witnessed.unwrap_or(0);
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
    file: Birth,
    witness: File,
    /// See [`recorded`].
    recorded: u64,
    /// The number of each position that the map may not know of, and the end of the blocks at that.
    unrecorded: VecDeque<(u64, u64)>,
    /// As the next commit will store it, and as the last one did.
    pub head: Head,
    stored: Head,
    /// The oldest block stays until the id clock shows this.
    held_until: u64,
    /// Consumers may have seen the next block's number, as after a restart, since nothing shows a rollback.
    pub leaps: bool,
    /// The feed is too large, and its oldest block is not folded.
    pub awaits_fold: bool,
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
            standing: Standing::new(),
            skipped: 0,
            file: None,
            doubts: Doubts::default(),
        };
        let database = database::create(&folder.join(FILE), TABLE, &first)?;
        let stored = Head::read(&database)?;
        check_witness(folder, witnessed(folder), &stored)?;
        let mut head = stored.clone();
        if head.selection != *selection {
            // With no cluster, the follower starts over.
            (head.selection, head.position.cluster) = (first.selection, 0);
            head.standing.lapse();
        }
        let recorded = recorded(folder).min(stored.blocks.end);
        let witness =
            File::options().write(true).create(true).truncate(false).open(folder.join(WITNESS))?;
        // The last process may have died before it had synced or witnessed its last block.
        File::open(folder.join(LOG))?.sync_data()?;
        witness.set_len(write_witness(&witness, &stored, recorded)?)?;
        witness.sync_data()?;
        File::open(folder)?.sync_all()?;
        let file = Birth::of(folder)?;
        // Format 1 does not name its file, but only a copy is younger than its last block.
        if head.file.is_none() && last_time(&database)?.is_some_and(|it| Some(it) < file.time) {
            head.file = Some(Birth::default());
        }
        let leaps = head.identity != identity;
        let unrecorded = [(stored.position.number, stored.blocks.end)].into();
        let (held_until, awaits_fold) = (0, false);
        Ok(Self {
            database,
            file,
            witness,
            recorded,
            unrecorded,
            head,
            stored,
            held_until,
            leaps,
            awaits_fold,
        })
    }

    /// Notes that the map knows the position with this number to be stored.
    pub fn record(&mut self, number: u64) -> Result<()> {
        let before = self.recorded;
        while let Some((_, end)) = self.unrecorded.pop_front_if(|it| it.0 <= number) {
            self.recorded = end;
        }
        // After a power cut that takes this back, consumers only wait for the ledger to learn it again.
        if self.recorded > before {
            write_witness(&self.witness, &self.stored, self.recorded)?;
        }
        Ok(())
    }

    /// Stores the head and a block in one synced step. Old blocks before `folded` go.
    pub fn commit(&mut self, mut block: Block, retention: Retention, folded: u64) -> Result<()> {
        let (step, head) = (self.database.transaction()?, &mut self.head);
        // The original of a copy may have gone on, and given the next numbers to other changes.
        let is_copy = *head.file.get_or_insert(self.file) != self.file;
        if is_copy && !block.follows_gap && !block.pages.is_empty() {
            block.follows_gap = true;
            block.kept = block.kept.map(|kept| Kept { is_unbroken: true, ..kept });
        }
        if block.follows_gap || !block.pages.is_empty() {
            if std::mem::take(&mut self.leaps) || block.follows_gap {
                let leap = (block.time.0 * 1000).saturating_sub(head.blocks.end);
                (head.file, head.skipped) = (Some(self.file), head.skipped.max(leap));
            }
            block.skipped = head.skipped;
            let sealed = seal(&head.blocks.end.to_le_bytes(), &block);
            let mut insert = step.prepare_cached("INSERT INTO blocks VALUES (?, ?, ?)")?;
            insert.execute((head.blocks.end, block.time.0, &sealed))?;
            (head.blocks.end, head.bytes) = (head.blocks.end + 1, head.bytes + sealed.len() as u64);
        }
        while head.blocks.start < folded
            && self.held_until <= head.standing.clock
            && head.bytes + PRUNED_AT_ONCE > self.stored.bytes
        {
            let mut select =
                step.prepare_cached("SELECT time, length(body) FROM blocks WHERE number = ?")?;
            let oldest = select.query_row([head.blocks.start], |row| <(u64, u64)>::try_from(row));
            let (time, bytes) = oldest.context(DAMAGED)?;
            if used_bytes(&step)? <= retention.bytes
                && !retention.is_over(UnixMillis(time), block.time)
            {
                break;
            }
            // No restore can use a damaged one.
            if let Ok(Some((oldest, _))) = read_block(&step, head.blocks.start) {
                let (ids_until, standing) =
                    (oldest.kept(head.standing).ids_until, &mut head.standing);
                if ids_until > standing.clock && oldest.tells_of_ids() {
                    self.held_until = ids_until;
                    break;
                }
                // Without it, a restore cannot tell which keys' ids the gap may hide.
                if oldest.follows_gap {
                    standing.lacks_ids_until = standing.lacks_ids_until.max(ids_until);
                }
            }
            step.prepare_cached("DELETE FROM blocks WHERE number = ?")?
                .execute([head.blocks.start])?;
            (head.blocks.start, head.bytes) =
                (head.blocks.start + 1, head.bytes.saturating_sub(bytes));
        }
        self.awaits_fold = head.blocks.start >= folded && used_bytes(&step)? > retention.bytes;
        if *head != self.stored {
            write_head(&step, head)?;
            step.commit()?;
            write_witness(&self.witness, head, self.recorded)?;
            self.witness.sync_data()?;
            if head.blocks.end > self.stored.blocks.end {
                self.unrecorded.push_back((head.position.number, head.blocks.end));
            }
            self.stored.clone_from(head);
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn fill_disk(&self) {
        self.database.execute_batch("PRAGMA max_page_count = 1").unwrap();
    }
}

#[test]
fn golden() {
    let golden = hotshard_golden::Golden::default().shape::<(Head, Block, Kept, Witness)>();
    (golden.shape::<(crate::values::Head, crate::values::Row)>())
        .bytes("a bundle", &crate::bundles::tests::example())
        .check("ledger-folder");
}
