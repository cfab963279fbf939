//! What a ledger's folder has for a cluster that may have lost it.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hotshard_format::feed::Group;
use hotshard_format::time::UnixMillis;

use crate::Selection;
use crate::feed::Reader;
use crate::values::{Present, Row, Stamp, Value, Values};

pub struct Saved {
    feed: Reader,
    pub selection: Selection,
    values: Values,
    unfolded: HashMap<Vec<u8>, Row>,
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
    /// been heard of since, and the ids of the last `span` of that time. Returns when that time ended.
    pub fn each(
        mut self,
        present: Present,
        span: Duration,
        mut visit: impl FnMut(&[u8], Option<Option<Value>>, Vec<u8>) -> Result<()>,
    ) -> Result<Option<UnixMillis>> {
        let mut ids = HashMap::new();
        let ended = self.recent_ids(present, span, &mut ids)?;
        let mut show =
            |key: &[u8], row: Row| match self.selection.has(key) && !present.has(row.stamp) {
                true => visit(key, Some(row.value), ids.remove(key).unwrap_or_default()),
                false => Ok(()),
            };
        self.values.each(|key, row| show(key, self.unfolded.remove(key).unwrap_or(row)))?;
        self.unfolded.into_iter().try_for_each(|(key, row)| show(&key, row))?;
        ids.into_iter().try_for_each(|(key, ids)| visit(&key, None, ids))?;
        Ok(ended)
    }

    fn recent_ids(
        &self,
        present: Present,
        span: Duration,
        ids: &mut HashMap<Vec<u8>, Vec<u8>>,
    ) -> Result<Option<UnixMillis>> {
        let mut ended = None::<UnixMillis>;
        for number in (0..self.end).rev() {
            let Some((mut block, _)) = self.feed.block(number)? else { break };
            block.pages.retain(|page| {
                !present.has(Stamp { cluster: block.cluster, version: page.version })
            });
            let Some(last) = block.pages.iter().map(|page| page.time).max() else { continue };
            // A block is stored after its changes were made, so its time errs toward more ids.
            if block.time.0 + (span.as_millis() as u64)
                < ended.get_or_insert(last.min(block.time)).0
            {
                break;
            }
            for (group, _) in block.pages.iter().flat_map(|page| Group::all_in(&page.groups)) {
                let mut seen = group
                    .notes()
                    .map(|note| note.ended.seen)
                    .filter(|it| !it.is_empty())
                    .peekable();
                if seen.peek().is_some() {
                    let own = ids.entry(group.key.into()).or_default();
                    seen.for_each(|seen| own.extend_from_slice(seen));
                }
            }
        }
        Ok(ended)
    }
}
