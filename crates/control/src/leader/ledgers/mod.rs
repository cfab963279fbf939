//! The leader's watch over ledgers: which keys wait for one, how much room an absent one may hold, and whether
//! it was behind.

mod ended_feeds;
mod room;

use hotshard_map::{Ledger, Map};
use tracing::info;

use self::ended_feeds::EndedFeeds;
use super::servers::ServerWatch;
use crate::command::{FeedStep, Step};
use crate::view::View;

#[derive(Debug, Default)]
pub(super) struct LedgerWatch {
    ended: EndedFeeds,
}

impl LedgerWatch {
    pub fn decide(&mut self, view: View, servers: &ServerWatch, steps: &mut Vec<Step>) {
        if !view.map.feed.ledgers.is_empty() {
            let aged = self.ended.aged(view, servers);
            let all = open_new_keys(view).chain(room::reclaim(view)).chain(aged);
            steps.extend(all.map(Step::Feed));
        }
    }
}

/// A prefix that was named at the cluster's creation has no past once all its ledgers have come without one.
fn open_new_keys(view: View<'_>) -> impl Iterator<Item = FeedStep> {
    let feed = &view.map.feed;
    let has_no_past = move |prefix: &&Vec<u8>| {
        let follows = |row: &&Ledger| row.prefixes.iter().any(|it| prefix.starts_with(it));
        // One that has lost its folder leaves its former row behind.
        let present = feed.ledgers.values().filter(|row| is_present(row, view.map));
        present.filter(follows).count() >= view.config.ledgers as usize
    };
    feed.restores.expected().filter(has_no_past).map(|prefix| {
        info!(prefix = %prefix.escape_ascii(), "the ledgers are new, so these keys wait for no restore");
        FeedStep::Open(prefix.clone())
    })
}

fn is_present(ledger: &Ledger, map: &Map) -> bool {
    map.members.contains_key(&ledger.node)
}
