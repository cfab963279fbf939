//! The ledgers, and what each has yet to read of the stewards' [feeds](hotshard_format::feed).

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::checksum::Address;
use hotshard_format::feed::{Progress, Selection};
use hotshard_format::ids::{Incarnation, LedgerId, MapVersion, SegmentId, ShardId};
use serde::{Deserialize, Serialize};

use crate::map::set;
use crate::{Map, Restores, Segment, StubChange, Stubs};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// One whose items cannot be kept any longer is taken out. That is how it learns of its gap.
    pub ledgers: BTreeMap<LedgerId, Ledger>,
    pub items: BTreeMap<Topic, Item>,
    /// The cleaned segments that are still items. No slot points at them.
    pub retained: BTreeMap<SegmentId, Segment>,
    /// The keys that have been given their ids back since the last loss, including those that had none.
    pub restored: Vec<Selection>,
    pub restores: Restores,
    /// For each item, how far its pages have been there to read for a second. A ledger that has lost one of
    /// those was behind.
    pub aged: BTreeMap<Topic, Progress>,
    /// For each border, the shards that left the steward there. Release 0.4.0 did not say.
    pub passed: BTreeMap<Topic, Vec<ShardId>>,
    /// The longest that any node has remembered ids, if that is longer than usual. A gap may hide ids for as long.
    pub ids_span: Duration,
    pub stubs: Stubs,
    /// The prefixes of the ledgers that were taken out, until they are back or their keys are given up.
    pub dropped: BTreeMap<LedgerId, Vec<Vec<u8>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub prefixes: Vec<Vec<u8>>,
    /// The member that it was last heard from.
    pub node: Incarnation,
    /// The version that added it.
    pub since: MapVersion,
    /// Its folder is older than that.
    pub has_past: bool,
    /// The number of the last position that it is known to have stored. A disk with less is an old one.
    pub stored: u64,
}

/// Names an item: a segment with pages of this steward's by its birth, or a border by the version that drew it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    pub version: MapVersion,
    pub writer: Incarnation,
    pub segment: Option<SegmentId>,
}

impl Topic {
    pub fn of_segment(writer: Incarnation, at: Address) -> Self {
        Self { version: at.born, writer, segment: Some(at.segment) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The ledgers that still need it. There is at least one.
    pub readers: Vec<LedgerId>,
    pub border: Option<Border>,
}

/// Shards have left a steward. Its pages up to here come before all that are written from this version on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Border {
    Move(Progress),
    /// Its log has ended, and no later batch counts. The feed has at least that many pages.
    End(Progress),
    /// Nobody knows where its log ended.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedChange {
    Ledger(LedgerId, Option<Ledger>),
    Item(Topic, Option<Item>),
    Retained(SegmentId, Option<Segment>),
    Restored(Vec<Selection>),
    Restores(Restores),
    Aged(Topic, Progress),
    /// Adds to [`Feed::passed`].
    Passed(Topic, Vec<ShardId>),
    IdsSpan(Duration),
    Stub(StubChange),
    Dropped(LedgerId, Option<Vec<Vec<u8>>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedProposal {
    /// Adds a ledger in place of its `former` self, unless it is there.
    Follow { id: LedgerId, former: LedgerId, prefixes: Vec<Vec<u8>> },
    /// These segments have pages. Each becomes an item, if it is open for this member.
    List(Vec<Topic>),
    /// The ledger has stored a position that needs these items no more.
    Stored { id: LedgerId, number: u64, topics: Vec<Topic> },
    /// [`Follow`](Self::Follow), for a ledger whose values are from another cluster.
    Bring { id: LedgerId, former: LedgerId, prefixes: Vec<Vec<u8>> },
    /// Raises [`Feed::aged`].
    Aged(Vec<(Topic, Progress)>),
    /// Asks for a barrier at this version or a later one, after which a ledger can scan.
    Settle(MapVersion),
    /// Makes another version than this one, which shows a ledger that segments can be listed.
    Probe(LedgerId, MapVersion),
    /// Raises [`Feed::ids_span`].
    IdsSpan(Duration),
    /// The twin that this version began is a stub, and its segment's batches reach at least to `end`. It is dropped.
    Outgrown { segment: SegmentId, begun: MapVersion, end: u32 },
    /// This member was taken for dead, and its feed has come so far.
    Lives(Progress),
}

impl Feed {
    #[inline]
    pub fn follows(&self, key: &[u8]) -> bool {
        !self.ledgers.is_empty() && self.prefixes().any(|prefix| key.starts_with(prefix))
    }

    /// Whether every key that a ledger may have waits for a restore.
    pub fn is_guarded(&self) -> bool {
        let Restores { awaited, kept, runs, .. } = &self.restores;
        self.prefixes().chain(kept).all(|it| awaited.contains_key(it))
            && runs.iter().all(|it| !it.has_ended)
    }

    /// The items of this steward that are aged to an unknown end, since it was silent.
    pub fn aged_to_the_end(&self, writer: Incarnation) -> impl Iterator<Item = Topic> {
        let own = self.aged.iter().filter(move |(topic, _)| topic.writer == writer);
        own.filter(|(_, aged)| aged.pages == Progress::ALL_PAGES).map(|(topic, _)| *topic)
    }

    pub fn has_restored(&self, key: &[u8]) -> bool {
        self.restored.iter().any(|keys| keys.has(key))
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.ledgers.values().flat_map(|ledger| &ledger.prefixes)
    }

    /// What a ledger has yet to read, the oldest first.
    pub fn items_for(&self, id: LedgerId) -> impl Iterator<Item = (Topic, Option<Border>)> {
        let own = self.items.iter().filter(move |(_, item)| item.readers.contains(&id));
        own.map(|(topic, item)| (*topic, item.border))
    }

    pub(crate) fn change(&mut self, change: FeedChange) {
        match change {
            FeedChange::Ledger(id, row) => set(&mut self.ledgers, id, row),
            FeedChange::Item(topic, row) => {
                if row.is_none() {
                    self.aged.remove(&topic);
                    self.passed.remove(&topic);
                }
                set(&mut self.items, topic, row);
            }
            FeedChange::Retained(id, row) => set(&mut self.retained, id, row),
            FeedChange::Stub(change) => self.stubs.change(change),
            FeedChange::Dropped(id, prefixes) => set(&mut self.dropped, id, prefixes),
            FeedChange::Restored(all) => self.restored = all,
            FeedChange::IdsSpan(span) => self.ids_span = span,
            FeedChange::Restores(all) => self.restores = all,
            FeedChange::Aged(topic, progress) => drop(self.aged.insert(topic, progress)),
            FeedChange::Passed(topic, shards) => {
                self.passed.entry(topic).or_default().extend(shards)
            }
        }
    }
}

impl Map {
    /// A segment whose batches can be read, even if only ledgers still need it.
    pub fn log_segment(&self, id: SegmentId) -> Option<&Segment> {
        self.segment(id).or_else(|| self.feed.retained.get(&id))
    }

    /// Whether the item is a segment that has no replica left.
    pub fn has_lost(&self, topic: Topic) -> bool {
        topic.segment.and_then(|id| self.log_segment(id)).is_some_and(|it| it.replicas.is_empty())
    }
}
