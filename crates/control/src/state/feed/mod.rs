//! Keeps the [feed](hotshard_map::Feed) for the ledgers, in room that nothing else needs.

mod restores;

use hotshard_format::feed::Progress;
use hotshard_format::ids::{Incarnation, LedgerId, SegmentId, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{
    Border, Change, FeedChange, FeedProposal, Item, Ledger, Mark, SegmentState, StubChange, Topic,
};

use super::State;
use crate::command::FeedStep;

/// A ledger counts its ids up from a random number of 63 bits, and takes far fewer than this.
const IDS_OF_A_PROCESS: u64 = 1 << 20;
/// Every member has the items in its map, so there are at most this many beside one for each retained block.
const MOST_ITEMS: usize = 1 << 17;

impl State {
    pub(super) fn feed_proposal(&mut self, from: Incarnation, proposal: FeedProposal) {
        match proposal {
            FeedProposal::Follow { id, former, prefixes } => {
                self.follow(from, id, former, prefixes)
            }
            FeedProposal::Bring { id, former, prefixes } => {
                if self.is_new_ledger(id) {
                    self.await_foreign(prefixes.clone());
                    self.follow(from, id, former, prefixes);
                }
            }
            FeedProposal::Aged(all) => self.age_pages(all),
            FeedProposal::Lives(progress) => {
                for topic in Vec::from_iter(self.map.feed.aged_to_the_end(from)) {
                    self.change(Change::Feed(FeedChange::Aged(topic, progress)));
                }
            }
            FeedProposal::Probe(id, version) => {
                if let Some(row) =
                    self.map.feed.ledgers.get(&id).filter(|_| version == self.map.version)
                {
                    self.change(Change::Feed(FeedChange::Ledger(id, Some(row.clone()))));
                }
            }
            FeedProposal::IdsSpan(span) => {
                if span > self.map.feed.ids_span {
                    self.change(Change::Feed(FeedChange::IdsSpan(span)));
                }
            }
            FeedProposal::Outgrown { segment, begun, end } => self.outgrown(segment, begun, end),
            FeedProposal::Settle(version) => {
                if self.map.globals.awaited < version {
                    self.barrier();
                }
            }
            FeedProposal::List(topics) => {
                for topic in topics {
                    if topic.writer == from && self.is_open(topic) {
                        self.list(topic, None);
                    }
                }
            }
            FeedProposal::Stored { id, number, topics } => {
                if let Some(row) = self
                    .map
                    .feed
                    .ledgers
                    .get(&id)
                    .filter(|row| (row.stored, row.node) < (number, from))
                {
                    let row = Ledger { stored: number, node: from, ..row.clone() };
                    self.change(Change::Feed(FeedChange::Ledger(id, Some(row))));
                }
                topics.into_iter().for_each(|topic| self.release_item(id, topic));
            }
        }
    }

    pub(super) fn feed_step(&mut self, step: FeedStep) {
        match step {
            FeedStep::Expect(prefixes) => self.expect_ledgers(prefixes),
            FeedStep::Open(prefix) => self.open_expected(&prefix),
            FeedStep::Drop(topic) => self.drop_readers(topic),
            FeedStep::Aged(all) => self.age_pages(all),
        }
    }

    fn age_pages(&mut self, all: Vec<(Topic, Progress)>) {
        for (topic, progress) in all {
            let feed = &self.map.feed;
            if feed.items.contains_key(&topic) && feed.aged.get(&topic) < Some(&progress) {
                self.change(Change::Feed(FeedChange::Aged(topic, progress)));
            }
        }
    }

    fn is_open(&self, topic: Topic) -> bool {
        let open = SegmentState::Open(topic.writer);
        topic.segment.is_some_and(|id| self.segment_is(id, topic.version, open))
    }

    /// A repeat of its proposal may come after that for one of the ledger's next ids.
    fn is_new_ledger(&self, id: LedgerId) -> bool {
        let later = id..=LedgerId(id.0.saturating_add(IDS_OF_A_PROCESS));
        self.map.feed.ledgers.range(later).next().is_none()
    }

    fn follow(
        &mut self,
        node: Incarnation,
        id: LedgerId,
        former: LedgerId,
        prefixes: Vec<Vec<u8>>,
    ) {
        if !self.is_new_ledger(id) {
            return;
        }
        // One that has lost its folder does not know who it was.
        let dropped = || self.map.feed.dropped.iter();
        let is_new = !self.map.feed.ledgers.contains_key(&former);
        let own = dropped().find(|(id, _)| **id == former);
        if let Some((&id, _)) = own.or_else(|| dropped().find(|it| is_new && *it.1 == prefixes)) {
            self.change(Change::Feed(FeedChange::Dropped(id, None)));
        }
        let has_past = former != LedgerId::default();
        let row = Ledger { prefixes, node, since: self.barrier(), has_past, stored: 0 };
        self.change(Change::Feed(FeedChange::Ledger(id, Some(row))));
        let open = self.map.feed.items.iter().filter(|(topic, _)| self.is_open(**topic));
        for (topic, mut item) in Vec::from_iter(open.map(|(topic, item)| (*topic, item.clone()))) {
            item.readers.push(id);
            self.change(Change::Feed(FeedChange::Item(topic, Some(item))));
        }
        self.drop_ledger(former);
    }

    fn list(&mut self, topic: Topic, border: Option<Border>) {
        let readers = Vec::from_iter(self.map.feed.ledgers.keys().copied());
        let is_news = self.map.feed.items.get(&topic).is_none_or(|item| item.border < border);
        if is_news && !readers.is_empty() {
            self.change(Change::Feed(FeedChange::Item(topic, Some(Item { readers, border }))));
        }
    }

    fn draw_border(&mut self, writer: Incarnation, border: Border, shards: Vec<ShardId>) {
        let topic = Topic { version: self.next_version(), writer, segment: None };
        self.list(topic, Some(border));
        if self.map.feed.items.contains_key(&topic) {
            self.change(Change::Feed(FeedChange::Passed(topic, shards)));
        }
    }

    pub(super) fn note_move(&mut self, giver: Incarnation, shard: ShardId, fed: Progress) {
        if fed.pages > 0 && self.map.shards[shard.index()].placement.steward != giver {
            self.draw_border(giver, Border::Move(fed), vec![shard]);
        }
    }

    /// The node may have died before it could list a segment, so all that can have a batch are listed.
    pub(super) fn list_open_segments(&mut self, writer: Incarnation) {
        if self.map.feed.ledgers.is_empty() {
            return;
        }
        let footed = self.map.footed.iter().filter_map(|&id| {
            Some(Topic { version: self.map.segment(id)?.born, writer, segment: Some(id) })
        });
        for topic in Vec::from_iter(footed.filter(|topic| self.is_open(*topic))) {
            self.list(topic, None);
        }
    }

    pub(super) fn end_feed(&mut self, writer: Incarnation, border: Border) {
        if self.map.feed.ledgers.is_empty() {
            return;
        }
        self.list_open_segments(writer);
        let own = self.map.all_shards().filter(|(_, row)| row.placement.steward == writer);
        self.draw_border(writer, border, own.map(|(id, _)| id).collect());
    }

    fn release_item(&mut self, reader: LedgerId, topic: Topic) {
        let item = self.map.feed.items.get(&topic).filter(|item| item.readers.contains(&reader));
        let Some(mut item) = item.cloned() else { return };
        item.readers.retain(|id| *id != reader);
        let item = Some(item).filter(|item| !item.readers.is_empty());
        if let Some(id) = topic.segment.filter(|_| item.is_none())
            && self.map.feed.retained.contains_key(&id)
        {
            self.free_segment(id);
            self.set_mark(Mark::Flawed(id), false);
            if self.map.feed.stubs.end(id).is_some() {
                self.change_stub(StubChange::End(id, None));
            }
            self.change(Change::Feed(FeedChange::Retained(id, None)));
        }
        self.change(Change::Feed(FeedChange::Item(topic, item)));
    }

    fn drop_ledger(&mut self, id: LedgerId) {
        if self.map.feed.ledgers.contains_key(&id) {
            for (topic, _) in Vec::from_iter(self.map.feed.items_for(id)) {
                self.release_item(id, topic);
            }
            self.change(Change::Feed(FeedChange::Ledger(id, None)));
        }
    }

    /// The item that the segment is, if a ledger needs it.
    pub(crate) fn topic_of(&self, id: SegmentId) -> Option<Topic> {
        let version = self.map.log_segment(id)?.born;
        let first = Topic { version, writer: Incarnation(0), segment: None };
        let mut born_together =
            self.map.feed.items.range(first..Topic { version: version.next(), ..first });
        born_together.find(|(topic, _)| topic.segment == Some(id)).map(|(topic, _)| *topic)
    }

    /// Keeps the memory of a segment that is leaving the map if a ledger needs it, and says whether it did.
    pub(super) fn retain(&mut self, id: SegmentId) -> bool {
        let is_needed = self.topic_of(id).is_some() && upheld(Rule::RetainFeed);
        if let Some(mut row) = self.map.segment(id).filter(|_| is_needed).cloned() {
            row.state = SegmentState::Sealed;
            self.change(Change::Feed(FeedChange::Retained(id, Some(row))));
        }
        is_needed
    }

    pub(super) fn drop_retained_on(&mut self, server: ServerId) {
        for (id, mut row) in self.map.feed.retained.clone() {
            if let Some(at) = row.replicas.iter().position(|replica| replica.server == server) {
                self.forget_stub(row.replicas.remove(at));
                self.change(Change::Feed(FeedChange::Retained(id, Some(row))));
            }
        }
    }

    /// Drops ledgers until the feed bloats no map and blocks no table. The leader decides about its room.
    pub(super) fn bound_feed(&mut self) {
        while let Some(topic) = self.item_in_the_way() {
            self.drop_readers(topic);
        }
    }

    fn drop_readers(&mut self, topic: Topic) {
        let Some(item) = self.map.feed.items.get(&topic) else { return };
        for id in item.readers.clone() {
            let prefixes = self.map.feed.ledgers[&id].prefixes.clone();
            self.change(Change::Feed(FeedChange::Dropped(id, Some(prefixes.clone()))));
            self.note_kept(prefixes);
            self.drop_ledger(id);
        }
        self.drop_useless_twins();
    }

    pub(crate) fn oldest_retained(&self) -> Option<Topic> {
        self.topic_of(*self.map.feed.retained.iter().min_by_key(|(_, row)| row.born)?.0)
    }

    /// The blocks that the retained segments will take once they have their stubs.
    pub(crate) fn retained_need(&self) -> u64 {
        self.in_blocks(self.map.feed.retained.keys().map(|id| self.map.needed_bytes(*id)))
    }

    /// Those that they take now.
    pub(crate) fn retained_room(&self) -> u64 {
        self.in_blocks(self.map.feed.retained.iter().map(|(id, row)| {
            let lengths = row.replicas.iter().map(|it| self.map.extent_bytes(*it));
            lengths.max().unwrap_or_else(|| self.map.needed_bytes(*id))
        }))
    }

    fn in_blocks(&self, lengths: impl Iterator<Item = u32>) -> u64 {
        lengths.map(u64::from).sum::<u64>().div_ceil(self.map.settings.segment_bytes.into())
    }

    fn item_in_the_way(&self) -> Option<Topic> {
        let (items, retained) = (&self.map.feed.items, &self.map.feed.retained);
        if items.len() > MOST_ITEMS && items.len() > self.retained_room() as usize + MOST_ITEMS {
            // The oldest may be an idle steward's open segment, which every ledger needs.
            return items.keys().copied().find(|topic| !self.is_open(*topic));
        }
        retained.first_key_value()?;
        self.pool.arenas.values().find(|arena| !arena.site.range.is_empty())?;
        let in_site = |replica| self.pool.is_in_site(replica, &self.map);
        self.topic_of(*retained.iter().find(|(_, row)| row.replicas.iter().any(in_site))?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::with_servers;

    #[test]
    fn a_late_repeat_brings_no_former_ledger_back() {
        let mut state = with_servers(3);
        for id in [1, 2, 1] {
            state.follow(Incarnation(1), LedgerId(id), LedgerId(id - 1), Vec::new());
        }
        assert!(state.map.feed.ledgers.keys().eq([&LedgerId(2)]));
        // A restart begins at any number.
        for (former, id) in [(2, 1 << 60), (1 << 60, 1 << 40)] {
            state.follow(Incarnation(2), LedgerId(id), LedgerId(former), Vec::new());
            assert!(state.map.feed.ledgers.keys().eq([&LedgerId(id)]));
        }
    }
}
