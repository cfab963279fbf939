//! Tells the map when the last pages of a steward that has left or fallen silent are [aged](hotshard_map::Feed::aged).
//!
//! If it had given all its shards away, its last move says how many pages it wrote. Otherwise nothing does, so a
//! ledger was behind if it has lost one of its segments that it could have read to the end.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::feed::{AGED, Progress};
use hotshard_format::ids::Incarnation;
use hotshard_format::time::{LEASE, Moment};
use hotshard_map::{Border, Item, Ledger, Topic};

use super::is_present;
use crate::command::FeedStep;
use crate::servers::ServerWatch;
use crate::view::View;

/// The servers are probed about as often.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Keeps one entry of the log short. The newest segments go first.
const MOST_AT_ONCE: usize = 1024;

/// How far a steward's feed may reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct End {
    progress: Progress,
    /// No node has recovered its log, and none may be left that can. A ledger that runs has then read all that
    /// there is, though it cannot tell yet that there is no more. A steward that comes back corrects its ages.
    is_undecided: bool,
}

#[derive(Debug, Default)]
pub(super) struct EndedFeeds {
    /// When this leader first saw each end, by its steward and by whether it is undecided.
    seen: BTreeMap<(Incarnation, bool), Moment>,
    next_look: Moment,
}

impl EndedFeeds {
    pub fn aged(&mut self, view: View, servers: &ServerWatch) -> Option<FeedStep> {
        if view.now < self.next_look {
            return None;
        }
        self.next_look = view.now + LOOK_EVERY;
        // While most nodes are silent, none is evicted.
        let is_silent = |id: &Incarnation| !view.leases.renewed_within(*id, LEASE, view.awake);
        let silent = Vec::from_iter(view.map.members.keys().copied().filter(is_silent));
        let (map, ends) = (view.map, ends(view, &silent));
        let is_away = |row: &Ledger| !is_present(row, map) || silent.contains(&row.node);
        let since = |(writer, end): (&Incarnation, &End)| {
            let name = (*writer, end.is_undecided);
            (name, self.seen.get(&name).copied().unwrap_or(view.now))
        };
        self.seen = ends.iter().map(since).collect();
        let aged = |(&topic, item): (&Topic, &Item)| {
            let End { progress, is_undecided } = *ends.get(&topic.writer)?;
            let since = self.seen[&(topic.writer, is_undecided)];
            // A steward counts as silent about a lease after its death.
            let wait = if is_undecided { AGED.saturating_sub(LEASE) } else { AGED };
            let span = (view.now - since).checked_sub(wait)?;
            let is_missed = || item.readers.iter().any(|id| is_away(&map.feed.ledgers[id]));
            let mut replicas = map.log_segment(topic.segment?)?.replicas.iter();
            let is_news = map.feed.aged.get(&topic).is_none_or(|it| it.pages < progress.pages);
            (is_news
                && (!is_undecided || is_missed())
                && replicas.any(|it| servers.probes.confirms(it.server, span, view)))
            .then_some((topic, progress))
        };
        let items = map.feed.items.iter().rev().take_while(|_| !ends.is_empty());
        let aged = Vec::from_iter(items.filter_map(aged).take(MOST_AT_ONCE));
        (!aged.is_empty()).then_some(FeedStep::Aged(aged))
    }
}

fn ends(view: View, silent: &[Incarnation]) -> BTreeMap<Incarnation, End> {
    let (feed, mut ends, mut last_moves) = (&view.map.feed, BTreeMap::new(), BTreeMap::new());
    let all_before =
        |version| Progress { pages: Progress::ALL_PAGES, version, ..Progress::default() };
    for (topic, item) in &feed.items {
        let progress = match item.border {
            None => None,
            Some(Border::Move(progress)) => last_moves.insert(topic.writer, progress).and(None),
            Some(_) if feed.passed.get(topic).is_some_and(Vec::is_empty) => {
                last_moves.get(&topic.writer).copied()
            }
            Some(_) => Some(all_before(topic.version)),
        };
        ends.extend(progress.map(|progress| (topic.writer, End { progress, is_undecided: false })));
    }
    let unrecovered = view.map.recoveries.iter().filter(|(_, row)| row.tail.is_none());
    for &writer in unrecovered.map(|(id, _)| id).chain(silent) {
        let progress = match view.state.holding(writer).shards() {
            0 => last_moves.get(&writer).copied(),
            _ => Some(all_before(view.map.version)),
        };
        ends.extend(progress.map(|progress| (writer, End { progress, is_undecided: true })));
    }
    ends
}
