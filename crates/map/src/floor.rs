//! What lets a node read a table with no clock, and with no word from its steward.
//!
//! Each memory server has a *floor word*, the oldest version of the map that may be read by. It only
//! rises. The map names some *circles* of servers. A lookup that has its slot reads the word on every
//! server of one circle, and whoever wants an old map out of use raises it on one server of every
//! circle. So either the lookup sees the raised word, or it had its slot before anything changed.
//!
//! [`Globals::floor`](crate::Globals::floor) says how far that has come. `tools/model` searches these
//! rules, and `journal/design/lookups/floors-and-watermarks.md` argues for them.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use hotshard_format::ids::{Incarnation, MapVersion, Seat, ServerId};
use hotshard_format::rules::{Rule, upheld};
use serde::{Deserialize, Serialize};

use crate::{Map, Shard};

/// With three, any two servers may be away while the floor is raised.
pub const CIRCLE: usize = 3;

/// Servers in the order of their ids. There are only two if the pool has no more in use.
pub type Circle = ArrayVec<ServerId, CIRCLE>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Circles {
    /// Any of them serves for any shard. With under two servers in use there is none.
    pub current: Vec<Circle>,
    /// Those that a map at or above the floor had, each with the version that ended it.
    pub former: BTreeMap<Circle, MapVersion>,
}

impl Circles {
    /// Every circle by which a lookup may still pass.
    pub fn all(&self) -> impl Iterator<Item = &Circle> {
        self.current.iter().chain(self.former.keys().filter(|_| upheld(Rule::FormerCircles)))
    }
}

/// The reader's side: one reading of a circle's floor words. It speaks for every lookup that had its
/// slot, or had found that there is none, before the first of those reads was sent.
#[derive(Clone, Debug)]
pub struct FloorCheck {
    circle: Circle,
    unanswered: Circle,
    highest: MapVersion,
}

impl FloorCheck {
    pub fn new(circle: &Circle) -> Self {
        Self { circle: circle.clone(), unanswered: circle.clone(), highest: MapVersion(0) }
    }

    /// The servers whose words it still needs.
    pub fn unanswered(&self) -> &[ServerId] {
        &self.unanswered
    }

    pub fn highest(&self) -> MapVersion {
        self.highest
    }

    pub fn heard(&mut self, server: ServerId, word: MapVersion) {
        self.unanswered.retain(|id| *id != server && upheld(Rule::WholeCircle));
        self.highest = self.highest.max(word);
    }

    /// Whether its lookups may be judged by the map with this version and these circles. That must be
    /// the newest that the node has by now, and the node must be a member in it.
    ///
    /// Each lookup still needs [`Shard::is_same_since`].
    pub fn passes(&self, version: MapVersion, circles: &[Circle]) -> bool {
        self.unanswered.is_empty() && self.highest <= version && circles.contains(&self.circle)
    }
}

impl Shard {
    /// Whether a lookup that asked by an earlier map might as well have asked by this one.
    #[inline]
    pub fn is_same_since(&self, asked: MapVersion) -> bool {
        self.retabled <= asked || !upheld(Rule::SameTables)
    }
}

impl Map {
    /// Whether [`Shard::is_same_since`] holds for every shard.
    #[inline]
    pub fn is_same_since(&self, asked: MapVersion) -> bool {
        self.globals.last_retabling <= asked
    }

    /// The circle for the node in this seat to read: one whose worst server has the least `trouble`, with as
    /// many servers as can be on the node's side. A server with `None` is out of reach.
    pub fn circle_for<T: Ord>(
        &self,
        seat: Seat,
        trouble: impl Fn(ServerId) -> Option<T>,
    ) -> Option<&Circle> {
        let (all, own) = (&self.circles.current, self.side_for(seat));
        let cost = |circle: &Circle| {
            let worst =
                circle.iter().try_fold(None, |worst, id| Some(worst.max(Some(trouble(*id)?))))?;
            Some((
                worst,
                circle.iter().filter(|id| own.is_some() && self.side_of(**id) != own).count(),
            ))
        };
        // Neighbouring seats are on different sides, so each side's nodes begin at all places in turn.
        let in_turn = all.iter().cycle().skip(seat.index() % all.len().max(1)).take(all.len());
        let priced = in_turn.filter_map(|circle| Some((cost(circle)?, circle)));
        priced.min_by(|one, other| one.0.cmp(&other.0)).map(|(_, circle)| circle)
    }

    /// The version that writes and recoveries wait for the floor to reach.
    pub fn awaited_floor(&self) -> MapVersion {
        self.globals.last_retabling.max(self.globals.last_eviction)
    }

    /// Whether no lookup can pass by a map older than the words on the servers that are `raised`.
    ///
    /// A server that has left the map may have been removed while it ran. So it is taken for dead
    /// only if all of its circle has left, and nothing else can be done.
    pub fn shuts_all_circles(&self, raised: impl Fn(ServerId) -> bool) -> bool {
        let is_shut = |circle: &Circle| {
            circle.iter().any(|id| raised(*id))
                || circle.iter().all(|id| !self.servers.contains_key(id))
        };
        self.circles.all().all(is_shut)
            || !upheld(Rule::EveryCircle) && self.circles.all().any(is_shut)
    }

    /// The highest that the members can raise the floor by confirming a version. An evicted node
    /// confirms nothing, so only words can pass its eviction.
    pub fn floor_by_members(&self, confirmed: MapVersion) -> MapVersion {
        let suffices = self.globals.last_eviction <= self.globals.floor;
        match suffices || !upheld(Rule::WordsAfterEviction) {
            true => confirmed.max(self.globals.floor),
            false => self.globals.floor,
        }
    }

    /// How much of a version that the members have confirmed is settled.
    pub fn settled_by(&self, confirmed: MapVersion) -> MapVersion {
        match upheld(Rule::ReuseAfterFloor) {
            true => confirmed.min(self.floor_by_members(confirmed)),
            false => confirmed,
        }
    }

    /// Whether this node's tail is decided, and its tables may still lack that.
    pub fn is_replaying(&self, evicted: Incarnation) -> bool {
        self.recoveries.get(&evicted).is_some_and(|row| row.tail.is_some() && !row.done)
    }

    /// Whether an evicted node's shards may go to others: nobody can believe its answers any more, or
    /// read a table that its tail has not reached.
    pub fn is_out_of_sight(&self, evicted: Incarnation, floor: MapVersion) -> bool {
        let mut left = self.shards.iter().filter(|row| row.placement.steward == evicted);
        (self.globals.last_eviction <= floor || !upheld(Rule::DealAfterEviction))
            && (left.all(|row| row.retabled <= floor) || !upheld(Rule::DealAfterRetabling))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn circle(ids: [u32; 3]) -> Circle {
        ids.map(ServerId).into()
    }

    #[test]
    fn a_check_needs_every_word_of_a_circle_that_the_map_still_has() {
        let (circles, version) = ([circle([1, 2, 3]), circle([2, 3, 4])], MapVersion(7));
        let mut check = FloorCheck::new(&circles[0]);
        for (server, word) in [(1, 0), (2, 7), (2, 0), (3, 5)] {
            assert!(!check.passes(version, &circles));
            check.heard(ServerId(server), MapVersion(word));
        }
        assert!(check.passes(version, &circles));
        assert!(!check.passes(MapVersion(6), &circles));
        assert!(!check.passes(version, &circles[1..]));
    }
}
