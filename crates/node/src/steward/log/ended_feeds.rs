//! Tells the map when the last pages of a steward that has left are [aged](hotshard_map::Feed::aged).
//!
//! Nothing says how many pages that steward wrote. So a ledger was behind if it has lost one of its segments
//! that it could have read to the end.

use std::collections::BTreeMap;

use hotshard_format::feed::Progress;
use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_format::time::Moment;
use hotshard_map::{Border, FeedProposal, Proposal};

use super::feed::{AGED, has_aged};
use crate::context::Context;
use crate::pace::Every;

/// Every steward may propose the same segments, so each names only a few at a time, the newest first.
const MOST_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct EndedFeeds {
    /// The version of each one's last border, and when this node first saw that.
    ends: BTreeMap<Incarnation, (MapVersion, Moment)>,
    looking: Every,
}

impl EndedFeeds {
    pub fn tell_aged(&mut self, ctx: &mut Context) {
        if !self.looking.due(ctx.now, AGED / 2) {
            return;
        }
        let (feed, seen) = (&ctx.map.feed, std::mem::take(&mut self.ends));
        for (topic, item) in &feed.items {
            if let Some(Border::End(_) | Border::Lost) = item.border {
                let since = seen.get(&topic.writer).map_or(ctx.now, |it| it.1);
                self.ends.insert(topic.writer, (topic.version, since));
            }
        }
        if self.ends.is_empty() {
            return;
        }
        let aged = feed.items.keys().rev().filter_map(|&topic| {
            let &(version, since) = self.ends.get(&topic.writer)?;
            let all = Progress { pages: u64::MAX, version, ..Progress::default() };
            (feed.aged.get(&topic) < Some(&all) && has_aged(ctx, topic, since))
                .then_some((topic, all))
        });
        let aged = Vec::from_iter(aged.take(MOST_AT_ONCE));
        if !aged.is_empty() {
            ctx.proposals.push(Proposal::Feed(FeedProposal::Aged(aged)));
        }
    }
}
