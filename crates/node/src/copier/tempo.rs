//! How fast a node copies: with the time that its thread has to spare, and the room that the links have.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_format::time::Moment;

use super::PIECE;
use crate::context::Context;
use crate::pace::Pace;

/// Bytes a second: if copying itself took no time, and however busy the thread is. The least costs it a
/// few hundredths.
const RATES: (f64, f64) = (1e9, 32e6);
/// Nothing is to spare once the thread is this busy.
const BUSY: f64 = 0.6;
/// The pieces that all copiers together may keep queued at each server.
const QUEUED: f64 = 4.0;
/// Where those take longer than this, they keep fewer, down to this share. A log's window needs short round trips.
const SHORT_QUEUE: (Duration, f64) = (Duration::from_millis(12), 0.25);
/// The thread's load is that of about this long. Requests come in bursts of a few milliseconds, and by a longer
/// mean each burst would carry its share of copying, and the gaps would go unused.
const LATELY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Tempo {
    pace: Pace,
    /// The share of the time in which the thread has lately been busy.
    busy: f64,
    /// When that was last followed, and the busy microseconds by then.
    followed: (Moment, u64),
    /// How many members have twins.
    pub copiers: usize,
}

impl Tempo {
    pub fn follow(&mut self, ctx: &Context) {
        let total = ctx.counters.busy_micros;
        let (then, before) = std::mem::replace(&mut self.followed, (ctx.now, total));
        let busy = LATELY.mul_f64(self.busy) + Duration::from_micros(total - before);
        self.busy = busy.div_duration_f64(LATELY + (ctx.now - then));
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
        let share = (ctx.map.servers.len() as f64 / self.copiers as f64).min(1.0);
        let pieces = QUEUED * SHORT_QUEUE.0.div_duration_f64(queueing).clamp(SHORT_QUEUE.1, 1.0);
        self.pace.spend(ctx.last_pool_round, bytes, rate(self.busy, queueing, pieces * share));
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
    use crate::Config;

    #[test]
    fn copying_keeps_out_of_bursts_of_requests_and_uses_the_gaps() {
        let (ctx, mut tempo) = (&mut Context::new(Config::for_tests()), Tempo::default());
        let [mut in_gaps, mut in_bursts] = [0, 0];
        // Each 20 ms begin with a burst of 5, in turns of 250 µs.
        for turn in 0..4000 {
            (ctx.last_pool_round, ctx.now) = (ctx.now, Moment(turn * 250_000));
            let is_burst = turn % 80 < 20;
            ctx.counters.busy_micros += if is_burst { 250 } else { 0 };
            tempo.follow(ctx);
            while tempo.is_due(ctx) {
                tempo.spend(ctx, PIECE.into(), std::iter::empty());
                *(if is_burst { &mut in_bursts } else { &mut in_gaps }) += 1;
            }
        }
        assert!(in_bursts < 300 && in_gaps > 6000, "{in_bursts} and {in_gaps} pieces");
    }

    #[test]
    fn a_busy_thread_or_a_queue_slows_copying_but_never_stops_it() {
        let at = |busy, micros| rate(busy, Duration::from_micros(micros), 1.0);
        assert!(at(0.0, 0) > 3 * at(0.3, 0) && at(0.3, 0) > 3 * at(0.3, 1000));
        assert_eq!(at(1.0, 0), RATES.1 as u64);
        assert_eq!(at(1.0, 125_000), 8 * u64::from(PIECE));
    }
}
