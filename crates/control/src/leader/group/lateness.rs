//! Which servers and members are late, from each member's round trips to each server and to the other members.
//!
//! A server's time is what most members see, and a member's is what it sees of most servers. So a slow
//! observer condemns only itself. A member is also late if most of the others find it so.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_format::lateness::{LINK_SLACK, Reading, Verdict, most_within};
use hotshard_map::{Map, Reach};

use crate::clock::Awake;

/// Fewer bytes a second than this fill no link.
const TRICKLE: u64 = 256 << 10;
/// A round trip spans up to this many of its node's turns. A frame leaves at the end of one, so its answer
/// can miss the start of the next.
const TURNS: u32 = 2;

/// What is known of one server or member.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Part {
    pub reading: Option<Reading>,
    pub verdict: Verdict,
}

impl From<Part> for crate::Lateness {
    fn from(part: Part) -> Self {
        Self::new(part.reading, part.verdict)
    }
}

/// A part's round trip, its traffic in bytes a second, and how much delay its own work explains.
type Sample = (Duration, u64, Duration);

#[derive(Debug, Default)]
pub(crate) struct Lateness {
    servers: BTreeMap<ServerId, Part>,
    members: BTreeMap<Incarnation, Part>,
    /// The members as the others see them.
    peers: BTreeMap<Incarnation, Part>,
    reviewed: Awake,
}

impl Lateness {
    pub fn of_server(&self, id: ServerId) -> Part {
        self.servers.get(&id).copied().unwrap_or_default()
    }

    pub fn of_member(&self, id: Incarnation) -> Part {
        let parts = [&self.peers, &self.members].map(|it| it.get(&id).copied().unwrap_or_default());
        parts.into_iter().find(|it| it.verdict.is_late()).unwrap_or(parts[1])
    }

    /// The servers that are condemned.
    pub fn late_servers(&self) -> impl Iterator<Item = ServerId> {
        self.servers.iter().filter(|(_, part)| part.verdict.is_late()).map(|(id, _)| *id)
    }

    pub fn review(&mut self, reaches: &[(Incarnation, &Reach)], map: &Map, now: Awake) {
        let span = now - std::mem::replace(&mut self.reviewed, now);
        self.servers.retain(|id, _| map.servers.contains_key(id));
        self.members.retain(|id, _| map.members.contains_key(id));
        self.peers.retain(|id, _| map.members.contains_key(id));
        let mut seen = BTreeMap::<ServerId, (Vec<Duration>, u64)>::new();
        for link in reaches.iter().flat_map(|(_, reach)| &reach.links) {
            let (round_trips, bytes) = seen.entry(link.server).or_default();
            round_trips.push(link.round_trip);
            *bytes = bytes.saturating_add(link.bytes_per_s);
        }
        let servers = seen.into_iter().filter_map(|(id, (round_trips, bytes))| {
            Some((id, (most_within(round_trips)?, bytes, Duration::ZERO)))
        });
        // Nodes spare a late server, so one that still carries its share has a queue and no fault.
        let (ids, samples): (Vec<_>, Vec<_>) = servers.unzip();
        judge(&mut self.servers, (&ids, &samples), beside_each_other(&samples), 0.0, span);
        let members = reaches.iter().filter_map(|(id, reach)| {
            let round_trip = most_within(reach.links.iter().map(|link| link.round_trip))?;
            let bytes =
                reach.links.iter().map(|link| link.bytes_per_s).fold(0, u64::saturating_add);
            Some((*id, (round_trip, bytes, reach.usual_stall.saturating_mul(TURNS))))
        });
        // Nothing spares a late member, so only more than its share is an excuse.
        let (ids, samples): (Vec<_>, Vec<_>) = members.unzip();
        judge(&mut self.members, (&ids, &samples), beside_each_other(&samples), 1.0, span);
        judge(&mut self.peers, (&ids, &samples), as_most_see(&ids, reaches), 1.0, span);
    }
}

fn beside_each_other(samples: &[Sample]) -> Vec<Reading> {
    Reading::of_each(&Vec::from_iter(samples.iter().map(|(time, ..)| *time))).collect()
}

/// For each member, the mildest reading that over half of the others share. One that names no
/// reading finds it prompt.
fn as_most_see(ids: &[Incarnation], reaches: &[(Incarnation, &Reach)]) -> Vec<Reading> {
    let mut named = BTreeMap::<Incarnation, Vec<Reading>>::new();
    for (id, reading) in reaches.iter().flat_map(|(_, reach)| &reach.slow_peers) {
        named.entry(*id).or_default().push(*reading);
    }
    let by_most = |id| {
        let mut readings = named.remove(id)?;
        readings.sort_unstable_by_key(|it| Reverse(it.excess()));
        readings.get((reaches.len() - 1) / 2).copied()
    };
    ids.iter().map(by_most).map(Option::unwrap_or_default).collect()
}

/// A part's traffic begins to excuse it at `shares` times the usual, and does so wholly at one more.
fn judge<Id: Ord + Copy>(
    parts: &mut BTreeMap<Id, Part>,
    (ids, samples): (&[Id], &[Sample]),
    readings: Vec<Reading>,
    shares: f64,
    span: Duration,
) {
    parts.values_mut().for_each(|part| part.reading = None);
    let usual = most_within(samples.iter().map(|(_, bytes, _)| *bytes)).unwrap_or_default();
    for ((&id, reading), &(_, bytes, explained)) in ids.iter().zip(readings).zip(samples) {
        let load = (bytes as f64 / usual.max(TRICKLE) as f64 - shares).clamp(0.0, 1.0);
        let blame = if explained >= reading.excess() { 0.0 } else { (1.0 - load).powi(2) };
        let part = parts.entry(id).or_default();
        part.verdict.note(reading, LINK_SLACK, blame, span);
        part.reading = Some(reading);
    }
}

#[cfg(test)]
mod tests {
    use hotshard_map::PoolLink;

    use super::*;

    #[test]
    fn a_member_is_late_towards_the_others_only_if_most_of_them_say_so() {
        let slow = Reading { own: Duration::from_millis(50), peers: Duration::from_millis(1) };
        for (members, complaints, is_late) in
            [(3, 1, false), (3, 2, true), (5, 2, false), (5, 3, true)]
        {
            let link = PoolLink { server: ServerId(1), round_trip: slow.peers, bytes_per_s: 0 };
            let mut all = vec![Reach { links: vec![link], ..Reach::default() }; members];
            all[1..=complaints]
                .iter_mut()
                .for_each(|it| it.slow_peers.push((Incarnation(1), slow)));
            let reaches = Vec::from_iter((1..).map(Incarnation).zip(&all));
            let mut lateness = Lateness::default();
            lateness.review(&reaches, &Map::default(), Awake::default() + Duration::from_secs(1));
            assert_eq!(lateness.of_member(Incarnation(1)).verdict.is_late(), is_late);
        }
    }

    #[test]
    fn two_of_a_members_own_turns_are_no_lateness_of_its_links() {
        let reach = |round_trip, turn| {
            let [round_trip, usual_stall] = [round_trip, turn].map(Duration::from_millis);
            let links = vec![PoolLink { server: ServerId(1), round_trip, bytes_per_s: 0 }];
            Reach { links, usual_stall, ..Reach::default() }
        };
        for (turn, is_late) in [(50, false), (30, true)] {
            let all = [reach(90, turn), reach(10, 8), reach(10, 8)];
            let reaches = Vec::from_iter((1..).map(Incarnation).zip(&all));
            let mut lateness = Lateness::default();
            lateness.review(&reaches, &Map::default(), Awake::default() + Duration::from_secs(1));
            assert_eq!(lateness.of_member(Incarnation(1)).verdict.is_late(), is_late);
        }
    }
}
