//! The segments that wait for a twin, found without going through the whole map on every tick.

use std::collections::BTreeSet;
use std::time::Duration;

use hotshard_format::ids::SegmentId;

use crate::clock::Awake;
use crate::state::Homes;
use crate::view::View;

/// The least time between two searches of the map, for each of its segments. It keeps them to a few
/// hundredths of the leader's time.
const SEARCH_GAP: Duration = Duration::from_micros(1);

/// Gives each segment once. One that gets no twin is found again by a later search.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// The next one last.
    segments: Vec<SegmentId>,
    /// What the last search looked for.
    sought: BTreeSet<Homes>,
    next_search: Awake,
}

impl Backlog {
    /// Searches for the segments with these homes, if it has run out or another server has failed.
    pub fn follow(&mut self, view: View, overdue: BTreeSet<Homes>) {
        let is_due = self.is_empty() || !overdue.is_subset(&self.sought);
        if overdue.is_empty() {
            self.segments = Vec::new();
        } else if is_due && view.awake >= self.next_search {
            self.next_search = view.awake + SEARCH_GAP * view.map.segments.len() as u32;
            self.sought = overdue;
            self.search(view);
        }
    }

    /// A segment with one replica left goes before those that only have to move. Then the densest go first, since
    /// the others may be cleaned before their turn comes. Last are those that no survey has seen, such as empty spares.
    fn search(&mut self, view: View) {
        let retained = view.map.feed.retained.iter().map(|(id, row)| (*id, row));
        let all =
            retained.chain(view.map.all_segments()).map(|(id, row)| (id, Homes::of(&row.replicas)));
        let ranked = all.filter(|(_, homes)| self.sought.contains(homes)).map(|(id, homes)| {
            let is_exposed = homes.servers().filter(|id| view.map.servers[id].up).count() < 2;
            let live = view.stock.found().and_then(|found| found.live(id, &view.state));
            (is_exposed, live, id)
        });
        self.segments = BTreeSet::from_iter(ranked).into_iter().map(|(.., id)| id).collect();
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }
}

impl Iterator for Backlog {
    type Item = SegmentId;

    fn next(&mut self) -> Option<SegmentId> {
        self.segments.pop()
    }
}
