//! Takes a folder for a new cluster.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rand::distr::{Alphanumeric, SampleString};

use crate::error::{During, Error};
use crate::manifest::{self, Manifest, Role};
use crate::spec::COORDINATORS;

/// Locked while a cluster runs. Afterwards it shows that the files beside it are a cluster's.
const LOCK: &str = "cluster.lock";
pub(crate) const SECRET: &str = "cluster.secret";
pub(crate) const ADMIN_SECRET: &str = "cluster.admin-secret";
pub(crate) const PASSWORD: &str = "cluster.password";

/// A folder that no other cluster can take while this exists.
pub(crate) struct Folder {
    _lock: File,
    /// An earlier cluster's state was found and removed.
    pub reused: bool,
}

impl Folder {
    /// Locks `dir` and removes an earlier cluster's map, which points into memory that is gone.
    pub fn take(dir: &Path) -> Result<Self, Error> {
        let action = format!("prepare {}", dir.display());
        fs::create_dir_all(dir).during(&action)?;
        let state = (0..COORDINATORS).map(|index| format!("{}-{index}", Role::Coordinator));
        let state =
            state.chain([manifest::FILE, SECRET, ADMIN_SECRET, PASSWORD].map(str::to_owned));
        let state: Vec<_> = state.map(|name| dir.join(name)).filter(|path| path.exists()).collect();
        if let Some(path) = state.first().filter(|_| !dir.join(LOCK).exists()) {
            return Err(Error::Foreign(path.clone()));
        }
        let lock = File::create(dir.join(LOCK)).during(&action)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::FolderBusy(dir.to_owned())),
            locked => locked.during(&action)?,
        }
        if Manifest::read(dir).is_ok_and(|earlier| still_runs(&earlier)) {
            return Err(Error::FolderBusy(dir.to_owned()));
        }
        for path in &state {
            let removed =
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
            removed.during(&action)?;
        }
        Ok(Self { _lock: lock, reused: !state.is_empty() })
    }
}

/// Whether someone started a coordinator again from its command. It holds no lock, and has a new pid.
fn still_runs(earlier: &Manifest) -> bool {
    let commands: Vec<_> =
        earlier.of(Role::Coordinator).map(|process| process.command.join("\0") + "\0").collect();
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let mut lines = processes.filter_map(|it| fs::read_to_string(it.path().join("cmdline")).ok());
    lines.any(|line| commands.contains(&line))
}

/// Writes a random secret that only this user can read.
pub(crate) fn write_secret(path: PathBuf) -> Result<PathBuf, Error> {
    let write = || -> io::Result<()> {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        file.write_all(Alphanumeric.sample_string(&mut rand::rng(), 48).as_bytes())
    };
    write().during(format!("write {}", path.display()))?;
    Ok(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_serves_one_cluster_at_a_time_and_keeps_other_files() {
        let dir = tempfile::tempdir().unwrap();
        let first = Folder::take(dir.path()).unwrap();
        fs::create_dir(dir.path().join("coordinator-1")).unwrap();
        fs::write(dir.path().join("notes"), "mine").unwrap();
        assert!(matches!(Folder::take(dir.path()), Err(Error::FolderBusy(_))));
        assert!(dir.path().join("coordinator-1").exists());

        drop(first);
        assert!(Folder::take(dir.path()).unwrap().reused);
        assert!(!dir.path().join("coordinator-1").exists());
        assert!(dir.path().join("notes").exists());
    }

    #[test]
    fn a_real_coordinators_data_is_never_removed() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("coordinator-0")).unwrap();
        for _ in 0..2 {
            assert!(matches!(Folder::take(dir.path()), Err(Error::Foreign(_))));
        }
        assert!(dir.path().join("coordinator-0").exists());
    }
}
