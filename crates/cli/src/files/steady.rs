//! A file that is written anew while it is read would give some rows of each version, and lack others.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::time::SystemTime;

pub const CHANGED: &str = "the file has changed since the load began to read it";

/// A file's length and time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp(u64, Option<SystemTime>);

impl Stamp {
    /// A pipe has none.
    pub fn of(metadata: io::Result<Metadata>) -> Option<Self> {
        metadata.ok().filter(Metadata::is_file).map(|it| Self(it.len(), it.modified().ok()))
    }
}

/// Gives no bytes that were read after a change.
pub struct Steady(File, Option<Stamp>);

impl Steady {
    pub fn new(file: File) -> Self {
        let stamp = Stamp::of(file.metadata());
        Self(file, stamp)
    }

    /// What is read from this counts only after a further [`check`](Self::check).
    pub fn file(&self) -> &File {
        &self.0
    }

    pub fn check(&self) -> io::Result<()> {
        if Stamp::of(self.0.metadata()) == self.1 { Ok(()) } else { Err(io::Error::other(CHANGED)) }
    }
}

impl Read for Steady {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).and_then(|count| self.check().map(|()| count))
    }
}
