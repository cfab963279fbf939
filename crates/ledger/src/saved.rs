//! What a ledger's folder has for a cluster that may have lost it.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hotshard_format::feed::{Group, Position};
use hotshard_format::slot::Fingerprint;
use hotshard_format::time::UnixMillis;
use hotshard_map::{Doubts, Map, Run};

use crate::Selection;
use crate::feed::{Blocks, name_of};
use crate::ids::{Ids, Recent};
use crate::onlooker::Onlooker;
use crate::rival::{Rival, is_by_restore};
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

/// The keys for which a folder has nothing from before the present era.
pub struct Remaining {
    /// For each, whether the feed shows that a restore gave it a value, or may have deleted the folder's own.
    keys: foldhash::HashMap<Vec<u8>, bool>,
    /// A restore from this folder may have passed the retention.
    may_hide_own_restore: bool,
}

impl Remaining {
    /// Counts those that would stay as these runs of other folders have left them. A key that only clients made is none.
    pub fn count_left_by(&self, runs: &[&Run]) -> usize {
        let is_left = |(key, is_restored): &(&Vec<u8>, &bool)| {
            let mut runs = runs.iter().filter(|run| run.keys.has(key));
            runs.any(|run| **is_restored || run.overrules && self.may_hide_own_restore)
        };
        self.keys.iter().filter(is_left).count()
    }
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
    rival: Option<Rival>,
    own_runs: Vec<u64>,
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
        let mut values = Values::snapshot(folder, &feed)?;
        let (unfolded, end) = values.unfolded(&feed, usize::MAX)?;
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
            rival: head.rival,
            own_runs: head.own_runs,
            feed,
            values,
            unfolded,
            end: end.min(head.blocks.end),
        })
    }

    /// Whether the run was made from this folder, here or before it moved.
    pub fn has_made(&self, run: &Run) -> bool {
        run.folder == self.identity || self.own_runs.contains(&run.id)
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

    fn rival(&self, present: Present) -> Option<&Rival> {
        self.rival.as_ref().filter(|it| present.has(it.era))
    }

    /// Whether the ledger has taken in another folder's restore, and its own values from before that may be out of date.
    pub fn was_stale_before_rival(&self, present: Present) -> bool {
        self.rival(present).is_some_and(|it| !it.is_sure)
    }

    /// Gives another folder's keys the values that they had before the era of its restore.
    fn go_back_before_rival(&mut self, rival: Rival, deletes_unknown: bool) -> Result<()> {
        let Rival { era, keys, .. } = rival;
        let mut latest = std::mem::take(&mut self.unfolded);
        let mut go_back = |key: &[u8], row: Row, is_unfolded: bool| {
            let Row { time, own, .. } = row.clone();
            let own = own.filter(|_| keys.iter().any(|it| it.has(key)));
            let row = match own
                .filter(|it| it.era == era && (it.stamp.is_some() || deletes_unknown))
            {
                Some(own) => {
                    Row { stamp: own.stamp.unwrap_or_default(), time, value: own.value, own: None }
                }
                None if is_unfolded => row,
                None => return,
            };
            self.unfolded.insert(key.into(), row);
        };
        self.values.each(|key, row| {
            match latest.remove(key) {
                Some(later) => go_back(key, later.after(Some(row), Some(era)), true),
                None => go_back(key, row, false),
            }
            Ok(())
        })?;
        latest.into_iter().for_each(|(key, row)| go_back(&key, row.after(None, Some(era)), true));
        Ok(())
    }

    /// Takes another folder's restore back, with all that was written since. Other keys that have changed in the
    /// `present` era get their last values from before it, as far as the feed has those since its last gap.
    pub fn go_back_before(&mut self, present: Present, deletes_unknown: bool) -> Result<Remaining> {
        if let Some(rival) = self.rival(present).cloned() {
            self.go_back_before_rival(rival, deletes_unknown)?;
        }
        let (mut sought, mut is_earlier) = (foldhash::HashMap::default(), false);
        let mut may_hide_own_restore = false;
        // The feed of a ledger that joined after its own restore lacks that, so a key that was deleted may have had a value of its own.
        let counts_deletes = !self.own_runs.is_empty() && self.was_stale_before_rival(present);
        self.each_value(present, |key, last| {
            sought.extend((last == Last::Present).then(|| (key.to_vec(), false)))
        })?;
        for number in (0..self.end).rev() {
            let Some((block, _)) = self.feed.block(number)? else {
                may_hide_own_restore = !is_earlier && !self.own_runs.is_empty();
                break;
            };
            for page in block.pages.iter().rev() {
                let stamp = Stamp { cluster: block.cluster, version: page.version };
                if present.has(stamp) {
                    for (group, _) in Group::all_in(&page.groups) {
                        if let Some(is_restored) = sought.get_mut(group.key) {
                            *is_restored |=
                                (counts_deletes || group.left.is_some()) && is_by_restore(&group);
                        }
                    }
                    continue;
                }
                is_earlier = true;
                for (group, _) in Vec::from_iter(Group::all_in(&page.groups)).into_iter().rev() {
                    if group.is_decisive()
                        && let Some((key, _)) = sought.remove_entry(group.key)
                    {
                        let value = group.left.map(|held| Value::over(None, held));
                        self.unfolded.insert(key, Row { stamp, time: page.time, value, own: None });
                    }
                }
            }
            if sought.is_empty()
                || is_earlier && block.follows_gap && !block.kept(self.standing).is_unbroken
            {
                break;
            }
        }
        Ok(Remaining { keys: sought, may_hide_own_restore })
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
        let scans = [Some(self.values.head.scanned), self.rival(present).map(|it| it.scanned)];
        let scanned = scans.into_iter().flatten().find(|it| !present.has(*it));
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
