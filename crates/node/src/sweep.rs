//! Makes sure that no evicted node can touch a server again, so that memory there can be reused.
//!
//! A node reads its fence word on each new connection before it writes. So once the word is raised
//! and the header shows no connection of the node's, none of its verbs can run any more.

use std::collections::BTreeSet;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion, Seat, ServerId};
use hotshard_map::Proposal;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

use crate::channel::pool::word_at;
use crate::context::Context;
use crate::pace::Every;
use crate::purpose::Purpose;

/// How often a server that is not swept yet is read at first, and later by all members together.
const EVERY: Duration = Duration::from_millis(20);

/// Swaps the seat's fence word from the first value to the second, if the server is ready.
pub fn raise_fence(
    ctx: &mut Context,
    server: ServerId,
    seat: Seat,
    (from, to): (u64, Incarnation),
    purpose: Purpose,
) -> bool {
    let swap = Verb::Swap {
        offset: region::fence(seat.0),
        expected: &from.to_le_bytes(),
        new: &to.0.to_le_bytes(),
    };
    ctx.pool.send(server, &[swap], purpose)
}

/// Every member sweeps, so a server is swept if any member reaches it.
#[derive(Default)]
pub struct Sweeper {
    every: Every,
    /// The eviction that is being swept for, and the pause before the next attempt.
    eviction: MapVersion,
    pause: Duration,
    reading: BTreeSet<ServerId>,
}

impl Sweeper {
    pub fn poll(&mut self, ctx: &mut Context) {
        if self.eviction != ctx.map.globals.last_eviction {
            (self.eviction, self.pause) = (ctx.map.globals.last_eviction, EVERY);
            self.every.reset();
        }
        if !ctx.is_member() || !self.every.due(ctx.now, self.pause) {
            return;
        }
        self.pause = (self.pause * 2).min(EVERY * ctx.map.members.len() as u32);
        // One verb, so the header and the fence words are those of one moment.
        let read = Verb::Read { offset: 0, length: region::fence(region::FENCE_WORDS) as u32 };
        for (&id, server) in &ctx.map.servers {
            if server.swept < ctx.map.globals.last_eviction
                && !self.reading.contains(&id)
                && ctx.pool.send(id, &[read], Purpose::Header)
            {
                self.reading.insert(id);
            }
        }
    }

    pub fn header_read(&mut self, ctx: &mut Context, server: ServerId, bytes: Option<&[u8]>) {
        self.reading.remove(&server);
        let Some(bytes) = bytes else { return };
        let words = ctx.map.fences.iter().map(|(&seat, &evicted)| {
            (seat, word_at(&bytes[region::fence(seat.0) as usize..]), evicted)
        });
        let low: Vec<_> = words.filter(|&(_, word, evicted)| word < evicted.0).collect();
        for &(seat, word, evicted) in &low {
            raise_fence(ctx, server, seat, (word, evicted), Purpose::Nothing);
        }
        let mut connected =
            bytes[..region::HEADER_BYTES as usize].chunks(8).map(word_at).filter(|&word| word != 0);
        if low.is_empty() && connected.all(|word| ctx.map.members.contains_key(&Incarnation(word)))
        {
            ctx.proposals.push(Proposal::Swept { server, version: ctx.map.globals.last_eviction });
        }
    }
}
