//! An external merge sort for what a scan finds.
//!
//! Keys come in the order of their hashes. Stored as they come, each batch would rewrite most pages of `values.db`.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::rc::Rc;

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::database::{seal, unseal};
use crate::values::Value;

/// A run is sorted in memory.
const RUN_BYTES: usize = if cfg!(test) { 64 << 10 } else { 64 << 20 };
/// The merge holds one chunk of each run.
const CHUNK_BYTES: usize = RUN_BYTES / 1024;

#[derive(Serialize, Deserialize)]
pub struct Found {
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    pub value: Value,
}

impl Found {
    /// About what it takes in memory.
    pub fn room(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.value.bytes.len()
    }
}

pub type Sorted = Box<dyn Iterator<Item = Result<Found>>>;

pub struct Sorter {
    /// It has no name, so a crash leaves nothing behind.
    file: Rc<File>,
    length: u64,
    /// Where each one's chunks lie in the file.
    runs: Vec<Vec<Range<u64>>>,
    last_run: Vec<Found>,
    last_room: usize,
}

impl Sorter {
    pub fn new(folder: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(folder).context("cannot make a file for the scan")?;
        let (length, runs, last_run, last_room) = Default::default();
        Ok(Self { file: file.into(), length, runs, last_run, last_room })
    }

    pub fn add(&mut self, found: Found) -> Result<()> {
        self.last_room += found.room();
        self.last_run.push(found);
        if self.last_room >= RUN_BYTES {
            self.spill().context("cannot store what the scan has found")?;
        }
        Ok(())
    }

    fn take_last_run(&mut self) -> Vec<Found> {
        self.last_run.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        self.last_room = 0;
        std::mem::take(&mut self.last_run)
    }

    fn spill(&mut self) -> Result<()> {
        let (mut run, mut chunks) = (self.take_last_run().into_iter().map(Ok), Vec::new());
        while let chunk = take_room(&mut run, CHUNK_BYTES)?
            && !chunk.is_empty()
        {
            let sealed = seal(&self.length.to_le_bytes(), &chunk);
            (&*self.file).write_all(&sealed)?;
            chunks.push(self.length..self.length + sealed.len() as u64);
            self.length += sealed.len() as u64;
        }
        self.runs.push(chunks);
        Ok(())
    }

    /// Takes out all that was added, in the order of the keys.
    pub fn take(&mut self) -> Sorted {
        let last: Sorted = Box::new(self.take_last_run().into_iter().map(Ok));
        let read_run = |chunks: Vec<Range<u64>>| -> Sorted {
            let file = self.file.clone();
            Box::new(chunks.into_iter().map(move |at| read_chunk(&file, at)).flatten_ok())
        };
        let runs = std::mem::take(&mut self.runs).into_iter().map(read_run).chain([last]);
        Box::new(runs.kmerge_by(|a, b| match (a, b) {
            (Ok(a), Ok(b)) => a.key < b.key,
            _ => a.is_err(),
        }))
    }
}

fn read_chunk(file: &File, at: Range<u64>) -> Result<Vec<Found>> {
    let mut sealed = vec![0; (at.end - at.start) as usize];
    file.read_exact_at(&mut sealed, at.start)?;
    unseal(&at.start.to_le_bytes(), &sealed)
}

/// The next ones, until they take this much memory.
pub fn take_room(all: &mut impl Iterator<Item = Result<Found>>, most: usize) -> Result<Vec<Found>> {
    let (mut some, mut room) = (Vec::new(), 0);
    while room < most
        && let Some(found) = all.next().transpose()?
    {
        room += found.room();
        some.push(found);
    }
    Ok(some)
}

#[cfg(test)]
mod tests {
    use hotshard_client::Kind;

    use super::*;

    fn with_runs(folder: &Path) -> Sorter {
        let mut sorter = Sorter::new(folder).unwrap();
        for number in (0..5000u32).map(|nth| nth * 2741 % 5000) {
            let value =
                Value { kind: Kind::String, bytes: number.to_string().into(), expires: None };
            sorter.add(Found { key: number.to_be_bytes().into(), value }).unwrap();
        }
        assert!(sorter.runs.len() > 2 && !sorter.last_run.is_empty());
        sorter
    }

    #[test]
    fn all_comes_back_in_the_order_of_the_keys() {
        let folder = tempfile::tempdir().unwrap();
        let values = with_runs(folder.path()).take().map(|it| it.unwrap().value.bytes);
        assert!(values.eq((0..5000).map(|it| it.to_string().into_bytes())));
    }

    #[test]
    fn damage_to_a_run_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let mut sorter = with_runs(folder.path());
        sorter.file.write_all_at(b"damage", sorter.length / 2).unwrap();
        assert!(take_room(&mut sorter.take(), usize::MAX).is_err());
    }
}
