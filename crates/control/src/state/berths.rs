//! Gives each memory server its domain and its side.

use std::collections::BTreeMap;

use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_map::{Berth, Change, Domain, Map, Member, Rack, Server, Side};

use super::State;

/// The domain that a server has while racks are kept apart.
pub(crate) fn rack_domain(map: &Map, server: ServerId) -> Domain {
    let rack = map.rack_of(server);
    let mates = map.servers.iter().filter(|(_, row)| rack.is_some() && row.berth.rack == rack);
    Domain(mates.map(|(id, _)| *id).next().unwrap_or(server))
}

impl State {
    pub(super) fn label(&mut self, incarnation: u64, from: Option<Rack>, to: Rack) {
        if let Some(id) = self.server_with(incarnation).filter(|id| self.map.rack_of(*id) == from) {
            self.edit_berth(id, |berth| berth.rack = Some(to));
        }
    }

    pub(super) fn label_member(&mut self, id: Incarnation, rack: Rack) {
        if let Some(row) = self.map.members.get(&id).filter(|row| row.rack.is_none()) {
            self.change(Change::Member(id, Some(Member { rack: Some(rack), ..row.clone() })));
        }
    }

    /// Follows every step that concerns servers. A pool of one rack waives racks by itself. When a second
    /// comes it may be small, so only the leader ends a waiver.
    pub(super) fn settle_domains(&mut self) {
        if self.map.servers.values().all(|row| row.berth.rack.is_none()) {
            return;
        }
        let racks =
            Vec::from_iter(self.map.servers.keys().map(|&id| (id, rack_domain(&self.map, id))));
        let has_two = racks.iter().any(|(_, rack)| *rack != racks[0].1);
        self.racks_are_waived = !has_two || self.racks_are_waived && self.formed();
        for (id, rack) in racks {
            let domain = Some(rack).filter(|it| !self.racks_are_waived && it.0 != id);
            self.edit_berth(id, |berth| berth.domain = domain);
        }
    }

    /// Follows each command that adds, labels or removes a server. A server that changes sides has its
    /// replicas beside their twins until they are moved, so as few do as it takes, the newest first.
    pub(super) fn deal_sides(&mut self) {
        let seat = |(&id, row): (&ServerId, &Server)| Seat {
            id,
            rack: row.berth.rack,
            bytes: row.region_bytes,
            side: row.berth.side,
        };
        let mut seats = Vec::from_iter(self.map.servers.iter().rev().map(seat));
        if !self.formed() {
            // Nothing lies anywhere yet, so the order in which the servers came need not matter.
            seats.sort_by_key(|seat| &self.map.servers[&seat.id].address);
            (1..).zip(&mut seats).for_each(|(nth, seat)| seat.side = Side::nth(nth));
        }
        while let Some(turns) = improvement(&seats) {
            turns.into_iter().flatten().for_each(|at| seats[at].side = seats[at].side.other());
        }
        seats.iter().for_each(|seat| self.edit_berth(seat.id, |berth| berth.side = seat.side));
    }

    fn edit_berth(&mut self, id: ServerId, edit: impl FnOnce(&mut Berth)) {
        let row = &self.map.servers[&id];
        let mut berth = row.berth;
        edit(&mut berth);
        if berth != row.berth {
            self.change(Change::Server(id, Some(Server { berth, ..row.clone() })));
        }
    }
}

struct Seat {
    id: ServerId,
    rack: Option<Rack>,
    bytes: u64,
    side: Side,
}

impl Seat {
    /// What it adds to the left side's lead, in MiB.
    fn lead(&self) -> i128 {
        i128::from(self.bytes.div_ceil(1 << 20)) * if self.side == Side::Left { 1 } else { -1 }
    }
}

/// The server, or else the two, whose change of sides does most to halve the pool and each rack. The
/// measure is the sum of the squares of their leads.
fn improvement(seats: &[Seat]) -> Option<[Option<usize>; 2]> {
    let mut leads: BTreeMap<Option<Rack>, i128> = BTreeMap::new();
    seats.iter().for_each(|seat| *leads.entry(seat.rack).or_default() += seat.lead());
    let all: i128 = leads.values().sum();
    let saving = |lead: i128, turned: i128| lead.pow(2) - (lead - 2 * turned).pow(2);
    let gain = |turns: &[Option<usize>; 2]| {
        let turned = || turns.iter().flatten().map(|at| &seats[*at]);
        let mut racks = Vec::from_iter(turned().map(|seat| seat.rack));
        racks.dedup();
        let in_rack = |rack| turned().filter(|seat| seat.rack == rack).map(Seat::lead).sum();
        let in_racks: i128 =
            racks.into_iter().map(|rack| saving(leads[&rack], in_rack(rack))).sum();
        saving(all, turned().map(Seat::lead).sum()) + in_racks
    };
    let best = |options: &mut dyn Iterator<Item = [Option<usize>; 2]>| {
        options
            .map(|turns| (-gain(&turns), turns))
            .min()
            .filter(|(loss, _)| *loss < 0)
            .map(|it| it.1)
    };
    let places = || 0..seats.len();
    best(&mut places().map(|at| [Some(at), None])).or_else(|| {
        best(&mut places().flat_map(|one| (0..one).map(move |other| [Some(one), Some(other)])))
    })
}
