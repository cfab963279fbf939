//! Makes sure that no evicted node can touch a server again, so that memory there can be reused.
//!
//! A node reads its fence word on each new connection before it writes. So once the word is raised
//! and the header shows no connection of the node's, none of its verbs can run any more.
//!
//! A node that is paused or cut off leaves its connection open, and a server gives that up only after 2 s. But it keeps
//! just one for each incarnation. So a member *ousts* the node, by shaking hands in its name and hanging up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_channel::dial::{Dial, Links};
use hotshard_channel::io::{LinkId, Sockets};
use hotshard_channel::pace::Every;
use hotshard_channel::pool::word_at;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_format::ids::{Incarnation, MapVersion, Seat, ServerId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::Proposal;
use hotshard_wire::verb::Verb;
use hotshard_wire::{Identity, region};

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
    /// `None` once it is done. The header shows such a link as the evicted node's, which must not lead to another.
    ousting: BTreeMap<(ServerId, Incarnation), Option<Dial>>,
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
        if !low.is_empty() {
            return;
        }
        let listed = bytes[..region::HEADER_BYTES as usize].chunks(8).map(word_at).map(Incarnation);
        let left =
            Vec::from_iter(listed.filter(|id| id.0 != 0 && !ctx.map.members.contains_key(id)));
        if left.is_empty() {
            ctx.proposals.push(Proposal::Swept { server, version: ctx.map.globals.last_eviction });
        }
        // One with no recovery may have joined in a later map.
        let oldest = ctx.map.members.keys().next().copied();
        let ouster = |id: &Incarnation| ctx.map.recoveries.get(id)?.recoverer.or(oldest);
        for id in left
            .into_iter()
            .filter(|id| ouster(id) == Some(ctx.me) && upheld(Rule::ReuseAfterSweep))
        {
            self.ousting.entry((server, id)).or_insert(Some(Dial::default()));
        }
    }

    /// Takes note that a link has been opened, which may be one that ousts.
    pub fn connected(&mut self, link: LinkId, links: &mut Links) {
        let own = self.ousting.values_mut().flatten().filter(|dial| dial.is(link));
        own.for_each(|dial| dial.opened(link, links));
    }

    pub fn oust(
        &mut self,
        ctx: &Context,
        local: Identity,
        links: &mut Links,
        io: &mut impl Sockets,
    ) {
        self.ousting.retain(|(server, evicted), task| {
            let row =
                ctx.map.servers.get(server).filter(|_| ctx.map.recoveries.contains_key(evicted));
            if let Some(mut dial) = task.take_if(|dial| dial.open().is_some() || row.is_none()) {
                dial.close(ctx.now, links);
            }
            if let Some((dial, row)) = task.as_mut().zip(row) {
                dial.poll(
                    ctx.now,
                    &row.address,
                    Identity { incarnation: evicted.0, ..local },
                    links,
                    io,
                );
            }
            row.is_some()
        });
    }

    pub fn hang_up(&mut self, ctx: &Context, links: &mut Links) {
        self.ousting.values_mut().flatten().for_each(|dial| dial.close(ctx.now, links));
    }
}
