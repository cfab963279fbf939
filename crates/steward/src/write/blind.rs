//! Logs a put or a delete from what the index alone says of its key, with no read and no key queue.

use hotshard_channel::clocks::cutoff::Dates;
use hotshard_channel::pool::Unreadable;
use hotshard_context::Context;
use hotshard_context::asker::Asker;
use hotshard_format::Fingerprint;
use hotshard_format::packed::LentWrite;
use hotshard_format::record::{Content, Kind, Record};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::Until;
use hotshard_format::slot::Slot;
use hotshard_format::write::{Error, Write};
use hotshard_map::Space;

use super::apply::{State, is_blind};
use super::change::Logger;
use super::ids::lost_until;
use super::step::terms;
use crate::log::changes::Change;
use crate::read::sketch::Sketch;
use crate::shard::ShardState;

/// Whether the write needs to know no more than whether its key exists, and of what kind it is.
#[inline]
pub fn needs_no_value(write: &Write) -> bool {
    is_blind(write) || matches!(write, Write::Delete { return_old: false })
}

/// Whether nothing limits what may be written to the key.
#[inline]
fn is_free(ctx: &Context, key: &[u8]) -> bool {
    ctx.map.globals.space == Space::Ample
        && ctx.map.globals.import.run.is_none()
        && ctx.map.feed.restores.guard(key).is_none()
}

/// Tells whether a slot says all that such a write of the key needs. Only a record says whether it has expired.
#[inline]
pub fn suffices(ctx: &Context, key: &[u8]) -> impl Fn(Slot) -> bool + use<> {
    let (proof, is_free) = (ctx.checksums.of_key(key), is_free(ctx, key));
    move |slot| {
        let is_own = slot.proof() == Some(proof) || !upheld(Rule::ProvenKey) && slot.is_visible();
        is_own && is_free && !slot.is_expiring()
    }
}

/// The key's slot, or a vacancy if it has none, provided that the slots in memory leave no doubt, and
/// that its record has nothing to carry over.
#[inline(always)]
pub fn place(ctx: &Context, shard: &mut ShardState, tag: u32, key: &[u8]) -> Option<(u32, Slot)> {
    let suffices = suffices(ctx, key);
    match *shard.index.find_sure(tag, &suffices)? {
        [(position, slot)] => suffices(slot).then_some((position, slot)),
        [] if !is_free(ctx, key) || shard.renewal.may_delete => None,
        [] if lost_until(ctx, ctx.map.ageing.accepted_loss).is_some() => None,
        [] => shard.vacancy(tag),
        _ => None,
    }
}

impl Logger<'_> {
    /// Applies a write that [needs no value](needs_no_value) at its [`place`].
    #[inline(always)]
    pub fn write_blind(
        self,
        sketch: &mut Sketch,
        (of, place): (Fingerprint, (u32, Slot)),
        (key, lent): (&[u8], LentWrite<'_>),
        (asker, dates): (Asker, Dates),
    ) {
        let mut state = match place.1 {
            old if old.is_empty() => State::default(),
            old => {
                let kind = if old.proves_hash() { Kind::Hash } else { Kind::String };
                State::from(Content { kind, ..Content::default() })
            }
        };
        state.take_notes(self.ctx, key);
        // What a put does depends on its value only if that is noted for a ledger.
        let (write, value) = if state.notes.is_some() {
            (lent.into_owned(), None)
        } else {
            (lent.write, lent.value)
        };
        let result = state.apply(write, terms(self.ctx, key, Until::NEVER));
        self.ctx.turn.pay(state.work + key.len() + value.map_or(state.value_length(), <[u8]>::len));
        if matches!(result, Err(Error::TryAgain)) {
            return asker.turn_away(self.ctx, Unreadable::ForNow);
        }
        self.shard.load.writes += 1;
        self.ctx.counters.writes_served += 1;
        if !state.changed {
            return asker.reply(self.ctx, result);
        }
        let is_cached = self.shard.cache.get_mut(of.tag()).map(|it| it.requested()).is_some();
        let noted = state.noted(self.ctx, key);
        let record = state.record(key).map(|it| Record { value: value.unwrap_or(it.value), ..it });
        // Another key may have the tag in a bucket that was not searched, or is not here.
        let is_alone = || self.shard.index.find(of.tag()).is_some_and(|found| found.len() <= 1);
        let cached = record.filter(|_| is_cached || sketch.sees(of) && is_alone()).map(Into::into);
        let change = Change::Value(cached);
        noted.into_iter().for_each(|group| self.log.feed(self.ctx, change.stream(), group));
        self.log(of.tag(), place, record, change, (Some((asker, result)), dates));
    }
}
