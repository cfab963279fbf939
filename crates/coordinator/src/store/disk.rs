//! The log's file. It is read once, when the process starts.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use hotshard_control::State;
use openraft::EntryPayload;
use redb::backends::InMemoryBackend;
use redb::{Database, DatabaseError, ReadableTable, StorageBackend, Table, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::format::Format;
use super::snapshot::SnapshotFile;
use super::{damaged, decode, encode, open_private, sync_folder};
use crate::lineup::Lineup;
use crate::raft::{Entry, LogId, Vote, first_entry};

const CACHE_BYTES: usize = 1 << 20;

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const VALUES: TableDefinition<&str, &[u8]> = TableDefinition::new("values");

/// What a coordinator keeps beside Raft's own data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// The cluster's id, or zero before it is known.
    pub cluster: u64,
    /// The floor of the last start, which vouching for the folder does not lift.
    pub floor: Option<LogId>,
    /// It has a value of its own in the file.
    #[serde(skip)]
    pub lineup: Lineup,
}

/// All that the file holds.
#[derive(Default)]
pub struct Contents {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    pub notes: Arc<Notes>,
}

impl Contents {
    pub fn last(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }
}

pub enum Change {
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    Vote(Vote),
    /// The stored vote again, now that its candidate has won. It is worth no sync of its own.
    Won(Vote),
    Notes(Arc<Notes>),
    /// Gives the folder this release's format.
    Raise,
}

pub struct Disk(Database);

impl Disk {
    pub fn open(folder: &Path, id: u64, voters: u8) -> io::Result<(Self, Contents)> {
        let path = folder.join("log.redb");
        // Opening the file would change its bytes. What the copy fails to show is found below.
        if let Ok(copy) = Self::copy_of(&path)
            && let Ok(checked) =
                copy.transact(|entries, values| Ok(check_format(folder, entries, values)))
        {
            checked?;
        }
        open_private(&path)?;
        let opened = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create(path);
        let disk = Self(opened.map_err(|error| match error {
            DatabaseError::DatabaseAlreadyOpen => io::Error::other("another process is using it"),
            other => from_redb(other),
        })?);
        sync_folder(folder)?;
        let contents = disk.transact(|entries, values| {
            if values.get("format").map_err(from_redb)?.is_none() {
                put(values, "format", &Format::LATEST)?;
                put(values, "owner", &(id, voters))?;
                apply(&Change::Append(vec![first_entry(voters)]), entries, values)?;
            }
            check_format(folder, entries, values)?;
            check_owner(values, id, voters)?;
            read(entries, values)
        })?;
        Ok((disk, contents))
    }

    fn copy_of(path: &Path) -> io::Result<Self> {
        let (bytes, memory) = (std::fs::read(path)?, InMemoryBackend::new());
        memory.set_len(bytes.len() as u64)?;
        memory.write(0, &bytes)?;
        Database::builder().create_with_backend(memory).map(Self).map_err(from_redb)
    }

    /// Empties the log, and keeps only what it knows of its cluster and the other coordinators.
    pub fn clear(&self, voters: u8, mut notes: Notes) -> io::Result<Contents> {
        (notes.floor, notes.lineup.log_is_void) = (None, false);
        notes.lineup.pool = Default::default();
        self.transact(|entries, values| {
            for name in ["vote", "purged"] {
                values.remove(name).map_err(from_redb)?;
            }
            let first = Change::Append(vec![first_entry(voters)]);
            for change in [Change::Truncate(0), first, Change::Notes(notes.into())] {
                apply(&change, entries, values)?;
            }
            read(entries, values)
        })
    }

    /// Makes all of the changes or none, and returns when they would survive a power loss.
    pub fn write<'a>(&self, mut changes: impl Iterator<Item = &'a Change>) -> io::Result<()> {
        self.transact(|entries, values| changes.try_for_each(|each| apply(each, entries, values)))
    }

    fn transact<T>(
        &self,
        work: impl FnOnce(&mut Entries, &mut Values) -> io::Result<T>,
    ) -> io::Result<T> {
        let transaction = self.0.begin_write().map_err(from_redb)?;
        let result = work(
            &mut transaction.open_table(ENTRIES).map_err(from_redb)?,
            &mut transaction.open_table(VALUES).map_err(from_redb)?,
        )?;
        transaction.commit().map_err(from_redb)?;
        Ok(result)
    }
}

type Entries<'a> = Table<'a, u64, &'static [u8]>;
type Values<'a> = Table<'a, &'static str, &'static [u8]>;

fn check_format(folder: &Path, entries: &Entries, values: &Values) -> io::Result<()> {
    let Some(format) = get::<Format>(values, "format")? else { return Ok(()) };
    format.check(|| {
        let is_bare = |it: Entry| !matches!(it.payload, EntryPayload::Normal(_));
        for row in entries.iter().map_err(from_redb)? {
            if !decode(row.map_err(from_redb)?.1.value()).is_ok_and(is_bare) {
                return Ok(false);
            }
        }
        Ok(SnapshotFile::open(folder)?.newest().is_some_and(|it| State::is_bridged(&it.snapshot)))
    })
}

fn check_owner(values: &Values, id: u64, voters: u8) -> io::Result<()> {
    let (owner, of): (u64, u8) = get(values, "owner")?.unwrap_or_default();
    if (owner, of) != (id, voters) {
        return Err(io::Error::other(format!(
            "it belongs to coordinator {owner} of {of}, and this is coordinator {id} of {voters}"
        )));
    }
    Ok(())
}

fn read(entries: &Entries, values: &Values) -> io::Result<Contents> {
    let lineup = get(values, "lineup")?.unwrap_or_default();
    let mut contents = Contents {
        vote: get(values, "vote")?,
        purged: get(values, "purged")?,
        notes: Notes { lineup, ..get(values, "notes")?.unwrap_or_default() }.into(),
        entries: BTreeMap::new(),
    };
    for row in entries.iter().map_err(from_redb)? {
        let (index, entry) = row.map_err(from_redb)?;
        contents.entries.insert(index.value(), decode(entry.value())?);
    }
    Ok(contents)
}

fn apply(change: &Change, entries: &mut Entries, values: &mut Values) -> io::Result<()> {
    match change {
        Change::Append(new) => new.iter().try_for_each(|entry| {
            entries.insert(entry.log_id.index, &*encode(entry)).map(drop).map_err(from_redb)
        }),
        Change::Truncate(from) => entries.retain_in(*from.., |_, _| false).map_err(from_redb),
        Change::Purge(last) => {
            entries.retain_in(..=last.index, |_, _| false).map_err(from_redb)?;
            put(values, "purged", last)
        }
        Change::Vote(vote) | Change::Won(vote) => put(values, "vote", vote),
        Change::Raise => put(values, "format", &Format::LATEST),
        Change::Notes(notes) => {
            put(values, "notes", &**notes)?;
            put(values, "lineup", &notes.lineup)
        }
    }
}

fn get<T: DeserializeOwned>(values: &Values, name: &str) -> io::Result<Option<T>> {
    values.get(name).map_err(from_redb)?.map(|bytes| decode(bytes.value())).transpose()
}

fn put(values: &mut Values, name: &str, value: &impl Serialize) -> io::Result<()> {
    values.insert(name, &*encode(value)).map(drop).map_err(from_redb)
}

fn from_redb(error: impl Into<redb::Error>) -> io::Error {
    match error.into() {
        redb::Error::Corrupted(what) => damaged(what),
        redb::Error::Io(error) if error.kind() == io::ErrorKind::InvalidData => damaged(error),
        redb::Error::Io(error) => error,
        other => io::Error::other(other),
    }
}
