//! How late each server and member is, from what the members tell.
//!
//! A server's delay is what most members see. A member has three: its round trip to most servers, its round trip as
//! most other members see it, and how long work waits for its thread. So a slow observer accuses only itself.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_format::lateness::{FORGIVING, Finding, Reading, most_within};
use hotshard_map::Reach;

use super::spread::{Noise, Sample, Spread};

/// This much delay takes an auction's whole deadline. It is the unit of harm, and no noise excuses more.
const SEVERE: Duration = Duration::from_millis(40);
/// From this delay on writes are refused, since one takes three round trips and may wait for 250 ms.
const FATAL: Duration = Duration::from_millis(80);
/// No request lasts long enough to suffer from more delay than this.
const LONGEST: Duration = Duration::from_secs(2);
/// The wait for a thread is a mean of squares, so healthy ones differ by up to three times. A late one is
/// behind by this many times its peers' wait.
const WAITS: u32 = 4;
/// A round trip spans up to two of its node's turns, and work waits for half a turn.
const WAITS_IN_ROUND_TRIP: u32 = 4;
/// Once the typical steward is this busy, long waits are the load's doing, and none could take another's work.
const SATURATED_PERCENT: u8 = 75;
/// Fewer bytes a second than this fill no link, and fewer requests keep no thread busy.
const FEW_BYTES: u64 = 256 << 10;
const FEW_REQUESTS: u64 = 1000;

/// What one measure shows of one part.
#[derive(Clone, Copy, Debug)]
pub(super) struct Charge {
    pub reading: Reading,
    /// Beside its peers as they often are. That is what clients would be spared without it.
    pub finding: Finding,
    /// Beside its peers as they are just now.
    pub plain: Finding,
    /// How far it is to blame for a delay that fails requests.
    pub fatality: f64,
}

impl Charge {
    /// An excess under `slack` never matters. `blame` is from 0 to 1, and is less the better the part's own work
    /// explains its delay.
    fn new(reading: Reading, slack: Duration, noise: Noise, blame: f64) -> Self {
        let slack = slack.max(SEVERE / FORGIVING);
        let find = |reading: Reading, slack| match reading.finding(slack, SEVERE, blame) {
            Finding::Late { .. } => Finding::Late { gravity: blame * gravity(reading.excess()) },
            milder => milder,
        };
        let held = Reading { peers: reading.peers + noise.often.min(SEVERE), ..reading };
        let finding = find(held, slack.max(noise.present));
        let fatality = if finding.is_late() && held.excess() >= FATAL { blame } else { 0.0 };
        Self { reading, finding, plain: find(reading, slack), fatality }
    }
}

/// The harm that an excess does in a unit of time. Requests wait that much longer, and ever more of them fail.
fn gravity(excess: Duration) -> f64 {
    let excess = excess.min(LONGEST).div_duration_f64(SEVERE);
    excess + excess * excess / 2.0
}

/// A member that the coordinators hear.
#[derive(Clone, Copy)]
pub(crate) struct Testimony<'a> {
    pub id: Incarnation,
    pub reach: &'a Reach,
    pub has_shards: bool,
}

/// A part's work begins to excuse it at `shares` times the typical, and does so wholly at one more.
fn blame(work: f64, shares: f64) -> f64 {
    (1.0 - (work - shares).clamp(0.0, 1.0)).powi(2)
}

#[derive(Debug, Default)]
pub(super) struct Evidence {
    servers: Spread<ServerId>,
    links: Spread<Incarnation>,
    waits: Spread<Incarnation>,
}

impl Evidence {
    /// `span` is the time since the last call.
    pub fn on_servers(&mut self, all: &[Testimony], span: Duration) -> Vec<(ServerId, Charge)> {
        let mut seen = BTreeMap::<ServerId, (Vec<Duration>, u64)>::new();
        for link in all.iter().flat_map(|it| &it.reach.links) {
            let (round_trips, bytes) = seen.entry(link.server).or_default();
            round_trips.push(link.round_trip);
            *bytes = bytes.saturating_add(link.bytes_per_s);
        }
        let samples = Vec::from_iter(seen.into_iter().filter_map(|(id, (round_trips, work))| {
            Some(Sample { id, delay: most_within(round_trips)?, work, is_peer: true })
        }));
        let (readings, noise) = self.servers.compare(&samples, FEW_BYTES, span);
        // Nodes spare a late server, so one that still carries its share has a queue and no fault.
        let charges = readings
            .into_iter()
            .map(|(it, work)| Charge::new(it, Duration::ZERO, noise, blame(work, 0.0)));
        samples.iter().map(|it| it.id).zip(charges).collect()
    }

    /// The gravest charge against each member. Stewards do more than other members, so only they count as peers.
    pub fn on_members(&mut self, all: &[Testimony], span: Duration) -> Vec<(Incarnation, Charge)> {
        let has_peers = all.iter().filter(|it| it.has_shards).count() >= 2;
        let is_peer = |it: &Testimony| it.has_shards || !has_peers;
        let samples = |measure: fn(&Reach) -> (Duration, u64)| {
            Vec::from_iter(all.iter().map(|it| {
                let (delay, work) = measure(it.reach);
                Sample { id: it.id, delay, work, is_peer: is_peer(it) }
            }))
        };
        let (links, link_noise) = self.links.compare(&samples(to_the_pool), FEW_BYTES, span);
        let waits = samples(|reach| (reach.strain.wait, reach.strain.requests_per_s));
        let (waits, wait_noise) = self.waits.compare(&waits, FEW_REQUESTS, span);
        let busy =
            most_within(all.iter().filter(|it| is_peer(it)).map(|it| it.reach.strain.busy_percent));
        let has_time = busy.is_some_and(|busy| busy < SATURATED_PERCENT);
        let mut seen = as_most_see(all);
        let charge =
            |(member, ((link, bytes), (wait, requests))): (&Testimony, (_, (Reading, _)))| {
                // Nothing spares a late member, so only more than its share is an excuse.
                let on_links = |reading: Reading| {
                    let is_own = wait.own.saturating_mul(WAITS_IN_ROUND_TRIP) >= reading.excess();
                    Charge::new(
                        reading,
                        Duration::ZERO,
                        link_noise,
                        if is_own { 0.0 } else { blame(bytes, 1.0) },
                    )
                };
                let slack = wait.peers.saturating_mul(WAITS);
                let on_thread = Charge::new(
                    wait,
                    slack,
                    wait_noise,
                    if has_time { blame(requests, 1.0) } else { 0.0 },
                );
                let others = seen.remove(&member.id).map(on_links).into_iter().chain([on_thread]);
                let graver = |one: Charge, other: Charge| {
                    let is_graver = (other.fatality, other.finding) > (one.fatality, one.finding);
                    let plain = if other.plain > one.plain { other.plain } else { one.plain };
                    Charge { plain, ..if is_graver { other } else { one } }
                };
                (member.id, others.fold(on_links(link), graver))
            };
        all.iter().zip(links.into_iter().zip(waits)).map(charge).collect()
    }
}

/// A member's round trip to most servers, and its bytes a second to all.
fn to_the_pool(reach: &Reach) -> (Duration, u64) {
    let round_trip = most_within(reach.links.iter().map(|link| link.round_trip));
    let bytes = reach.links.iter().map(|link| link.bytes_per_s).fold(0, u64::saturating_add);
    (round_trip.unwrap_or_default(), bytes)
}

/// For each member, the mildest reading that over half of the others share. One that names no
/// reading finds it prompt.
fn as_most_see(all: &[Testimony]) -> BTreeMap<Incarnation, Reading> {
    let mut named = BTreeMap::<Incarnation, Vec<Reading>>::new();
    for (id, reading) in all.iter().flat_map(|it| &it.reach.slow_peers) {
        named.entry(*id).or_default().push(*reading);
    }
    let by_most = |(id, mut readings): (Incarnation, Vec<Reading>)| {
        readings.sort_unstable_by_key(|it| Reverse(it.excess()));
        Some((id, *readings.get((all.len() - 1) / 2)?))
    };
    named.into_iter().filter_map(by_most).collect()
}

#[cfg(test)]
mod tests {
    use hotshard_map::{PoolLink, Strain};

    use super::*;

    const MILLI: Duration = Duration::from_millis(1);

    fn reach(round_trip: u32, wait: u32) -> Reach {
        let link = PoolLink { server: ServerId(1), round_trip: MILLI * round_trip, bytes_per_s: 0 };
        let strain = Strain { wait: MILLI * wait, ..Strain::default() };
        Reach { links: vec![link], strain, ..Reach::default() }
    }

    /// Whether the first member does harm. The first `stewards` have shards.
    fn harms(all: &[Reach], stewards: u64) -> bool {
        let testimony =
            |(id, reach)| Testimony { id: Incarnation(id), reach, has_shards: id <= stewards };
        let charges =
            Evidence::default().on_members(&Vec::from_iter((1..).zip(all).map(testimony)), MILLI);
        charges[0].1.finding > Finding::Late { gravity: 0.0 }
    }

    #[test]
    fn a_member_is_late_towards_the_others_only_if_most_of_them_say_so() {
        let slow = Reading { own: 50 * MILLI, peers: MILLI };
        for (members, complaints, is_late) in
            [(3, 1, false), (3, 2, true), (5, 2, false), (5, 3, true)]
        {
            let mut all = vec![reach(1, 0); members];
            all[1..=complaints]
                .iter_mut()
                .for_each(|it| it.slow_peers.push((Incarnation(1), slow)));
            assert_eq!(harms(&all, 5), is_late);
        }
    }

    #[test]
    fn two_of_a_members_own_turns_are_no_lateness_of_its_links() {
        for (wait, is_late) in [(25, false), (15, true)] {
            assert_eq!(harms(&[reach(90, wait), reach(10, 8), reach(10, 8)], 3), is_late);
        }
    }

    #[test]
    fn the_same_delay_stands_out_from_peers_that_agree_and_not_from_those_that_differ() {
        for (peers, is_late) in [([5; 6], true), ([1, 1, 1, 5, 9, 9], false)] {
            let all = Vec::from_iter([20].into_iter().chain(peers).map(|it| reach(it, 0)));
            assert_eq!(harms(&all, 7), is_late);
        }
    }

    #[test]
    fn a_steward_is_not_held_against_members_that_have_less_to_do() {
        let all = [vec![reach(9, 9); 3], vec![reach(1, 0); 7]].concat();
        assert_eq!([3, 10].map(|stewards| harms(&all, stewards)), [false, true]);
    }
}
