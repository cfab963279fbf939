//! The order in which a node sends.
//!
//! A frame costs as much as a dozen lookups, so a busy node spends its spare time sending, and each
//! link's frames grow until the node keeps up. It goes round its links in *laps*, a few links to a
//! poll. Between polls the driver reads what has come, so a request waits for its link's turn and not
//! also for a whole lap of reading. An idle node does a lap in one poll, and so sends at once.
//!
//! That fails where something else pays for each packet, such as a tunnel: the node has time to
//! spare, and its small frames queue there. [`Tuning::gather`] spaces the laps for such networks.

use std::time::Duration;

use hotshard_format::time::Moment;

use super::Node;
use crate::{Io, Tuning};

/// The most frames sent in one poll.
const FRAMES: usize = 4;
/// While a node sends densely, verbs that no lookup waits for leave on a link at most this often.
const UNHURRIED: Duration = Duration::from_micros(500);
/// While a move waits, the pool and the coordinators are sent to this often, or after a quarter of
/// the wait so far. A long wait thus costs few frames.
const HURRIED: Duration = Duration::from_micros(250);

impl Node {
    /// When the next lap may begin, if that is not yet.
    pub(super) fn lap_held_until(&self) -> Option<Moment> {
        let until = self.lap_began + self.ctx.config.tuning.gather.min(Tuning::MOST_GATHER);
        (self.lap == 0 && self.ctx.now < until).then_some(until)
    }

    /// A freeze lasts two round trips to the pool and one to the coordinators. None of the three waits
    /// for a lap, which is longest on the node that most needs the move. Returns when to call it again.
    pub(super) fn hurry_moves(&mut self, io: &mut impl Io) -> Moment {
        let (ctx, steward) = (&mut self.ctx, &mut self.life.steward);
        let Some(waited) = steward.advice_waited(ctx.now) else { return Moment::NEVER };
        let pause = HURRIED.max(waited / 4);
        if ctx.now >= self.hurried + pause {
            self.hurried = ctx.now;
            steward.hurry_reshapes(ctx);
            for at in 0..ctx.pool.len() {
                ctx.pool.send_frames(at, ctx.now, &mut ctx.counters, io);
            }
            self.keep_in_touch(io);
        }
        self.hurried + pause
    }

    /// Sends on the next few links that have something due: the servers', then the peers'.
    pub(super) fn send_some(&mut self, io: &mut impl Io) {
        let (terms, ctx) = (self.terms(), &mut self.ctx);
        let (servers, mut sent) = (ctx.pool.len(), 0);
        while self.lap < servers + ctx.peers.seats() {
            if sent == FRAMES {
                return;
            }
            sent += usize::from(match self.lap.checked_sub(servers) {
                None => {
                    match ctx.pool.may_wait_since(self.lap).filter(|_| ctx.density.is_dense()) {
                        Some(since) if ctx.now < since + UNHURRIED => {
                            ctx.wake_at(since + UNHURRIED);
                            false
                        }
                        _ => ctx.pool.send_frames(self.lap, ctx.now, &mut ctx.counters, io),
                    }
                }
                Some(seat) => ctx.peers.send_frames(seat, terms, &mut ctx.counters, io),
            });
            self.lap += 1;
        }
        self.lap = 0;
    }
}
