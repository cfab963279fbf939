//! The ids in a key's own record, as one group of writes changes them.

use hotshard_context::Context;
use hotshard_format::record::Record;
use hotshard_format::seen::{Chunks, Horizon, LossMark, Seen, Until};
use hotshard_format::time::Uptime;
use hotshard_format::write::IdDigest;
use rustc_hash::FxHashMap;
use zerocopy::{FromBytes, IntoBytes};

use super::gaps::STAND_IN;
use super::{forgetting_time, lost_until};

const HEAD: usize = size_of::<Chunks>();
/// Once the searches have compared each id this often, a table is cheaper than more of them.
const SEARCHES: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Recent {
    /// As a record has them, or empty for a key that has no ids.
    bytes: Vec<u8>,
    /// What a value's record has in place of `bytes`, if those only say that ids were lost.
    mark: Option<LossMark>,
    /// The number of ids that this group has added, and of those that it has met again.
    pub added: usize,
    pub repeats: usize,
    /// What the gate has made out for the present write, which is the last of a restore.
    pub(super) receipt: Option<Seen>,
    searches: usize,
    /// The ids that were found in chunks, and after many searches all the others too.
    table: FxHashMap<IdDigest, Seen>,
}

fn stand_in(ctx: &Context) -> u64 {
    ctx.map.last_forfeit.0.wrapping_mul(STAND_IN)
}

impl Recent {
    /// The ids of a record, less those that may be forgotten by now.
    #[inline]
    pub fn of(ctx: &Context, record: Record<'_>) -> Self {
        let mut recent = Self::new(record.ids, forgetting_time(ctx));
        if let Some(mark) = record.loss {
            let ageing = ctx.map.ageing;
            recent.lose(ctx, mark.time(ageing.last_loss.unwrap_or(ageing.uptime)));
        }
        recent
    }

    /// Has a key without ids refuse all, for as long as one that was lost at that time may be repeated.
    pub fn lose(&mut self, ctx: &Context, loss: Uptime) {
        if let Some(until) = lost_until(ctx, Some(loss)) {
            self.set_chunks(Chunks::lost(until));
            // A mark is read by the map's last loss, so it cannot stand for a later one.
            let is_in_map = Some(loss) <= ctx.map.ageing.last_loss;
            self.mark = is_in_map.then(|| LossMark::of(loss));
        }
    }

    /// Undoes [`Self::lose`].
    pub fn regain(&mut self) {
        (self.bytes, self.mark) = Default::default();
    }

    /// The same, while more ids are to come. It names a chunk that was never written, so the key can hold
    /// ids, but calls none new until the restore has ended.
    pub fn regain_some(&mut self, ctx: &Context) {
        let unused = stand_in(ctx);
        self.set_chunks(Chunks::new(unused..unused + 1, 0, self.chunks().until()));
    }

    /// Whether the key has lost its ids, and has not been given all of them back at once.
    pub fn await_restore(&self, ctx: &Context) -> bool {
        self.chunks().are_lost() || self.chunks().numbers().contains(&stand_in(ctx))
    }

    /// Gives an id its first reply, and says whether that was news. A new cluster that knew of no ledger may
    /// have given a repeat another one.
    pub fn restore(&mut self, seen: Seen) -> bool {
        let Some(known) = self.find(seen.id()) else {
            self.push(seen);
            return true;
        };
        let differs = known.kept_until(Until::NEVER) != seen.kept_until(Until::NEVER);
        let place = differs.then(|| self.list().iter().position(|it| *it == known)).flatten();
        let Some(place) = place else { return false };
        self.bytes[HEAD + place * size_of::<Seen>()..][..size_of::<Seen>()]
            .copy_from_slice(seen.as_bytes());
        self.recall(seen);
        true
    }

    /// Says whether there was one to add.
    pub fn add_receipt(&mut self) -> bool {
        self.receipt.take().map(|receipt| self.push(receipt)).is_some()
    }

    /// The ids and the mark of the next record that has a value.
    #[inline]
    pub fn for_value(&self) -> (&[u8], Option<LossMark>) {
        (if self.mark.is_some() { &[] } else { &self.bytes }, self.mark)
    }

    /// The ids of a record, less those that may be forgotten at `horizon`.
    #[inline]
    pub fn new(stored: &[u8], horizon: Horizon) -> Self {
        let mut recent = Self::default();
        if let Ok((mut chunks, list)) = Chunks::read_from_prefix(stored) {
            if chunks.until().has_come(horizon) {
                let end = chunks.numbers().end;
                chunks = Chunks::new(end..end, 0, Until::default());
            }
            let list = Seen::all_in(list);
            let old = list.iter().take_while(|seen| seen.until().has_come(horizon)).count();
            if old < list.len() || !chunks.numbers().is_empty() || chunks.are_lost() {
                recent.bytes.reserve(stored.len() + size_of::<Seen>());
                recent.bytes.extend_from_slice(chunks.as_bytes());
                recent.bytes.extend_from_slice(list[old..].as_bytes());
            }
        }
        recent
    }

    /// What the key's next record ends with.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    #[inline]
    pub fn chunks(&self) -> Chunks {
        Chunks::read_from_prefix(&self.bytes).map(|(chunks, _)| chunks).unwrap_or_default()
    }

    pub fn set_chunks(&mut self, chunks: Chunks) {
        self.mark = None;
        self.bytes.resize(self.bytes.len().max(HEAD), 0);
        self.bytes[..HEAD].copy_from_slice(chunks.as_bytes());
    }

    /// Oldest first.
    #[inline]
    pub fn list(&self) -> &[Seen] {
        Seen::all_in(self.bytes.get(HEAD..).unwrap_or_default())
    }

    /// When all of the key's ids may be forgotten.
    pub fn until(&self) -> Until {
        Seen::latest(self.list()).max(self.chunks().until())
    }

    /// When its newest id may be.
    #[inline]
    pub fn newest_until(&self) -> Until {
        self.list().last().map_or(self.chunks().until(), Seen::until)
    }

    /// Drops the ids before this one, which stays so that the next chunk shows when its own ends. If
    /// it is not there, it and they have been forgotten already.
    pub fn drop_through(&mut self, last: &Seen) {
        if let Some(at) = self.list().iter().position(|seen| seen == last) {
            self.bytes.drain(HEAD..HEAD + at * size_of::<Seen>());
        }
    }

    /// Makes an id from a chunk known to [`Self::find`].
    pub fn recall(&mut self, seen: Seen) {
        self.table.insert(seen.id(), seen);
    }

    #[inline]
    pub fn find(&mut self, id: IdDigest) -> Option<Seen> {
        self.searches += 1;
        if self.searches == SEARCHES {
            let list = Seen::all_in(self.bytes.get(HEAD..).unwrap_or_default());
            self.table.reserve(2 * list.len());
            self.table.extend(list.iter().map(|seen| (seen.id(), *seen)));
        }
        let unlisted = if self.searches < SEARCHES { self.list() } else { &[] };
        self.table.get(&id).or_else(|| unlisted.iter().find(|seen| seen.id() == id)).copied()
    }

    #[inline]
    pub fn push(&mut self, seen: Seen) {
        self.bytes.resize(self.bytes.len().max(HEAD), 0);
        self.bytes.extend_from_slice(seen.as_bytes());
        self.added += 1;
        if self.searches >= SEARCHES {
            self.table.insert(seen.id(), seen);
        }
    }
}
