//! What a key queue holds: writes that have not begun, what it has read for them, and the change that
//! it has logged.

use hotshard_format::ids::BatchNumber;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_format::write::{Error, Outcome, Write};
use smallvec::SmallVec;

use crate::context::Context;
use crate::cutoff::Dates;
use crate::owned_record::OwnedRecord;
use crate::steward::Asker;

pub type Key = SmallVec<[u8; 32]>;
pub type Replies = SmallVec<[(Asker, Result<Outcome, Error>); 1]>;

/// A write that has not begun.
pub struct Queued {
    pub asker: Asker,
    pub key: Key,
    pub write: Write,
    /// On its origin's clock.
    pub deadline: Moment,
    pub dates: Dates,
    /// Of its key and all that the write carries.
    pub length: usize,
}

impl Queued {
    /// Works its dates out from its origin's latest frames. Says whether it could be given later ones, here
    /// or when it is sent again. One whose origin is evicted is overdue.
    #[inline]
    pub fn date(&mut self, ctx: &mut Context) -> bool {
        let Some(session) = ctx.peers.session(self.asker.peer) else {
            self.dates.stamp = Moment::default();
            return false;
        };
        let (dates, renews) = session.leases.date(self.deadline);
        if self.dates.stamp >= ctx.cutoff.relied_on && dates != Dates::NONE {
            self.dates = dates;
            ctx.cutoff.newest_stamp = ctx.cutoff.newest_stamp.max(dates.stamp);
        }
        if !renews {
            ctx.cutoff.be_patient(ctx.shown());
        }
        renews
    }

    #[inline]
    pub fn is_read(&self) -> bool {
        let deletes =
            |step: &Write| matches!(step, Write::Delete { .. } | Write::DeleteIfEquals(_));
        !self.write.stores() && !self.write.steps().iter().any(deletes)
    }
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
    /// The earliest stamp of its writes.
    pub stamp: Moment,
    pub position: u32,
    pub old: Slot,
    /// Relative to the batch until that is committed.
    pub new: Slot,
    /// How many tables it waits for, once it is committed.
    pub awaited: u8,
    pub change: Change,
    pub replies: Replies,
}

/// What has just been read for a key queue, and is still in the frame that brought it.
#[derive(Clone, Copy)]
pub enum Fresh<'a> {
    Nothing,
    /// A slot's record, or `None` if it is lost.
    Record(Slot, Option<Record<'a>>),
}

/// The same, copied for a key queue that had to wait.
#[derive(Default)]
pub struct Kept {
    records: Vec<(Slot, Option<OwnedRecord>)>,
}

impl Kept {
    pub fn add(&mut self, fresh: Fresh<'_>) {
        match fresh {
            Fresh::Nothing => {}
            Fresh::Record(slot, record) => self.records.push((slot, record.map(Into::into))),
        }
    }
}

/// All that a key queue has read.
#[derive(Clone, Copy)]
pub struct Readings<'a>(pub Fresh<'a>, pub Option<&'a Kept>);

impl<'a> Readings<'a> {
    /// What [`Fresh::Record`] has said of the slot, if anything.
    #[inline]
    pub fn record(self, slot: Slot) -> Option<Option<Record<'a>>> {
        match self.0 {
            Fresh::Record(read, record) if read == slot => Some(record),
            _ => {
                let (_, record) = self.1?.records.iter().find(|(read, _)| *read == slot)?;
                Some(record.as_ref().map(OwnedRecord::get))
            }
        }
    }
}

/// What a key queue's next step is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Task {
    Upkeep,
    Chore,
    Write,
}
