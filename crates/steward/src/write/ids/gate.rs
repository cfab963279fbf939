//! Decides, for each write of one group, whether its ids are known well enough to apply it.

use std::ops::Range;

use hotshard_context::Context;
use hotshard_format::ids::{BatchNumber, ShardId};
use hotshard_format::seen::{Chunks, Seen};
use hotshard_format::write::{Error, IdDigest, Write};
use hotshard_map::Space;

use super::filter::MOST_CHUNKS;
use super::history::{History, Verdict};
use super::recent::Recent;
use super::restoring::{lacks_ids, may_lack_ids, restoring};
use super::search::Search;
use super::{
    Histories, Ids, forgetting_time, lost_until, most_in_list, most_recent, remember_until,
};

/// What writing a chunk and deleting it costs, in ids that are written once more with their record.
/// A key that takes `g` ids for each record has the least cost with chunks of `√(2 g CHUNK_COST)`.
const CHUNK_COST: usize = 256;
/// What an id takes in the pool with its part of a chunk's head, and what a key's first one takes besides.
const ID_BYTES: usize = size_of::<Seen>() + 4;
const FIRST_ID_BYTES: usize = size_of::<Chunks>() + 48;

pub enum Passage {
    Apply,
    /// Until a chunk has been read or written.
    Wait,
    /// It is no repeat, and the pool has yet to make room for it.
    LacksRoom,
    Refuse(Error),
}

/// Holds one key's history from the start of a group of writes until [`Self::close`].
pub struct Gate<'a> {
    shard: ShardId,
    key: &'a [u8],
    history: Option<Box<History>>,
    /// The key's chunks, once a write has found that their history does not fit, and the search
    /// that stands in for it.
    unloaded: Option<Range<u64>>,
    search: Option<Box<Search>>,
    /// A write waits for room in the record.
    is_full: bool,
    /// The present write is one of a restore.
    is_restoring: bool,
}

impl<'a> Gate<'a> {
    /// Also says whether it has changed the record's ids in a way that must be logged. The batches
    /// before `closed` take no more records.
    #[inline]
    pub fn open(
        ctx: &Context,
        (shard, key): (ShardId, &'a [u8]),
        recent: &mut Recent,
        (histories, ids): (&mut Histories, &mut Ids),
        closed: BatchNumber,
    ) -> (Self, bool) {
        let mut gate = Self {
            shard,
            key,
            history: None,
            unloaded: None,
            search: None,
            is_full: false,
            is_restoring: false,
        };
        if histories.bytes() == 0 {
            return (gate, false);
        }
        gate.history = histories.take(key, ids).filter(|it| it.fits(recent.chunks().numbers()));
        gate.search =
            histories.take_search(key, ids).filter(|it| it.fits(recent.chunks().numbers()));
        let closed = if ctx.map.globals.space.has_room() { closed } else { BatchNumber(0) };
        let at = (forgetting_time(ctx), ctx.map.settings.seed);
        let changed = gate.history.as_mut().is_some_and(|it| it.update(recent, closed, at));
        (gate, changed)
    }

    /// If the write may be applied, `recent` then knows each of its ids that the key has seen.
    #[inline]
    pub fn pass(
        &mut self,
        ctx: &Context,
        write: &Write,
        recent: &mut Recent,
        ids: &mut Ids,
    ) -> Passage {
        let own = || write.steps().iter().flat_map(Write::sought_ids);
        let (count, most) = (own().count(), most_recent(&ctx.map.settings));
        recent.receipt = None;
        let head = restoring(write);
        if head.is_some_and(|it| !ctx.map.feed.restores.is_restoring(it.run, self.key)) {
            return Passage::Refuse(Error::DataLoss);
        }
        if count == 0 {
            return Passage::Apply;
        }
        self.is_restoring = head.is_some();
        if !self.is_restoring && may_lack_ids(ctx, self.key, recent) {
            return Passage::Refuse(Error::DataLoss);
        }
        let were_lost = recent.chunks().are_lost();
        if were_lost && head.is_some_and(|it| lacks_ids(ctx, it, recent)) {
            // The key takes none of the list's ids, and goes on refusing all.
            return Passage::Apply;
        }
        if were_lost {
            // A record that was damaged since has a later mark.
            let is_accepted =
                Some(recent.chunks().until()) <= lost_until(ctx, ctx.map.ageing.accepted_loss);
            if !self.passes_loss(ctx, is_accepted) {
                return Passage::Refuse(Error::DataLoss);
            }
            match write.steps().last() {
                Some(Write::Remember(_)) => recent.regain_some(ctx),
                _ => recent.regain(),
            }
        }
        if count > most_in_list(&ctx.map.settings) {
            return Passage::Refuse(Error::ListTooLong);
        }
        let most = most.max(count + 1);
        let unknown = if were_lost { None } else { self.check_chunks(ctx, own(), recent, ids) };
        if let Some(last) = head.and_then(|it| it.up_to) {
            recent.receipt = self.receipt(ctx, Seen::all_in(&last)[0], recent);
        }
        let listed = recent.list().len();
        let can_spill = listed < chunk_length(1, most) || self.has_room(ids);
        let passage = match unknown {
            Some(passage) => passage,
            None if !can_spill => Passage::Refuse(Error::TooManyIds),
            None if listed + count <= most && !is_rationed(ctx) => return Passage::Apply,
            None if listed + count <= most => Passage::Apply,
            None if ctx.map.globals.space == Space::Full => Passage::Refuse(Error::OutOfMemory),
            None if ctx.map.globals.space == Space::Tight => Passage::LacksRoom,
            None => Passage::Wait,
        };
        // A repeat needs neither room nor any other chunk.
        if recent.receipt.is_none() && own().all(|id| recent.find(id).is_some()) {
            return Passage::Apply;
        }
        // A key's first id may need a tombstone.
        let first = if recent.as_bytes().is_empty() { self.key.len() + FIRST_ID_BYTES } else { 0 };
        if matches!(passage, Passage::Apply) && !ids.ration.admits(ctx, first + count * ID_BYTES) {
            return Passage::Refuse(Error::TooManyIds);
        }
        if let Passage::Wait = passage {
            self.is_full = listed + count > most;
        }
        passage
    }

    /// A restore has all ids up to the `last`, and so all those of the chunks before the place where the key
    /// took that one. Where an earlier restore has put it says nothing.
    #[cold]
    fn receipt(&self, ctx: &Context, last: Seen, recent: &Recent) -> Option<Seen> {
        let chunks = recent.chunks().numbers();
        let listed = recent.list().contains(&last).then_some(chunks.end);
        let chunk = listed.or_else(|| self.history.as_ref()?.chunk_of(last))?;
        (chunk > chunks.start)
            .then(|| Seen::receipt(ctx.map.last_forfeit, chunk, remember_until(ctx)))
    }

    /// Begins the reads that the writes further back in the queue will need, so that a burst of repeats
    /// waits for one round trip and not for one each.
    pub fn look_ahead<'w>(
        &mut self,
        ctx: &Context,
        queue: impl Iterator<Item = &'w Write>,
        ids: &mut Ids,
    ) {
        let (shard, key, seed) = (self.shard, self.key, ctx.map.settings.seed);
        let mut ask = |number| ids.ask(shard, key, number, seed);
        let sought = queue
            .flat_map(Write::steps)
            .flat_map(Write::sought_ids)
            .take(most_in_list(&ctx.map.settings));
        if let Some(history) = self.history.as_mut().filter(|it| it.can_tell() && !self.is_full) {
            sought.for_each(|id| _ = history.check(id, seed, &mut ask));
        } else if let Some(chunks) = self.unloaded.clone()
            && self.search.as_ref().is_none_or(|search| search.is_over())
        {
            self.search
                .insert(Box::new(Search::new(chunks, sought, (ctx.now, forgetting_time(ctx)))))
                .go_on(ask);
        }
    }

    /// Gives `recent` those of the ids that are in chunks, or else says why it cannot yet.
    #[inline]
    fn check_chunks(
        &mut self,
        ctx: &Context,
        own: impl Iterator<Item = IdDigest>,
        recent: &mut Recent,
        ids: &mut Ids,
    ) -> Option<Passage> {
        let (shard, key, seed, chunks) =
            (self.shard, self.key, ctx.map.settings.seed, recent.chunks());
        // Chunks that were lost before the restore have been given up since, which reading them again shows.
        let era = Some(ctx.map.last_forfeit);
        let is_outdated =
            |history: &History| history.lost && history.is_partial && history.restored != era;
        if self.history.as_deref().is_some_and(is_outdated) && self.has_ids_back(ctx) {
            self.history = None;
        }
        if self.history.is_none() && !chunks.numbers().is_empty() {
            if !ids.admits(History::cost(chunks), ctx.now) {
                return self.check_search(ctx, own, recent);
            }
            (self.unloaded, self.search) = (None, None);
            let restored = era.filter(|_| self.has_ids_back(ctx));
            let history = self.history.insert(Box::new(History::new(chunks)));
            history.restored = restored;
            history.expire(forgetting_time(ctx));
            history.giver = ids.moved.giver_of(ctx, (shard, key), chunks.numbers());
            history.load(|number| ids.ask(shard, key, number, seed));
        }
        let history = self.history.as_mut()?;
        history.used = ctx.now;
        let verdicts =
            own.map(|id| history.check(id, seed, |number| ids.ask(shard, key, number, seed)));
        let mut is_missed = false;
        let is_open =
            recall(verdicts.inspect(|it| is_missed |= matches!(it, Verdict::Missed)), recent);
        history.awaited |= is_open;
        let has_gaps = history.is_loaded() && history.gaps.hide_ids(forgetting_time(ctx));
        let is_lost = history.lost || has_gaps;
        // A filter that has all ids tells new ones from lost ones.
        let is_uncharged = !is_missed && !history.is_partial
            || !history.lost && history.gaps.are_harmless(ctx.map.last_forfeit, recent.list());
        obstacle(is_lost && !self.passes_loss(ctx, is_uncharged), is_open)
    }

    /// The same, for a key whose history does not fit. [`Self::look_ahead`] begins the search.
    #[cold]
    fn check_search(
        &mut self,
        ctx: &Context,
        own: impl Iterator<Item = IdDigest>,
        recent: &mut Recent,
    ) -> Option<Passage> {
        self.unloaded = Some(recent.chunks().numbers());
        let Some(search) = &mut self.search else { return Some(Passage::Wait) };
        search.used = ctx.now;
        let is_open = recall(own.map(|id| search.check(id)), recent);
        let is_lost = search.lost || search.gaps.hide_ids(forgetting_time(ctx));
        let is_uncharged =
            !search.lost && search.gaps.are_harmless(ctx.map.last_forfeit, recent.list());
        obstacle(is_lost && !is_open && !self.passes_loss(ctx, is_uncharged), is_open)
    }

    /// Whether the write goes on although ids were lost. A ledger may lack the last of them, so it must be
    /// known that the key's value `is_uncharged` by any id of the write that was not given back.
    fn passes_loss(&self, ctx: &Context, is_uncharged: bool) -> bool {
        self.is_restoring || is_uncharged && self.has_ids_back(ctx)
    }

    /// Whether a ledger makes up for the ids that went with the last accepted loss.
    fn has_ids_back(&self, ctx: &Context) -> bool {
        self.is_restoring || ctx.map.feed.has_restored(self.key)
    }

    /// Whether the key may have another chunk.
    #[inline]
    fn has_room(&self, ids: &Ids) -> bool {
        let (bytes, chunks) =
            self.history.as_ref().map_or((0, 0..0), |it| (it.bytes(), it.numbers()));
        self.unloaded.is_none() && bytes < ids.room() && chunks.end - chunks.start < MOST_CHUNKS
    }

    /// Begins a chunk if the record has enough ids for one. `is_drained` says that no write waits.
    #[inline]
    pub fn close(
        mut self,
        ctx: &Context,
        recent: &Recent,
        is_drained: bool,
        (histories, ids): (&mut Histories, &mut Ids),
    ) {
        let (list, settings) = (recent.list(), &ctx.map.settings);
        let is_due = self.is_full
            || recent.added > 0 && list.len() >= chunk_length(recent.added, most_recent(settings));
        let spills = is_due && ctx.map.globals.space.has_room() && self.has_room(ids);
        if spills && self.history.is_none() && recent.chunks().numbers().is_empty() {
            self.history.insert(Box::new(History::new(recent.chunks()))).used = ctx.now;
            ids.moved.begin_anew(self.key);
        }
        let Some(mut history) = self.history else {
            if let Some(search) = self.search.filter(|search| !(is_drained && search.is_over())) {
                histories.put_search(self.key, search, ids);
            }
            return;
        };
        if let Some(giver) = &mut history.giver {
            ids.moved.ask((self.shard, self.key), giver);
        }
        if spills && history.can_tell() && !history.is_spilling() {
            ids.ask(self.shard, self.key, history.spill(list), settings.seed);
        }
        history.awaited |= self.is_full;
        if is_drained {
            history.forget_found();
        }
        histories.put(self.key, history, ids);
    }
}

/// With no room at all, writes wait or fail for that.
#[inline]
fn is_rationed(ctx: &Context) -> bool {
    ctx.map.rationed.is_some() && ctx.map.globals.space.has_room()
}

/// Gives `recent` the ids that were seen, and says whether any verdict is open.
#[inline]
fn recall(verdicts: impl Iterator<Item = Verdict>, recent: &mut Recent) -> bool {
    let mut is_open = false;
    for verdict in verdicts {
        match verdict {
            Verdict::New | Verdict::Missed => {}
            Verdict::Seen(seen) => recent.recall(seen),
            Verdict::Open => is_open = true,
        }
    }
    is_open
}

#[inline]
fn obstacle(lost: bool, is_open: bool) -> Option<Passage> {
    lost.then_some(Passage::Refuse(Error::DataLoss)).or(is_open.then_some(Passage::Wait))
}

#[inline]
fn chunk_length(added: usize, most: usize) -> usize {
    (2 * added * CHUNK_COST).isqrt().min(most / 2)
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use hotshard_context::Config;
    use hotshard_format::feed::Selection;
    use hotshard_format::seen::IdUse;
    use hotshard_format::write::{Outcome, WriteId};

    use super::super::Done;
    use super::super::gaps::STAND_IN;
    use super::*;

    /// Whether a new spend and a repeat apply after a restore that lacked the ids of the key's only chunk.
    /// `was_there` is whether the steward found that chunk, if it looked before the restore.
    fn after_restore(chunk: u64, was_there: Option<bool>) -> [bool; 2] {
        let mut ctx = Context::new(Config::for_tests());
        ctx.map.settings.segment_bytes = 4 << 20;
        let (mut recent, mut histories, mut ids): (Recent, Histories, Ids) = Default::default();
        ids.set_limit(1 << 20, 0);
        let (until, id) = (remember_until(&ctx), |name| WriteId::new(name).unwrap());
        let held = [Seen::new(id("old").digest(), IdUse::Spend, &Ok(Outcome::default()), until)];
        recent.set_chunks(Chunks::new(chunk..chunk + 1, 1, until));
        let mut applies = |ctx: &Context, name, seen| loop {
            let (shard, spend) = (ShardId(0), Write::SpendOnce { amount: 1, id: id(name) });
            let parts = (&mut histories, &mut ids);
            let (mut gate, _) = Gate::open(ctx, (shard, b"k"), &mut recent, parts, BatchNumber(0));
            let passage = gate.pass(ctx, &spend, &mut recent, &mut ids);
            gate.close(ctx, &recent, false, (&mut histories, &mut ids));
            let Some((_, chore)) = ids.chores.pop() else {
                assert!(matches!(passage, Passage::Apply | Passage::Refuse(Error::DataLoss)));
                break matches!(passage, Passage::Apply);
            };
            histories.finish(shard, &chore, Done::Read { seen, after_loss: true }, &mut ids, 0);
        };
        if let Some(is_there) = was_there {
            assert_eq!(applies(&ctx, "early", is_there.then_some(&held[..])), is_there);
        }
        let part = (NonZeroU32::MIN, NonZeroU32::MIN);
        ctx.map.feed.restored.push(Selection { prefixes: vec![Vec::new()], part });
        ["new", "old"].map(|name| applies(&ctx, name, Some(&[])))
    }

    #[test]
    fn an_id_whose_time_has_come_is_new_although_a_later_chunk_has_its_last_entry() {
        for memory in [0, 1 << 20] {
            let mut ctx = Context::new(Config::for_tests());
            ctx.map.settings.segment_bytes = 4 << 20;
            let (mut recent, mut histories, mut ids): (Recent, Histories, Ids) = Default::default();
            ids.set_limit(memory, 0);
            let (shard, id) = (ShardId(0), WriteId::new("old").unwrap());
            let entry = |ctx: &Context, name| {
                let id = WriteId::new(name).unwrap().digest();
                Seen::new(id, IdUse::LaterField, &Ok(Outcome::default()), remember_until(ctx))
            };
            let old = entry(&ctx, "old");
            ctx.map.ageing.uptime.0 += 1000;
            let last = [old, entry(&ctx, "young")];
            recent.set_chunks(Chunks::new(1..2, 1, remember_until(&ctx)));
            let spend = Write::SpendFieldsOnce { amounts: vec![(vec![1], 1), (vec![2], 1)], id };
            loop {
                let parts = (&mut histories, &mut ids);
                let (mut gate, _) =
                    Gate::open(&ctx, (shard, b"k"), &mut recent, parts, BatchNumber(0));
                if let Passage::Apply = gate.pass(&ctx, &spend, &mut recent, &mut ids) {
                    break;
                }
                gate.look_ahead(&ctx, [&spend].into_iter(), &mut ids);
                gate.close(&ctx, &recent, false, (&mut histories, &mut ids));
                let (chore, done) = (
                    ids.chores.pop().unwrap().1,
                    Done::Read { seen: Some(&last), after_loss: false },
                );
                histories.finish(shard, &chore, done, &mut ids, 0);
            }
            assert_eq!(recent.find(id.digest()), None);
        }
    }

    #[test]
    fn a_value_that_outlived_its_ids_is_not_charged_again_after_a_restore() {
        assert_eq!(after_restore(0, Some(true)), [true, false]);
        assert_eq!(after_restore(0, Some(false)), [false, false]);
        assert_eq!(after_restore(0, None), [false, false]);
    }

    #[test]
    fn a_value_that_was_lost_with_its_ids_takes_all_after_a_restore() {
        assert_eq!(after_restore(STAND_IN, None), [true, true]);
        assert_eq!(after_restore(STAND_IN, Some(false)), [true, true]);
    }
}
