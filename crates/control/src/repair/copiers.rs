//! The choice of the members that copy, and the watch over them.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::Incarnation;
use hotshard_map::MemberState;
use tracing::warn;

use crate::ages::Aged;
use crate::clock::Awake;
use crate::command::Step;
use crate::reports::Reports;
use crate::view::View;

/// The twins that a copier has at once, if room is scarce and if not. They keep it busy while it is given more.
const TWINS_EACH: (usize, usize) = (2, 8);
/// Each copier may keep a read or a write queued at a server, so their number is bounded by the servers'.
const COPIERS_FOR_SERVER: usize = 4;
/// A copier that has written nothing for this long loses its twins, and gets none for as long.
const STALL: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Copiers {
    /// The bytes that each member with twins has reported.
    progress: BTreeMap<Incarnation, Aged<u64>>,
    /// When each of those that have stalled was relieved.
    resting: BTreeMap<Incarnation, Awake>,
}

/// How many twins each copier has.
fn held(view: View) -> BTreeMap<Incarnation, usize> {
    let mut held = BTreeMap::new();
    view.map.twins.values().for_each(|twin| *held.entry(twin.copier).or_default() += 1);
    held
}

impl Copiers {
    /// Takes the twins from a copier that has stalled.
    pub fn relieve(&mut self, view: View, reports: &Reports) -> Option<Step> {
        let (held, now) = (held(view), view.awake);
        self.resting.retain(|_, since| now - *since < STALL);
        self.progress.retain(|id, _| held.contains_key(id));
        for id in held.into_keys() {
            let value = reports.last(id).map_or(0, |report| report.counters.repaired_bytes);
            self.progress.entry(id).or_insert(Aged { value, since: now }).follow(value, now);
        }
        let (copier, _) = self.progress.extract_if(.., |_, it| now - it.since >= STALL).next()?;
        warn!(%copier, "a node has stalled in its part of the repair");
        self.resting.insert(copier, now);
        Some(Step::RelieveCopier { copier, version: view.map.version })
    }

    /// A copier for each twin that may begin, so that those with the fewest come first.
    pub fn vacancies(&self, most: usize, view: View, reports: &Reports) -> Vec<Incarnation> {
        let (held, chosen) = (held(view), self.choose(view, reports));
        let with_room = |nth| {
            let held = &held;
            chosen.iter().copied().filter(move |id| held.get(id).is_none_or(|count| *count <= nth))
        };
        let wanted = most.max(TWINS_EACH.0 * chosen.len()).saturating_sub(view.map.twins.len());
        (0..TWINS_EACH.1).flat_map(with_room).take(wanted).collect()
    }

    /// Stewards are the busiest, so they copy only while the other members are fewer than the servers.
    fn choose(&self, view: View, reports: &Reports) -> Vec<Incarnation> {
        let is_able = |id: &Incarnation| {
            view.map.members.get(id).is_some_and(|row| row.state == MemberState::Active)
                && reports.is_fresh(*id, view.awake)
                && !self.resting.contains_key(id)
        };
        let is_guest = |id| view.group.reach(id).is_some_and(|reach| reach.is_guest);
        let is_steward = |id: &Incarnation| view.state.holding(*id).shards() > 0;
        let mut able = Vec::from_iter(view.group.fit().filter(|id| is_able(id) && !is_guest(*id)));
        able.sort_by_key(is_steward);
        let (others, servers) =
            (able.partition_point(|id| !is_steward(id)), view.map.servers.len());
        able.truncate(if others >= servers { others } else { able.len() });
        able.truncate(COPIERS_FOR_SERVER * servers);
        able
    }
}
