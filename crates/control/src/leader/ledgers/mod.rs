//! The leader's watch over ledgers: which keys wait for one, how much room an absent one may hold, and whether
//! it was behind.

mod ended_feeds;
mod room;

use std::collections::BTreeSet;

use hotshard_format::ids::Incarnation;
use hotshard_map::{Ledger, Map};
use tracing::info;

use self::ended_feeds::EndedFeeds;
use crate::clock::Awake;
use crate::command::{FeedStep, Step};
use crate::servers::ServerWatch;
use crate::view::View;

#[derive(Debug, Default)]
pub(super) struct LedgerWatch {
    ended: EndedFeeds,
    /// The last ledger to have joined, and when this leader first saw it.
    newest: Option<(Incarnation, Awake)>,
}

impl LedgerWatch {
    pub fn decide(&mut self, view: View, servers: &ServerWatch, steps: &mut Vec<Step>) {
        if !view.map.feed.ledgers.is_empty() {
            let aged = self.ended.aged(view, servers);
            let all =
                open_new_keys(view, self.running(view)).chain(room::reclaim(view)).chain(aged);
            steps.extend(all.map(Step::Feed));
        }
    }

    /// The ledgers that have run at the same time as the last one to join. One that starts again with an empty
    /// folder leaves its former row behind, and at a new address its former life stays a member for a lease.
    fn running(&mut self, view: View) -> BTreeSet<Incarnation> {
        let present = view.map.feed.ledgers.values().filter(|row| is_present(row, view.map));
        let mut nodes = BTreeSet::from_iter(present.map(|row| row.node));
        if let Some(&last) = nodes.last() {
            self.newest.take_if(|(newest, _)| *newest != last);
            let (_, seen) = *self.newest.get_or_insert((last, view.awake));
            nodes.retain(|&id| {
                id == last || view.leases.renewed_within(id, view.awake - seen, view.awake)
            });
        }
        nodes
    }
}

/// A prefix that was named at the cluster's creation has no past once all its ledgers have come without one.
fn open_new_keys(view: View<'_>, running: BTreeSet<Incarnation>) -> impl Iterator<Item = FeedStep> {
    let feed = &view.map.feed;
    let has_no_past = move |prefix: &&Vec<u8>| {
        let follows = |row: &&Ledger| row.prefixes.iter().any(|it| prefix.starts_with(it));
        let rows = feed.ledgers.values().filter(|row| running.contains(&row.node));
        rows.filter(follows).count() >= view.config.ledgers as usize
    };
    feed.restores.expected().filter(has_no_past).map(|prefix| {
        info!(prefix = %prefix.escape_ascii(), "the ledgers are new, so these keys wait for no restore");
        FeedStep::Open(prefix.clone())
    })
}

fn is_present(ledger: &Ledger, map: &Map) -> bool {
    map.members.contains_key(&ledger.node)
}
