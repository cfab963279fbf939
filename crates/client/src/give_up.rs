//! How a request ends by itself, if the node's thread is kept from ending it in time.
//!
//! A write is stamped [well before](hotshard_format::time::FINAL_AFTER) its deadline, however late the
//! node gets to it. So from that deadline on, `Unknown` is as final as if the node had said it.
//!
//! A batch ends with the answers of its last *draft*: a copy that the node sends its caller when
//! the batch is near its deadline.

use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_node::{Done, Kept, Lookups};

use crate::jobs::{Kind, Query};

/// The time that the node gets after a deadline, for handing back a result other than a batch.
const GRACE: Duration = Duration::from_millis(100);
/// The bounds on the time that a batch's answers get to reach the caller.
const HAND_BACK: (Duration, Duration) = (Duration::from_micros(200), Duration::from_millis(1));

#[inline]
fn hand_back(within: Duration) -> Duration {
    (within / 10).clamp(HAND_BACK.0, HAND_BACK.1)
}

/// How long to let a batch run so that what it has found reaches its caller `within` this long.
/// [`Store::get_many`](crate::Store::get_many) allows for that itself, and a
/// [`Pipeline`](crate::Pipeline) does not.
pub fn less_hand_back(within: Duration) -> Duration {
    within - hand_back(within).min(within / 4)
}

pub(crate) struct GiveUp {
    pub at: Moment,
    kind: Kind,
    /// A batch as it was sent, or its last draft.
    batch: Option<Kept>,
    /// It is a write, and has not been given more time yet.
    may_wait_again: bool,
}

impl GiveUp {
    #[inline]
    pub fn of(job: &Query, began: Moment, deadline: Moment) -> Self {
        let (batch, grace) = match job {
            // What is given up must reach the caller in that time too.
            Query::Lookups(lookups) => (Some(Kept::of(lookups)), hand_back(deadline - began) / 2),
            _ => (None, GRACE),
        };
        Self { at: deadline + grace, kind: job.kind(), batch, may_wait_again: false }
    }

    #[inline]
    pub fn of_write(deadline: Moment) -> Self {
        Self { at: deadline + GRACE, kind: Kind::Write, batch: None, may_wait_again: true }
    }

    pub fn keep(&mut self, draft: Lookups) {
        self.batch = Some(Kept::Whole(draft));
    }

    /// Whether the time has come. If a write's has long passed, the whole process may have stood
    /// still, so the node gets its grace again, since it can often tell what became of the write.
    pub fn is_due(&mut self, now: Moment) -> bool {
        if now > self.at + GRACE / 2 && std::mem::take(&mut self.may_wait_again) {
            self.at = now + GRACE / 2;
        }
        now >= self.at
    }

    /// The job's result, given the node's if there is one.
    #[inline]
    pub fn end_with(self, done: Option<Done>) -> Done {
        done.filter(|done| !is_lost(done)).unwrap_or_else(|| self.end())
    }

    #[cold]
    pub fn end(self) -> Done {
        self.batch.map(Kept::into_batch).map_or_else(|| self.kind.failure(), Done::Lookups)
    }
}

/// A node that has stopped gives an empty batch for each that it had, and no empty one is ever sent to it.
#[inline]
pub(crate) fn is_lost(done: &Done) -> bool {
    matches!(done, Done::Lookups(batch) if batch.is_empty())
}
