//! The map's side of the [floor](hotshard_map::FloorCheck): drawing circles, and raising it.

use std::collections::BTreeMap;

use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_map::{CIRCLE, Change, Circle, Circles, Map};

use super::State;

impl State {
    /// Every member has confirmed this version.
    pub(super) fn settle(&mut self, version: MapVersion) {
        let version = version.min(self.map.version);
        self.map.globals.floor = self.map.floor_by_members(version);
        let version = self.map.settled_by(version);
        self.map.globals.settled = version.max(self.map.globals.settled);
    }

    pub(super) fn raise_floor(&mut self, version: MapVersion) {
        self.map.globals.floor = version.min(self.map.version).max(self.map.globals.floor);
    }

    /// Follows the servers in use, and forgets the circles that the floor has passed.
    pub(super) fn follow_circles(&mut self) {
        if !self.formed() {
            return;
        }
        let (globals, circles) = (self.map.globals, &self.map.circles);
        let has_passed = circles.former.values().any(|ended| *ended <= globals.floor);
        if !(std::mem::take(&mut self.effects.redraws) || has_passed || circles.current.is_empty())
        {
            return;
        }
        let (current, Circles { current: old, mut former }) = (draw(&self.map), circles.clone());
        for ended in old.into_iter().filter(|circle| !current.contains(circle)) {
            former.insert(ended, self.barrier());
        }
        former.retain(|_, ended| *ended > self.map.globals.floor);
        let circles = Circles { current, former };
        if circles != self.map.circles {
            self.change(Change::Circles(circles));
        }
    }
}

/// Puts the servers in use on a ring, with those of each side and rack spread evenly. Any neighbours are a
/// circle, so that there are many to choose from and their reads load all servers alike.
///
/// A circle that is wholly out of reach holds up every recovery. So none lies within a rack or a side.
fn draw(map: &Map) -> Vec<Circle> {
    let (side, rack) =
        (|id: &ServerId| map.side_of(*id), |id: &ServerId| map.rack_of(*id).ok_or(*id));
    let in_use = map.servers.iter().filter(|(_, row)| row.is_usable()).map(|(id, _)| *id);
    let ring = spread(spread(in_use.collect(), rack), side);
    let from = |first| {
        Circle::from_iter(ring.iter().cycle().skip(first).take(CIRCLE.min(ring.len())).copied())
    };
    let mut circles = Vec::from_iter((0..ring.len()).map(from).filter(|it| it.len() >= 2));
    let spans = |circle: &Circle| {
        let differs = |id| (rack(id) != rack(&circle[0]), side(id) != side(&circle[0]));
        circle.iter().map(differs).fold((false, false), |all, it| (all.0 || it.0, all.1 || it.1))
    };
    let widest = circles.iter().map(spans).max();
    circles.retain(|circle| Some(spans(circle)) == widest);
    circles.iter_mut().for_each(|circle| circle.sort());
    circles.sort();
    circles.dedup();
    circles
}

/// Mixes the servers so that those with one key lie evenly apart, and keep their order.
fn spread<K: Ord>(servers: Vec<ServerId>, key: impl Fn(&ServerId) -> K) -> Vec<ServerId> {
    let mut groups: BTreeMap<K, Vec<ServerId>> = BTreeMap::new();
    servers.iter().for_each(|id| groups.entry(key(id)).or_default().push(*id));
    let places = groups.values().flat_map(|group| {
        group.iter().enumerate().map(|(nth, id)| (nth * servers.len() / group.len(), *id))
    });
    let mut places = Vec::from_iter(places);
    places.sort_by_key(|(place, _)| *place);
    places.into_iter().map(|(_, id)| id).collect()
}

#[cfg(test)]
mod tests {
    use hotshard_map::Side;

    use super::*;
    use crate::state::tests::with_servers;

    #[test]
    fn any_two_servers_or_a_whole_side_may_be_away() {
        for count in 3..=13 {
            let map = with_servers(count).map;
            let ids = Vec::from_iter(map.servers.keys().copied());
            assert!(ids.iter().all(|id| map.circles.current.iter().any(|it| it.contains(id))));
            for (a, b) in ids.iter().flat_map(|a| ids.iter().map(move |b| (*a, *b))) {
                assert!(map.shuts_all_circles(|id| id != a && id != b));
            }
            for side in [Side::Left, Side::Right] {
                assert!(map.shuts_all_circles(|id| map.side_of(id) != Some(side)));
            }
            assert!(!map.shuts_all_circles(|id| !map.circles.current[0].contains(&id)));
        }
    }

    #[test]
    fn a_whole_rack_may_be_away() {
        for sizes in [&[2, 2][..], &[5, 1], &[6, 6], &[4, 4, 4], &[7, 3, 1]] {
            let mut map = with_servers(sizes.iter().sum()).map;
            let racks = sizes.iter().enumerate().flat_map(|(rack, size)| vec![rack; *size]);
            for (row, rack) in map.servers.values_mut().zip(racks) {
                row.berth.rack = rack.to_string().parse().ok();
            }
            map.circles.current = draw(&map);
            assert!(map.circles.current.len() >= 3);
            for lost in map.servers.values().map(|row| row.berth.rack) {
                assert!(map.shuts_all_circles(|id| map.rack_of(id) != lost));
            }
        }
    }

    #[test]
    fn a_removed_server_counts_as_raised_only_with_its_whole_circle() {
        let mut state = with_servers(3);
        for id in (1..=3).map(ServerId) {
            assert!(!state.map.shuts_all_circles(|_| false));
            state.remove_server(id);
            state.follow_circles();
        }
        assert!(state.map.circles.current.is_empty() && state.map.shuts_all_circles(|_| false));
    }
}
