//! A coordinator's folder: `log.redb` holds the log and a few single values, and `snapshot` holds
//! the state at some entry. The snapshot has its own file so that writing it delays no commit.

mod disk;
mod format;
mod log;
mod machine;
mod snapshot;
#[cfg(test)]
mod tests;

use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::{fs, io};

pub use disk::Notes;
pub use log::Log;
pub use machine::Machine;
pub use snapshot::Image;
use tokio::sync::mpsc;

use crate::Monitor;
use crate::desk::Event;

/// Opens the folder of coordinator `id` of `voters`, or creates it. No other process can open it
/// until the [`Log`] and all its clones are dropped.
pub fn open(
    folder: &Path,
    id: u64,
    voters: u8,
    desk: mpsc::Sender<Event>,
    monitor: &Monitor,
) -> io::Result<(Log, Machine)> {
    create_private(folder)?;
    let (disk, mut contents) = disk::Disk::open(folder, id, voters)?;
    if contents.notes.lineup.log_is_void {
        snapshot::remove(folder)?;
        contents = disk.clear(voters, Notes::clone(&contents.notes))?;
    }
    let file = snapshot::SnapshotFile::open(folder)?;
    if file.newest().and_then(|snapshot| snapshot.meta.last_log_id) < contents.purged {
        return Err(damaged("the snapshot is older than the start of the log"));
    }
    let log = Log::start(disk, contents, monitor.clone())?;
    let machine = Machine::load(file, log.clone(), desk, monitor.clone())?;
    Ok((log, machine))
}

/// The folder holds the seed of the pool's checksums, so only its owner may read it, whoever made it.
fn create_private(folder: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    // One that was only lent to this user, such as a mounted volume, keeps its mode.
    match fs::set_permissions(folder, fs::Permissions::from_mode(0o700)) {
        Err(error) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
        _ => {}
    }
    // A parent that cannot be read was not made here.
    match sync_folder(&folder.join("..")) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        synced => synced,
    }
}

/// Opens or creates a file in the folder that only its owner may read.
fn open_private(path: &Path) -> io::Result<fs::File> {
    let mut options = fs::File::options();
    let file =
        options.read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.set_permissions(fs::Permissions::from_mode(0o600))?;
    Ok(file)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

fn damaged(what: impl std::fmt::Display) -> io::Error {
    let advice = "move it aside and start again, and the other coordinators will fill a new one";
    io::Error::new(io::ErrorKind::InvalidData, format!("it is damaged ({what}); {advice}"))
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("encoding into memory cannot fail")
}

fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(damaged)
}
