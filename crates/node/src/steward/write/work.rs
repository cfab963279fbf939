//! What a key queue holds: writes that have not begun, and the change that it has logged.

use hotshard_format::ids::BatchNumber;
use hotshard_format::slot::Slot;
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_format::write::{Error, Outcome, Write};
use smallvec::SmallVec;

use crate::owned_record::OwnedRecord;
use crate::steward::Asker;

pub type Key = SmallVec<[u8; 32]>;
pub type Replies = SmallVec<[(Asker, Result<Outcome, Error>); 1]>;

/// A write that has not begun.
pub struct Queued {
    pub asker: Asker,
    pub key: Key,
    pub write: Write,
    /// It is logged before this time or never.
    pub limit: Moment,
    /// Of its key and all that the write carries.
    pub length: usize,
}

/// What a logged change does to its key.
pub enum Change {
    /// The record only moves, so copies stay good.
    Relocation,
    /// With the record to cache, if the key is hot and alone under its tag.
    Value(Option<OwnedRecord>),
}

/// A change that is in the log and not yet published.
pub struct Logged {
    pub batch: BatchNumber,
    /// The earliest limit of its writes.
    pub limit: Moment,
    pub position: u32,
    pub old: Slot,
    /// Relative to the batch until that is committed.
    pub new: Slot,
    /// Direct readers will see it once the primary table has it.
    pub exposed: bool,
    pub awaits_primary: bool,
    pub change: Change,
    pub replies: Replies,
    /// Lookups that wait for an exposed change.
    pub readers: Vec<Asker>,
}

/// What the start of a record showed: its key and expiry, or `None` if all of it must be read.
pub struct KeyProbe {
    pub slot: Slot,
    pub seen: Option<(Key, Option<UnixMillis>)>,
}

/// What a key queue's next step is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Task {
    Upkeep,
    Chore,
    Write,
}
