//! Looks for a few ids in all of a key's chunks, when there is no memory for its history.
//!
//! That is slow, but a repeat gets its first reply however short memory is.

use std::ops::Range;

use hotshard_format::seen::{Horizon, Seen};
use hotshard_format::time::Moment;
use hotshard_format::write::IdDigest;
use rustc_hash::{FxHashMap, FxHashSet};

use super::gaps::Gaps;
use super::history::Verdict;

/// The most chunks that are being read. It is far fewer than for a history, which is read only once:
/// a busy key at the bound is searched again and again, and must leave the links to other keys.
const READS: usize = 16;

pub struct Search {
    /// Where the key's chunks ended when it began.
    end: u64,
    unasked: Range<u64>,
    reading: FxHashSet<u64>,
    sought: FxHashMap<IdDigest, Option<Seen>>,
    missing: usize,
    horizon: Horizon,
    /// Both replicas of a chunk are gone, so no id can be called new.
    pub lost: bool,
    pub gaps: Gaps,
    pub used: Moment,
}

impl Search {
    pub fn new(
        chunks: Range<u64>,
        ids: impl Iterator<Item = IdDigest>,
        (now, horizon): (Moment, Horizon),
    ) -> Self {
        let sought: FxHashMap<_, _> = ids.map(|id| (id, None)).collect();
        Self {
            end: chunks.end,
            unasked: chunks,
            reading: FxHashSet::default(),
            missing: sought.len(),
            sought,
            horizon,
            lost: false,
            gaps: Gaps::default(),
            used: now,
        }
    }

    pub fn bytes(&self) -> u64 {
        (size_of::<Self>() + self.sought.capacity() * size_of::<(IdDigest, Option<Seen>)>()) as u64
    }

    /// Whether this is about the chunks that the key's record names.
    pub fn fits(&self, named: Range<u64>) -> bool {
        named.end == self.end && !named.is_empty()
    }

    pub fn is_over(&self) -> bool {
        self.missing == 0 || self.unasked.is_empty() && self.reading.is_empty()
    }

    /// Asks for more chunks. The newest come first, since most repeats follow their write closely.
    pub fn go_on(&mut self, mut ask: impl FnMut(u64)) {
        while self.missing > 0
            && self.reading.len() < READS
            && let Some(number) = self.unasked.next_back()
        {
            self.reading.insert(number);
            ask(number);
        }
    }

    pub fn needs(&self, number: u64) -> bool {
        self.missing > 0 && self.reading.contains(&number)
    }

    /// Takes in a chunk, which has no ids if it has expired and gone, or `None` if it is lost.
    /// Says whether a write that waited can go on.
    pub fn read(&mut self, number: u64, ids: Option<&[Seen]>) -> bool {
        let before = self.missing;
        self.reading.remove(&number);
        self.lost |= ids.is_none();
        for seen in ids.unwrap_or_default().iter().filter(|it| !it.until().has_come(self.horizon)) {
            if let Some(known @ None) = self.sought.get_mut(&seen.id()) {
                *known = Some(*seen);
                self.missing -= 1;
            }
        }
        self.missing < before || self.is_over()
    }

    pub fn check(&self, id: IdDigest) -> Verdict {
        match self.sought.get(&id) {
            Some(&Some(seen)) => Verdict::Seen(seen),
            Some(None) if self.is_over() => Verdict::New,
            _ => Verdict::Open,
        }
    }
}
