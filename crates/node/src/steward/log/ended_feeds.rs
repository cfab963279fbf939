//! Tells the map when the last pages of a steward that has left are [aged](hotshard_map::Feed::aged).
//!
//! If it had given all its shards away, its last move says how many pages it wrote. Otherwise nothing does, so a
//! ledger was behind if it has lost one of its segments that it could have read to the end.

use std::collections::BTreeMap;

use hotshard_format::feed::Progress;
use hotshard_format::ids::Incarnation;
use hotshard_format::time::Moment;
use hotshard_map::{Border, FeedProposal, Proposal};

use super::feed::{AGED, has_aged};
use crate::context::Context;
use crate::pace::Every;

/// Every steward may propose the same segments, so each names only a few at a time, the newest first.
const MOST_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct EndedFeeds {
    /// How far each one's feed may reach, and when this node first saw that it has ended.
    ends: BTreeMap<Incarnation, (Progress, Moment)>,
    looking: Every,
}

impl EndedFeeds {
    pub fn tell_aged(&mut self, ctx: &mut Context) {
        if !self.looking.due(ctx.now, AGED / 2) {
            return;
        }
        let (feed, seen) = (&ctx.map.feed, std::mem::take(&mut self.ends));
        let mut last_moves = BTreeMap::new();
        for (topic, item) in &feed.items {
            let all = match item.border {
                None => None,
                Some(Border::Move(progress)) => last_moves.insert(topic.writer, progress).and(None),
                Some(_) if feed.passed.get(topic).is_some_and(Vec::is_empty) => {
                    last_moves.get(&topic.writer).copied()
                }
                Some(_) => Some(Progress {
                    pages: u64::MAX,
                    version: topic.version,
                    ..Progress::default()
                }),
            };
            let since = || seen.get(&topic.writer).map_or(ctx.now, |it| it.1);
            self.ends.extend(all.map(|all| (topic.writer, (all, since()))));
        }
        if self.ends.is_empty() {
            return;
        }
        let aged = feed.items.keys().rev().filter_map(|&topic| {
            let &(all, since) = self.ends.get(&topic.writer)?;
            (feed.aged.get(&topic) < Some(&all) && has_aged(ctx, topic, since))
                .then_some((topic, all))
        });
        let aged = Vec::from_iter(aged.take(MOST_AT_ONCE));
        if !aged.is_empty() {
            ctx.proposals.push(Proposal::Feed(FeedProposal::Aged(aged)));
        }
    }
}
