//! Reads the memory servers' [loads](region::LOAD) in turn, for the [period](hotshard_channel::period) to follow.

use hotshard_channel::pace::Every;
use hotshard_channel::period::READ_LOAD;
use hotshard_channel::pool::word_at;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_format::ids::ServerId;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

#[derive(Default)]
pub struct Gauge {
    every: Every,
    last: ServerId,
    /// The node's own load, in the same unit.
    pub own: u64,
}

impl Gauge {
    /// Runs just before the pool's frames leave, and takes no frame of its own.
    pub fn read(&mut self, ctx: &mut Context) {
        if !self.every.due(ctx.now, READ_LOAD) {
            return;
        }
        let leaving = ctx.map.servers.keys().copied().filter(|id| ctx.pool.has_frame(*id));
        if let Some(next) = leaving.min_by_key(|id| (*id <= self.last, *id)) {
            self.last = next;
            let read = Verb::Read { offset: region::LOAD, length: size_of::<u64>() as u32 };
            let _ = ctx.pool.send(next, &[read], Purpose::Load);
        }
    }

    pub fn heard(&self, ctx: &mut Context, word: &[u8]) {
        let load = word_at(word).max(self.own) as f32 / region::FULL_LOAD as f32;
        ctx.scheduler.period.note_load(load);
        ctx.background.note_load(load.into());
    }
}
