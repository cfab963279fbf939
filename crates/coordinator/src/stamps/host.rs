//! The host as a witness of what one coordinator has stored.
//!
//! A folder may have been put back from an older copy, but the host's memory has not. So a run keeps a
//! [`Stamp`] there, which bounds all that it or its predecessors have voted for or acknowledged. It lasts as long
//! as the [`Seat`] that it is named after. Without one, an heir has only the pool and the others to go by.

use std::env;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use hotshard_map::StampWords;

use super::Stamp;
use crate::seat::Seat;

pub struct HostStamp {
    file: File,
    holds: Stamp,
}

/// When a unit with a dynamic user stops, systemd removes what that has in `/dev/shm`.
fn path(seat: Seat) -> PathBuf {
    let folder = env::var_os("RUNTIME_DIRECTORY").unwrap_or("/dev/shm".into());
    Path::new(&folder).join(format!("hotshard-coordinator-{seat}"))
}

impl HostStamp {
    /// What the last run in the seat left, if that was this user's and this cluster's.
    pub fn read(seat: Seat, cluster: u64) -> Option<Stamp> {
        let found = fs::symlink_metadata(path(seat)).ok()?;
        (found.is_file() && found.uid() == fs::metadata("/proc/self").ok()?.uid()).then_some(())?;
        let mut words = [[0; 8]; 6];
        File::open(path(seat)).ok()?.read_exact(words.as_flattened_mut()).ok()?;
        let [of, stamp @ ..] = words.map(u64::from_le_bytes);
        Stamp::decode(stamp).filter(|it| of == cluster && *it != Stamp::default())
    }

    /// A run does this before it takes part, or its heir would go by a bound that leaves it out.
    pub fn discard(seat: Seat) {
        fs::remove_file(path(seat)).ok();
    }

    pub fn create(seat: Seat, cluster: u64, holds: Stamp) -> io::Result<Self> {
        let file = File::options().write(true).create_new(true).mode(0o600).open(path(seat))?;
        let mut created = Self { file, holds };
        created.name_cluster(cluster)?;
        created.raise(holds).map(|()| created)
    }

    /// A cluster's first runs learn its id only after they have started.
    pub fn name_cluster(&self, cluster: u64) -> io::Result<()> {
        self.file.write_all_at(&cluster.to_le_bytes(), 0)
    }

    pub fn raise(&mut self, to: Stamp) -> io::Result<()> {
        self.holds = self.holds.join(to);
        let words: StampWords = self.holds.encode();
        self.file.write_all_at(words.map(u64::to_le_bytes).as_flattened(), 8)
    }
}
