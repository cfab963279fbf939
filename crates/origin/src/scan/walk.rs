//! Gathers the slots for one page of a scan, or counts all keys, in rounds of requests.
//!
//! Keys spread evenly over the shards. So a round that leaves the page short is followed by a wider
//! one, and little is asked for in vain. Where shards turn out empty, the stewards are also asked
//! which of the next ones are, and those get no request. A count takes the number of keys in each
//! shard from such a survey.

use std::collections::VecDeque;
use std::ops::Range;

use hotshard_context::Page;
use hotshard_format::ids::{Incarnation, MapVersion, ShardId};
use hotshard_format::peer::Cursor;
use hotshard_format::slot::Slot;

use super::Depth;

/// The most shards in a round, and how much wider each round is than the last.
const WIDEST: u32 = 256;
const WIDENING: u32 = 4;
/// The first round of a count has enough shards to meet most stewards.
const FIRST_OF_COUNT: u32 = 32;
/// How many shards a survey covers for each in its round. A steward's turn bounds the widest.
const SURVEYED: u32 = 16;

/// What a steward says about a run of a shard's buckets.
pub struct Reply<'a> {
    /// The run begins with the shard, perhaps because its table has grown since the last.
    pub whole: bool,
    pub keys: u32,
    pub slots: &'a [Slot],
    pub next: Option<Cursor>,
}

/// Slots, each with the version that the map had when it was asked for.
#[derive(Default)]
pub struct Haul {
    pub keys: u64,
    pub slots: Vec<(Slot, MapVersion)>,
    /// What is to be read of their records.
    pub bytes: u64,
}

impl Haul {
    fn is_full(&self, wanted: u32) -> bool {
        wanted > 0 && Page::is_full(self.slots.len() as u32, self.bytes, wanted)
    }
}

/// The line of requests for one shard of a round.
pub struct Strand {
    pub cursor: Cursor,
    pub steward: Option<Incarnation>,
    pub version: MapVersion,
    haul: Haul,
    ended: bool,
}

pub struct Walk {
    /// The keys wanted on the page, or zero for a count.
    wanted: u32,
    shards: u32,
    /// What comes after the haul, if anything does.
    pub next: Option<Cursor>,
    pub haul: Haul,
    pub strands: Vec<Strand>,
    /// The strands that are still asking.
    open: usize,
    width: u32,
    /// The last round had an empty shard.
    sparse: bool,
    /// For the shards from `next` on, whether a survey has made a request needless.
    spared: VecDeque<bool>,
}

impl Walk {
    pub fn new(start: Cursor, wanted: u32, shards: u32) -> Self {
        let next = (start.shard().0 < shards).then_some(start);
        let width = if wanted == 0 { FIRST_OF_COUNT } else { 1 };
        let (haul, strands, open, sparse, spared) = Default::default();
        Self { wanted, shards, next, haul, strands, open, width, sparse, spared }
    }

    pub fn is_count(&self) -> bool {
        self.wanted == 0
    }

    /// How many keys a request asks for.
    pub fn missing(&self) -> u32 {
        self.wanted - self.haul.slots.len() as u32
    }

    /// Makes the strands of the next round. With none, the walk has reached the end.
    pub fn begin_round(&mut self) {
        let Some(first) = self.next else { return };
        let end = if first.ends_with_shard() { first.shard().0 + 1 } else { self.shards };
        let later = (first.shard().0 + 1..end).map(|shard| Cursor::start_of(ShardId(shard)));
        let cursors = [first].into_iter().chain(later).enumerate();
        let strand = |(_, cursor)| {
            let (steward, version, haul, ended) = Default::default();
            Strand { cursor, steward, version, haul, ended }
        };
        let unknown = cursors.filter(|&(at, _)| self.spared.get(at) != Some(&true));
        self.strands = unknown.take(self.width as usize).map(strand).collect();
        self.open = self.strands.len();
        self.next.take_if(|_| self.strands.is_empty());
    }

    /// The shards to ask this round's stewards about.
    pub fn survey(&self) -> Option<Range<u32>> {
        let last = self.strands.last().filter(|_| self.sparse || self.is_count())?;
        let width = if self.is_count() { WIDEST } else { self.width };
        let first = last.cursor.shard().0 + 1;
        Some(first..self.shards.min(first + width * SURVEYED)).filter(|it| !it.is_empty())
    }

    /// Takes in the numbers of keys in some shards. Those that have had a request are counted by that.
    pub fn take_tallies(&mut self, tallies: &[(ShardId, u32)]) {
        let Some((first, last)) = self.next.zip(self.strands.last()) else { return };
        let (first, last) = (first.shard().index(), last.cursor.shard().index());
        for &(shard, keys) in tallies {
            if shard.index() > last && (keys == 0 || self.is_count()) {
                let at = shard.index() - first;
                self.spared.resize(self.spared.len().max(at + 1), false);
                if !std::mem::replace(&mut self.spared[at], true) {
                    self.haul.keys += u64::from(keys);
                }
            }
        }
    }

    /// Takes in a strand's reply, and says whether that strand is to ask again.
    pub(super) fn take(&mut self, part: usize, reply: Reply, depth: Depth, has_time: bool) -> bool {
        let (missing, strand) = (self.missing(), &mut self.strands[part]);
        if reply.whole {
            strand.haul = Haul::default();
        }
        strand.haul.keys += u64::from(reply.keys);
        strand.haul.slots.extend(reply.slots.iter().map(|&slot| (slot, strand.version)));
        strand.haul.bytes +=
            reply.slots.iter().map(|slot| u64::from(depth.bytes_of(*slot))).sum::<u64>();
        (strand.steward, strand.ended) = (None, reply.next.is_none());
        strand.cursor = reply.next.unwrap_or(strand.cursor);
        let goes_on = !strand.ended && has_time && !strand.haul.is_full(missing);
        self.open -= usize::from(!goes_on);
        goes_on
    }

    pub fn round_is_over(&self) -> bool {
        self.open == 0
    }

    /// Adds the strands to the haul in order, up to the first gap. Says whether there is room for more.
    pub fn end_round(&mut self) -> bool {
        self.width = WIDEST.min(self.width * WIDENING);
        self.sparse = self.strands.iter().any(|strand| strand.ended && strand.haul.keys == 0);
        for Strand { cursor, mut haul, ended, .. } in std::mem::take(&mut self.strands) {
            self.haul.keys += haul.keys;
            self.haul.bytes += haul.bytes;
            self.haul.slots.append(&mut haul.slots);
            let following = ShardId(cursor.shard().0 + 1);
            let is_last = cursor.ends_with_shard() || following.0 == self.shards;
            self.go_to(if ended {
                (!is_last).then(|| Cursor::start_of(following))
            } else {
                Some(cursor)
            });
            if !ended || self.haul.is_full(self.wanted) {
                return false;
            }
        }
        true
    }

    fn go_to(&mut self, next: Option<Cursor>) {
        if let (Some(old), Some(new)) = (std::mem::replace(&mut self.next, next), next) {
            self.spared.drain(..self.spared.len().min(new.shard().index() - old.shard().index()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// For each shard that has keys, its buckets that have one. Every table has `BUCKETS`.
    type Keys = BTreeMap<u32, Vec<u32>>;
    const BUCKETS: u32 = 8;

    /// A steward that looks at three buckets for each request.
    fn answer(keys: &Keys, cursor: Cursor) -> (bool, Vec<Slot>, Option<Cursor>) {
        let (shard, first) = (cursor.shard().0, cursor.bucket(BUCKETS));
        let Some(used) = keys.get(&shard) else { return (true, Vec::new(), None) };
        let found = used.iter().filter(|bucket| (first..first + 3).contains(bucket));
        let slots = found.map(|bucket| Slot::in_batch(1 + shard * BUCKETS + bucket, 0, 24, false));
        (first == 0, slots.collect(), (first + 3 < BUCKETS).then(|| cursor.at(first + 3, BUCKETS)))
    }

    /// The tags that a whole scan finds, and how many requests it takes.
    fn scan(keys: &Keys, shards: u32, wanted: u32, has_time: bool) -> (Vec<u32>, usize) {
        let (mut tags, mut requests, mut cursor) = (Vec::new(), 0, Some(Cursor(0)));
        while let Some(start) = cursor {
            let (mut walk, mut goes_on) = (Walk::new(start, wanted, shards), true);
            while goes_on && walk.next.is_some() {
                walk.begin_round();
                let surveyed = walk.survey().into_iter().flatten();
                let empty = surveyed.filter(|shard| !keys.contains_key(shard));
                walk.take_tallies(&Vec::from_iter(empty.map(|shard| (ShardId(shard), 0))));
                let mut parts = Vec::from_iter(0..walk.strands.len());
                while let Some(part) = parts.pop() {
                    let (whole, slots, next) = answer(keys, walk.strands[part].cursor);
                    let reply = Reply { whole, keys: slots.len() as u32, slots: &slots, next };
                    parts.extend(walk.take(part, reply, Depth::Values, has_time).then_some(part));
                    requests += 1;
                }
                assert!(walk.round_is_over());
                goes_on = walk.end_round() && has_time;
            }
            tags.extend(walk.haul.slots.iter().map(|(slot, _)| slot.tag()));
            cursor = walk.next;
        }
        (tags, requests)
    }

    #[test]
    fn most_empty_shards_get_no_request() {
        let keys = Keys::from([(70, vec![1]), (30_000, vec![7]), (65_535, vec![0])]);
        let (tags, requests) = scan(&keys, 65_536, 10, true);
        assert!(tags.len() == 3 && requests < 65_536 / 10, "{tags:?} in {requests} requests");
    }

    #[test]
    fn a_count_takes_each_shard_once_and_asks_for_few() {
        let (mut walk, mut requests) = (Walk::new(Cursor(0), 0, 10_000), 0);
        while walk.next.is_some() {
            walk.begin_round();
            // Some shards are not counted yet, and the answers to earlier surveys come again.
            let counted = (0..walk.survey().unwrap_or_default().end).filter(|shard| shard % 50 > 0);
            walk.take_tallies(&Vec::from_iter(counted.map(|shard| (ShardId(shard), 3))));
            for part in 0..walk.strands.len() {
                let reply = Reply { whole: true, keys: 3, slots: &[], next: None };
                walk.take(part, reply, Depth::Values, true);
                requests += 1;
            }
            walk.end_round();
        }
        assert!(walk.haul.keys == 30_000 && requests < 1000, "{} in {requests}", walk.haul.keys);
    }

    proptest! {
        #[test]
        fn a_scan_finds_each_key_once(
            shards in 1u32..3000,
            places in proptest::collection::btree_set((0u32..3000, 0..BUCKETS), 0..200),
            wanted in 1u32..40,
            has_time: bool,
        ) {
            let places = std::collections::BTreeSet::from_iter(places.iter().map(|it| (it.0 % shards, it.1)));
            let mut keys = Keys::new();
            places.iter().for_each(|&(shard, bucket)| keys.entry(shard).or_default().push(bucket));
            let expected = Vec::from_iter(places.iter().map(|it| 1 + it.0 * BUCKETS + it.1));
            prop_assert_eq!(scan(&keys, shards, wanted, has_time).0, expected);
        }
    }
}
