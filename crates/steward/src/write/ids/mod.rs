//! Remembering the ids of writes that are safe to repeat. [`hotshard_format::seen`] says where they
//! are stored.
//!
//! A key with few ids needs nothing but its record. For one that has chunks, its steward keeps a
//! [`History`], which says from memory that an id is new, and which chunk to read if it may not be.
//! If that does not fit, a [`Search`] reads them all. Chunks are read and written by their own key queues, as [`Chore`]s.

mod clock;
mod filter;
mod gaps;
mod gate;
mod giver;
mod history;
mod ration;
mod recent;
mod restoring;
mod search;

use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::ids::{BatchNumber, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::{Chunks, Seen, Until, chunk_fingerprint, chunk_key};
use hotshard_format::time::Moment;
use hotshard_format::{Fingerprint, MAX_STEPS};
use hotshard_map::Settings;
use rustc_hash::FxHashMap;

pub use self::clock::{forgetting_time, lost_until, remember_until};
pub use self::gate::{Gate, Passage};
pub use self::giver::Moved;
use self::history::History;
pub use self::history::Need;
use self::ration::Ration;
pub use self::recent::Recent;
pub use self::restoring::{is_outrun, under_guard};
use self::search::Search;
use crate::Steward;
use crate::write::work::Key;

/// How often a shard's histories are looked over. When memory is short, one that no write has used
/// for this long is dropped.
const SWEEP: Duration = Duration::from_secs(1);
/// The most ids in a key's record. A hot key's writes wait if it takes this many more while one
/// chunk is being written.
const MOST_RECENT: usize = 8192;

/// The most ids that gather in a key's record. They take at most a sixteenth of a segment.
#[inline]
pub fn most_recent(settings: &Settings) -> usize {
    MOST_RECENT.min(settings.segment_bytes as usize / 16 / size_of::<Seen>())
}

/// The most ids in one list, which with any real size of segment is one for each step. A record, and
/// the chunk after it, may hold that many beside the one id that stays when the others go to a chunk.
#[inline]
pub fn most_in_list(settings: &Settings) -> usize {
    MAX_STEPS.min(settings.segment_bytes as usize / 14 / size_of::<Seen>())
}

/// The most that a record's ids take, if it takes `stored` bytes now and is given `added` more.
#[inline]
pub fn most_bytes(settings: &Settings, stored: usize, added: usize) -> usize {
    let most = (most_in_list(settings) + 1) * size_of::<Seen>();
    size_of::<Chunks>() + most.min(stored + added * size_of::<Seen>())
}

/// A chunk that a key's history wants read or written.
pub struct Chore {
    /// The key of the chunk's record, which begins with its owner's.
    pub key: Vec<u8>,
    pub number: u64,
}

impl Chore {
    pub fn owner(&self) -> &[u8] {
        &self.key[..self.key.len() - size_of::<u64>()]
    }
}

/// What the histories of all shards share.
#[derive(Default)]
pub struct Ids {
    /// The memory that histories may take, and at least what they do.
    limit: u64,
    used: u64,
    /// Until this time, a history that did not fit keeps memory short.
    wanted_until: Moment,
    /// When all the ids that this life has met may be forgotten.
    latest: Until,
    ration: Ration,
    pub moved: Moved,
    /// Chores that have yet to join their key queues.
    pub chores: Vec<(Fingerprint, Chore)>,
    /// A key queue that waited for a chunk can go on.
    pub progressed: bool,
}

impl Ids {
    pub fn set_limit(&mut self, limit: u64, used: u64) {
        (self.limit, self.used) = (limit, used);
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    /// Takes note of ids that are kept until then.
    #[inline]
    pub fn meet(&mut self, until: Until) {
        self.latest = self.latest.max(until);
    }

    fn room(&self) -> u64 {
        self.limit.saturating_sub(self.used)
    }

    /// Whether there is room to load a history of this size. If not, the next sweeps try to make it.
    fn admits(&mut self, bytes: u64, now: Moment) -> bool {
        if bytes > self.room() {
            self.wanted_until = now + 2 * SWEEP;
        }
        bytes <= self.room()
    }

    fn is_short(&self, now: Moment) -> bool {
        self.room() < self.limit / 8 || now < self.wanted_until
    }

    fn ask(&mut self, shard: ShardId, owner: &[u8], number: u64, seed: u64) {
        let key = chunk_key(owner, number);
        self.chores.push((chunk_fingerprint(shard, &key, seed), Chore { key, number }));
    }
}

impl Steward {
    pub fn has_young_ids(&self, ctx: &Context) -> bool {
        !self.writes.ids.latest.has_come(forgetting_time(ctx))
            || lost_until(ctx, ctx.map.ageing.last_loss).is_some()
            || restoring::lacking_runs(ctx).next().is_some()
    }
}

/// The histories of one shard's keys. They go when the shard does.
#[derive(Default)]
pub struct Histories {
    by_key: FxHashMap<Key, Box<History>>,
    /// For keys that have chunks and no history.
    searches: FxHashMap<Key, Box<Search>>,
    bytes: u64,
    sweep: Every,
}

/// What a history takes in the table, which may be half empty.
fn entry_bytes(key: &[u8]) -> u64 {
    (2 * size_of::<(Key, Box<History>)>() + key.len()) as u64
}

impl Histories {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&History> {
        self.by_key.get(key).map(Box::as_ref)
    }

    /// Drops what is known of a key's ids.
    pub fn forget(&mut self, key: &[u8], ids: &mut Ids) {
        if upheld(Rule::ForgetLostIds) {
            self.take(key, ids);
            self.take_search(key, ids);
        }
    }

    /// Takes a key's history out, to be given back with [`Self::put`].
    #[inline]
    fn take(&mut self, key: &[u8], ids: &mut Ids) -> Option<Box<History>> {
        let history = self.by_key.remove(key)?;
        self.release(history.bytes() + entry_bytes(key), ids);
        Some(history)
    }

    #[inline]
    fn put(&mut self, key: &[u8], history: Box<History>, ids: &mut Ids) {
        self.charge(history.bytes() + entry_bytes(key), ids);
        self.by_key.insert(Key::from_slice(key), history);
    }

    #[inline]
    fn take_search(&mut self, key: &[u8], ids: &mut Ids) -> Option<Box<Search>> {
        let search = self.searches.remove(key)?;
        self.release(search.bytes() + entry_bytes(key), ids);
        Some(search)
    }

    fn put_search(&mut self, key: &[u8], search: Box<Search>, ids: &mut Ids) {
        self.charge(search.bytes() + entry_bytes(key), ids);
        self.searches.insert(Key::from_slice(key), search);
    }

    #[inline]
    fn charge(&mut self, bytes: u64, ids: &mut Ids) {
        (self.bytes, ids.used) = (self.bytes + bytes, ids.used + bytes);
    }

    #[inline]
    fn release(&mut self, bytes: u64, ids: &mut Ids) {
        (self.bytes, ids.used) = (self.bytes - bytes, ids.used - bytes);
    }

    /// What a chore is to do, if anything still.
    pub fn need(&self, chore: &Chore) -> Option<Need<'_>> {
        match self.by_key.get(chore.owner()) {
            Some(history) => history.need(chore.number),
            None => self.searches.get(chore.owner())?.needs(chore.number).then_some(Need::Read),
        }
    }

    /// Gives a chore's result to the history or the search that needed it.
    pub fn finish(
        &mut self,
        shard: ShardId,
        chore: &Chore,
        done: Done<'_>,
        ids: &mut Ids,
        seed: u64,
    ) {
        if let Some(mut search) = self.take_search(chore.owner(), ids) {
            let Done::Read { seen, after_loss } = done else { return };
            seen.filter(|_| after_loss)
                .into_iter()
                .for_each(|it| search.gaps.read(chore.number, it));
            ids.progressed |= search.read(chore.number, seen);
            search.go_on(|number| ids.ask(shard, chore.owner(), number, seed));
            return self.put_search(chore.owner(), search, ids);
        }
        let Some(mut history) = self.take(chore.owner(), ids) else { return };
        match done {
            Done::Read { seen, after_loss } => {
                seen.filter(|_| after_loss)
                    .into_iter()
                    .for_each(|it| history.note(chore.number, it));
                history.read(chore.number, seen, seed);
            }
            Done::Written(batch) => history.spilled(batch),
            Done::Failed => return,
        }
        history.load(|number| ids.ask(shard, chore.owner(), number, seed));
        ids.progressed |= history.can_tell() && std::mem::take(&mut history.awaited);
        self.put(chore.owner(), history, ids);
    }

    /// From time to time, drops the histories that are not worth their memory.
    pub fn sweep(&mut self, ctx: &Context, ids: &Ids) {
        if self.bytes == 0 || !self.sweep.due(ctx.now, SWEEP) {
            return;
        }
        let horizon = forgetting_time(ctx);
        self.by_key.retain(|_, history| {
            let is_idle = ids.is_short(ctx.now) && ctx.now - history.used > SWEEP;
            !(history.is_mostly_spent(horizon) || is_idle)
        });
        self.by_key.shrink_to(2 * self.by_key.len());
        self.searches.retain(|_, search| ctx.now - search.used <= SWEEP);
        self.searches.shrink_to(2 * self.searches.len());
        self.bytes = self.recount();
    }

    pub fn recount(&self) -> u64 {
        let histories = self.by_key.iter().map(|(key, history)| (key, history.bytes()));
        let searches = self.searches.iter().map(|(key, search)| (key, search.bytes()));
        histories.chain(searches).map(|(key, bytes)| bytes + entry_bytes(key)).sum()
    }
}

/// How a chore ended.
pub enum Done<'a> {
    /// With the chunk's ids, or `None` if it is lost. `after_loss`, one with no ids may have been lost too.
    Read { seen: Option<&'a [Seen]>, after_loss: bool },
    /// With the batch that the chunk is in, or `None` if the pool is full.
    Written(Option<BatchNumber>),
    /// The chunk's slot cannot be had. The history is dropped, and the key's next write starts anew.
    Failed,
}

#[cfg(test)]
mod tests {
    use hotshard_context::Config;

    use super::*;

    #[test]
    fn an_idle_history_makes_way_for_one_that_does_not_fit_beside_it() {
        let chunks = Chunks::new(0..10, 10_000, Until::NEVER);
        let (mut ctx, cost) = (Context::new(Config::for_tests()), History::cost(chunks));
        let (mut histories, mut ids) = (Histories::default(), Ids::default());
        ids.set_limit(cost + cost / 4, 0);
        histories.put(b"idle", Box::new(History::new(chunks)), &mut ids);
        let mut admitted_after_sweep = || {
            ctx.now = ctx.now + SWEEP + SWEEP / 2;
            histories.sweep(&ctx, &ids);
            ids.set_limit(ids.limit, histories.bytes());
            ids.admits(cost, ctx.now)
        };
        assert_eq!([admitted_after_sweep(), admitted_after_sweep()], [false, true]);
    }
}
