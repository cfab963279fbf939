//! An external merge sort for what a scan finds.
//!
//! Keys come in the order of their hashes. Stored as they come, each batch would rewrite most pages of `values.db`.

use std::fs::File;
use std::io::{Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::database::{seal, unseal};
use crate::values::Value;

/// A run is sorted in memory.
const RUN_BYTES: usize = if cfg!(test) { 64 << 10 } else { 64 << 20 };
/// The merge holds one chunk of each run.
const CHUNK_BYTES: usize = RUN_BYTES / 1024;
/// So much is stored in one step, and the feed is folded between those.
const PART_BYTES: usize = RUN_BYTES / 4;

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

pub type Sorted = Box<dyn Iterator<Item = Result<Found>> + Send>;

/// Where a run's chunks lie in the file.
type Run = Vec<Range<u64>>;

pub struct Sorter {
    /// It has no name, so a crash leaves nothing behind.
    file: Arc<File>,
    runs: Vec<Run>,
    /// It sorts and writes one run while the next gathers.
    spilling: Option<JoinHandle<Result<Run>>>,
    last_run: Vec<Found>,
    last_room: usize,
}

impl Sorter {
    pub fn new(folder: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(folder).context("cannot make a file for the scan")?;
        let (runs, spilling, last_run, last_room) = Default::default();
        Ok(Self { file: file.into(), runs, spilling, last_run, last_room })
    }

    pub fn add(&mut self, found: Found) -> Result<()> {
        self.last_room += found.room();
        self.last_run.push(found);
        if self.last_room >= RUN_BYTES {
            self.await_spill()?;
            let (file, run) = (self.file.clone(), std::mem::take(&mut self.last_run));
            self.spilling = Some(Builder::new().spawn(move || spill(&file, run))?);
            self.last_room = 0;
        }
        Ok(())
    }

    fn await_spill(&mut self) -> Result<()> {
        let run = self.spilling.take().map(joined).transpose();
        self.runs.extend(run.context("cannot store what the scan has found")?);
        Ok(())
    }

    /// Takes out all that was added, in the order of the keys.
    pub fn take(&mut self) -> Result<Sorted> {
        let last: Sorted = Box::new(sorted(std::mem::take(&mut self.last_run)));
        self.await_spill()?;
        let read_run = |chunks: Run| -> Sorted {
            let file = self.file.clone();
            Box::new(chunks.into_iter().map(move |at| read_chunk(&file, at)).flatten_ok())
        };
        let runs = std::mem::take(&mut self.runs).into_iter().map(read_run).chain([last]);
        Ok(Box::new(runs.kmerge_by(|a, b| match (a, b) {
            (Ok(a), Ok(b)) => a.key < b.key,
            _ => a.is_err(),
        })))
    }
}

/// Merges the next part on another thread, while the caller stores the last.
pub struct Parts(JoinHandle<Result<(Vec<Found>, Sorted)>>);

impl Parts {
    pub fn of(mut all: Sorted) -> Result<Self> {
        Ok(Self(Builder::new().spawn(move || Ok((take_room(&mut all, PART_BYTES)?, all)))?))
    }

    /// The next part and the rest, unless nothing is left.
    pub fn next(self) -> Result<Option<(Vec<Found>, Self)>> {
        let (part, rest) = joined(self.0)?;
        (!part.is_empty()).then(|| Ok((part, Self::of(rest)?))).transpose()
    }
}

fn joined<T>(thread: JoinHandle<Result<T>>) -> Result<T> {
    thread.join().ok().context("a thread of the scan panicked")?
}

fn sorted(mut run: Vec<Found>) -> impl Iterator<Item = Result<Found>> {
    run.sort_unstable_by(|a, b| a.key.cmp(&b.key));
    run.into_iter().map(Ok)
}

fn spill(mut file: &File, run: Vec<Found>) -> Result<Run> {
    let (mut run, mut chunks, mut at) = (sorted(run), Vec::new(), file.stream_position()?);
    while let chunk = take_room(&mut run, CHUNK_BYTES)?
        && !chunk.is_empty()
    {
        let sealed = seal(&at.to_le_bytes(), &chunk);
        file.write_all(&sealed)?;
        chunks.push(at..at + sealed.len() as u64);
        at += sealed.len() as u64;
    }
    Ok(chunks)
}

fn read_chunk(file: &File, at: Range<u64>) -> Result<Vec<Found>> {
    let mut sealed = vec![0; (at.end - at.start) as usize];
    file.read_exact_at(&mut sealed, at.start)?;
    unseal(&at.start.to_le_bytes(), &sealed)
}

/// The next ones, until they take this much memory.
fn take_room(all: &mut impl Iterator<Item = Result<Found>>, most: usize) -> Result<Vec<Found>> {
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
        let mut parts = Parts::of(with_runs(folder.path()).take().unwrap()).unwrap();
        let mut all = Vec::new();
        while let Some((part, rest)) = parts.next().unwrap() {
            all.extend(part);
            parts = rest;
        }
        let values = all.into_iter().map(|it| it.value.bytes);
        assert!(values.eq((0..5000).map(|it| it.to_string().into_bytes())));
    }

    #[test]
    fn damage_to_a_run_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let mut sorter = with_runs(folder.path());
        sorter.await_spill().unwrap();
        sorter.file.write_all_at(b"damage", sorter.file.metadata().unwrap().len() / 2).unwrap();
        assert!(take_room(&mut sorter.take().unwrap(), usize::MAX).is_err());
    }
}
