//! Saves what `accept-loss` would destroy where a shard's two tables of an earlier release differ, or where only
//! one is left. That is never believed, since a deleted key's stray slot may have left no trace in the [logs](audit).
//!
//! Nothing may show which table is right, but the records that they lead to have checksums. A steward leaves such
//! cells and their records alone until the acceptance, so they can be read straight from the memory servers.

mod audit;
mod pool;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::num::NonZeroU8;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hotshard_client::{Answer, Error, MAX_KEYS, REQUEST_LIMIT, Store};
use hotshard_control::{Findings, Ruling};
use hotshard_format::ids::ShardId;
use hotshard_format::slot::Slot;
use hotshard_map::Map;

use self::audit::Audit;
use self::pool::{Pool, Value, places};
use super::Membership;
use crate::admin::Target;

/// One pass over the logs is for tables of about this many bytes. It takes ten times as much memory.
const AUDIT_BYTES: u64 = 128 << 20;
/// The keys of about this many bytes of values are looked up together, since a refusal may take all of a request's time.
const BATCH_BYTES: usize = 16 << 20;

/// What to do about shards whose last log has no footers, so that nothing shows whether it is whole.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum UncheckedLogs {
    /// Serve their keys. If damage has wiped the end of such a log, its last writes are undone
    Keep,
    /// Save their values to a file, and make their keys absent
    GiveUp,
}

/// The operator has to choose.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} shards were last written to a log of 0.2.0 or earlier that has one replica left, and nothing \
     shows whether that has its last writes. Add `--unchecked-logs keep` to serve their keys as they \
     are, or `--unchecked-logs give-up` to save their values to a file and make them absent"
)]
pub struct Undecided(usize);

/// A file of JSON Lines, which is made for the first value.
#[derive(Default)]
pub struct Disputed {
    /// It names a shard only once the values that this may cost are on disk.
    pub findings: Findings,
    pub file: Option<(File, PathBuf)>,
    /// The hashes of its lines.
    lines: BTreeSet<u128>,
}

impl Disputed {
    pub fn values(&self) -> usize {
        self.lines.len()
    }

    /// Saves every value that only one of a shard's tables leads to, unless the cluster can answer for its key.
    pub fn save(&mut self, target: &Target, folder: &Path, shards: &[ShardId]) -> Result<()> {
        let (guests, secret) = (guests(target)?, target.access()?.secret);
        let store = &guests.0[0];
        for &shard in shards {
            let pool = &mut Pool::new(map_of(store)?, &secret);
            let slots = pool.differing_slots(shard)?;
            self.save_slots((store, pool), folder, shard, &slots)?;
            self.findings.disputed.push(shard);
        }
        Ok(())
    }

    /// Rules on tables that await acceptance, and saves the values of those that it gives up.
    pub fn rule(
        &mut self,
        target: &Target,
        folder: &Path,
        (shards, logs): (&[ShardId], Option<UncheckedLogs>),
    ) -> Result<()> {
        let (guests, secret) = (guests(target)?, target.access()?.secret);
        let (store, map) = (&guests.0[0], map_of(&guests.0[0])?);
        let tables = |id: ShardId| &map.shards[id.index()].tables;
        let is_choice = |id| tables(id).is_doubted && tables(id).all_replicas().count() == 2;
        let doubted = shards.iter().filter(|&&id| is_choice(id)).count();
        ensure!(doubted == 0 || logs.is_some(), Undecided(doubted));
        let is_unwanted = |id| tables(id).is_doubted && logs == Some(UncheckedLogs::GiveUp);
        let mut left = Vec::new();
        for &id in shards.iter().filter(|&&id| tables(id).await_acceptance()) {
            if tables(id).all_replicas().count() == 2 && !is_unwanted(id) {
                self.findings.rulings.insert(id, Ruling::Compared);
            } else {
                ensure!(
                    !tables(id).replicas.is_empty(),
                    "a table of shard {id} has yet to catch up"
                );
                left.push(id);
            }
        }
        let largest = left.iter().map(|&id| tables(id).bytes()).max().unwrap_or(1);
        for group in left.chunks(AUDIT_BYTES.div_ceil(largest) as usize) {
            let pool = &mut Pool::new(map_of(store)?, &secret);
            for (id, audit) in Audit::of(pool, group)? {
                self.save_slots((store, pool), folder, id, &audit.latest_slots())?;
                self.findings.rulings.insert(id, Ruling::GivenUp);
            }
        }
        Ok(())
    }

    fn save_slots(
        &mut self,
        (store, pool): (&Store, &mut Pool),
        folder: &Path,
        shard: ShardId,
        slots: &[Slot],
    ) -> Result<()> {
        let (mut values, mut bytes) = (Vec::new(), 0);
        for &slot in slots {
            let Some(value) = pool.value(shard, slot)? else { continue };
            bytes += value.line.len();
            values.push(value);
            if bytes >= BATCH_BYTES || values.len() == MAX_KEYS {
                self.add_refused(store, folder, &values)?;
                (values, bytes) = Default::default();
            }
        }
        self.add_refused(store, folder, &values)?;
        stays_in_place((store, pool), shard, slots)?;
        if let Some((file, _)) = &self.file {
            file.sync_all()?;
            File::open(folder)?.sync_all()?;
        }
        Ok(())
    }

    fn add_refused(&mut self, store: &Store, folder: &Path, values: &[Value]) -> Result<()> {
        let found = store.get_many(values.iter().map(|value| &value.key), REQUEST_LIMIT).wait()?;
        let is_refused = |it| matches!(it, Answer::Unavailable(why) if why != Error::WrongType);
        let mut refused = values.iter().zip(found.answers()).filter(|&(_, it)| is_refused(it));
        refused.try_for_each(|(value, _)| self.add(folder, &value.line))
    }

    fn add(&mut self, folder: &Path, line: &[u8]) -> Result<()> {
        let hash = xxhash_rust::xxh3::xxh3_128(line);
        if !self.lines.contains(&hash) {
            let (file, _) = match &mut self.file {
                Some(made) => made,
                none => none.insert(create(folder).with_context(|| {
                    format!("cannot write to {}; name a folder with --save-in", folder.display())
                })?),
            };
            // No part of a line may stay, since the next try writes all of it.
            let length = file.metadata()?.len();
            file.write_all(line).inspect_err(|_| _ = file.set_len(length))?;
            self.lines.insert(hash);
        }
        Ok(())
    }
}

/// Under a new name, so that it replaces no earlier one.
fn create(folder: &Path) -> Result<(File, PathBuf)> {
    let mut name = tempfile::Builder::new();
    name.prefix("disputed-").suffix(".jsonl").append(true);
    Ok(name.tempfile_in(path::absolute(folder)?)?.keep()?)
}

fn map_of(store: &Store) -> Result<Map> {
    store.with_map(Map::clone).context("this command's node does not answer")
}

fn guests(target: &Target) -> Result<super::Guests> {
    Membership { target: target.clone(), parallel: NonZeroU8::new(1), host: None }.join(None)
}

/// Memory that has been put to another use would pass for damage.
fn stays_in_place((store, pool): (&Store, &Pool), shard: ShardId, slots: &[Slot]) -> Result<()> {
    let places = |map: &Map| places(map, shard, slots);
    ensure!(places(&pool.map) == places(&map_of(store)?), "shard {shard} moved while it was read");
    Ok(())
}
