//! What a ledger's folder has for a cluster that may have lost it.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hotshard_format::feed::{Group, Op};
use hotshard_format::seen::Seen;
use hotshard_format::time::UnixMillis;

use crate::Selection;
use crate::feed::Reader;
use crate::values::{Present, Row, Stamp, Value, Values};

/// An id with its reply, as a key has it.
pub type Id = [u8; size_of::<Seen>()];

/// One key's recent ids.
#[derive(Default)]
pub struct Ids {
    /// The newest first.
    pub all: Vec<Id>,
    /// The newest one before which none can be missing.
    pub whole_to: Option<Id>,
}

/// How the ledger stood at its last change before the present era.
pub struct End {
    pub time: Option<UnixMillis>,
    /// The values that are from before a gap whose scan had not come to them, and so may be older.
    pub doubtful: u64,
    since: Option<Stamp>,
}

pub struct Saved {
    feed: Reader,
    pub selection: Selection,
    values: Values,
    unfolded: foldhash::HashMap<Vec<u8>, Row>,
    /// The block after those.
    end: u64,
}

impl Saved {
    /// Checks all the values, so that none comes from a damaged folder.
    pub fn open(folder: &Path) -> Result<Self> {
        let feed = Reader::open(folder)?;
        let values = Values::snapshot(folder, &feed)?;
        let (unfolded, end) = values.unfolded(&feed, usize::MAX)?;
        values.each(|_, _| Ok(()))?;
        let head = feed.head()?;
        Ok(Self {
            selection: head.selection,
            feed,
            values,
            unfolded,
            end: end.min(head.blocks.end),
        })
    }

    /// Shows each key that has something from before the `present` era: its value or its deletion, unless it has
    /// been heard of since, and the ids of the last `span` of that time.
    pub fn each(
        mut self,
        present: Present,
        span: Duration,
        mut visit: impl FnMut(&[u8], Option<Option<Value>>, Ids) -> Result<()>,
    ) -> Result<End> {
        let mut ids = HashMap::new();
        let mut end = self.recent_ids(present, span, &mut ids)?;
        let mut show =
            |key: &[u8], row: Row| match self.selection.has(key) && !present.has(row.stamp) {
                true => {
                    let is_old = end.since.is_some_and(|since| !row.stamp.has_reached(since));
                    end.doubtful += u64::from(is_old && row.value.is_some());
                    visit(key, Some(row.value), ids.remove(key).unwrap_or_default())
                }
                false => Ok(()),
            };
        self.values.each(|key, row| show(key, self.unfolded.remove(key).unwrap_or(row)))?;
        self.unfolded.into_iter().try_for_each(|(key, row)| show(&key, row))?;
        ids.into_iter().try_for_each(|(key, ids)| visit(&key, None, ids))?;
        Ok(end)
    }

    fn recent_ids(
        &self,
        present: Present,
        span: Duration,
        ids: &mut HashMap<Vec<u8>, Ids>,
    ) -> Result<End> {
        let (mut ended, mut since) = (None::<UnixMillis>, None);
        let doubt = |ids: &mut HashMap<_, Ids>| ids.values_mut().for_each(|it| it.whole_to = None);
        for number in (0..self.end).rev() {
            let Some((mut block, _)) = self.feed.block(number)? else {
                doubt(ids);
                break;
            };
            block.pages.retain(|page| {
                !present.has(Stamp { cluster: block.cluster, version: page.version })
            });
            if !block.pages.is_empty() {
                since.get_or_insert(Stamp { cluster: block.cluster, version: block.since });
            }
            // A block is stored after its changes were made, so its time errs toward more ids.
            if let Some(last) = block.pages.iter().map(|page| page.time).max()
                && block.time.0 + (span.as_millis() as u64)
                    < ended.get_or_insert(last.min(block.time)).0
            {
                break;
            }
            let groups = block.pages.iter().flat_map(|page| Group::all_in(&page.groups));
            Vec::from_iter(groups).into_iter().rev().for_each(|(group, _)| gather(group, ids));
            let is_recent = ended.is_none_or(|it| block.time.0 + span.as_millis() as u64 >= it.0);
            if block.follows_gap && is_recent {
                doubt(ids);
            }
        }
        Ok(End { time: ended, since, doubtful: 0 })
    }
}

/// Adds the ids of a group that is older than all so far.
fn gather(group: Group<'_>, ids: &mut HashMap<Vec<u8>, Ids>) {
    let mut seen = Vec::<Id>::new();
    let mut has_gap = false;
    for note in group.notes() {
        seen.extend_from_slice(note.ended.seen.as_chunks().0);
        has_gap |= note.asked.op == Op::Gap;
    }
    if !seen.is_empty() || has_gap {
        let own = ids.entry(group.key.into()).or_default();
        own.whole_to = own.whole_to.or(seen.last().copied()).filter(|_| !has_gap);
        own.all.extend(seen.iter().rev());
    }
}
