use std::fs;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::type_config::alias::CommittedLeaderIdOf;
use openraft::{EntryPayload, RaftSnapshotBuilder, StorageError};
use tempfile::TempDir;

use super::disk::{Change, Disk};
use super::*;
use crate::raft::{Entry, LogId, Types, Vote};

fn open_in(folder: &TempDir) -> io::Result<(Log, Machine, mpsc::Receiver<Event>)> {
    let (desk, events) = mpsc::channel(1024);
    let (log, machine) = open(folder.path(), 0, 3, desk, &Monitor::default())?;
    Ok((log, machine, events))
}

fn id(term: u64, index: u64) -> LogId {
    LogId::new(CommittedLeaderIdOf::<Types>::new(term), index)
}

fn blanks(term: u64, indexes: std::ops::Range<u64>) -> Vec<Entry> {
    indexes.map(|index| Entry { log_id: id(term, index), payload: EntryPayload::Blank }).collect()
}

struct Fresh;

impl StoreBuilder<Types, Log, Machine, (TempDir, mpsc::Receiver<Event>)> for Fresh {
    async fn build(
        &self,
    ) -> Result<((TempDir, mpsc::Receiver<Event>), Log, Machine), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let (mut log, machine, events) = open_in(&folder).unwrap();
        // The suite starts from a log without the first entry.
        log.truncate_after(None).await.unwrap();
        Ok(((folder, events), log, machine))
    }
}

#[tokio::test]
async fn openraft_accepts_the_store() {
    Suite::test_all(Fresh).await.unwrap();
}

/// Entries 4 to 6 of term 1 and 7 to 8 of term 2, after a snapshot at 5.
async fn used_folder() -> TempDir {
    let folder = TempDir::new().unwrap();
    let (mut log, mut machine, _events) = open_in(&folder).unwrap();
    log.blocking_append(blanks(1, 1..10)).await.unwrap();
    let applied = blanks(1, 1..6).into_iter().map(|entry| Ok((entry, None)));
    machine.apply(futures_util::stream::iter(applied)).await.unwrap();
    machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    log.purge(id(1, 3)).await.unwrap();
    log.truncate_after(Some(id(1, 6))).await.unwrap();
    log.save_vote(&Vote::new(2, 1)).await.unwrap();
    log.blocking_append(blanks(2, 7..9)).await.unwrap();
    folder
}

#[tokio::test]
async fn every_change_is_there_after_reopening() {
    let (mut log, machine, _events) = open_in(&used_folder().await).unwrap();
    let state = log.get_log_state().await.unwrap();
    assert_eq!((state.last_purged_log_id, state.last_log_id), (Some(id(1, 3)), Some(id(2, 8))));
    assert_eq!((log.entry_count(), log.vote()), (5, Some(Vote::new(2, 1))));
    assert_eq!(machine.applied(), Some(id(1, 5)));
}

#[tokio::test]
async fn a_damaged_folder_is_refused_and_left_alone() {
    type Damage = fn(&mut Vec<u8>);
    let cases: [(&str, Damage); 4] = [
        ("snapshot", |bytes| *bytes.last_mut().unwrap() ^= 1),
        ("snapshot", Vec::clear),
        ("log.redb", |bytes| bytes.fill(7)),
        ("log.redb", |bytes| bytes.truncate(5000)),
    ];
    for (name, damage) in cases {
        let folder = used_folder().await;
        let path = folder.path().join(name);
        let mut bytes = fs::read(&path).unwrap();
        damage(&mut bytes);
        fs::write(&path, &bytes).unwrap();
        let error = open_in(&folder).err().unwrap();
        assert!(error.to_string().contains("damaged"), "{name}: {error}");
        assert!(fs::read(&path).unwrap() == bytes, "{name} was changed");
    }
}

#[tokio::test]
async fn a_missing_snapshot_is_noticed() {
    let folder = used_folder().await;
    fs::remove_file(folder.path().join("snapshot")).unwrap();
    assert!(open_in(&folder).err().unwrap().to_string().contains("damaged"));
}

#[test]
fn another_format_is_refused() {
    let folder = TempDir::new().unwrap();
    let (disk, _) = Disk::open(folder.path(), 0, 3).unwrap();
    disk.write([Change::Vote(Vote::new(1, 0))].iter()).unwrap();
    drop(disk);
    let database = redb::Database::open(folder.path().join("log.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    let values = redb::TableDefinition::<&str, &[u8]>::new("values");
    transaction.open_table(values).unwrap().insert("format", &*encode(&(9u16, 1u16))).unwrap();
    transaction.commit().unwrap();
    drop(database);
    assert!(open_in(&folder).err().unwrap().to_string().contains("it has format 9.1"));
}

/// No coordinator is run on these, since one would claim whatever listens at its servers' addresses.
fn copy_of(name: &str) -> TempDir {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name);
    let folder = TempDir::new().unwrap();
    for name in ["log.redb", "snapshot"] {
        fs::copy(fixture.join(name), folder.path().join(name)).unwrap();
    }
    folder
}

fn open_alone(folder: &TempDir) -> io::Result<(Log, Machine)> {
    open(folder.path(), 0, 1, mpsc::channel(1024).0, &Monitor::default())
}

#[test]
fn a_folder_that_the_bridge_has_finalized_opens() {
    let (log, machine) = open_alone(&copy_of("finalized")).unwrap();
    let map = machine.state().map();
    assert_eq!((map.servers.len(), map.shards.len()), (2, 4));
    assert_eq!((map.settings.cluster, machine.applied()), (log.notes().cluster, log.last()));
    assert!(!log.notes().lineup.claims.is_empty());
}

#[test]
fn any_other_earlier_folder_is_refused_untouched_with_the_step_to_take() {
    for name in ["folder-1.2", "folder-1.3", "folder-1.4", "folder-1.5", "undone"] {
        let folder = copy_of(name);
        let bytes = || ["log.redb", "snapshot"].map(|it| fs::read(folder.path().join(it)).unwrap());
        let (before, error) = (bytes(), open_alone(&folder).err().unwrap());
        assert!(error.to_string().contains("hotshard-0.5.1 upgrade --finalize"), "{name}: {error}");
        assert!(bytes() == before, "{name} was changed");
    }
}

#[tokio::test]
async fn a_vote_is_stored_at_once_and_its_win_with_the_next_entry() {
    let (folder, monitor) = (TempDir::new().unwrap(), Monitor::default());
    let (desk, _events) = mpsc::channel(1024);
    let (mut log, machine) = open(folder.path(), 0, 3, desk, &monitor).unwrap();
    log.save_vote(&Vote::new(2, 1)).await.unwrap();
    assert_eq!(log.stored().term, 2);
    log.save_vote(&Vote::new_committed(2, 1)).await.unwrap();
    log.blocking_append(blanks(2, 1..2)).await.unwrap();
    drop((log, machine));
    let (log, ..) = open_in(&folder).unwrap();
    assert_eq!((monitor.counters().syncs, log.vote()), (2, Some(Vote::new_committed(2, 1))));
}

#[test]
fn golden() {
    (hotshard_golden::Golden::default().shape::<hotshard_control::State>())
        .shape::<(super::format::Format, super::Notes, crate::lineup::Lineup)>()
        .shape::<(Entry, Vote, crate::raft::SnapshotMeta)>()
        .check("coordinator-folder");
}
