//! The changes in one batch, from when they are logged until they are published.

use std::ops::Range;

use hotshard_context::asker::Asker;
use hotshard_context::owned_record::OwnedRecord;
use hotshard_format::Fingerprint;
use hotshard_format::slot::Slot;
use hotshard_format::write::{Error, Outcome};

use super::streams::Stream;

pub type Reply = (Asker, Result<Outcome, Error>);

/// What a logged change does to its key.
pub enum Change {
    /// The record only moves, so copies stay good.
    Relocation,
    /// With the record to cache, if the key is hot and alone under its tag.
    Value(Option<OwnedRecord>),
    /// The key goes, and its record stays as [its tombstone](Slot::buried).
    Burial,
}

impl Change {
    #[inline]
    pub fn stream(&self) -> Stream {
        match self {
            Self::Relocation => Stream::Moved,
            Self::Value(Some(_)) => Stream::Hot,
            Self::Value(None) | Self::Burial => Stream::New,
        }
    }
}

/// A [`Change`] as it is kept.
#[derive(Clone, Copy)]
pub enum Effect {
    Relocation,
    /// With which of the batch's records to cache.
    Value(Option<u32>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Uncommitted,
    /// It waits for this many tables, and then for its shard's barriers.
    Awaits(u8),
    Published,
    /// The steward has lost the shard, so only its recovery can decide the change.
    Abandoned,
}

/// A change of one slot.
pub struct Logged {
    pub of: Fingerprint,
    pub position: u32,
    pub old: Slot,
    /// Relative to the batch until that is committed.
    pub new: Slot,
    pub effect: Effect,
    /// Which of the batch's replies wait for it.
    pub replies: Range<u32>,
}

#[derive(Default)]
pub struct Changes {
    pub list: Vec<Logged>,
    /// One for each. They lie apart, so that the answers to swaps touch little memory.
    pub progress: Vec<Progress>,
    pub replies: Vec<Reply>,
    pub records: Vec<Option<OwnedRecord>>,
}

impl Changes {
    #[inline]
    pub fn keep(&mut self, change: Change) -> Effect {
        let cached = match change {
            Change::Relocation => return Effect::Relocation,
            Change::Value(cached) => cached,
            Change::Burial => None,
        };
        Effect::Value(cached.map(|record| {
            self.records.push(Some(record));
            self.records.len() as u32 - 1
        }))
    }
}
