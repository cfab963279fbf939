//! The file in which one generator leaves its results.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hotshard_control::Status;
use serde::{Deserialize, Serialize};

use crate::args::{Access, Via};
use crate::generator::{Dataset, Generator, Part, Plan};
use crate::machine;
use crate::observer::Repairing;
use crate::report::FORMAT;

#[derive(Serialize, Deserialize)]
pub struct Results {
    pub format: u32,
    pub dataset: Dataset,
    pub index: u32,
    pub target: String,
    pub embedded: bool,
    pub hardware: String,
    pub load_time: Duration,
    /// It has none until it has loaded its keys.
    pub plans: Vec<Plan>,
    /// For the plans that it has carried out.
    pub runs: Vec<(Part, Observed)>,
    /// The keys that it has read back, and how long that took.
    pub read_back: Option<(u64, Duration)>,
}

/// What the coordinators told the first generator.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Observed {
    pub status: Option<[Status; 2]>,
    pub repair: Vec<Repairing>,
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "zst")
}

impl Results {
    pub fn new(dataset: Dataset, index: u32, access: &Access) -> Result<Self> {
        Ok(Self {
            format: FORMAT,
            dataset,
            index,
            target: access.given_target(),
            embedded: access.via == Via::Library,
            hardware: machine::describe()?,
            load_time: Duration::ZERO,
            plans: Vec::new(),
            runs: Vec::new(),
            read_back: None,
        })
    }

    /// Wrong answers count against the last run.
    pub fn read_back(
        &mut self,
        generator: &Generator,
        readers: u32,
        sample: Option<u32>,
    ) -> Result<()> {
        let began = Instant::now();
        let (keys, wrongs) = generator.read_back(readers, sample)?;
        eprintln!("Read back {keys} keys: {} wrong.", wrongs.count);
        self.read_back = Some((keys, began.elapsed()));
        self.runs.last_mut().context("there was no run")?.0.audit.wrongs.merge(&wrongs);
        Ok(())
    }

    /// Replaces the file in one step, since its generator may be killed at any time.
    pub fn write(&self, path: &Path) -> Result<()> {
        let draft = path.with_added_extension("new");
        let mut bytes = serde_json::to_vec(self)?;
        if is_compressed(path) {
            bytes = zstd::encode_all(&bytes[..], zstd::DEFAULT_COMPRESSION_LEVEL)?;
        }
        let written = std::fs::write(&draft, bytes);
        written
            .and_then(|()| std::fs::rename(draft, path))
            .with_context(|| format!("write {path:?}"))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || {
            let bytes = std::fs::read(path)?;
            let bytes = if is_compressed(path) { zstd::decode_all(&bytes[..])? } else { bytes };
            anyhow::Ok(serde_json::from_slice::<Self>(&bytes)?)
        };
        let results = read().with_context(|| format!("read the result file {path:?}"))?;
        ensure!(results.format == FORMAT, "{path:?} has format {}, not {FORMAT}", results.format);
        Ok(results)
    }
}
