//! Holds back writes that have their [proof](crate::proof), until a memory server has shown the time.
//!
//! Grants show it too, unless their coordinators were frozen with this node. A write needs the pool in
//! any case, so it can afford to ask. Lookups do not wait behind it.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::time::Moment;

use crate::channel::missed_time::read_clock;
use crate::context::Context;
use crate::proof::HeldWrite;
use crate::steward::Asker;

const BETWEEN_READINGS: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Untimed {
    /// Each with the moment from which a reading of a server's clock counts for it.
    writes: VecDeque<(Moment, (Asker, Box<HeldWrite>))>,
    asked: Moment,
}

impl Untimed {
    pub fn hold(&mut self, asker: Asker, write: Box<HeldWrite>, from: Moment) {
        self.writes.push_back((from, (asker, write)));
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Takes the next write that may go on. One that is past its limit goes on to be refused.
    pub fn next_timed(&mut self, ctx: &Context) -> Option<(Asker, Box<HeldWrite>)> {
        let (from, (_, write)) = self.writes.front()?;
        (ctx.missed.was_shown_by_pool(*from, &ctx.map) || write.limit <= ctx.shown())
            .then(|| self.next())?
    }

    pub fn next(&mut self) -> Option<(Asker, Box<HeldWrite>)> {
        self.writes.pop_front().map(|(_, write)| write)
    }

    pub fn due(&self) -> Moment {
        if self.is_empty() { Moment::NEVER } else { self.asked + BETWEEN_READINGS }
    }

    /// Reads the clocks of the prompt servers, since any one will do, if that is due. Says whether it was.
    pub fn ask(&mut self, ctx: &mut Context) -> bool {
        if self.due() > ctx.now {
            return false;
        }
        self.asked = ctx.now;
        for &id in ctx.map.servers.keys() {
            let _ = ctx.pool.is_healthy(id) && read_clock(&mut ctx.pool, id, ctx.now);
        }
        true
    }
}
