//! `values.db`: what each key held once the blocks up to some number were folded in.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use hotshard_client::{Kind, UnixMillis};
use hotshard_control::{Era, Status};
use hotshard_format::encoding::append;
use hotshard_format::feed::{Group, Held};
use hotshard_format::ids::MapVersion;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::Selection;
use crate::bundles::{self, TABLE};
use crate::database::{self, DAMAGED, read_head, write_head};
use crate::feed::{self, Blocks, Retention};
use crate::latest::Latest;
use crate::sorter::Found;

const FILE: &str = "values.db";
const LOG: &str = "values.db-wal";
/// The index of the log, which also has the readers' locks.
const INDEX: &str = "values.db-shm";
/// The most changes that are folded in one step. That takes up to twice as much memory.
const FOLD_BYTES: usize = 128 << 20;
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
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Head {
    identity: u64,
    /// The first block that is not folded.
    pub folded: u64,
    /// When the last scan that came to its end began.
    pub scanned: Stamp,
    pub scans: u64,
    /// The sum of the bundles' checksums, by which a missing or an old row is noticed.
    sum: u64,
}

pub struct Values {
    database: Connection,
    pub head: Head,
    pub folder: PathBuf,
    /// The inode of the [`INDEX`] that it uses.
    index: Option<u64>,
}

/// Shows the keys that a block decides, in its order, each with what is encoded as its [`Row`] is.
fn changes_in(
    feed: &impl Blocks,
    number: u64,
    mut visit: impl FnMut(&[u8], (Stamp, UnixMillis, Option<Held<'_>>)),
) -> Result<()> {
    let lacking = || format!("{FILE} needs block {number}, which is not kept any more");
    let (block, _) = feed.block(number)?.with_context(lacking)?;
    for page in &block.pages {
        let stamp = Stamp { cluster: block.cluster, version: page.version };
        for (group, _) in Group::all_in(&page.groups).filter(|(it, _)| it.is_decisive()) {
            visit(group.key, (stamp, page.time, group.left));
        }
    }
    Ok(())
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

    /// The rows that the unfolded blocks give, and the block after those.
    pub fn unfolded(&self, feed: &impl Blocks) -> Result<(HashMap<Vec<u8>, Row>, u64)> {
        let (mut rows, end) = (HashMap::default(), feed.head()?.blocks.end);
        for number in self.head.folded..end {
            changes_in(feed, number, |key, (stamp, time, left)| {
                let value = left.map(|Held { kind, value, expires }| Value {
                    kind,
                    bytes: value.into(),
                    expires,
                });
                rows.insert(key.into(), Row { stamp, time, value });
            })?;
        }
        Ok((rows, end.max(self.head.folded)))
    }

    /// Folds in all blocks that there are now.
    pub fn fold(&mut self, feed: &impl Blocks) -> Result<()> {
        let end = feed.head()?.blocks.end;
        while self.head.folded < end {
            let (mut latest, mut next) = (Latest::default(), self.head.folded);
            while next < end && latest.bytes() < FOLD_BYTES {
                changes_in(feed, next, |key, row| latest.add(key, &row))?;
                next += 1;
            }
            self.head.folded = next;
            self.edit_encoded(latest.sorted(), |_, row, new| {
                new.extend_from_slice(row);
                Ok(())
            })?;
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
        self.edit_encoded(keys.into_iter(), |old, given, new| {
            let old = old.map(postcard::from_bytes).transpose().context(DAMAGED)?;
            change(old, given).inspect(|row| append(row, new));
            Ok(())
        })
    }

    /// The same for keys that are in order, and rows that stay encoded.
    fn edit_encoded<T>(
        &mut self,
        keys: impl Iterator<Item = (impl AsRef<[u8]>, T)>,
        change: impl FnMut(Option<&[u8]>, T, &mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let edit = || -> Result<()> {
            let step = self.database.unchecked_transaction()?;
            bundles::edit(&step, &mut self.head.sum, keys, change)?;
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
        let sum = bundles::each(&self.database, |(key, row)| {
            visit(key, postcard::from_bytes(row).context(DAMAGED)?)
        })?;
        ensure!(sum == self.head.sum, "{DAMAGED}: {FILE} lacks some rows");
        Ok(())
    }
}
