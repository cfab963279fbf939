//! What a steward keeps in memory about one key's chunks. All of it can be read again from the pool.

use std::collections::VecDeque;
use std::ops::Range;

use hotshard_format::ids::{BatchNumber, MapVersion};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::{Chunks, Horizon, Seen, Until};
use hotshard_format::time::Moment;
use hotshard_format::write::IdDigest;
use hotshard_wire::prefetch::prefetch;
use rustc_hash::{FxHashMap, FxHashSet};

use super::filter::{BYTES_FOR_ID, Filter};
use super::gaps::Gaps;
use super::giver::Giver;
use super::recent::Recent;

/// The most chunks of one key that are being read.
const READS: usize = 256;
/// The most that a load reads while a giver answers for it. Writes go on meanwhile, and each waits behind these.
const READS_BESIDE_WRITES: usize = 16;

#[derive(Clone, Copy)]
struct Chunk {
    until: Until,
    ids: u32,
}

/// A chunk that is not in the filter yet.
const UNREAD: Chunk = Chunk { until: Until::NEVER, ids: 0 };

/// The oldest ids of the key's record, on their way to its next chunk.
struct Spill {
    ids: Vec<Seen>,
    logged: Option<BatchNumber>,
}

/// What a history needs from one chunk's key queue.
pub enum Need<'a> {
    Read,
    Write(&'a [Seen]),
}

/// What is known of an id.
pub enum Verdict {
    New,
    Seen(Seen),
    /// The filter has it in a chunk that is gone.
    Missed,
    /// A chunk has to be read first.
    Open,
}

pub struct History {
    /// The chunks from `first` on. The key's record names these, and perhaps some expired ones.
    first: u64,
    chunks: VecDeque<Chunk>,
    ids: u32,
    until: Until,
    /// As it was at the last update.
    horizon: Horizon,
    filter: Filter,
    pub giver: Option<Box<Giver>>,
    /// The chunks that are not in the filter and have not been asked for, and how many are not in it.
    unasked: Range<u64>,
    unread: usize,
    /// The chunks that are being read, each with the ids that the filter says it may hold.
    reading: FxHashMap<u64, FxHashSet<IdDigest>>,
    /// What those reads showed.
    found: FxHashMap<(IdDigest, u64), Option<Seen>>,
    gone: FxHashSet<u64>,
    spill: Option<Spill>,
    /// Both replicas of a chunk are gone, so no id can be called new.
    pub lost: bool,
    /// The accepted loss that a ledger had made up for when the chunks were first read.
    pub restored: Option<MapVersion>,
    pub gaps: Gaps,
    /// The filter lacks the ids of a chunk that was gone before it could be read.
    pub is_partial: bool,
    /// The key's key queue waits for a chunk.
    pub awaited: bool,
    pub used: Moment,
}

impl History {
    /// The most memory that loading these chunks takes.
    pub fn cost(chunks: Chunks) -> u64 {
        let each = (chunks.numbers().count() * size_of::<Chunk>() + size_of::<Self>()) as u64;
        u64::from(chunks.ids()) * BYTES_FOR_ID + each
    }

    pub fn new(chunks: Chunks) -> Self {
        let numbers = chunks.numbers();
        let unread = numbers.clone().count();
        Self {
            first: numbers.start,
            chunks: vec![UNREAD; unread].into(),
            ids: 0,
            until: chunks.until(),
            horizon: Horizon::default(),
            filter: Filter::new(chunks.ids() as usize),
            giver: None,
            unasked: numbers,
            unread,
            reading: FxHashMap::default(),
            found: FxHashMap::default(),
            spill: None,
            lost: false,
            restored: None,
            gaps: Gaps::default(),
            is_partial: false,
            gone: FxHashSet::default(),
            awaited: false,
            used: Moment::default(),
        }
    }

    #[inline]
    pub fn bytes(&self) -> u64 {
        let spilled = self.spill.as_ref().map_or(0, |spill| size_of_val(&spill.ids[..]));
        let chunks = self.chunks.capacity() * size_of::<Chunk>();
        let giver = self.giver.as_ref().map_or(0, |giver| giver.bytes());
        (size_of::<Self>() + self.filter.bytes() + giver + chunks + spilled) as u64
    }

    #[inline]
    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first + self.chunks.len() as u64
    }

    /// Whether this is about the chunks that the key's record names. It is not once they have all
    /// expired or the record was lost.
    #[inline]
    pub fn fits(&self, named: Range<u64>) -> bool {
        named.end == self.numbers().end && (!named.is_empty() || self.chunks.is_empty())
    }

    #[inline]
    pub fn is_loaded(&self) -> bool {
        self.unread == 0
    }

    /// Whether it can find out that an id is new.
    #[inline]
    pub fn can_tell(&self) -> bool {
        self.is_loaded() || self.giver.is_some()
    }

    /// Whether it has at least so many ids, and knows of none that is lost.
    pub fn is_whole_with(&self, ids: usize) -> bool {
        self.is_loaded() && self.gone.is_empty() && self.ids as usize >= ids
    }

    /// The chunks that may hold the id with this hash.
    pub fn candidates(&mut self, hash: u64) -> Vec<u64> {
        self.filter.candidates(hash, self.numbers()).collect()
    }

    pub fn is_spilling(&self) -> bool {
        self.spill.is_some()
    }

    /// Forgets the chunks whose time has come.
    #[inline]
    pub fn expire(&mut self, horizon: Horizon) {
        self.horizon = horizon;
        while let Some(chunk) = self.chunks.pop_front_if(|first| first.until.has_come(horizon)) {
            (self.first, self.ids) = (self.first + 1, self.ids - chunk.ids);
        }
    }

    /// Brings the record's ids up to date: it stops naming expired chunks, and trades its oldest ids
    /// for their chunk if that is in one of the batches before `closed`. Says whether it did the
    /// latter, after which the record must be logged.
    ///
    /// Batches commit in order, so the record that lacks those ids counts only if their chunk does.
    pub fn update(&mut self, recent: &mut Recent, closed: BatchNumber, at: (Horizon, u64)) -> bool {
        let (horizon, seed) = at;
        self.expire(horizon);
        if !self.can_tell() {
            return false;
        }
        if self.is_loaded() && self.filter.entries() > self.ids as usize / 8 * 9 + 64 {
            self.filter.purge_some(&self.numbers());
        }
        let is_safe = |spill: &mut Spill| {
            spill.logged.is_some_and(|batch| batch < closed)
                || !upheld(Rule::ChunkBeforeDrop) && closed > BatchNumber(0)
        };
        let spill = self.spill.take_if(is_safe);
        if let Some(Spill { ids, .. }) = &spill {
            recent.drop_through(ids.last().expect("a spill has ids"));
            if self.is_partial {
                self.gaps.note_receipts(ids);
            }
            self.chunks.push_back(UNREAD);
            let live = self.numbers();
            self.add(live.end - 1, ids, seed);
            if let Some(giver) = &mut self.giver {
                ids.iter()
                    .for_each(|it| giver.since.insert(it.id().short(seed), live.end - 1, &live));
            }
        }
        if spill.is_some() || !recent.chunks().numbers().is_empty() {
            let most =
                || recent.chunks().ids() + spill.as_ref().map_or(0, |it| it.ids.len() as u32);
            let ids = if self.is_loaded() { self.ids } else { most() };
            recent.set_chunks(Chunks::new(self.numbers(), ids, self.until));
        }
        spill.is_some()
    }

    fn add(&mut self, number: u64, ids: &[Seen], seed: u64) {
        let (live, until) = (self.numbers(), Seen::latest(ids));
        ids.iter().for_each(|seen| self.filter.insert(seen.id().short(seed), number, &live));
        self.chunks[(number - self.first) as usize] = Chunk { until, ids: ids.len() as u32 };
        (self.ids, self.until) = (self.ids + ids.len() as u32, self.until.max(until));
    }

    /// Asks for more of the chunks that are not in the filter yet.
    pub fn load(&mut self, mut ask: impl FnMut(u64)) {
        let most = if self.giver.is_some() { READS_BESIDE_WRITES } else { READS };
        while self.reading.len() < most
            && let Some(number) = self.unasked.next()
        {
            self.reading.entry(number).or_insert_with(|| (ask(number), FxHashSet::default()).1);
        }
    }

    /// Overlaps the cache misses that the checks of these ids would have one after the other.
    #[inline]
    pub fn prefetch(&self, ids: impl Iterator<Item = IdDigest>, seed: u64) {
        self.chunks.front().into_iter().for_each(prefetch);
        ids.for_each(|id| self.filter.prefetch(id.short(seed)));
    }

    /// Says what the chunks know of an id, or else asks for those that may hold it.
    #[inline]
    pub fn check(&mut self, id: IdDigest, seed: u64, mut ask: impl FnMut(u64)) -> Verdict {
        if !self.can_tell() && upheld(Rule::LoadChunks) {
            return Verdict::Open;
        }
        let mut verdict = Verdict::New;
        let (hash, live) = (id.short(seed), self.numbers());
        let (told, own) = match &mut self.giver {
            None => (Vec::new(), Some(self.filter.candidates(hash, live))),
            Some(giver) => match giver.candidates(hash, live) {
                Some(told) => (told, None),
                None => return Verdict::Open,
            },
        };
        for number in own.into_iter().flatten().chain(told) {
            match self.found.get(&(id, number)) {
                // The other entries of its write may have gone with an earlier chunk.
                Some(Some(it)) if it.until().has_come(self.horizon) => continue,
                Some(&Some(it)) => return Verdict::Seen(it),
                Some(None) => {
                    if matches!(verdict, Verdict::New) && self.gone.contains(&number) {
                        verdict = Verdict::Missed;
                    }
                    continue;
                }
                None => verdict = Verdict::Open,
            }
            if self.reading.len() < READS || self.reading.contains_key(&number) {
                let begin = || (ask(number), FxHashSet::default()).1;
                self.reading.entry(number).or_insert_with(begin).insert(id);
            }
        }
        verdict
    }

    /// The chunk in which a [check](Self::check) has found just this entry.
    pub fn chunk_of(&self, seen: Seen) -> Option<u64> {
        self.found.iter().filter(|it| *it.1 == Some(seen)).map(|((_, number), _)| *number).max()
    }

    /// Forgets what reads have shown, once no write waits for it.
    #[inline]
    pub fn forget_found(&mut self) {
        if !self.found.is_empty() {
            self.found = FxHashMap::default();
        }
        self.giver.iter_mut().for_each(|giver| giver.forget_answers());
    }

    /// Begins to write these ids as the next chunk, and returns its number.
    pub fn spill(&mut self, ids: &[Seen]) -> u64 {
        self.spill = Some(Spill { ids: ids.to_vec(), logged: None });
        self.numbers().end
    }

    /// A key queue asks this only when it runs, so it never acts for a history that has been dropped.
    pub fn need(&self, number: u64) -> Option<Need<'_>> {
        let unlogged = self.spill.as_ref().filter(|spill| spill.logged.is_none());
        match unlogged.filter(|_| number == self.numbers().end) {
            Some(spill) => Some(Need::Write(&spill.ids)),
            None => self.reading.contains_key(&number).then_some(Need::Read),
        }
    }

    /// Notes the batch that the spill is in, or that the pool has no room for it.
    pub fn spilled(&mut self, batch: Option<BatchNumber>) {
        let logged = |spill| Some(Spill { logged: Some(batch?), ..spill });
        self.spill = self.spill.take().and_then(logged);
    }

    /// Notes a chunk that was read after a loss. Once all are in the filter, their ends are known.
    pub fn note(&mut self, number: u64, ids: &[Seen]) {
        self.gaps.read(number, ids);
        if self.is_loaded() {
            let chunk = number.checked_sub(self.first).and_then(|at| self.chunks.get(at as usize));
            chunk
                .filter(|it| it.ids > 0)
                .into_iter()
                .for_each(|it| self.gaps.ends(number, it.until));
            if number < self.first {
                self.gaps.ends(number, Until::default());
            }
        }
    }

    /// Takes in a chunk, which has no ids if it has expired and gone, or `None` if it is lost.
    pub fn read(&mut self, number: u64, ids: Option<&[Seen]>, seed: u64) {
        let sought = self.reading.remove(&number).expect("only a chunk that is needed is read");
        self.lost |= ids.is_none();
        let is_missing = ids.is_none_or(|ids| ids.is_empty() && self.gaps.may_cover(number));
        self.gone.extend(is_missing.then_some(number));
        let ids = ids.unwrap_or_default();
        if !self.is_loaded() && self.is_unread(number) {
            self.unread -= 1;
            self.add(number, ids, seed);
            if is_missing {
                self.is_partial = true;
                // The record must go on naming it, or the next steward would not miss its ids.
                self.chunks[(number - self.first) as usize].until = self.until;
            }
        }
        if is_missing || self.is_loaded() {
            self.giver = None;
        }
        if !sought.is_empty() {
            self.found.extend(sought.iter().map(|&id| ((id, number), None)));
            let held = ids.iter().filter(|seen| sought.contains(&seen.id()));
            self.found.extend(held.map(|seen| ((seen.id(), number), Some(*seen))));
        }
    }

    fn is_unread(&self, number: u64) -> bool {
        let chunk = number.checked_sub(self.first).and_then(|at| self.chunks.get(at as usize));
        chunk.is_some_and(|chunk| chunk.ids == 0 && chunk.until == Until::NEVER)
    }

    /// Whether it is cheaper to drop this and load what is left when that is needed.
    pub fn is_mostly_spent(&mut self, horizon: Horizon) -> bool {
        self.expire(horizon);
        self.forget_found();
        let spilled =
            self.spill.as_ref().map_or(Until::default(), |spill| Seen::latest(&spill.ids));
        let is_sparse = self.filter.bytes() as u64 > 4 * (u64::from(self.ids) + 64) * BYTES_FOR_ID;
        self.until.max(spilled).has_come(horizon) || self.is_loaded() && !self.lost && is_sparse
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hotshard_format::time::Uptime;

    use super::*;

    /// Only the record outlasts a move, so it has to go on naming what is missing.
    #[test]
    fn a_record_names_a_missing_chunk_until_its_ids_would_have_been_forgotten() {
        let chunks = Chunks::new(0..1, 100, Until::after(Uptime(100), Duration::ZERO));
        let named_at = |found: Option<&[Seen]>, after_loss: bool, uptime| {
            let (mut history, mut recent) = (History::new(chunks), Recent::default());
            recent.set_chunks(chunks);
            history.load(drop);
            found.filter(|_| after_loss).into_iter().for_each(|ids| history.note(0, ids));
            history.read(0, found, 0);
            history.update(
                &mut recent,
                BatchNumber(0),
                (Horizon::at(Uptime(uptime), Duration::ZERO), 0),
            );
            recent.chunks().numbers().count()
        };
        assert_eq!([50, 200].map(|uptime| named_at(Some(&[]), true, uptime)), [1, 0], "given up");
        assert_eq!([50, 200].map(|uptime| named_at(None, false, uptime)), [1, 0], "lost");
        assert_eq!(named_at(Some(&[]), false, 50), 0, "expired");
    }
}
