//! How fast a node copies: with the time that its thread has to spare, and the room that the links have.

use std::time::Duration;

use hotshard_format::ids::ServerId;

use super::PIECE;
use crate::context::Context;
use crate::pace::{Every, Pace, Rate};

/// Bytes a second: if copying itself took no time, and however busy the thread is. The least costs it a
/// few hundredths.
const RATES: (f64, f64) = (1e9, 32e6);
/// Nothing is to spare once the thread is this busy.
const BUSY: f64 = 0.6;
/// The pieces that all copiers together may keep queued at each server.
const QUEUED: f64 = 4.0;
const SAMPLE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Tempo {
    pace: Pace,
    /// The thread's busy microseconds: their rate, and their total at the last sample.
    busy: Rate,
    sampled: Option<u64>,
    sampling: Every,
    /// How many members have twins.
    pub copiers: usize,
}

impl Tempo {
    pub fn follow(&mut self, ctx: &Context) {
        if self.sampling.due(ctx.now, SAMPLE) {
            let total = ctx.counters.busy_micros;
            self.busy.count(total - self.sampled.replace(total).unwrap_or(total), ctx.now);
        }
    }

    /// Whether it is time for another piece. If not, it asks for a poll.
    pub fn is_due(&self, ctx: &mut Context) -> bool {
        let is_due = self.pace.free_at() <= ctx.now;
        if !is_due {
            ctx.wake_at(self.pace.free_at());
        }
        is_due
    }

    /// Accounts for bytes that went between these servers.
    pub fn spend(&mut self, ctx: &Context, bytes: u64, servers: impl Iterator<Item = ServerId>) {
        let queueing = servers.map(|id| ctx.pool.queueing_at(id)).max().unwrap_or_default();
        let busy = self.busy.per_second() as f64 / 1e6;
        let share = (ctx.map.servers.len() as f64 / self.copiers as f64).min(1.0);
        self.pace.spend(ctx.last_pool_round, bytes, rate(busy, queueing, QUEUED * share));
    }
}

/// Latency rises ever faster with a thread's load, so the rate falls faster than in proportion. And it is
/// at most these `pieces` in the time that requests queue. So however slow a link is, a copier keeps only
/// about that many waiting.
fn rate(busy: f64, queueing: Duration, pieces: f64) -> u64 {
    let by_thread = (RATES.0 * (1.0 - busy / BUSY).max(0.0).powi(2)).max(RATES.1);
    by_thread.min(pieces * f64::from(PIECE) / queueing.as_secs_f64()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_or_a_queue_slows_copying_but_never_stops_it() {
        let at = |busy, micros| rate(busy, Duration::from_micros(micros), 1.0);
        assert!(at(0.0, 0) > 3 * at(0.3, 0) && at(0.3, 0) > 3 * at(0.3, 1000));
        assert_eq!(at(1.0, 0), RATES.1 as u64);
        assert_eq!(at(1.0, 125_000), 8 * u64::from(PIECE));
    }
}
