//! The one definition of what is at risk, out of reach or lost. Health, metrics, eras and `accept-loss` go by it.

use std::collections::BTreeMap;

use crate::{Extent, Map, Mark, Place};

/// How the data in a place fares, the best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    #[default]
    None,
    /// The loss of one more server could lose some of it.
    AtRisk,
    /// Some of it cannot be read, but may yet be with no operator.
    Unreachable,
    /// Some of it answers `DATALOSS`, unless a steward has it in memory.
    Lost,
}

impl Mark {
    /// What it shows, and where if that is one place.
    pub fn harm(self) -> (Harm, Option<Place>) {
        match self {
            // A flawed segment lacks a replica until it is repaired, and its row shows that.
            Self::Unwritten(_) | Self::Flawed(_) | Self::FalseFloor(..) => (Harm::None, None),
            Self::Doubtful(id) | Self::Bequeathed(id, _) => (Harm::AtRisk, Some(Place::Tables(id))),
            Self::Unsettled(id) | Self::Stranded(id, _) => {
                (Harm::Unreachable, Some(Place::Tables(id)))
            }
            Self::Needed(_, place) => (Harm::Unreachable, Some(place)),
            Self::LostSlots(id) => (Harm::Lost, Some(Place::Tables(id))),
            Self::LostRecords(id) => (Harm::Lost, Some(Place::Segment(id))),
        }
    }
}

/// Counts of segments and tables.
#[derive(Clone, Copy, Debug, Default)]
pub struct Harms {
    /// Those that are unreachable or lost.
    pub unreadable: u64,
    pub lost: u64,
}

impl Map {
    pub fn places(&self) -> impl Iterator<Item = Place> {
        let segments = self.all_segments().map(|(id, _)| Place::Segment(id));
        segments.chain(self.all_shards().map(|(id, _)| Place::Tables(id)))
    }

    /// Goes over the whole map.
    pub fn harms(&self) -> Harms {
        let rows = self.places().map(|place| (self.harm_in_row(place), Some(place)));
        let mut worst = BTreeMap::new();
        for (harm, place) in rows.chain(self.marks.iter().map(|mark| mark.harm())) {
            if let Some(place) = place.filter(|_| harm > Harm::AtRisk) {
                worst.entry(place).and_modify(|it| *it = harm.max(*it)).or_insert(harm);
            }
        }
        let lost = worst.values().filter(|harm| **harm == Harm::Lost).count() as u64;
        Harms { unreadable: worst.len() as u64, lost }
    }

    /// The worst that any mark shows.
    pub fn harm_in_marks(&self) -> Harm {
        self.marks.iter().map(|mark| mark.harm().0).max().unwrap_or_default()
    }

    /// What the place's row shows, whatever its marks.
    pub fn harm_in_row(&self, place: Place) -> Harm {
        let of = |replicas: &[Extent]| {
            let is_up = |it: &&Extent| self.servers.get(&it.server).is_some_and(|row| row.up);
            match replicas.iter().filter(is_up).count() {
                _ if replicas.is_empty() => Harm::Lost,
                0 => Harm::Unreachable,
                1 => Harm::AtRisk,
                _ => Harm::None,
            }
        };
        match place {
            Place::Segment(id) => self.segment(id).map_or(Harm::None, |row| of(&row.replicas)),
            Place::Tables(id) => match &self.shards[id.index()].tables {
                tables if tables.are_lost() => Harm::Lost,
                tables if !self.can_load(tables) => Harm::Unreachable,
                tables => of(&tables.replicas),
            },
        }
    }
}
