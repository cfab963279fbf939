//! What a ledger's folder has for a cluster that may have lost it.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hotshard_format::feed::Position;
use hotshard_format::slot::Fingerprint;
use hotshard_format::time::UnixMillis;
use hotshard_map::{Doubts, Map};

use crate::Selection;
use crate::feed::{Blocks, name_of};
use crate::ids::{Ids, Recent};
use crate::onlooker::Onlooker;
use crate::standing::Standing;
use crate::values::{Present, Row, Stamp, Value, Values};

/// What a ledger last knew a key to hold. `None` stands for its deletion.
#[derive(Debug, PartialEq, Eq)]
pub enum Last {
    /// It is from before the present era, so the cluster may have lost it.
    Earlier(Option<Value>),
    /// The cluster has lost it, and has gone on without it.
    GivenUp(Value),
    /// The key has been heard of in the present era.
    Present,
}

/// What holds for all the keys of a folder.
pub struct Overall {
    /// The time of the last change before the present era.
    pub time: Option<UnixMillis>,
    /// A key that was shown with no ids, or not at all, may have had some that can still be repeated.
    pub lacks_ids: bool,
}

pub struct Saved {
    feed: Onlooker,
    pub selection: Selection,
    /// It tells this folder from others, and from its copies.
    pub identity: u64,
    /// It began together with its cluster.
    pub is_whole: bool,
    standing: Standing,
    position: Position,
    doubts: Doubts,
    values: Values,
    unfolded: foldhash::HashMap<Vec<u8>, Row>,
    /// The block after those.
    end: u64,
}

impl Saved {
    /// Checks all the values, so that none comes from a damaged folder.
    pub fn open(folder: &Path) -> Result<Self> {
        let feed = Onlooker::new(folder);
        // A missing folder is named by its feed.
        feed.head()?;
        let values = Values::snapshot(folder, &feed)?;
        let (unfolded, end) = values.unfolded(&feed)?;
        values.each(|_, _| Ok(()))?;
        let mut head = feed.head()?;
        if end > head.blocks.end {
            head.standing.give_up_ids();
        }
        Ok(Self {
            identity: name_of(folder, &head)?,
            selection: head.selection,
            is_whole: head.is_whole,
            standing: head.standing,
            position: head.position,
            doubts: head.doubts,
            feed,
            values,
            unfolded,
            end: end.min(head.blocks.end),
        })
    }

    /// The cluster that the ledger last followed.
    pub fn cluster(&self) -> u64 {
        self.standing.whole_since.cluster
    }

    fn rows(&self, mut visit: impl FnMut(&[u8], Row) -> Result<()>) -> Result<()> {
        let mut show =
            |key: &[u8], row| if self.selection.has(key) { visit(key, row) } else { Ok(()) };
        self.values.each(
            |key, row| if self.unfolded.contains_key(key) { Ok(()) } else { show(key, row) },
        )?;
        self.unfolded.iter().try_for_each(|(key, row)| show(key, row.clone()))
    }

    /// Shows each key that the ledger knows.
    pub fn each_value(&self, present: Present, mut visit: impl FnMut(&[u8], Last)) -> Result<()> {
        self.rows(|key, row| {
            visit(key, last(row, present));
            Ok(())
        })
    }

    /// Shows each key that has been heard of in the `present` era, with its value and the time of that.
    pub fn each_present(
        &self,
        present: Present,
        mut visit: impl FnMut(&[u8], Option<Value>, UnixMillis),
    ) -> Result<()> {
        self.rows(|key, row| {
            if present.has(row.stamp) {
                visit(key, row.value, row.time);
            }
            Ok(())
        })
    }

    /// Shows each key whose value is from before the `present` era, and may have changed unseen since. That is so
    /// for all of another cluster's, since nothing says when that ended. The map must be older than this folder.
    pub fn each_doubtful(
        &self,
        present: Present,
        map: &Map,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let (mut doubts, settings) = (self.doubts.clone(), &map.settings);
        doubts.foresee(map, &self.position);
        self.rows(|key, row| {
            let shard = Fingerprint::of(key, settings.seed, settings.shards).shard();
            let version = doubts.shards.get(&shard).copied().unwrap_or_default();
            let is_sure = row.stamp.has_reached(Stamp { cluster: settings.cluster, version });
            match last(row, present) {
                Last::Earlier(Some(_)) if !is_sure => visit(key),
                _ => Ok(()),
            }
        })
    }

    /// Like [`each_value`](Self::each_value), with each key's last ids from before the `present` era, which for blocks of format 1 are those of
    /// the last `span`.
    pub fn each(
        &self,
        present: Present,
        span: Duration,
        mut visit: impl FnMut(&[u8], Last, Ids) -> Result<()>,
    ) -> Result<Overall> {
        // A scan of the present era has added nothing to the values from before it.
        let scanned = Some(self.values.head.scanned).filter(|it| !present.has(*it));
        let known = (self.standing, scanned.unwrap_or_default());
        let mut recent = Recent::read((&self.feed, self.end), known, present, span)?;
        self.rows(|key, row| {
            let is_saved = row.value.is_some() && !present.has(row.stamp);
            let ids = recent.take(key, if is_saved { row.stamp } else { Stamp::default() });
            visit(key, last(row, present), ids)
        })?;
        // These have only refused writes, for being absent.
        for key in recent.keys().into_iter().filter(|key| self.selection.has(key)) {
            visit(&key, Last::Earlier(None), recent.take(&key, Stamp::default()))?;
        }
        Ok(Overall { time: recent.time, lacks_ids: recent.lacks_others() })
    }
}

fn last(row: Row, present: Present) -> Last {
    match row.value {
        _ if present.has(row.stamp) => Last::Present,
        Some(value) if row.stamp == Stamp::GIVEN_UP => Last::GivenUp(value),
        value => Last::Earlier(value),
    }
}
