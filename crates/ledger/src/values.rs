//! `values.db`: what each key held once the blocks up to some number were folded in.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use hotshard_client::{Kind, UnixMillis};
use hotshard_control::{Era, Status};
use hotshard_format::feed::{Group, Held};
use hotshard_format::ids::MapVersion;
use rusqlite::{Connection, Statement};
use serde::{Deserialize, Serialize};

use crate::Selection;
use crate::database::{self, DAMAGED, checksum_of, read_head, seal, unseal, write_head};
use crate::feed::{self, Blocks, Retention};
use crate::sorter::Found;

const FILE: &str = "values.db";
const LOG: &str = "values.db-wal";
/// The index of the log, which also has the readers' locks.
const INDEX: &str = "values.db-shm";
const TABLE: &str = "rows (key BLOB PRIMARY KEY, body BLOB) WITHOUT ROWID";
const SEEK: &str = "SELECT key, body FROM rows WHERE key >= ? ORDER BY key LIMIT 1";
/// About the most memory that one fold takes.
const FOLD_BYTES: usize = 256 << 20;
/// No more is added to the log once a reader holds this much of it.
const MOST_HELD: u64 = 32 << 20;

/// When a key was last known to hold what its row says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub cluster: u64,
    pub version: MapVersion,
}

impl Stamp {
    /// That of a value which the cluster lost and did not get back. No cluster has this id.
    pub const GIVEN_UP: Self = Self { cluster: 0, version: MapVersion(0) };

    pub fn has_reached(self, other: Self) -> bool {
        self.cluster == other.cluster && self.version >= other.version
    }
}

/// The era that a cluster is in. A key that is absent there was deleted if its row is of this era.
/// Otherwise it may have been lost.
#[derive(Clone, Copy, Debug)]
pub struct Present(Era, MapVersion);

impl Present {
    /// There is none while data is lost.
    pub fn of(status: &Status) -> Option<Self> {
        status.era.filter(|_| status.leading).map(|era| Self(era, status.era_began))
    }

    pub(crate) fn has(self, stamp: Stamp) -> bool {
        stamp.version >= self.1 && Era::new(stamp.cluster, self.1) == self.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    pub kind: Kind,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    pub expires: Option<UnixMillis>,
}

impl Value {
    /// It reuses the memory of the `old` one, since a busy key changes many times in one fold.
    pub(crate) fn over(old: Option<Self>, Held { kind, value, expires }: Held<'_>) -> Self {
        let mut bytes = old.map(|old| old.bytes).unwrap_or_default();
        value.clone_into(&mut bytes);
        Self { kind, bytes, expires }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub stamp: Stamp,
    pub time: UnixMillis,
    /// `None` if the key was deleted.
    pub value: Option<Value>,
    // Release 0.5.0 appended a field, which is ignored. So a further one needs a new format.
}

impl Row {
    /// Whether a scan that began then has yet to say what became of the key.
    pub fn is_unfound(&self, scan: Stamp) -> bool {
        !self.stamp.has_reached(scan) && self.stamp != Stamp::GIVEN_UP
    }

    /// About what it takes in a hash table.
    fn room(&self) -> usize {
        2 * size_of::<Self>() + self.value.as_ref().map_or(0, |it| it.bytes.capacity())
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Head {
    identity: u64,
    /// The first block that is not folded.
    pub folded: u64,
    /// When the last scan that came to its end began.
    pub scanned: Stamp,
    pub scans: u64,
    /// The sum of the rows' checksums, by which a missing or an old row is noticed.
    sum: u64,
}

pub struct Values {
    database: Connection,
    pub head: Head,
    pub folder: PathBuf,
    /// The inode of the [`INDEX`] that it uses.
    index: Option<u64>,
}

/// A range of keys that have no rows, which spares new keys a search each while they come in order.
#[derive(Default)]
struct Vacancy {
    after: Option<Vec<u8>>,
    /// `None` if no row follows.
    before: Option<Vec<u8>>,
}

impl Vacancy {
    /// The body of the key's row, which the caller may then change.
    fn find(&mut self, key: &[u8], seek: &mut Statement<'_>) -> Result<Option<Vec<u8>>> {
        if let Some(after) = self.after.as_mut().filter(|after| ***after < *key)
            && self.before.as_deref().is_none_or(|before| key < before)
        {
            key.clone_into(after);
            return Ok(None);
        }
        let mut rows = seek.query([key])?;
        let row = rows.next()?;
        if let Some(row) = row
            && row.get_ref(0)?.as_blob()? == key
        {
            self.after = None;
            return Ok(Some(row.get(1)?));
        }
        (self.after, self.before) = (Some(key.into()), row.map(|row| row.get(0)).transpose()?);
        Ok(None)
    }
}

fn index_of(folder: &Path) -> Option<u64> {
    fs::metadata(folder.join(INDEX)).ok().map(|it| it.ino())
}

impl Values {
    pub fn create(folder: &Path, feed: &impl Blocks) -> Result<Self> {
        let feed = feed.head()?;
        let first = Head { identity: feed.identity, ..Head::default() };
        Self::of(folder, database::create(&folder.join(FILE), TABLE, &first)?, &feed)
    }

    /// Goes on from an earlier block, after an operator has given up the later ones.
    pub fn rewind(&mut self, end: u64) -> Result<()> {
        self.head.folded = end;
        self.edit([], |_, _: ()| None)
    }

    pub fn is_empty(&self) -> bool {
        self.head.sum == 0
    }

    /// Whether a value is older than the last scan, and yet not given up.
    pub fn has_leftovers(&self, selection: &Selection) -> Result<bool> {
        let mut has_any = false;
        if self.head.scans > 0 {
            self.each(|key, row| {
                has_any |=
                    row.value.is_some() && row.is_unfound(self.head.scanned) && selection.has(key);
                Ok(())
            })?;
        }
        Ok(has_any)
    }

    /// Opens the values as they are now, whatever the ledger does later.
    pub fn snapshot(folder: &Path, feed: &impl Blocks) -> Result<Self> {
        let database = database::open(&folder.join(FILE))?;
        database.execute_batch("BEGIN")?;
        Self::of(folder, database, &feed.head()?)
    }

    fn of(folder: &Path, database: Connection, feed: &feed::Head) -> Result<Self> {
        let head: Head = read_head(&database)?;
        ensure!(head.identity == feed.identity, "{DAMAGED}: {FILE} does not belong to its feed");
        ensure!(head.scans >= feed.scans, "{DAMAGED}: {FILE} lacks what a scan had found");
        Ok(Self { database, head, folder: folder.into(), index: index_of(folder) })
    }

    /// Whether a [snapshot](Self::snapshot) keeps the log from being reused, and that has grown long.
    pub fn is_held(&self) -> Result<bool> {
        if fs::metadata(self.folder.join(LOG))?.len() <= MOST_HELD {
            return Ok(false);
        }
        let left = |row: &rusqlite::Row<'_>| Ok(row.get::<_, i64>(1)? - row.get::<_, i64>(2)?);
        Ok(self.database.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], left)? > 0)
    }

    /// Goes on with a new index, in which no snapshot has a lock. Those then fail their checksums.
    pub fn abandon_snapshots(self, feed: &impl Blocks) -> Result<Self> {
        drop(self.database);
        fs::remove_file(self.folder.join(INDEX))?;
        Self::create(&self.folder, feed)
    }

    /// The rows that the unfolded blocks give, until they take `most` bytes, and the block after those.
    pub fn unfolded(
        &self,
        feed: &impl Blocks,
        most: usize,
    ) -> Result<(HashMap<Vec<u8>, Row>, u64)> {
        let (mut rows, mut bytes, mut next) =
            (HashMap::<Vec<u8>, Row>::default(), 0, self.head.folded);
        let blocks = feed.head()?.blocks;
        while next < blocks.end && bytes < most {
            let lacking = || format!("{FILE} needs block {next}, which is not kept any more");
            let (block, _) = feed.block(next)?.with_context(lacking)?;
            for page in &block.pages {
                let stamp = Stamp { cluster: block.cluster, version: page.version };
                for (group, _) in Group::all_in(&page.groups).filter(|(it, _)| it.is_decisive()) {
                    match rows.get_mut(group.key) {
                        Some(row) => {
                            bytes -= row.room();
                            (row.stamp, row.time) = (stamp, page.time);
                            row.value = group.left.map(|held| Value::over(row.value.take(), held));
                            bytes += row.room();
                        }
                        None => {
                            let value = group.left.map(|held| Value::over(None, held));
                            let row = Row { stamp, time: page.time, value };
                            bytes += group.key.len() + row.room();
                            rows.insert(group.key.into(), row);
                        }
                    }
                }
            }
            next += 1;
        }
        Ok((rows, next))
    }

    /// Folds in all blocks that there are now.
    pub fn fold(&mut self, feed: &impl Blocks) -> Result<()> {
        let blocks = feed.head()?.blocks;
        while self.head.folded < blocks.end {
            let rows;
            (rows, self.head.folded) = self.unfolded(feed, FOLD_BYTES)?;
            self.edit(rows, |_, row| Some(row))?;
        }
        Ok(())
    }

    /// Takes in what a scan has found. The feed has the last word on a key that it has named `since` its gap.
    pub fn merge(
        &mut self,
        found: Vec<Found>,
        since: Stamp,
        (stamp, time): (Stamp, UnixMillis),
    ) -> Result<()> {
        let found = found.into_iter().map(|Found { key, value }| (key, value));
        self.edit(found, |old, value| match old.filter(|old| old.stamp.has_reached(since)) {
            Some(old) if old.stamp.has_reached(stamp) => Some(old),
            Some(old) => Some(Row { stamp, ..old }),
            None => Some(Row { stamp, time, value: Some(value) }),
        })
    }

    /// Forgets the keys that have been deleted for longer than the retention, and checks all rows. A scan that is
    /// under way may have found a key before its delete, so those `since` its gap stay.
    pub fn purge(
        &mut self,
        retention: Retention,
        now: UnixMillis,
        since: Option<Stamp>,
    ) -> Result<()> {
        let mut old = Vec::new();
        self.each(|key, row| {
            let is_old = row.value.is_none() && retention.is_over(row.time, now);
            let is_needed = since.is_some_and(|it| row.stamp.has_reached(it));
            old.extend((is_old && !is_needed).then(|| (key.to_vec(), ())));
            Ok(())
        })?;
        self.edit(old, |_, ()| None)
    }

    /// Replaces or removes the rows of some keys, and stores the head, in one step.
    pub fn edit<T>(
        &mut self,
        keys: impl IntoIterator<Item = (Vec<u8>, T)>,
        change: impl Fn(Option<Row>, T) -> Option<Row>,
    ) -> Result<()> {
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let edit = || -> Result<()> {
            let step = self.database.unchecked_transaction()?;
            let mut seek = self.database.prepare_cached(SEEK)?;
            let mut vacant = Vacancy::default();
            let mut replace = self.database.prepare_cached("REPLACE INTO rows VALUES (?, ?)")?;
            let mut delete = self.database.prepare_cached("DELETE FROM rows WHERE key = ?")?;
            for (key, given) in keys {
                let old = vacant.find(&key, &mut seek)?;
                let row: Option<Row> = old.as_ref().map(|old| unseal(&key, old)).transpose()?;
                let new = change(row, given).map(|it| seal(&key, &it));
                let [less, more] = [&old, &new].map(|it| it.as_deref().map_or(0, checksum_of));
                self.head.sum = self.head.sum.wrapping_sub(less).wrapping_add(more);
                new.map_or_else(|| delete.execute([&key]), |new| replace.execute([&key, &new]))?;
            }
            write_head(&step, &self.head)?;
            Ok(step.commit()?)
        };
        edit().with_context(|| format!("cannot write {FILE}"))
    }

    /// Shows every row. Only at the end is it known that they were all there.
    pub fn each(&self, visit: impl FnMut(&[u8], Row) -> Result<()>) -> Result<()> {
        let result = self.read_rows(visit);
        ensure!(
            result.is_ok() || self.index == index_of(&self.folder),
            "this stood still for so long that the ledger has had to overwrite what it was reading"
        );
        result
    }

    fn read_rows(&self, mut visit: impl FnMut(&[u8], Row) -> Result<()>) -> Result<()> {
        let mut select = self.database.prepare("SELECT key, body FROM rows").context(DAMAGED)?;
        let (mut rows, mut sum) = (select.query([])?, 0u64);
        while let Some(row) = rows.next().context(DAMAGED)? {
            let blob = |column| row.get_ref(column)?.as_blob().context(DAMAGED);
            let (key, sealed) = (blob(0)?, blob(1)?);
            sum = sum.wrapping_add(checksum_of(sealed));
            visit(key, unseal(key, sealed)?)?;
        }
        ensure!(sum == self.head.sum, "{DAMAGED}: {FILE} lacks some rows");
        Ok(())
    }
}
