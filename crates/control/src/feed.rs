//! Keeps each linked node's map up to date.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_format::time::Moment;
use hotshard_map::{Change, Delta, Deltas, Globals, Map, Packed, PackedMap, Renewal, ToNode};

use crate::{LinkId, Output};

/// The history holds this much, or as much as the whole map if that is more: a node that is
/// further behind is better off with the map.
const HISTORY_BYTES: usize = 256 << 10;
/// About the size of an encoded row.
const ROW_BYTES: usize = 24;
/// How long a node may wait for news of other nodes' logs. At a high rate of allocation this saves
/// most frames, and a node that meets a segment which it does not know waits only this long.
const GATHER: Duration = Duration::from_millis(10);
/// About the most that is sent in one go. A lost server changes thousands of rows for every node,
/// and renewals must not wait while all of that is copied.
const BURST_BYTES: usize = 4 << 20;
const BETWEEN_BURSTS: Duration = Duration::from_micros(100);
/// No whole map is sent while this much of them is on its way. A crowd that joins a large cluster would
/// otherwise fill the coordinator's memory and link, and each node would give up before its map had come.
const MAPS_BYTES: usize = 32 << 20;
/// For this long at most, a whole map counts as on its way.
const MAP_ARRIVES: Duration = Duration::from_secs(1);
/// For this long, one encoding of the whole map serves all who need it.
const MAP_SERVES: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct Link {
    member: Option<Incarnation>,
    cluster: u64,
    /// What the node last said that it has.
    have: MapVersion,
    /// What it will have once it has read all that was sent.
    sent: MapVersion,
    due: bool,
    /// The version of the last whole map that it was sent, and when.
    whole: (MapVersion, Moment),
}

#[derive(Debug, Default)]
pub(crate) struct Feed {
    links: BTreeMap<LinkId, Link>,
    /// Consecutive, ending at the map's version.
    history: VecDeque<Packed>,
    history_bytes: usize,
    /// A map from which the history leads on, and when it was encoded.
    whole: Option<(PackedMap, Moment)>,
    /// When every link is next brought up to date, if any is behind.
    broadcast: Option<Moment>,
    /// As of the newest delta.
    globals: Globals,
}

impl Feed {
    pub fn renewed(&mut self, id: LinkId, renewal: &Renewal) {
        let link = self.links.entry(id).or_default();
        let started_over = renewal.have < link.have;
        link.sent = if started_over { renewal.have } else { link.sent.max(renewal.have) };
        (link.member, link.cluster, link.have) = (renewal.member, renewal.cluster, renewal.have);
        link.due = true;
    }

    pub fn closed(&mut self, id: LinkId) {
        self.links.remove(&id);
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.links.keys().copied()
    }

    /// Whether the node on this link has said that it follows this cluster, or none yet.
    pub fn follows(&self, id: LinkId, map: &Map) -> bool {
        self.links.get(&id).is_some_and(|link| link.follows(map))
    }

    /// Whether the node on this link has yet to be sent a whole map.
    pub fn awaits_map(&self, id: LinkId, map: &Map) -> bool {
        self.links.get(&id).is_some_and(|link| link.sent < self.oldest(map))
    }

    /// The oldest version from which the history leads on.
    fn oldest(&self, map: &Map) -> MapVersion {
        MapVersion(map.version.0.saturating_sub(self.history.len() as u64))
    }

    /// The newest link of a member.
    pub fn link_of(&self, member: Incarnation, map: &Map) -> Option<LinkId> {
        let mut links = self.links.iter().rev();
        links.find(|(_, link)| link.member == Some(member) && link.follows(map)).map(|(id, _)| *id)
    }

    /// Keeps a new delta. A leader also sends it on: at once to those that may be waiting for it.
    pub fn record(&mut self, delta: &Delta, map: &Map, leading: bool, now: Moment) {
        let before = std::mem::replace(&mut self.globals, map.globals);
        if leading {
            let mut due = now + GATHER;
            for change in &delta.changes {
                match change {
                    Change::Segment(..) | Change::Ageing(_) => {}
                    // Every allocation changes the headroom, which only paces growth.
                    Change::Globals(new)
                        if *new == Globals { headroom: new.headroom, ..before } => {}
                    Change::Member(id, _) if self.hurry(*id) => {}
                    _ => due = now,
                }
            }
            self.broadcast_by(due);
        }
        let packed = Packed::new(delta);
        self.history_bytes += packed.bytes();
        self.history.push_back(packed);
        while self.history_bytes > HISTORY_BYTES.max(map_bytes(map)) && self.history.len() > 1 {
            self.history_bytes -= self.history.pop_front().map_or(0, |oldest| oldest.bytes());
        }
    }

    /// Marks a member's links as due, and says whether it has any.
    fn hurry(&mut self, member: Incarnation) -> bool {
        let links = self.links.values_mut().filter(|link| link.member == Some(member));
        links.map(|link| link.due = true).count() > 0
    }

    /// The map has jumped to a version that the history does not lead to.
    pub fn forget_history(&mut self) {
        self.history.clear();
        self.history_bytes = 0;
    }

    pub fn broadcast_by(&mut self, due: Moment) {
        self.broadcast = Some(self.broadcast.map_or(due, |earlier| earlier.min(due)));
    }

    /// Sends what is due, and returns when more will be.
    pub fn poll(&mut self, map: &Map, now: Moment, out: &mut Vec<Output>) -> Moment {
        let everyone = self.broadcast.take_if(|due| *due <= now).is_some();
        let oldest = self.oldest(map);
        self.whole.take_if(|(whole, made)| whole.version < oldest || now - *made > MAP_SERVES);
        let (mut due, mut maps) = (Vec::new(), 0);
        for (id, link) in &mut self.links {
            maps += usize::from(link.have < link.whole.0 && now - link.whole.1 < MAP_ARRIVES);
            link.due = (link.due || everyone) && link.sent < map.version && link.follows(map);
            due.extend(link.due.then_some((*id, link)));
        }
        due.sort_by_key(|(_, link)| link.sent);
        let mut bytes = 0;
        for (id, link) in due {
            if bytes >= BURST_BYTES {
                return now + BETWEEN_BURSTS;
            }
            if link.sent < oldest {
                // Barriers wait for a member.
                if maps * map_bytes(map) >= MAPS_BYTES && !link.is_member(map) {
                    continue;
                }
                let (whole, _) = self.whole.get_or_insert_with(|| (PackedMap::new(map), now));
                (link.sent, link.whole) = (whole.version, (whole.version, now));
                (maps, bytes) = (maps + 1, bytes + map_bytes(map));
                out.push(Output::Send(id, ToNode::Map(whole.clone())));
            }
            let missing = self.history.range((link.sent.0 - oldest.0) as usize..);
            if missing.len() > 0 {
                bytes += missing.clone().map(Packed::bytes).sum::<usize>();
                out.push(Output::Send(id, ToNode::Deltas(Deltas(missing.cloned().collect()))));
            }
            (link.sent, link.due) = (map.version, false);
        }
        self.broadcast.unwrap_or(Moment::NEVER)
    }
}

fn map_bytes(map: &Map) -> usize {
    (map.shards.len() + map.segments.len()) * ROW_BYTES
}

impl Link {
    fn is_member(&self, map: &Map) -> bool {
        self.member.is_some_and(|id| map.members.contains_key(&id))
    }

    fn follows(&self, map: &Map) -> bool {
        self.cluster == 0 || self.cluster == map.settings.cluster
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::SegmentId;

    use super::*;

    #[test]
    fn a_new_headroom_is_gathered_but_a_barrier_is_sent_at_once() {
        let (mut feed, mut map, now) = (Feed::default(), Map::default(), Moment(0));
        for (headroom, awaited, due) in [(9, 0, now + GATHER), (8, 1, now), (7, 1, now + GATHER)] {
            map.globals = Globals { headroom, awaited: MapVersion(awaited), ..map.globals };
            let changes = vec![Change::Globals(map.globals)];
            feed.record(&Delta { version: map.version, changes }, &map, true, now);
            assert_eq!(feed.broadcast.take(), Some(due));
        }
    }

    #[test]
    fn a_crowd_gets_one_encoding_of_a_large_map_in_turns() {
        let at = |millis| Moment(0) + Duration::from_millis(millis);
        let first = MapVersion(9);
        let mut map = Map { version: first, segments: vec![None; 790_000], ..Map::default() };
        let mut feed = Feed::default();
        (0..400).for_each(|link| feed.renewed(LinkId(link), &Renewal::default()));
        let sent = |feed: &mut Feed, map: &Map, millis| {
            let mut out = Vec::new();
            while feed.poll(map, at(millis), &mut out) < Moment::NEVER {}
            Vec::from_iter(out.into_iter().map(|output| match output {
                Output::Send(link, ToNode::Map(map)) => (link.0, map.version.0),
                Output::Send(link, ToNode::Deltas(deltas)) => (link.0, deltas[0].version.0),
                _ => unreachable!(),
            }))
        };
        assert_eq!(sent(&mut feed, &map, 0), [(0, 9), (1, 9)]);
        assert_eq!([1, 2].map(|link| feed.awaits_map(LinkId(link), &map)), [false, true]);

        map.version = first.next();
        feed.record(&Delta { version: map.version, changes: Vec::new() }, &map, false, at(50));
        feed.closed(LinkId(0));
        assert_eq!(sent(&mut feed, &map, 100), [(2, 9), (2, 10)]);
        feed.renewed(LinkId(1), &Renewal { have: first, ..Renewal::default() });
        assert_eq!(sent(&mut feed, &map, 200), [(3, 9), (3, 10), (1, 10)]);
        assert_eq!(sent(&mut feed, &map, 2100), [(4, 10), (5, 10)], "silent nodes lose their turn");
    }

    #[test]
    fn the_history_stays_small_and_a_node_beyond_it_gets_the_map() {
        let (mut feed, mut map, now) = (Feed::default(), Map::default(), Moment(0));
        for _ in 0..100_000 {
            map.version = map.version.next();
            let changes = vec![Change::Segment(SegmentId(0), None)];
            feed.record(&Delta { version: map.version, changes }, &map, false, now);
        }
        assert!(feed.history.iter().map(Packed::bytes).sum::<usize>() <= HISTORY_BYTES);

        for (link, have) in [(1, 1000), (2, 99_000)] {
            let renewal = Renewal { have: MapVersion(have), ..Renewal::default() };
            feed.renewed(LinkId(link), &renewal);
        }
        let mut out = Vec::new();
        feed.poll(&map, now, &mut out);
        let [Output::Send(_, ToNode::Map(_)), Output::Send(_, ToNode::Deltas(deltas))] = &out[..]
        else {
            panic!("{out:?}");
        };
        assert!(deltas.clone().into_iter().map(|delta| delta.version.0).eq(99_001..=100_000));
    }
}
