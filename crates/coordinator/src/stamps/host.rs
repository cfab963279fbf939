//! The host as a witness of what one coordinator has stored.
//!
//! A folder may have been put back from an older copy, but the host's memory has not. So a run keeps a
//! [`Stamp`] there, which bounds all that it or its predecessors have voted for or acknowledged. It lasts as long
//! as the [`Seat`] that it is named after, and counts while the seat's [mark] names it. Without one, an heir has
//! only the pool and the others to go by.

use std::env;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use hotshard_map::StampWords;

use super::Stamp;
use super::mark::{self, Mark};
use crate::peer::Run;
use crate::seat::Seat;

pub struct HostStamp {
    file: File,
    holds: Stamp,
}

/// When a unit with a dynamic user stops, systemd removes what that has in `/dev/shm`.
fn path(seat: Seat) -> PathBuf {
    let folder = env::var_os("RUNTIME_DIRECTORY").unwrap_or(mark::SHARED_MEMORY.into());
    Path::new(&folder).join(format!("{}{seat}", mark::PREFIX))
}

/// The file's words, which are a cluster, a stamp and a serial, if it is this user's and the seat's last.
fn load(seat: Seat) -> Option<[u64; 7]> {
    let found = fs::symlink_metadata(path(seat)).ok()?;
    (found.is_file() && found.uid() == fs::metadata("/proc/self").ok()?.uid()).then_some(())?;
    let mut words = [[0; 8]; 7];
    File::open(path(seat)).ok()?.read_exact(words.as_flattened_mut()).ok()?;
    Some(words.map(u64::from_le_bytes))
        .filter(|[.., serial]| mark::of(seat).is_some_and(|it| it.serial == *serial))
}

impl HostStamp {
    /// What the last run in the seat left, if that was this user's and this cluster's.
    pub fn read(seat: Seat, cluster: u64) -> Option<Stamp> {
        let [of, stamp @ .., _] = load(seat)?;
        Stamp::decode(stamp).filter(|it| of == cluster && *it != Stamp::default())
    }

    /// A run that keeps no stamp does this, or its heir would go by a bound that leaves it out.
    pub fn void(seat: Seat, run: Run, folder: &Path) -> io::Result<()> {
        mark::replace(seat, Mark { serial: rand::random(), run }, folder)
    }

    /// Takes the place of the seat's last stamp. If this run can see that, there is no moment without one.
    pub fn create(
        seat: Seat,
        run: Run,
        folder: &Path,
        cluster: u64,
        holds: Stamp,
    ) -> io::Result<Self> {
        let serial = load(seat).map_or_else(rand::random, |[.., serial]| serial);
        mark::write(seat, Mark { serial, run }, folder)?;
        let draft = path(seat).with_extension("new");
        fs::remove_file(&draft).ok();
        let file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        let mut created = Self { file, holds };
        created.name_cluster(cluster)?;
        created.raise(holds)?;
        created.file.write_all_at(&serial.to_le_bytes(), 8 + size_of::<StampWords>() as u64)?;
        fs::rename(draft, path(seat)).map(|()| created)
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
