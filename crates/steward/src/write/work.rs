//! What a key queue holds: writes that have not begun, and what it has read for them.

use hotshard_channel::clocks::cutoff::Dates;
use hotshard_context::Context;
use hotshard_context::asker::Asker;
use hotshard_context::owned_record::OwnedRecord;
use hotshard_format::Fingerprint;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::time::{LONG_LAG, Moment};
use hotshard_format::write::Write;
use smallvec::SmallVec;

pub type Key = SmallVec<[u8; 32]>;

/// A write that has not begun.
pub struct Queued {
    pub of: Fingerprint,
    pub asker: Asker,
    pub key: Key,
    pub write: Write,
    /// On its origin's clock.
    pub deadline: Moment,
    pub dates: Dates,
    pub came: Moment,
    /// Of its key and all that the write carries.
    pub length: usize,
}

/// Works a write's dates out from its origin's latest frames. Says whether it could be given later ones, here
/// or when it is sent again. One whose origin is evicted is overdue.
#[inline]
pub fn date(ctx: &mut Context, asker: Asker, deadline: Moment, dates: &mut Dates) -> bool {
    let Some(session) = ctx.peers.session(asker.peer) else {
        dates.stamp = Moment::default();
        return false;
    };
    let (latest, renews) = session.leases.date(deadline);
    if dates.stamp >= ctx.cutoff.relied_on && latest != Dates::NONE {
        *dates = latest;
        ctx.cutoff.newest_stamp = ctx.cutoff.newest_stamp.max(latest.stamp);
    }
    let age = if renews { ctx.shown() - dates.stamp } else { LONG_LAG };
    ctx.cutoff.be_patient(age, ctx.shown());
    renews
}

impl Queued {
    #[inline]
    pub fn date(&mut self, ctx: &mut Context) -> bool {
        date(ctx, self.asker, self.deadline, &mut self.dates)
    }

    #[inline]
    pub fn is_read(&self) -> bool {
        let deletes =
            |step: &Write| matches!(step, Write::Delete { .. } | Write::DeleteIfEquals(_));
        !self.write.stores() && !self.write.steps().iter().any(deletes)
    }

    /// Whether it is a read, or may be a repeat.
    #[inline]
    pub fn may_log_nothing(&self) -> bool {
        self.is_read() || self.write.may_repeat()
    }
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
