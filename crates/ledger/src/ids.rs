//! Finds the ids that may still be repeated, and the keys whose values may have been charged by others.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use hotshard_format::feed::{Group, Note, Op};
use hotshard_format::seen::Seen;
use hotshard_format::time::UnixMillis;
use hotshard_format::write::Restoring;

use crate::feed::{Block, Blocks};
use crate::standing::{SLACK, Standing};
use crate::values::{Present, Stamp};

/// An id with its reply, as a key has it.
pub type Id = [u8; size_of::<Seen>()];

/// One key's recent ids.
#[derive(Default)]
pub struct Ids {
    /// The newest first.
    pub all: Vec<Id>,
    /// The newest one before which none can be missing.
    pub whole_to: Option<Id>,
    /// Its value may have been charged by others, which can still be repeated.
    pub lack_some: bool,
}

/// One key, as the feed is read backwards.
#[derive(Default)]
struct Trail {
    ids: Ids,
    /// How many gaps are later than the last word on its value, and than its last change.
    gaps_after: Option<usize>,
    gaps_after_change: Option<usize>,
    /// Whether its oldest change so far made it anew, so that nothing earlier shows in its value or its ids.
    is_anew: Option<bool>,
    /// Older ids have outlived the change that is met next.
    has_kept_ids: bool,
    /// A restore gave it its value, so of the earlier ids only those count that were given back.
    is_restored: bool,
}

/// The last ids from before the present era.
#[derive(Default)]
pub struct Recent {
    trails: HashMap<Vec<u8>, Trail>,
    /// The ends of the gaps that may hide ids.
    gaps: Vec<Stamp>,
    /// When the last scan that came to its end began.
    scanned: Stamp,
    all_lack_some: bool,
    /// When the last change was made.
    pub time: Option<UnixMillis>,
}

impl Recent {
    /// Reads the blocks before `end`. Those of format 1 do not say how long their ids last, so `span` does.
    pub fn read(
        (feed, end): (&impl Blocks, u64),
        (mut standing, scanned): (Standing, Stamp),
        present: Present,
        span: Duration,
    ) -> Result<Self> {
        standing.learn_span(span);
        let all_lack_some = standing.clock < standing.lacks_ids_until;
        let mut recent = Self { scanned, all_lack_some, ..Self::default() };
        let (mut last_clock, mut last_wall) = (None, None);
        for number in (0..end).rev() {
            let Some((mut block, _)) = feed.block(number)? else {
                recent.all_lack_some |=
                    number < standing.inherited && standing.clock < standing.longest_span;
                break;
            };
            let (cluster, kept) = (block.cluster, block.kept(standing));
            block.pages.retain(|page| !present.has(Stamp { cluster, version: page.version }));
            if let Some(time) = block.pages.iter().map(|page| page.time).max() {
                recent.time.get_or_insert(time);
                let is_out_of_span = block.kept.is_none()
                    && block.time.0 + ((span + SLACK).as_millis() as u64)
                        < last_wall.get_or_insert(time.min(block.time)).0;
                if kept.ids_until <= *last_clock.get_or_insert(kept.clock) || is_out_of_span {
                    break;
                }
            }
            recent.add(&block);
            if block.follows_gap && standing.clock < kept.ids_until {
                recent.gaps.push(Stamp { cluster, version: kept.since });
                recent.trails.values_mut().filter(|_| !kept.is_unbroken).for_each(Trail::meet_gap);
            }
        }
        Ok(recent)
    }

    fn add(&mut self, block: &Block) {
        let groups = block.pages.iter().flat_map(|page| Group::all_in(&page.groups));
        for (group, _) in Vec::from_iter(groups).into_iter().rev() {
            let trail = self.trails.entry(group.key.into()).or_default();
            if group.is_decisive() {
                trail.gaps_after.get_or_insert(self.gaps.len());
            }
            Vec::from_iter(group.notes()).into_iter().rev().for_each(|note| trail.meet(note));
            if trail.is_anew.is_some() || trail.is_restored {
                trail.gaps_after_change.get_or_insert(self.gaps.len());
            }
        }
    }

    /// Takes out the ids of a key whose value was last known at `stamp`.
    pub fn take(&mut self, key: &[u8], stamp: Stamp) -> Ids {
        let Trail { mut ids, gaps_after, gaps_after_change, .. } =
            self.trails.remove(key).unwrap_or_default();
        // Then it is a scan that has found the value.
        let later = &self.gaps[..gaps_after.unwrap_or(self.gaps.len())];
        ids.lack_some |= self.all_lack_some || later.iter().any(|gap| stamp.has_reached(*gap));
        // One with no value may have been charged and deleted in a gap, whatever it has refused since.
        let later = &self.gaps[..gaps_after_change.unwrap_or(self.gaps.len())];
        ids.lack_some |= !ids.all.is_empty() && self.has_outlived(later);
        ids.whole_to.take_if(|_| self.all_lack_some);
        ids
    }

    /// Whether a key of which the feed has no ids may have had some. No scan finds one that was deleted in a gap.
    pub fn lacks_others(&self) -> bool {
        self.all_lack_some || self.has_outlived(&self.gaps)
    }

    /// Whether the values have the effects of one of these gaps. Otherwise its spends are undone with their ids.
    fn has_outlived(&self, gaps: &[Stamp]) -> bool {
        gaps.iter().any(|gap| self.scanned.has_reached(*gap))
    }

    pub fn keys(&self) -> Vec<Vec<u8>> {
        self.trails.keys().cloned().collect()
    }
}

impl Trail {
    fn meet_gap(&mut self) {
        if !self.is_restored && self.is_anew != Some(true) {
            self.ids.whole_to = None;
            self.ids.lack_some |= self.is_anew.is_some();
        }
    }

    fn meet(&mut self, note: Note<'_>) {
        let Note { asked, ended } = note;
        if !self.is_restored || asked.op == Op::Remember {
            let seen = ended.seen.as_chunks().0;
            self.ids.whole_to = self.ids.whole_to.or(seen.last().copied());
            self.ids.all.extend(seen.iter().rev());
        }
        match (asked.op, asked.operand) {
            _ if self.is_restored => {}
            (Op::Remember, Restoring::STORED) => self.is_restored = true,
            (Op::Remember, Restoring::LACKING) | (Op::Gap, _) => {
                (self.ids.whole_to, self.ids.lack_some) = (None, true);
            }
            (Op::Remember, Note::KEPT_IDS) => self.has_kept_ids = true,
            // Only the next change says whether ids have outlived it.
            (Op::Expire, _) => _ = self.is_anew.get_or_insert(false),
            (op, _) if note.is_change() => {
                let has_kept_ids = std::mem::take(&mut self.has_kept_ids);
                self.is_anew = Some(op.starts_anew(asked.amount, ended.number) && !has_kept_ids);
            }
            _ => {}
        }
    }
}
