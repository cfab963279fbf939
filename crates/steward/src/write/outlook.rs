//! How a change that is logged now would fare in the pool. A logged write cannot be refused any more.

use std::time::Duration;

use hotshard_channel::pool::BULKY;
use hotshard_context::Context;
use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::time::Moment;

/// A write has yet to stand in the servers' queues: for its append, and for its swap. So it needs this
/// many times their length before its limit, up to half the longest deadline.
const QUEUES_AHEAD: (u32, Duration) = (3, Duration::from_millis(900));

/// It takes a pass over the servers, so all the writes of one moment share it.
#[derive(Default)]
pub struct Outlook {
    taken: Moment,
    stuck: Vec<ServerId>,
    backlog: Duration,
}

impl Outlook {
    #[inline]
    pub fn at(&mut self, ctx: &Context) -> &Self {
        if std::mem::replace(&mut self.taken, ctx.now) != ctx.now {
            self.stuck.clear();
            self.stuck.extend(ctx.map.servers.keys().filter(|&&id| ctx.pool.is_stuck(id, ctx.now)));
            self.backlog = ctx.pool.backlog();
        }
        self
    }

    /// Whether a change of the shard could not be published now.
    #[inline]
    pub fn has_late_table(&self, ctx: &Context, shard: ShardId) -> bool {
        let tables = || ctx.shard(shard).tables.replicas.iter();
        self.stuck.iter().any(|&server| tables().any(|table| table.server == server))
    }

    /// The time that a write needs before its limit, for records of this length. Bulky ones need twice
    /// as long, since a few that meet on one server double its queue.
    #[inline]
    pub fn time_needed(&self, length: usize) -> Duration {
        let times = QUEUES_AHEAD.0 << u32::from(length >= BULKY as usize);
        (times * self.backlog).min(QUEUES_AHEAD.1)
    }
}
