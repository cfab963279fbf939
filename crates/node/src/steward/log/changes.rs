//! The changes in one batch, from when they are logged until they are published.

use std::ops::Range;

use hotshard_format::Fingerprint;
use hotshard_format::slot::Slot;
use hotshard_format::write::{Error, Outcome};

use super::streams::Stream;
use crate::owned_record::OwnedRecord;
use crate::steward::Asker;

pub type Reply = (Asker, Result<Outcome, Error>);

/// What a logged change does to its key.
pub enum Change {
    /// The record only moves, so copies stay good.
    Relocation,
    /// With the record to cache, if the key is hot and alone under its tag.
    Value(Option<OwnedRecord>),
}

impl Change {
    #[inline]
    pub fn stream(&self) -> Stream {
        match self {
            Self::Relocation => Stream::Moved,
            Self::Value(Some(_)) => Stream::Hot,
            Self::Value(None) => Stream::New,
        }
    }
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
    pub progress: Progress,
    pub change: Change,
    /// Which of the batch's replies wait for it.
    pub replies: Range<u32>,
}

#[derive(Default)]
pub struct Changes {
    pub list: Vec<Logged>,
    pub replies: Vec<Reply>,
}
