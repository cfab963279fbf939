//! Lets a key with very many ids take writes while its heir is still reading its chunks.
//!
//! The giver of a shard keeps such a key's [`History`] for as long as the heir asks it which chunks may hold
//! an id. Chunks never change, so those answers are as good as the heir's own filter. If none come, the heir waits
//! for its own as it does after a failover.

use std::ops::Range;
use std::time::Duration;

use hotshard_channel::session::Peer;
use hotshard_context::Context;
use hotshard_format::ids::{Epoch, ShardId};
use hotshard_format::peer::{AboutIds, Message};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use rustc_hash::FxHashMap;

use super::filter::Filter;
use super::history::History;
use super::{Histories, Ids, lost_until, most_recent};
use crate::Steward;
use crate::write::work::Key;

/// A history is kept if it has the ids of this many full records. Fewer are read in a few milliseconds.
const LEAST_RECORDS: usize = 8;
/// For how long a history or an offer is kept that nobody uses.
const UNUSED: Duration = Duration::from_secs(1);

/// A key in the epoch that a move began.
type Subject = (ShardId, Epoch, Key);

/// Both sides of the moves that a node has lately had a part in.
#[derive(Default)]
pub struct Moved {
    kept: FxHashMap<Subject, Box<History>>,
    offers: FxHashMap<Key, (Giver, Moment)>,
    questions: Vec<(Peer, Subject, Vec<u64>)>,
}

/// What stands in for an heir's filter until that is loaded.
pub struct Giver {
    peer: Peer,
    epoch: Epoch,
    /// It knows the chunks before this one, and the rest are in `since`.
    end: u64,
    pub since: Filter,
    /// By the hash of each id that it was asked about.
    answers: FxHashMap<u64, Option<Vec<u64>>>,
    unasked: Vec<u64>,
}

impl Giver {
    /// The chunks among `live` that may hold an id, once the giver has said.
    pub fn candidates(&mut self, hash: u64, live: Range<u64>) -> Option<Vec<u64>> {
        let ask = || (self.unasked.push(hash), None).1;
        let mut all = self.answers.entry(hash).or_insert_with(ask).clone()?;
        all.retain(|number| live.contains(number));
        all.extend(self.since.candidates(hash, live).filter(|_| upheld(Rule::ChunksSinceMove)));
        Some(all)
    }

    pub fn bytes(&self) -> usize {
        self.since.bytes() + self.answers.capacity() * size_of::<(u64, Option<Vec<u64>>)>()
    }

    pub fn forget_answers(&mut self) {
        self.answers.retain(|_, answer| answer.is_none());
    }
}

fn send(ctx: &mut Context, to: Peer, (shard, epoch, key): &Subject, about: AboutIds) {
    ctx.peers.send(to, &Message::Ids { shard: *shard, epoch: *epoch, key, about: about.into() });
}

impl Moved {
    /// Offers the heir the large histories of a shard that this node has let go of in good order.
    pub fn give(&mut self, ctx: &mut Context, heir: Peer, shard: ShardId, histories: Histories) {
        // The shard has come back since, so no earlier heir needs what was kept for it.
        self.kept.retain(|(given, ..), _| *given != shard);
        let least = LEAST_RECORDS * most_recent(&ctx.map.settings);
        for (key, mut history) in histories.by_key {
            if history.is_whole_with(least) {
                let subject = (shard, ctx.shard(shard).epoch, key);
                send(ctx, heir, &subject, AboutIds::Offer(history.numbers().end));
                history.used = ctx.now;
                self.kept.insert(subject, history);
            }
        }
    }

    pub fn bytes(&self) -> u64 {
        self.kept.values().map(|history| history.bytes()).sum()
    }

    pub fn sweep(&mut self, now: Moment) {
        self.kept.retain(|_, history| now - history.used < UNUSED);
        self.offers.retain(|_, (_, came)| now - *came < UNUSED);
    }

    /// The giver that knows exactly the chunks that a key's record names.
    pub(super) fn giver_of(
        &mut self,
        ctx: &Context,
        (shard, key): (ShardId, &[u8]),
        named: Range<u64>,
    ) -> Option<Box<Giver>> {
        let (giver, _) = self.offers.remove(key)?;
        let fits = (giver.epoch, giver.end) == (ctx.shard(shard).epoch, named.end);
        let is_after_loss = lost_until(ctx, ctx.map.ageing.last_loss).is_some();
        (fits && !is_after_loss).then(|| Box::new(giver))
    }

    /// Takes note that a key's chunks may be numbered afresh.
    pub(super) fn begin_anew(&mut self, key: &[u8]) {
        self.offers.remove(key);
    }

    pub(super) fn ask(&mut self, (shard, key): (ShardId, &[u8]), giver: &mut Giver) {
        if !giver.unasked.is_empty() {
            let hashes = std::mem::take(&mut giver.unasked);
            self.questions.push((giver.peer, (shard, giver.epoch, key.into()), hashes));
        }
    }

    #[inline]
    pub fn send_questions(&mut self, ctx: &mut Context) {
        while let Some((giver, subject, hashes)) = self.questions.pop() {
            send(ctx, giver, &subject, AboutIds::Ask(hashes));
        }
    }
}

impl Histories {
    fn answered(
        &mut self,
        from: (Peer, Epoch),
        key: &[u8],
        all: Vec<(u64, Vec<u64>)>,
        ids: &mut Ids,
    ) {
        let Some(mut history) = self.take(key, ids) else { return };
        if let Some(giver) = history.giver.as_mut().filter(|it| (it.peer, it.epoch) == from) {
            giver.answers.extend(all.into_iter().map(|(hash, chunks)| (hash, Some(chunks))));
        }
        self.put(key, history, ids);
    }
}

impl Steward {
    #[cold]
    pub fn told_of_ids(
        &mut self,
        ctx: &mut Context,
        peer: Peer,
        subject: Subject,
        about: AboutIds,
    ) {
        let (ids, (shard, epoch, _)) = (&mut self.writes.ids, subject.clone());
        match about {
            AboutIds::Offer(end) => {
                let (answers, unasked) = Default::default();
                let giver = Giver { peer, epoch, end, since: Filter::new(0), answers, unasked };
                ids.moved.offers.insert(subject.2, (giver, ctx.now));
            }
            AboutIds::Ask(hashes) => {
                let Some(history) = ids.moved.kept.get_mut(&subject) else { return };
                history.used = ctx.now;
                let all = hashes.into_iter().map(|hash| (hash, history.candidates(hash)));
                return send(ctx, peer, &subject, AboutIds::Chunks(all.collect()));
            }
            AboutIds::Chunks(all) => {
                let Some(shard) = self.shards.get_mut(shard) else { return };
                shard.histories.answered((peer, epoch), &subject.2, all, ids);
            }
        }
        self.writes.queues.retry_soon();
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;

    use super::super::{Chunks, Until};
    use super::*;

    #[test]
    fn a_load_leaves_room_for_the_writes_that_a_giver_lets_through() {
        let ctx = with_tables([]);
        let reads = |has_giver: bool| {
            let mut history = History::new(Chunks::new(0..1000, 1_000_000, Until::NEVER));
            let (peer, answers, unasked) = (
                Peer { seat: Default::default(), incarnation: ctx.me },
                Default::default(),
                vec![],
            );
            let giver =
                Giver { peer, epoch: Epoch(1), end: 1000, since: Filter::new(0), answers, unasked };
            history.giver = has_giver.then(|| Box::new(giver));
            let mut asked = Vec::new();
            history.load(|number| asked.push(number));
            asked.len()
        };
        assert!(reads(true) > 0 && 8 * reads(true) < reads(false));
    }

    #[test]
    fn giving_a_shard_away_again_drops_what_was_kept_for_its_earlier_heir() {
        let (ctx, mut moved) = (&mut with_tables([]), Moved::default());
        for shard in [ShardId(0), ShardId(1)] {
            let history = History::new(Chunks::new(0..10, 10_000, Until::NEVER));
            moved.kept.insert((shard, Epoch(1), Key::from_slice(b"key")), Box::new(history));
        }
        let heir = Peer { seat: Default::default(), incarnation: ctx.me };
        moved.give(ctx, heir, ShardId(0), Histories::default());
        assert_eq!(Vec::from_iter(moved.kept.keys().map(|(shard, ..)| *shard)), [ShardId(1)]);
    }
}
