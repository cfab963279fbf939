//! Hands each result from a memory server to the part that asked for it.

use hotshard_channel::missed_time::Witness;
use hotshard_channel::pool::word_at;
use hotshard_context::purpose::{Purpose, Reader};
use hotshard_format::ids::ServerId;
use hotshard_format::time::Moment;
use hotshard_map::{Errand, StampWords, ToCoordinator};
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

use super::Node;

/// How many results ahead of the present one memory is asked for.
const AHEAD: usize = 8;

impl Node {
    pub(super) fn pool_frame(&mut self, at: usize, body: &[u8]) -> Option<()> {
        let was_ready = self.ctx.pool.is_ready_at(at);
        let (server, mut purposes, mut results) = self.ctx.pool.answered(at, body, self.ctx.now)?;
        let (mut pending, mut queues_ahead) = (purposes.drain(..), 0);
        for (purpose, _) in pending.as_slice() {
            if let Purpose::Segment(_, Reader::Lookup(request)) = purpose {
                self.origin.prefetch_job(*request);
            }
        }
        pending.as_slice().iter().take(AHEAD).for_each(|(purpose, _)| self.prefetch(purpose));
        while let Some((purpose, length)) = pending.next() {
            pending.as_slice().get(AHEAD - 1).inspect(|(later, _)| self.prefetch(later));
            if let Some(id) = purpose.key_queue() {
                if queues_ahead == 0 {
                    let later = pending.as_slice().iter().filter_map(|(it, _)| it.key_queue());
                    let ids = std::iter::once(id).chain(later);
                    queues_ahead = self.life.steward.prefetch_reading(&self.ctx, ids);
                }
                queues_ahead -= 1;
            }
            let (result, rest) = results.split_at(length as usize);
            self.result(server, purpose, Some(result));
            results = rest;
        }
        drop(pending);
        self.ctx.pool.recycle(at, purposes);
        if !was_ready && !self.ctx.pool.fenced {
            self.life.steward.resume_write_back(&mut self.ctx);
            self.origin.nudge();
            self.offer_link(server);
        }
        Some(())
    }

    #[inline]
    fn prefetch(&self, purpose: &Purpose) {
        if let Purpose::Segment(_, Reader::Lookup(request)) = *purpose {
            self.origin.prefetch(request);
        }
    }

    /// Swaps and reads each server's stamp on a coordinator's behalf.
    pub(super) fn read_era(&mut self, which: usize, Errand { asked, swaps }: Errand) {
        let Ok(which) = u8::try_from(which) else { return };
        let read = Verb::Read { offset: region::ERA, length: size_of::<StampWords>() as u32 };
        for (id, row) in &self.ctx.map.servers {
            let swap = swaps.iter().find(|(server, ..)| *server == row.incarnation);
            let words = swap.map(|(_, old, new)| [old, new].map(|it| it.map(u64::to_le_bytes)));
            let swap = words.as_ref().map(|[expected, new]| Verb::Swap {
                offset: region::ERA,
                expected: expected.as_flattened(),
                new: new.as_flattened(),
            });
            let verbs = Vec::from_iter(swap.into_iter().chain([read]));
            let _ = self.ctx.pool.send(*id, &verbs, Purpose::Era(which, asked));
        }
    }

    /// Tells everyone who waits on a broken link that no result will come.
    pub(super) fn fail_broken(&mut self) {
        while let Some((server, purposes)) = self.ctx.pool.broken.pop() {
            self.life.steward.link_broke(server);
            purposes.into_iter().for_each(|purpose| self.result(server, purpose, None));
            self.life.steward.resume_write_back(&mut self.ctx);
        }
    }

    #[inline]
    fn result(&mut self, server: ServerId, purpose: Purpose, result: Option<&[u8]>) {
        let (ctx, life) = (&mut self.ctx, &mut self.life);
        if purpose.transfers_a_table() {
            self.last_transfer = ctx.now;
        }
        match purpose {
            Purpose::Proof(number) => {
                let passes = result.is_some_and(|word| ctx.pool.passes_fence(word));
                ctx.proofs.answered(server, number, passes);
            }
            Purpose::Clock(asked) => {
                if let Some(word) = result {
                    self.clock_heard(Witness::Server(server), Moment(word_at(word)), asked);
                }
            }
            Purpose::Load => result.into_iter().for_each(|word| self.gauge.heard(ctx, word)),
            Purpose::Heartbeat => drop(result.map(|word| ctx.pool.passes_fence(word))),
            Purpose::Segment(at, reader) => self.segment_read(reader, (server, at), result),
            Purpose::Base(at, patch) => self.base_read(&patch, (server, at), result),
            Purpose::Log(reply) => reply.set(result),
            Purpose::CatchUp(slot) => life.steward.stale_swapped(slot, result),
            Purpose::Buckets(fetch) => life.steward.fetched(ctx, fetch, (server, result)),
            Purpose::FreshRun(run) => life.steward.fresh_swapped(ctx, run, (server, result)),
            Purpose::Append { batch, attempt } => {
                life.steward.appended(ctx, server, (batch, attempt), result)
            }
            Purpose::WriteBack(swaps) => life.steward.swapped(ctx, swaps, (server, result)),
            Purpose::Draft { shard, born } => {
                life.steward.draft_written(shard, born, result.is_some())
            }
            Purpose::Era(which, asked) => {
                if let Some((found, row)) = result.zip(ctx.map.servers.get(&server)) {
                    let read = &found[found.len() - size_of::<StampWords>()..];
                    let stamp = std::array::from_fn(|nth| word_at(&read[8 * nth..]));
                    let server = row.incarnation;
                    self.coordinators
                        .tell(which.into(), &ToCoordinator::Era { asked, server, stamp });
                }
            }
            Purpose::Carried { link, has_swaps } => self.carried(link, has_swaps, result),
            Purpose::Floor => life.raiser.word_found(server, result),
            Purpose::Header => life.sweeper.header_read(ctx, server, result),
            Purpose::Recovery(evicted, step) => {
                life.recoverer.answered(evicted, server, step, result)
            }
            Purpose::Nothing | Purpose::Post => {}
            Purpose::Parcel(id) => self.reader.received(ctx, id, result),
        }
    }

    /// The origin outlives an eviction, so its purposes must come back even then.
    pub(super) fn origin_purpose(&mut self, purpose: Purpose) {
        let is_origins = match &purpose {
            Purpose::Segment(_, reader) => reader.is_origins(),
            Purpose::Base(_, unjoined) => unjoined.reader.is_origins(),
            other => matches!(other, Purpose::Parcel(_)),
        };
        if is_origins {
            self.result(ServerId::default(), purpose, None);
        }
    }
}
