//! Which keys a ledger may lack the last changes of, since pages were lost together with their steward.

use std::collections::BTreeMap;

use hotshard_format::feed::{Position, Progress};
use hotshard_format::ids::{Incarnation, LedgerId, MapVersion, ShardId};
use serde::{Deserialize, Serialize};

use crate::{Border, Map};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts {
    /// The stewards that have lost a segment with pages. A page of that version or later shows what is missing.
    pub lossy: BTreeMap<Incarnation, MapVersion>,
    /// A key of such a shard may have changed unseen, unless it has been heard of at that version or later.
    pub shards: BTreeMap<ShardId, MapVersion>,
}

impl Doubts {
    pub fn extend(&mut self, shards: impl IntoIterator<Item = (ShardId, MapVersion)>) {
        for (shard, version) in shards {
            let own = self.shards.entry(shard).or_default();
            *own = version.max(*own);
        }
    }

    /// Adds the shards that a steward had at its end or has now, and those that it gave away after a `missed` page.
    pub fn add(
        &mut self,
        map: &Map,
        (ledger, writer): (LedgerId, Incarnation),
        missed: impl Fn(Progress) -> bool,
    ) {
        let own = map.all_shards().filter(|(_, row)| row.placement.steward == writer);
        self.extend(own.map(|(id, _)| (id, map.version.next())));
        for (topic, border) in map.feed.items_for(ledger).filter(|it| it.0.writer == writer) {
            let is_open = match border {
                Some(Border::Move(progress)) => missed(progress),
                end => end.is_some(),
            };
            match map.feed.passed.get(&topic) {
                _ if !is_open => {}
                Some(shards) => self.extend(shards.iter().map(|id| (*id, topic.version))),
                None => self.extend(map.all_shards().map(|(id, _)| (id, topic.version))),
            }
        }
    }

    /// Adds what a ledger will find when it goes on from its position.
    pub fn foresee(&mut self, map: &Map, position: &Position) {
        let mut suspects = BTreeMap::from_iter(self.lossy.keys().map(|writer| (*writer, false)));
        let items = || map.feed.items_for(position.id);
        for (topic, border) in items() {
            if border == Some(Border::Lost) || map.has_lost(topic) {
                suspects.insert(topic.writer, false);
            }
        }
        for (topic, border) in items() {
            if let Some(Border::Move(progress)) = border
                && !position.has_reached(topic.writer, progress)
            {
                suspects.entry(topic.writer).and_modify(|lacks_page| *lacks_page = true);
            }
        }
        // One that lives appends its lost pages again.
        for (writer, lacks_page) in suspects {
            if lacks_page || !map.members.contains_key(&writer) {
                self.add(map, (position.id, writer), |it| !position.has_reached(writer, it));
            }
        }
    }
}
