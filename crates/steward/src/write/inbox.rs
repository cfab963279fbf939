//! The writes that have come, as their frames had them, and the *cycles* in which the steward takes them up.
//!
//! A batch costs up to two frames to every memory server, however few changes it has. So while its
//! origins pace their requests, a steward lets writes gather. It then takes them through proof, append,
//! swaps and post with no pause, which also keeps the time short in which readers meet unsettled slots.

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_channel::clocks::cutoff::Dates;
use hotshard_channel::pool::Unreadable;
use hotshard_channel::session::Peer;
use hotshard_context::Context;
use hotshard_context::asker::Asker;
use hotshard_format::Fingerprint;
use hotshard_format::batch::{MOST_FRAMING, MOST_REPLY};
use hotshard_format::packed::LentWrite;
use hotshard_format::peer::SentWrite;
use hotshard_format::slot::Slot;
use hotshard_format::time::{Moment, SHORT_LAG};
use hotshard_format::write::Error;
use hotshard_wire::prefetch::{claim_next, prefetch_start, prefetch_whole};

use super::apply::put_value;
use super::blind::{self, needs_no_value};
use super::change::Logger;
use super::key_queue::is_heavy;
use super::step::longest_entry;
use super::work::{Key, Queued, date};
use super::{Parts, Writes};
use crate::shard::STRIDE;

/// Writes are taken this many at a time, so that lookups wait behind no more.
const SLICE: usize = 4 * STRIDE;
/// The most that one cycle takes. With more than that, the steward is behind.
const CYCLE: usize = 16 * SLICE;
/// The inbox gives back what a burst has made it take beyond this many bytes.
const KEPT_BYTES: usize = 4 << 20;

#[derive(Clone, Copy)]
struct Arrival {
    of: Fingerprint,
    asker: Asker,
    /// On its origin's clock.
    deadline: Moment,
    /// It gets them with its proof.
    dates: Dates,
    proven_at: Moment,
    patience: u16,
    key_length: u16,
    /// Of its key and its write, and how many bytes came before those.
    length: u32,
    at: u64,
}

#[derive(Default)]
pub struct Inbox {
    arrivals: VecDeque<Arrival>,
    /// This many of them have their proofs.
    proven: usize,
    /// The present cycle has yet to take this many of those.
    left: usize,
    /// Their keys and writes, and how many bytes came before.
    bytes: Vec<u8>,
    first: u64,
    /// When the last cycle had taken up all that there was.
    pub emptied: Moment,
    /// Its batches stay open for the key queues that read, until this time at the latest.
    pub closes_by: Option<Moment>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    pub fn has_proven(&self) -> bool {
        self.proven > 0
    }

    pub fn is_mid_cycle(&self) -> bool {
        self.left > 0
    }

    /// Whether the next cycle should not wait for more writes to gather.
    pub fn is_behind(&self) -> bool {
        self.proven - self.left > 2 * SLICE
    }

    /// What it counts against the limit on queued writes.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes.len() - self.spent() + self.arrivals.len() * size_of::<Queued>()
    }

    /// How many of `bytes` are of writes that have left.
    #[inline]
    fn spent(&self) -> usize {
        self.arrivals.front().map_or(self.bytes.len(), |first| (first.at - self.first) as usize)
    }

    #[inline]
    pub fn push(&mut self, ctx: &Context, peer: Peer, write: SentWrite<'_>) {
        let SentWrite { request, deadline, patience, key_length, bytes } = write;
        let settings = &ctx.map.settings;
        self.arrivals.push_back(Arrival {
            of: Fingerprint::of(&bytes[..key_length.into()], settings.seed, settings.shards),
            asker: Asker { peer, request },
            deadline,
            dates: Dates::NONE,
            proven_at: Moment::NEVER,
            patience,
            key_length,
            length: bytes.len() as u32,
            at: self.first + self.bytes.len() as u64,
        });
        self.bytes.extend_from_slice(bytes);
        claim_next(&self.bytes, bytes.len());
    }

    #[inline]
    fn bytes_of(&self, arrival: &Arrival) -> &[u8] {
        &self.bytes[(arrival.at - self.first) as usize..][..arrival.length as usize]
    }

    #[inline]
    fn open(&self, arrival: &Arrival) -> (&[u8], LentWrite<'_>) {
        let (key, write) = self.bytes_of(arrival).split_at(arrival.key_length.into());
        (key, LentWrite::decode(write).expect("a member sends whole messages"))
    }

    /// From now on, the next write counts among those that the steward has taken up.
    #[inline]
    pub fn prove(&mut self, ctx: &mut Context) {
        let Arrival { asker, deadline, dates, proven_at, .. } = &mut self.arrivals[self.proven];
        *proven_at = ctx.now;
        date(ctx, *asker, *deadline, dates);
        self.proven += 1;
    }

    pub fn may_next_write(&self) -> bool {
        !self.open(&self.arrivals[self.proven]).1.write.only_reads()
    }

    /// Sends back the first write that has no proof, and those before it, which could not be logged either.
    pub fn turn_away(&mut self, ctx: &mut Context) {
        for arrival in self.arrivals.drain(..=std::mem::take(&mut self.proven)) {
            arrival.asker.turn_away(ctx, Unreadable::ForNow);
        }
        self.left = 0;
        self.compact();
    }

    /// For how long its first write has had its proof.
    #[inline]
    pub fn delay(&self, now: Moment) -> Duration {
        self.arrivals.front().map_or(Duration::ZERO, |first| now - first.proven_at)
    }

    /// The next writes so go to memory that is likely to be in the processor's cache.
    fn compact(&mut self) {
        let spent = self.spent();
        if self.arrivals.is_empty() {
            self.arrivals.clear();
        }
        if spent >= self.bytes.len() - spent {
            self.bytes.drain(..spent);
            self.first += spent as u64;
            self.bytes.shrink_to(KEPT_BYTES.max(4 * self.bytes.len()));
            self.arrivals.shrink_to(KEPT_BYTES / size_of::<Arrival>());
        }
    }

    /// When the writes that have gathered are to get their proof.
    #[inline]
    pub fn proof_due(&self, ctx: &Context) -> Moment {
        self.emptied + ctx.pacing.gathering
    }

    /// When the next cycle begins. It waits for that proof, but no longer than it has gathered.
    #[inline]
    pub fn cycle_due(&self, ctx: &Context) -> Moment {
        if self.is_mid_cycle() {
            return ctx.now;
        }
        let due = self.proof_due(ctx);
        if ctx.proofs.held_since() <= due { due + ctx.pacing.gathering } else { due }
    }
}

impl Writes {
    /// Logs the writes in the inbox that need nothing else, and gives the others to their keys' queues.
    /// Its slice is of at `least` so many.
    pub(super) fn take_inbox(&mut self, ctx: &mut Context, parts: &mut Parts<'_>, least: usize) {
        let mut inbox = std::mem::take(&mut self.inbox);
        if !inbox.is_mid_cycle() {
            inbox.left = inbox.proven.min(CYCLE);
        }
        for _ in 0..least.max(if inbox.is_behind() { CYCLE / 2 } else { SLICE }) / STRIDE {
            let count = inbox.left.min(STRIDE);
            if count == 0 || ctx.turn.is_spent() {
                break;
            }
            let arrivals = inbox.arrivals.range(..count);
            arrivals.clone().for_each(|arrival| prefetch_start(inbox.bytes_of(arrival)));
            let mut stride = ArrayVec::<_, STRIDE>::new();
            stride.extend(arrivals.map(|arrival| (arrival, inbox.open(arrival))));
            self.queues.prefetch_searches(stride.iter().map(|(arrival, _)| arrival.of));
            let blind = stride.iter().filter(|(_, (_, lent))| needs_no_value(&lent.write));
            let blind = blind.map(|(arrival, _)| arrival.of).inspect(|&of| {
                prefetch_whole(ctx.shard(of.shard()));
                parts.reads.sketch.prefetch(of);
            });
            parts.shards.prefetch_for_writes(blind).prefetch_homes();
            stride.drain(..).for_each(|(arrival, write)| self.take(ctx, parts, arrival, write));
            drop(stride);
            inbox.arrivals.drain(..count);
            (inbox.proven, inbox.left) = (inbox.proven - count, inbox.left - count);
        }
        inbox.compact();
        self.inbox = inbox;
    }

    #[inline]
    fn take(
        &mut self,
        ctx: &mut Context,
        parts: &mut Parts<'_>,
        arrival: &Arrival,
        (key, lent): (&[u8], LentWrite<'_>),
    ) {
        let Arrival { of, asker, deadline, mut dates, patience, length, .. } = *arrival;
        if dates.stamp < ctx.shown().before(SHORT_LAG) {
            date(ctx, asker, deadline, &mut dates);
        }
        let puts = lent.write.steps().iter().map(put_value).chain(lent.value);
        let longest = longest_entry(&ctx.map.settings);
        if length as usize > longest
            && puts.chain([&[][..]]).any(|it| key.len() + it.len() > longest)
        {
            return asker.reply(ctx, Err(Error::ValueTooLong));
        }
        if patience == 0
            && needs_no_value(&lent.write)
            && !super::ids::is_outrun(ctx, &lent.write)
            && let Some(place) = self.blind_place(ctx, parts, (of, dates, length), key)
        {
            let shard = parts.shards.get_mut(of.shard()).expect("it has a place");
            let logger = Logger { ctx, shard, log: parts.log, timers: &mut self.timers };
            return logger.write_blind(
                &mut parts.reads.sketch,
                (of, place),
                (key, lent),
                (asker, dates),
            );
        }
        if parts.shards.get(of.shard()).is_none() {
            return asker.turn_away(ctx, Unreadable::ForNow);
        }
        let (length, key) = (key.len() + lent.payload(), Key::from_slice(key));
        let (write, came) = (lent.into_owned(), ctx.now);
        let queued = Queued { of, asker, key, write, deadline, dates, came, length };
        match patience {
            1.. => {
                self.bulk.push(ctx, of, queued, patience);
                ctx.wake_at(ctx.now);
            }
            0 => self.queues.push_write(queued),
        }
    }

    /// The [place](blind::place) of a write that nothing holds up. Only a key queue can wait or refuse.
    #[inline]
    fn blind_place(
        &mut self,
        ctx: &mut Context,
        Parts { shards, log, .. }: &mut Parts<'_>,
        (of, dates, length): (Fingerprint, Dates, u32),
        key: &[u8],
    ) -> Option<(u32, Slot)> {
        let length = length as usize;
        if is_heavy(length) || self.queues.find(of).is_some() {
            return None;
        }
        let (shard, now, pool) = (shards.get_mut(of.shard())?, ctx.shown(), self.outlook.at(ctx));
        let is_clear = shard.takes_writes(ctx)
            && !shard.is_changing(of.tag())
            && !pool.has_late_table(ctx, shard.id)
            && !log.is_crowded()
            && !log.is_backed_up()
            && log.admits(length + MOST_FRAMING + MOST_REPLY)
            && dates.limit > now + pool.time_needed(length)
            && dates.stamp >= ctx.cutoff.at(now)
            && ctx.cutoff.of_heir(shard.id, now).is_none_or(|since| dates.stamp >= since);
        is_clear.then(|| blind::place(ctx, shard, of.tag(), key))?
    }
}
