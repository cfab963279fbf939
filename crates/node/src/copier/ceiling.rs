//! The most that a node copies, by the queues on the links.

use std::time::Duration;

use hotshard_format::ids::ServerId;

use super::PIECE;
use crate::background::Class;
use crate::context::Context;
use crate::pace::Pace;

/// The pieces that all copiers together may keep queued at each server.
const QUEUED: f64 = 4.0;
/// Where those take longer than this, they keep fewer, down to this share. A log's window needs short round trips.
const SHORT_QUEUE: (Duration, f64) = (Duration::from_millis(12), 0.25);

#[derive(Default)]
pub struct Ceiling {
    pace: Pace,
    /// How many members have twins.
    pub copiers: usize,
}

impl Ceiling {
    /// Whether the links and the node's budget have room for another piece. If not, it asks for a poll.
    pub fn is_due(&self, ctx: &mut Context) -> bool {
        let due = self.pace.free_at().max(ctx.background.free_at(Class::Repair));
        if due > ctx.now {
            ctx.wake_at(due);
        }
        due <= ctx.now
    }

    /// Accounts for bytes that went between these servers. It allows its pieces in the time that requests queue.
    /// So however slow a link is, a copier keeps only about that many waiting.
    pub fn spend(
        &mut self,
        ctx: &mut Context,
        bytes: u64,
        servers: impl Iterator<Item = ServerId>,
    ) {
        let queueing = servers.map(|id| ctx.pool.queueing_at(id)).max().unwrap_or_default();
        let share = (ctx.map.servers.len() as f64 / self.copiers as f64).min(1.0);
        let pieces = QUEUED * SHORT_QUEUE.0.div_duration_f64(queueing).clamp(SHORT_QUEUE.1, 1.0);
        let rate = pieces * share * f64::from(PIECE) / queueing.as_secs_f64();
        self.pace.spend(ctx.last_pool_round, bytes, rate as u64);
        ctx.background.spend(Class::Repair, bytes, ctx.now);
    }
}
