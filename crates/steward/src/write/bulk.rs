//! Holds bulk writes back, so that they take only the time that live requests leave.
//!
//! They wait here and not at their origins, because only the steward knows how much time it has to
//! spare, and its one queue divides that among any number of origins.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_channel::pace::Pace;
use hotshard_context::Context;
use hotshard_format::Fingerprint;
use hotshard_format::time::{LEAST_WRITE_TIME, Moment, less_drift};

use super::work::Queued;
use crate::spare::Spare;

/// A write counts as one more for each so many bytes.
const BYTES_FOR_WRITE: usize = 2048;
/// A write waits for at most half of the time that it has beyond this, which is what the shortest
/// deadline leaves until the limit. So yielding fails neither it nor a write that waits for it.
const KEPT_TIME: Duration = less_drift(LEAST_WRITE_TIME);
/// The most that waiting writes may add up to. Beyond it the first goes on at once.
const MOST_BYTES: usize = 32 << 20;
/// A live write waits behind about so many bytes of bulk ones, which take under a millisecond.
const MOST_AHEAD: usize = 256 << 10;
/// A node that is otherwise idle waits this long, so that its appends are worth sending.
const GATHER: Duration = Duration::from_micros(250);

#[derive(Default)]
pub struct BulkQueue {
    /// By the end of their wait, and then as they came.
    waiting: BTreeMap<(Moment, u64), (Fingerprint, Queued)>,
    arrivals: u64,
    bytes: usize,
    pace: Pace,
}

fn bytes(queued: &Queued) -> usize {
    size_of::<Queued>() + queued.length
}

impl BulkQueue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Queues a write that may wait for so many `millis`.
    pub fn push(&mut self, ctx: &mut Context, of: Fingerprint, queued: Queued, millis: u16) {
        ctx.counters.writes_yielded += 1;
        (self.arrivals, self.bytes) = (self.arrivals + 1, self.bytes + bytes(&queued));
        let most = (queued.dates.limit - ctx.shown()).saturating_sub(KEPT_TIME) / 2;
        let until = ctx.now + most.min(Duration::from_millis(millis.into()));
        self.waiting.insert((until, self.arrivals), (of, queued));
    }

    /// The next write whose turn has come. If others are left, it asks for a poll. Where there are
    /// only live writes to yield to, its turn has also come if few bytes are `ahead` of it.
    pub fn next(
        &mut self,
        ctx: &mut Context,
        spare: &Spare,
        ahead: usize,
    ) -> Option<(Fingerprint, Queued)> {
        let first = self.waiting.first_entry()?;
        if let Some(rate) = spare.rate().filter(|_| spare.has_lookups() || ahead >= MOST_AHEAD) {
            let turn = self.pace.free_at().min(first.key().0);
            if turn > ctx.now && self.bytes <= MOST_BYTES {
                ctx.wake_at(turn.max(ctx.now + GATHER));
                return None;
            }
            if self.pace.free_at() <= ctx.now {
                let writes = 1 + first.get().1.length / BYTES_FOR_WRITE;
                self.pace.spend(ctx.pacing.last_pool_round, writes as u64, rate);
            }
        }
        let (of, queued) = first.remove();
        self.bytes -= bytes(&queued);
        Some((of, queued))
    }

    pub fn audit(&self) {
        assert_eq!(self.bytes, self.waiting.values().map(|(_, queued)| bytes(queued)).sum());
    }
}
