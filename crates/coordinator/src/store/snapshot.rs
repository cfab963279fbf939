//! The snapshot's file: a checksum, then where in the log it was taken, then the state.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{damaged, encode, open_private, sync_folder};
use crate::raft::Snapshot;

/// An encoded [`hotshard_control::State`].
pub type Image = Arc<[u8]>;

/// The newest snapshot, in memory and on the disk.
pub struct SnapshotFile {
    folder: PathBuf,
    newest: Mutex<Option<Snapshot>>,
    /// One snapshot can be built while another is installed.
    writing: Mutex<()>,
}

impl SnapshotFile {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let newest = match fs::read(folder.join("snapshot")) {
            Ok(bytes) => Some(parse(&bytes)?),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error),
        };
        Ok(Self { folder: folder.to_owned(), newest: Mutex::new(newest), writing: Mutex::new(()) })
    }

    pub fn newest(&self) -> Option<Snapshot> {
        self.newest.lock().clone()
    }

    /// Replaces the file, unless it holds a newer snapshot. It blocks until the disk has it.
    pub fn save(&self, snapshot: &Snapshot) -> io::Result<()> {
        let _only_writer = self.writing.lock();
        if self.newest().is_some_and(|had| had.meta.last_log_id > snapshot.meta.last_log_id) {
            return Ok(());
        }
        let body = [&encode(&snapshot.meta)[..], &snapshot.snapshot].concat();
        let draft = self.folder.join("snapshot.new");
        let mut file = open_private(&draft)?;
        file.set_len(0)?;
        file.write_all(&xxh3_64(&body).to_le_bytes())?;
        file.write_all(&body)?;
        file.sync_all()?;
        fs::rename(draft, self.folder.join("snapshot"))?;
        sync_folder(&self.folder)?;
        *self.newest.lock() = Some(snapshot.clone());
        Ok(())
    }
}

pub fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_file(folder.join("snapshot")) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => sync_folder(folder),
    }
}

fn parse(bytes: &[u8]) -> io::Result<Snapshot> {
    match bytes.split_first_chunk() {
        Some((sum, body)) if u64::from_le_bytes(*sum) == xxh3_64(body) => {
            let (meta, image) = postcard::take_from_bytes(body).map_err(damaged)?;
            Ok(Snapshot { meta, snapshot: image.into() })
        }
        _ => Err(damaged("the snapshot's checksum is wrong")),
    }
}
