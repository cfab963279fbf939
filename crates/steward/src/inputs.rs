//! Gives each request, change of the map and result from the pool to the part that it is for.

use arrayvec::ArrayVec;
use hotshard_channel::credit::PATIENT_FOR;
use hotshard_channel::pool::Unreadable;
use hotshard_channel::session::Peer;
use hotshard_context::Context;
use hotshard_context::asker::{Asker, Waiter};
use hotshard_context::proof::Held;
use hotshard_context::tokens::{Advance, Bundle, Fetch, FreshRun, QueueId, Swap};
use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, Epoch, MapVersion, SegmentId, ServerId, ShardId};
use hotshard_format::peer::SentWrite;
use hotshard_format::record::Record;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_map::{Advice, SegmentState};

use super::Steward;
use super::read::scan;
use super::shard::fetch::Fetched;
use super::shard::{STRIDE, ShardState, rebuild};
use super::write::key_queue::Wait;
use super::write::work::Fresh;

/// From peers.
impl Steward {
    /// Takes a lookup, a scan or a survey that has its proof.
    #[inline]
    pub fn read(&mut self, ctx: &mut Context, request: Held) {
        if let Some(request) = self.bypasses.admit(ctx, (&self.shards, &self.log), request) {
            self.answer(ctx, request);
        }
    }

    #[inline]
    pub(super) fn answer(&mut self, ctx: &mut Context, request: Held) {
        let sources = (&self.shards, &self.log);
        match request {
            Held::Lookup(asker, of) => {
                self.shards.prefetch_address(of.shard());
                self.reads.queue(asker, of);
            }
            Held::Scan(asker, cursor, count) => scan::scan(ctx, sources, asker, cursor, count),
            Held::Survey(asker, shards) => scan::survey(ctx, sources, asker, shards),
            _ => unreachable!("only reads are answered"),
        }
    }

    /// Queues a write, which then waits for a proof.
    #[inline]
    pub fn receive_write(&mut self, ctx: &mut Context, peer: Peer, mut write: SentWrite<'_>) {
        self.live_writes += u64::from(write.patience == 0);
        if write.patience > 0 && !self.spare.has_live() {
            write.patience = 0;
        }
        if self.writes.is_full() {
            return Asker { peer, request: write.request }.turn_away(ctx, Unreadable::ForNow);
        }
        self.writes.inbox.push(ctx, peer, write);
        match upheld(Rule::ProofForWrites) {
            true => ctx.proofs.hold(Held::Write, ctx.now),
            false => self.write_proven(ctx),
        }
    }

    /// Takes note that the oldest write that waited for a proof has one.
    #[inline]
    pub fn write_proven(&mut self, ctx: &mut Context) {
        self.writes.inbox.prove(ctx);
    }

    /// The same, if it will get none.
    pub fn turn_write_away(&mut self, ctx: &mut Context) {
        self.writes.inbox.turn_away(ctx);
    }

    /// Whether that write may change its key.
    pub fn may_next_write(&self) -> bool {
        self.writes.inbox.may_next_write()
    }

    /// Takes note that an origin's live writes [wait](hotshard_format::peer::Head::WAITING) for credit, and
    /// whether it has begun to refuse them.
    pub fn hear_of_waits(&mut self, now: Moment, are_shed: bool) {
        if are_shed {
            self.writes.queues.overloaded_until = now + PATIENT_FOR;
        }
        self.log.patient_until = now + PATIENT_FOR;
    }

    pub fn told_of_load(&mut self, ctx: &Context, keys: u64) {
        self.rebuilder.forecast.hear(keys, ctx.now);
    }

    /// The previous steward has seen this epoch.
    pub fn released(&mut self, id: ShardId, epoch: Epoch) {
        self.reshaper.released(&mut self.shards, id, epoch);
        self.writes.queues.retry_soon();
    }

    /// Answers an heir that asks for a page of an index.
    pub fn claimed(&self, ctx: &mut Context, heir: Peer, id: ShardId, page: (Epoch, u32)) {
        self.bequests.supply(ctx, heir, id, page);
    }

    /// Takes in the giver's answer.
    pub fn supplied(
        &mut self,
        ctx: &mut Context,
        giver: Peer,
        id: ShardId,
        page: (Epoch, u32),
        slots: &[Slot],
    ) {
        if let Some(shard) = self.shards.get_mut(id) {
            shard.supplied(ctx, &self.cleaner.victims, giver.incarnation, page, slots);
            self.writes.queues.retry_soon();
        }
    }

    /// Credits a key with the lookups that an invalidated copy answered.
    pub fn copy_used(&mut self, ctx: &Context, of: Fingerprint, lookups: u32) {
        let cached =
            self.shards.get_mut(of.shard()).and_then(|shard| shard.cache.get_mut(of.tag()));
        cached.into_iter().for_each(|cached| cached.earn(lookups, ctx.peers.count()));
    }
}

/// From the coordinators.
impl Steward {
    pub fn advised(&mut self, ctx: &mut Context, advice: Advice) {
        self.reshaper.advised(ctx, &mut self.shards, advice);
    }

    /// An operator has accepted that the tables of this epoch are lost.
    pub fn forfeit(&mut self, ctx: &Context, id: ShardId, epoch: Epoch) {
        let shard = self.shards.get_mut(id).filter(|_| ctx.map.has_accepted_losses());
        shard.into_iter().for_each(|shard| shard.forfeit(ctx, epoch));
        self.hasten_review();
    }

    /// Follows one shard's row in the map.
    pub fn follow_shard(&mut self, ctx: &mut Context, id: ShardId) {
        let mut was_here = self.shards.get(id).is_some();
        let was_elsewhere = !was_here;
        let kept = (&mut self.bequests, &mut self.writes.ids.moved);
        if self.reshaper.follow(ctx, &mut self.shards, kept, id) {
            self.writes.queues.forget(id);
            self.log.abandon(ctx, id);
            ctx.cutoff.lose(id);
            was_here = false;
        }
        if let Some(shard) = self.shards.get_mut(id).filter(|_| !was_here) {
            self.cleaner.welcome(shard, was_elsewhere.then_some(ctx.map.version));
            ctx.cutoff.inherit(id);
        }
        if self.shards.get(id).is_some() {
            self.log.follow_start(ctx, ctx.shard(id));
        }
        if self.shards.get(id).is_some() || !self.has_shards() {
            self.hasten_review();
        }
        self.writes.queues.retry_soon();
    }

    pub fn follow_segment(&mut self, ctx: &Context, id: SegmentId) {
        self.log.segments.follow(ctx, id);
        self.cleaner.follow_segment(ctx, &mut self.log.inventory, id);
    }

    /// Follows what may have changed in any version of the map, after its shards and segments.
    pub fn follow_map(&mut self, ctx: &mut Context) {
        self.bequests.follow_map(ctx);
        self.log.segments.follow_servers(ctx);
        self.write_back.follow_map(ctx);
        self.resume_write_back(ctx);
        self.writes.queues.retry_soon();
    }
}

/// From the pool. A result is `None` if its link broke.
impl Steward {
    pub fn link_broke(&mut self, server: ServerId) {
        self.log.segments.link_broke(server);
    }

    /// This must run as soon as a link is ready or the map changes, before any newer swap or read of
    /// a table.
    pub fn resume_write_back(&mut self, ctx: &mut Context) {
        self.write_back.resume(ctx, &mut self.log);
    }

    /// Starts to load the first of the key queues whose reads are about to be taken in, and says how many.
    pub fn prefetch_reading(&mut self, ctx: &Context, ids: impl Iterator<Item = QueueId>) -> usize {
        let stride: ArrayVec<_, STRIDE> = ids.take(STRIDE).collect();
        let (writes, parts) = self.writing();
        writes.prefetch_reading(ctx, &parts, &stride);
        stride.len()
    }

    /// Takes in the record for one of a key queue's slots.
    pub fn record_read(
        &mut self,
        ctx: &mut Context,
        id: QueueId,
        slot: Slot,
        record: Result<Record<'_>, Unreadable>,
    ) {
        let fresh = match record {
            Ok(record) => Some(Fresh::Record(slot, Some(record))),
            Err(Unreadable::ForNow) if ctx.awaits_replica(slot) => {
                return self.put_off_upkeep(ctx, id);
            }
            Err(Unreadable::ForNow) => None,
            Err(Unreadable::Lost) => {
                self.cleaner.damaged.extend(slot.parts().map(Slot::segment));
                Some(Fresh::Record(slot, None))
            }
        };
        self.resume(ctx, id, fresh);
    }

    /// A record that only an absent server has must not hold up cleaning. So the victims that
    /// its key queue points at leave their queue, and then its upkeep is left to the reaper's next walk.
    #[cold]
    fn put_off_upkeep(&mut self, ctx: &Context, id: QueueId) {
        let Self { shards, cleaner, writes, .. } = self;
        writes.queues.run(id, ctx.now, |queue| {
            let Some(shard) = shards.get_mut(id.of.shard()) else { return Some(Wait::Retry) };
            let found = shard.index.find(id.of.tag());
            let mut may_end = found.is_some();
            for slot in found.iter().flatten().flat_map(|(_, slot)| slot.parts()) {
                let state = ctx.map.segment(slot.segment()).map(|row| row.state);
                if !slot.is_lost() && state == Some(SegmentState::Victim) {
                    cleaner.damaged.insert(slot.segment());
                }
                may_end &= !slot.is_lost() && !state.is_some_and(SegmentState::is_victim);
                shard.lacks_timers |= slot.is_expiring();
            }
            if may_end {
                queue.end_upkeep(shard);
            }
            Some(Wait::Retry)
        });
    }

    /// Lets a key queue go on with what it has read, or has it try again later.
    #[inline]
    fn resume(&mut self, ctx: &mut Context, id: QueueId, fresh: Option<Fresh<'_>>) {
        let (writes, mut parts) = self.writing();
        match fresh {
            Some(fresh) => writes.advance(ctx, &mut parts, id, fresh),
            None => writes.queues.stall(id),
        }
        ctx.pacing.pool_is_due |= writes.inbox.closes_by.is_some();
    }

    /// Takes in a hot key's record for the value cache.
    pub fn warmed(&mut self, of: Fingerprint, slot: Slot, record: Record<'_>) {
        let (reads, sources) = self.reading();
        reads.warm(sources, of, slot, record);
    }

    /// Takes in buckets of a table, and resumes whoever waited for them.
    pub fn fetched(&mut self, ctx: &mut Context, fetch: Fetch, answer: (ServerId, Option<&[u8]>)) {
        self.go_on_with(ctx, fetch, |ctx, shard, fetch| shard.fetched(ctx, fetch, answer));
    }

    /// The same for buckets that were held back for a proof.
    pub fn fetch_released(&mut self, ctx: &mut Context, fetch: Fetch, is_proven: bool) {
        self.go_on_with(ctx, fetch, |ctx, shard, fetch| {
            Some(shard.fetch_released(ctx, fetch, is_proven))
        });
    }

    fn go_on_with(
        &mut self,
        ctx: &mut Context,
        fetch: Fetch,
        step: impl FnOnce(&mut Context, &mut ShardState, Fetch) -> Option<Fetched>,
    ) {
        let Fetch { of, page, waiter, .. } = fetch;
        let fetched = match self.shards.get_mut(of.shard()) {
            Some(shard) => step(ctx, shard, fetch),
            None => Some(Fetched::Failed),
        };
        let Some(fetched) = fetched else { return };
        let installed = fetched != Fetched::Failed;
        match waiter {
            Waiter::Lookup(asker) if installed => {
                let (reads, sources) = self.reading();
                reads.answer(ctx, sources, asker, of);
            }
            Waiter::Scan(asker, cursor, count) if installed => {
                scan::scan(ctx, (&self.shards, &self.log), asker, cursor, count);
            }
            Waiter::Lookup(asker) | Waiter::Scan(asker, ..) => {
                asker.turn_away(ctx, Unreadable::ForNow)
            }
            Waiter::KeyQueue | Waiter::BlindWrite => {
                if let Some(id) = self.writes.queues.find(of) {
                    self.resume(ctx, id, installed.then_some(Fresh::Nothing));
                }
            }
            Waiter::Load => self.loader.page_came(),
            Waiter::Cleaner => self.cleaner.fetched(
                ctx,
                self.shards.get_mut(of.shard()),
                &mut self.log.inventory,
                page,
            ),
            Waiter::Relister => {
                let shard = self.shards.get_mut(of.shard());
                self.cleaner.relister.fetched(ctx, shard, &mut self.log.inventory, page);
            }
            Waiter::Reaper => self.reaper.fetched(&mut self.shards, of.shard(), page),
            Waiter::Renewal => {
                self.renewer.fetched(ctx, self.shards.get_mut(of.shard()), page, fetched);
            }
        }
    }

    pub fn fresh_swapped(
        &mut self,
        ctx: &mut Context,
        run: FreshRun,
        answer: (ServerId, Option<&[u8]>),
    ) {
        self.renewer.fresh_swapped(ctx, &mut self.shards, run, answer);
    }

    /// Takes in one server's answer to an append, which is its fence word.
    pub fn appended(
        &mut self,
        ctx: &mut Context,
        server: ServerId,
        (batch, attempt): (BatchNumber, u32),
        fence: Option<&[u8]>,
    ) {
        let stored = fence.is_some_and(|word| ctx.pool.passes_fence(word));
        self.log.answered(server, batch, attempt, stored);
        self.write_back.follow_commits(ctx, &mut self.log);
        self.publish(ctx);
    }

    /// Takes in what a bundle of swaps found.
    pub fn swapped(&mut self, ctx: &mut Context, swaps: Bundle, found: (ServerId, Option<&[u8]>)) {
        self.write_back.swapped(ctx, &mut self.log, swaps, found);
        self.publish(ctx);
    }

    /// Goes on with a swap that was held back for a proof.
    pub fn send_swap_again(&mut self, ctx: &mut Context, swap: Swap) {
        self.write_back.send_again(ctx, swap);
        self.resume_write_back(ctx);
    }

    /// Takes in what a swap found in a stale table that is catching up.
    pub fn stale_swapped(&mut self, slot: Advance, found: Option<&[u8]>) {
        self.write_back.stale_swapped(slot, found);
    }

    pub fn draft_written(&mut self, id: ShardId, born: MapVersion, stored: bool) {
        self.shards
            .get_mut(id)
            .into_iter()
            .for_each(|shard| rebuild::draft_written(shard, born, stored));
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;
    use hotshard_map::{Change, Extent, Segment, Server};

    use super::*;

    #[test]
    fn a_record_that_only_an_absent_server_has_holds_up_no_cleaning() {
        let (id, segment) = (ShardId(0), SegmentId(0));
        let replicas = [1, 2].map(|id| Extent { server: ServerId(id), offset: 0 });
        let slot = Slot::in_batch(7, 0, 64, true).placed(segment, 0);
        for (up, state, is_spared, upkeep_ends) in [
            (true, SegmentState::Victim, false, false),
            (false, SegmentState::Victim, true, false),
            (false, SegmentState::Sealed, false, true),
        ] {
            let (mut steward, ctx) = (Steward::default(), &mut with_tables(replicas));
            (ctx.lease, ctx.map.settings.segment_bytes) = (Moment::NEVER, 1 << 20);
            let row = Segment { born: MapVersion(0), replicas: replicas.into(), state };
            ctx.map.change(Change::Segment(segment, Some(row)));
            let (address, incarnation, region_bytes, draining, swept, berth) = Default::default();
            let other = Server { address, incarnation, region_bytes, up, draining, swept, berth };
            ctx.map.servers.insert(ServerId(2), other);
            steward.follow_shard(ctx, id);
            let shard = steward.shards.get_mut(id).unwrap();
            shard.index.install_page(0, &[]);
            shard.index.set(0, slot);
            shard.lacks_timers = false;
            steward.writes.queues.ask_upkeep(shard, 7);

            let queue = steward.writes.queues.find(Fingerprint::new(id, 7)).unwrap();
            let (at, _) = ctx.map.known_record(slot, ctx.map.version).unwrap();
            let read = ctx.check_record(ServerId(1), at, Some(&[0; 64]));
            steward.record_read(ctx, queue, slot, read);
            let shard = steward.shards.get(id).unwrap();
            assert_eq!(steward.cleaner.damaged.contains(&segment), is_spared);
            assert_eq!(shard.in_upkeep == 0 && shard.lacks_timers, upkeep_ends);
        }
    }
}
