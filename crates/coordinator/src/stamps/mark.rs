//! Tells which of a seat's [stamps](super::HostStamp) is the last run's.
//!
//! Runs may have different users and runtime directories, and then cannot see each other's stamps. So each
//! seat has one *mark* in `/dev/shm`, which every user may overwrite. It has the serial of the only stamp
//! that counts, the last run, and the path of its folder. Without a mark no stamp counts and no run has a
//! known predecessor, so removing one is safe.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use crate::peer::Run;
use crate::seat::Seat;

pub const SHARED_MEMORY: &str = "/dev/shm";
pub const PREFIX: &str = "hotshard-coordinator-";
const EXTENSION: &str = "mark";
const OPEN_TO_ALL: u32 = 0o666;
const LONGEST: u64 = 16 + libc::PATH_MAX as u64;
/// A younger mark is left alone, since its folder may be gone only while it is exchanged.
const GRACE: Duration = Duration::from_secs(60);

fn path(seat: Seat) -> PathBuf {
    Path::new(SHARED_MEMORY).join(format!("{PREFIX}{seat}.{EXTENSION}"))
}

/// Anybody may have put anything at the path. Only a file that every run could overwrite is a mark.
fn open(path: &Path, for_writing: bool) -> io::Result<File> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().read(true).write(for_writing).custom_flags(flags).open(path)?;
    let found = file.metadata()?;
    let is_mark = found.is_file() && found.nlink() == 1 && found.mode() & 0o777 == OPEN_TO_ALL;
    is_mark.then_some(file).ok_or_else(|| io::Error::other("another file is in the mark's place"))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark {
    pub serial: u64,
    pub run: Run,
}

fn read(path: &Path) -> Option<(Mark, PathBuf)> {
    let mut bytes = Vec::new();
    open(path, false).ok()?.take(LONGEST).read_to_end(&mut bytes).ok()?;
    let (serial, rest) = bytes.split_first_chunk()?;
    let (run, folder) = rest.split_first_chunk()?;
    let mark = Mark { serial: u64::from_le_bytes(*serial), run: Run(u64::from_le_bytes(*run)) };
    Some((mark, OsStr::from_bytes(folder).into()))
}

pub fn of(seat: Seat) -> Option<Mark> {
    read(&path(seat)).map(|(mark, _)| mark)
}

/// A run does this before it answers anyone. Returns the run that had the seat last.
pub fn succeed(seat: Seat, run: Run, folder: &Path) -> io::Result<Option<Run>> {
    let last = of(seat);
    replace(seat, Mark { serial: last.map_or_else(rand::random, |it| it.serial), run }, folder)?;
    Ok(last.map(|it| it.run))
}

/// It fails only if an earlier mark stays. A host that can keep none misleads nobody.
pub fn replace(seat: Seat, mark: Mark, folder: &Path) -> io::Result<()> {
    match write(seat, mark, folder) {
        Err(error) if of(seat).is_some_and(|it| it != mark) => {
            let why = format!("cannot overwrite an earlier run's mark in /dev/shm: {error}");
            Err(io::Error::new(error.kind(), why))
        }
        _ => Ok(()),
    }
}

pub fn write(seat: Seat, Mark { serial, run }: Mark, folder: &Path) -> io::Result<()> {
    let file = match open(&path(seat), true) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let file = File::create_new(path(seat))?;
            file.set_permissions(Permissions::from_mode(OPEN_TO_ALL))?;
            file
        }
        opened => opened?,
    };
    let folder = fs::canonicalize(folder).unwrap_or_default();
    let bytes =
        [&serial.to_le_bytes(), &run.0.to_le_bytes(), folder.as_os_str().as_bytes()].concat();
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)
}

/// Removes what other seats have in `/dev/shm`, if their folder is gone or is now this run's.
/// It does not wait, since a path may lead to a file system that hangs.
pub fn sweep(seat: Seat, folder: &Path) {
    let own_folder = fs::canonicalize(folder).ok();
    let is_abandoned = move |mark: &Path| {
        let is_old =
            || Some(mark.symlink_metadata().ok()?.modified().ok()?.elapsed().ok()? > GRACE);
        let is_left = |(_, folder): (_, PathBuf)| {
            matches!(folder.try_exists(), Ok(false)) || own_folder.as_ref() == Some(&folder)
        };
        mark != path(seat) && read(mark).is_some_and(is_left) && is_old() == Some(true)
    };
    let sweeping = move || {
        let entries = fs::read_dir(SHARED_MEMORY).into_iter().flatten().flatten();
        let ours = entries.filter(|it| it.file_name().as_bytes().starts_with(PREFIX.as_bytes()));
        let marks =
            ours.map(|it| it.path()).filter(|it| it.extension() == Some(EXTENSION.as_ref()));
        for mark in marks.filter(|it| is_abandoned(it)) {
            for file in [mark.with_extension(""), mark.with_extension("new"), mark] {
                fs::remove_file(file).ok();
            }
        }
    };
    thread::Builder::new().name("hotshard-sweep".into()).spawn(sweeping).ok();
}
