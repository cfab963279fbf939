//! A lookup that the reader has left open: get the slot from the steward, and then read the record.

use std::borrow::Cow;
use std::time::Duration;

use hotshard_channel::pool::Unreadable;
use hotshard_context::purpose::Reader;
use hotshard_context::{Awaited, Context, Done};
use hotshard_format::ids::{Incarnation, MapVersion, RequestId, ShardId};
use hotshard_format::peer::Message;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_format::write::{Error, Outcome, Write};
use hotshard_reader::{Answer, Asked, Lookups};

use super::shared_reads::SharedReads;
use super::{LARGE, Origin, Running, Work, split};

/// Asks for a key's slot, unless it has its answer. Returns false if there is nobody to ask now.
#[inline]
pub fn ask(
    ctx: &mut Context,
    shared: &mut SharedReads,
    lookups: &mut Lookups,
    request: RequestId,
) -> bool {
    let part = split(request).1;
    if !lookups.is_open(part) {
        return true;
    }
    if ctx.map.shards.is_empty() {
        return false;
    }
    let of = lookups.fingerprint(part, &ctx.map.settings);
    let steward = ctx.shard(of.shard()).placement.steward;
    let Some(session) = ctx.peers.responsive(steward, ctx.now) else { return false };
    if shared.joins(of, (steward, session.open_number()), request) {
        ctx.counters.lookups_shared += 1;
    } else {
        session.ask(&Message::Lookup(request, of));
        ctx.counters.lookups_owner += 1;
    }
    *lookups.asked(part).expect("the key is open") = Asked { version: ctx.map.version, steward };
    true
}

/// Answers `TryAgain` for the keys whose stewards have been silent for `patience`.
pub fn refuse_stalled(ctx: &mut Context, lookups: &mut Lookups, patience: Duration) {
    if ctx.map.shards.is_empty() {
        return;
    }
    for part in 0..lookups.len() {
        let placement = ctx.shard(lookups.fingerprint(part, &ctx.map.settings).shard()).placement;
        if lookups.is_open(part) && ctx.peers.is_silent(placement.steward, ctx.now, patience) {
            lookups.set(part, Answer::Unavailable(Error::TryAgain));
            ctx.counters.lookups_unavailable += 1;
        }
    }
}

/// The first open key of a batch, and what that waits for.
pub fn awaited(ctx: &Context, lookups: &mut Lookups) -> Option<(Vec<u8>, Awaited<Incarnation>)> {
    let part = (0..lookups.len()).find(|part| lookups.is_open(*part))?;
    let steward = ctx.shard(lookups.fingerprint(part, &ctx.map.settings).shard()).placement.steward;
    let awaited = match *lookups.asked(part)? {
        asked if { asked.steward } != Incarnation::default() => Awaited::Steward(asked.steward),
        // It has not been asked for.
        asked if { asked.version } == MapVersion(0) => Awaited::Line(steward),
        _ => Awaited::Pool(None),
    };
    Some((lookups.key(part).into(), awaited))
}

/// Asks about a key that seems to have expired, since only the steward's clock can end its life.
/// Returns the steward, unless it is out of reach.
pub fn inspect(
    ctx: &mut Context,
    shard: ShardId,
    request: RequestId,
    key: &[u8],
) -> Option<Incarnation> {
    let steward = ctx.shard(shard).placement.steward;
    let write = Cow::Owned(Write::Inspect);
    let message = Message::Write { request, deadline: Moment::NEVER, patience: 0, key, write };
    ctx.peers.responsive(steward, ctx.now)?.send(&message);
    Some(steward)
}

impl Origin {
    /// The batch and the place in it of a lookup that still wants an answer.
    #[inline]
    pub(super) fn open(&mut self, request: RequestId) -> Option<(&mut Lookups, usize)> {
        let (id, part) = split(request);
        let Running { work: Work::Lookups(lookups), .. } = self.jobs.get_mut(id)? else {
            return None;
        };
        lookups.asked(part)?;
        Some((lookups, part))
    }

    /// Starts to load what the reply to a request will need.
    #[inline]
    pub fn prefetch(&self, request: RequestId) {
        let (id, part) = split(request);
        if let Some(Running { work: Work::Lookups(lookups), .. }) = self.jobs.get(id) {
            lookups.prefetch_item(part);
            lookups.prefetch_key(part);
        }
    }

    #[inline]
    pub(super) fn answer(&mut self, request: RequestId, answer: Answer<'_>) {
        let Some((lookups, part)) = self.open(request) else { return };
        lookups.set(part, answer);
        if lookups.unanswered() == 0 {
            self.all_answered(request);
        }
    }

    pub(super) fn all_answered(&mut self, last: RequestId) {
        self.finish(split(last).0, |work| match work {
            Work::Lookups(lookups) => Done::Lookups(lookups),
            _ => unreachable!("the job was a batch of lookups a moment ago"),
        });
    }

    /// Tries slots in turn, the lost ones last.
    pub(super) fn found_among(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        mut slots: Vec<Slot>,
    ) {
        slots.sort_by_key(|slot| !slot.is_lost());
        let largest = slots.iter().map(|slot| slot.size()).max().unwrap_or_default();
        let are_plain = slots.iter().all(|slot| slot.proof().is_some());
        let Some(slot) = slots.pop() else { return self.answer(request, Answer::Absent) };
        if !slots.is_empty() {
            // A key that is put off must say how much room would do for all its candidates.
            let Some((lookups, part)) = self.open(request) else { return };
            if !lookups.reserve_record(part, largest, are_plain) {
                if lookups.unanswered() == 0 {
                    self.all_answered(request);
                }
                return;
            }
            self.candidates.insert(request, slots);
        }
        self.found(ctx, request, slot);
    }

    /// Reads the record that a slot points at.
    #[inline]
    pub fn found(&mut self, ctx: &mut Context, request: RequestId, slot: Slot) {
        let (id, part) = split(request);
        let Some(Running { work: Work::Lookups(lookups), .. }) = self.jobs.get_mut(id) else {
            return;
        };
        if lookups.asked(part).is_none() {
            return;
        }
        if slot.is_lost() {
            let why = if slot.is_awaited() { Unreadable::ForNow } else { Unreadable::Lost };
            return self.unreadable(ctx, request, why);
        }
        if !lookups.reserve_record(part, slot.size(), slot.proof().is_some()) {
            if lookups.unanswered() == 0 {
                self.all_answered(request);
            }
            return;
        }
        let asked = lookups.asked(part).expect("the key is open");
        asked.steward = Incarnation::default();
        let version = asked.version;
        if slot.size() >= LARGE {
            return self.large.push(request, slot);
        }
        lookups.expect(slot.size());
        if let Err(why) = ctx.read_known_record(slot, version, Reader::Lookup(request)) {
            self.unreadable(ctx, request, why);
        }
    }

    pub(super) fn unreadable(&mut self, ctx: &mut Context, request: RequestId, why: Unreadable) {
        match why {
            Unreadable::ForNow => self.retry(ctx, request),
            // The lost record may be another key's, so the slots that are left still count.
            Unreadable::Lost => match self.candidates.remove(&request) {
                Some(mut rest) if rest.iter().any(|slot| !slot.is_lost()) => {
                    rest.push(Slot::LOST.after(Slot::LOST));
                    self.found_among(ctx, request, rest);
                }
                _ => self.answer(request, Answer::Unavailable(Error::DataLoss)),
            },
        }
    }

    pub(super) fn start_large_reads(&mut self, ctx: &mut Context) {
        while let Some((request, slot)) = self.large.next() {
            let asked = self.open(request).and_then(|(lookups, part)| lookups.asked(part).copied());
            let reader = Reader::LargeLookup(request, slot.size());
            let read = asked
                .ok_or(Unreadable::ForNow)
                .and_then(|asked| ctx.read_known_record(slot, asked.version, reader));
            if let Err(why) = read {
                self.large.ended(slot.size());
                self.unreadable(ctx, request, why);
            }
        }
    }

    /// Takes note that the read of a large record has come back.
    pub fn large_read_ended(&mut self, bytes: u32) {
        self.large.ended(bytes);
    }

    /// Takes in the record for a slot.
    #[inline]
    pub fn record_read(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        record: Result<Record<'_>, Unreadable>,
    ) {
        match record {
            Ok(record) => self.read(ctx, request, record),
            Err(why) => self.unreadable(ctx, request, why),
        }
    }

    #[inline]
    pub(super) fn read(&mut self, ctx: &mut Context, request: RequestId, record: Record<'_>) {
        let Some((lookups, part)) = self.open(request) else { return };
        if record.key != lookups.key(part) {
            let rest = self.candidates.remove(&request).unwrap_or_default();
            return self.found_among(ctx, request, rest);
        }
        if !record.has_expired(ctx.doubted_from()) {
            lookups.set_content(part, Ok(Some(record.content())));
            if lookups.unanswered() == 0 {
                self.all_answered(request);
            }
            return;
        }
        ctx.counters.lookups_expired += 1;
        let shard = lookups.fingerprint(part, &ctx.map.settings).shard();
        let Some(steward) = inspect(ctx, shard, request, record.key) else {
            return self.retry(ctx, request);
        };
        lookups.asked(part).expect("the key is open").steward = steward;
    }

    /// Takes in the steward's view of a key that seemed to have expired.
    pub(super) fn inspected(&mut self, request: RequestId, result: Result<Outcome, Error>) {
        let Some((lookups, part)) = self.open(request) else { return };
        lookups.set_content(
            part,
            result.as_ref().map(Outcome::inspected).map_err(|error| error.of_read()),
        );
        if lookups.unanswered() == 0 {
            self.all_answered(request);
        }
    }
}
