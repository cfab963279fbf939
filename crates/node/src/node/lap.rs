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
use hotshard_map::Counters;

use super::Node;
use crate::{Io, Tuning};

/// The most frames sent in one poll.
const FRAMES: usize = 4;
/// While a node sends more frames a second than this, they take much of its time. If as many lookups
/// want that time, verbs that none waits for leave on a link at most once in `UNHURRIED`.
const DENSE: u64 = 40_000;
const UNHURRIED: Duration = Duration::from_micros(500);

/// Whether the node sends densely.
#[derive(Default)]
pub struct Density {
    sampled: (Moment, u64, u64),
    dense: bool,
}

impl Density {
    pub fn sample(&mut self, now: Moment, counters: &Counters) {
        let frames = counters.peer_frames + counters.pool_frames;
        let lookups = counters.lookups_served + counters.lookups_owner + counters.lookups_direct;
        let before = std::mem::replace(&mut self.sampled, (now, frames, lookups));
        let fewer = (frames - before.1).min(lookups - before.2);
        self.dense = fewer * 1_000_000 > DENSE * (now - before.0).as_micros() as u64;
    }
}

impl Node {
    /// When the next lap may begin, if that is not yet.
    pub(super) fn lap_held_until(&self) -> Option<Moment> {
        let until = self.lap_began + self.ctx.config.tuning.gather.min(Tuning::MOST_GATHER);
        (self.lap == 0 && self.ctx.now < until).then_some(until)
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
                None => match ctx.pool.may_wait_since(self.lap).filter(|_| self.density.dense) {
                    Some(since) if ctx.now < since + UNHURRIED => {
                        ctx.wake_at(since + UNHURRIED);
                        false
                    }
                    _ => ctx.pool.send_frames(self.lap, ctx.now, &mut ctx.counters, io),
                },
                Some(seat) => ctx.peers.send_frames(seat, terms, &mut ctx.counters, io),
            });
            self.lap += 1;
        }
        self.lap = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_held_back_only_for_the_sake_of_lookups() {
        let (mut density, mut counters) = (Density::default(), Counters::default());
        counters.pool_frames += 500;
        density.sample(Moment(5_000_000), &counters);
        assert!(!density.dense);
        (counters.pool_frames, counters.lookups_served) = (1000, 500);
        density.sample(Moment(10_000_000), &counters);
        assert!(density.dense);
    }
}
